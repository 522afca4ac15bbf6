package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.cli.local.LocalNode;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.storage.disk.VersionFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Probes, planned stops and cluster versions with one build. scripts/test-upgrade covers two builds. */
@Timeout(600)
class MaintenanceIT {
    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        cluster = TestCluster.startCluster(
                directory, "--set=cluster.shards=1", "--set=node.max_warm_up=0s", "--trainers=1", "--replicas=1");
    }

    @Test
    void everyRoleServesProbesAndMetrics() throws Exception {
        for (LocalNode node : cluster.getLocalCluster().listNodes()) {
            assertThat(sendRequest(node, "/healthz").statusCode()).isEqualTo(200);
            waitUntil(() -> assertThat(sendRequest(node, "/metrics").body())
                    .contains("tuvalu_node_ready{role=\"%s\"} 1".formatted(node.role()), "process_cpu_time_ns_total"));
        }
        try (NodeClient ingest = cluster.connectNode("ingest-0")) {
            waitUntil(() -> assertThat(ingest.getTopology().join().getStatefulNodesList())
                    .extracting(Topology.Node::getUrl)
                    .contains(
                            cluster.getNode("coordinator-2").monitoringUrl(),
                            cluster.getNode("storage-3").monitoringUrl()));
        }
    }

    @Test
    void upgradeListsEveryNodeAndHasNothingToFinalize() throws IOException {
        assertThat(cluster.runCommand("upgrade").output())
                .contains("No upgrade is in progress")
                .containsPattern("coordinator-2 +coordinator +\\d")
                .containsPattern("storage-3 +storage +\\d");
        assertThat(cluster.runCommand("upgrade", "--finalize").output())
                .contains("has version " + ClusterVersions.MAX_VERSION);
        try (NodeClient ingest = cluster.connectNode("ingest-0")) {
            assertThatThrownBy(ingest.finalizeUpgrade(ClusterVersions.MAX_VERSION + 1)::join)
                    .hasMessageContainingAll("do not support", "coordinator-0", "replica-0", "storage-3");
        }
    }

    @Test
    void checkStopRefusesASecondStorageNodeUntilTheFirstIsReady() throws Exception {
        waitUntil(() ->
                cluster.runCommand("check-stop", "storage-0", "coordinator-0").assertSuccess());
        cluster.runCommand("stop", "storage-0").assertSuccess();

        CommandResult refusal = cluster.runCommand("check-stop", "storage-1", "trainer-0");

        assertThat(refusal.exitStatus()).isEqualTo(1);
        assertThat(refusal.output())
                .contains("without storage-0, storage-1", "No other ready trainer has loaded shard 0");
        startAndWaitUntilReady("storage-0");
        waitUntil(() -> cluster.runCommand("check-stop", "storage-1").assertSuccess());
    }

    @ParameterizedTest
    @CsvSource({"storage-2, bookie", "coordinator-1, zookeeper"})
    void nodeRefusesTheDiskOfALaterVersionAndLeavesItUnchanged(String name, String subdirectory) throws Exception {
        Path disk = Path.of(cluster.getNode(name).dataDirectory(), subdirectory);
        waitUntil(
                () -> assertThat(VersionFile.open(disk).getFinalizedVersion()).isEqualTo(ClusterVersions.MAX_VERSION));
        cluster.getLocalCluster().stopNode(name);
        String diskRecord = Files.readString(disk.resolve("disk-record"));
        VersionFile.open(disk).recordFinalizedVersion(ClusterVersions.MAX_VERSION + 1);

        cluster.runCommand("start", name).assertSuccess();

        waitUntil(() -> assertThat(cluster.getNode(name).isRunning()).isFalse());
        assertThat(cluster.getLocalCluster().getDirectory().resolve("logs/%s.out".formatted(name)))
                .content()
                .contains("cannot be rolled back");
        assertThat(disk.resolve("disk-record")).hasContent(diskRecord);
        Files.delete(disk.resolve("cluster-version"));
        startAndWaitUntilReady(name);
    }

    private static void startAndWaitUntilReady(String name) throws IOException {
        cluster.runCommand("start", name).assertSuccess();
        LocalNode node = cluster.getNode(name);
        waitUntil(() -> assertThat(sendRequest(node, "/readyz").statusCode()).isEqualTo(200));
    }

    private static void waitUntil(ThrowingRunnable assertion) {
        await().atMost(Duration.ofMinutes(2)).ignoreExceptions().untilAsserted(assertion);
    }

    private static HttpResponse<String> sendRequest(LocalNode node, String path) throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(
                    HttpRequest.newBuilder(URI.create(node.monitoringUrl() + path))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }
}
