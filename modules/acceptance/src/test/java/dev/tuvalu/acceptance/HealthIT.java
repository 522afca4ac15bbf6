package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import dev.tuvalu.cli.local.LocalNode;
import dev.tuvalu.cli.local.NodeProbe;
import dev.tuvalu.cli.local.NodeRole;
import dev.tuvalu.client.NodeClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The verdict of one real cluster in a series of failures, on a status page that is opened after each failure, and in the
 * commands.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HealthIT extends HealthFixture {
    @BeforeAll
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        openCluster(directory);
    }

    @Test
    @Order(1)
    void pausedReplicaStaysInTheLagMap() throws IOException {
        cluster.pauseNode("replica-1");
        try {
            awaitVerdict("paused-replica", "degraded", "removed: replica-1");
            browser.awaitTexts(".replica:has(.absent)", texts -> texts.containsExactly("replica-1missingno data"));
        } finally {
            cluster.resumeNode("replica-1");
        }
        awaitRecovery();
        browser.awaitTexts(
                "#changes li",
                texts -> texts.anyMatch(text -> text.matches(".*\\d:\\d\\d.* Missing: replica-1"))
                        .anyMatch(text -> text.endsWith("No longer missing: replica-1")));
        browser.awaitTexts(
                ".replica > :first-child",
                texts -> texts.containsExactly("replica-0", "replica-1", "replica-2 scorer"));
    }

    @Test
    @Order(2)
    void lostTrainerIsNamedUntilItIsRemoved() throws IOException {
        cluster.runCommand("remove", "trainer-1").assertFailure("expected missing");
        cluster.killNode("trainer-1");

        awaitVerdict("lost-trainer", "degraded", "removed: trainer-1");
        browser.awaitTexts("#roles .unhealthy", texts -> texts.contains("trainer 1/2"));
        assertThat(runRemoteStatus()).containsPattern("trainer-1 +missing").contains("The model has 4,000 rows");

        cluster.runCommand("remove", "trainer-1").assertSuccess();
        awaitRecovery();
    }

    @Test
    @Order(3)
    void trainerWithAnotherTtlIsNamedAndExpiresNothing() throws IOException {
        restartWithSetting("features.user.ttl = 1s", "trainer-1");

        awaitVerdict("differing-settings", "degraded", "features.user.ttl is 1s on trainer-1, but stays 30d");
        await().during(Duration.ofSeconds(5))
                .atMost(Duration.ofMinutes(1))
                .until(() -> cluster.runCommand("status").output().contains("The model has 4,000 rows"));
    }

    @Test
    @Order(4)
    void freshnessIncludesTheWaitForTrainers() throws IOException {
        cluster.killNode("trainer-0");
        cluster.killNode("trainer-1");
        sendEvents(0, 1000);

        awaitVerdict("no-trainer", "critical", "No trainer is running", "may lack events");
        browser.awaitTexts(
                "#freshness .legend b",
                texts -> texts.singleElement().asString().matches("([5-9]|\\d\\d+)(\\.\\d+)? s"));
    }

    @Test
    @Order(5)
    void backlogIsUnknownWithoutIngestNodes() throws IOException {
        browser.awaitTexts(
                "#backlog .legend b", texts -> texts.singleElement().asString().endsWith("kB"));
        cluster.killNode("ingest-0");
        cluster.killNode("ingest-1");

        awaitVerdict("no-ingest", "critical", "No ingest node is running");
        browser.awaitTexts("#backlog .legend b", texts -> texts.containsExactly("unknown"));

        CommandResult up = cluster.runCommand("up");
        up.assertSuccess();
        assertThat(up.output()).contains("Waiting for the nodes", "The cluster is ");
    }

    @Test
    @Order(6)
    void terminatedNodeStopsBeingReadyFirstAndThePageAdmitsThatItIsOutdated() throws IOException {
        awaitRecovery();
        try (NodeClient replica = cluster.connectNode("replica-0")) {
            assertThat(replica.getStatus().join().getReady()).isTrue();
            // The node responds for only 2 s after the signal, so the polling starts before it. An exit fails the
            // future.
            var firstPoll = new CompletableFuture<Boolean>();
            var unready = CompletableFuture.runAsync(
                    () -> await().atMost(Duration.ofMinutes(1)).until(() -> {
                        firstPoll.complete(true);
                        return !replica.getStatus().join().getReady();
                    }));
            firstPoll.join();
            cluster.terminateNode("replica-0");
            unready.join();
        }

        browser.awaitTexts(
                "#collector, #verdict-title",
                texts -> texts.hasSize(2).allMatch(text -> text.matches("Data is [1-9]\\d* s old")));
        browser.awaitTexts(
                "#reasons", texts -> texts.singleElement().asString().startsWith("replica-0 does not respond"));
        browser.saveScreenshot("health-own-node-lost");
        cluster.runCommand("up").assertSuccess();
    }

    @Test
    @Order(7)
    void fullDiskIsNamed() throws IOException {
        cluster.killNode("storage-3");
        restartWithSetting("storage.min_free_space = 1000T", "storage-3");

        awaitVerdict("full-disk", "degraded", "a drain: storage-3", "Disk space is low on storage-3");
    }

    @Test
    @Order(8)
    void lostStorageNodesAreNamedWithTheirLedgers() throws IOException {
        cluster.killNode("storage-3");
        awaitVerdict("one-storage-node-lost", "degraded", "removed: storage-3");
        browser.awaitTexts("#roles .unhealthy", texts -> texts.contains("storage 3/4"));

        cluster.killNode("storage-2");
        awaitVerdict(
                "two-storage-nodes-lost", "critical", "2 of 4 storage nodes", "storage-2, storage-3", "third copy");
        assertThat(runRemoteStatus()).contains("2 of 4 storage nodes are writable", "The model has 4,000 rows");

        cluster.runCommand("up").assertSuccess();
    }

    @Test
    @Order(9)
    void evictionsNameTheMemoryLimit() throws IOException {
        for (int firstId = 0; firstId < 40_000; firstId += 2000) {
            sendEvents(firstId, 2000);
        }

        awaitVerdict("evictions", "degraded", "displace idle ones", "table.max_memory = 8388608");
        browser.awaitTexts("#memory .legend li", texts -> texts.contains("limit8.39 MB"));
    }

    @Test
    @Order(10)
    void lossOfEveryCoordinatorIsNamed() throws IOException {
        for (String name : List.of("coordinator-0", "coordinator-1", "coordinator-2")) {
            cluster.killNode(name);
        }

        awaitVerdict("no-controller", "critical", "controller");
        // Nothing can now prove that a copy has every step, so the replicas' lag grows.
        cluster.killNode("trainer-0");
        cluster.killNode("trainer-1");
        browser.awaitTexts("#lag-map :is(.late, .lagging)", texts -> texts.hasSize(3 * 5));
        browser.saveScreenshot("health-lagging-replicas");

        cluster.runCommand("up").assertSuccess();
    }

    @Test
    @Order(11)
    void upFailsAndNamesThePartitionsWhoseLogsAreLost() throws IOException {
        for (LocalNode node : cluster.getLocalCluster().listNodes()) {
            if (!node.hasRole(NodeRole.COORDINATOR) && !node.hasRole(NodeRole.REPLICA)) {
                cluster.killNode(node.name());
            }
        }
        for (String name : List.of("storage-0", "storage-1", "storage-2", "storage-3")) {
            MoreFiles.deleteRecursively(Path.of(cluster.getNode(name).dataDirectory()));
        }
        cluster.runCommand("up", "--timeout", 1).assertFailure("not ready after 1 s");

        awaitVerdict(
                "stuck-recovery",
                "critical",
                "No leader has recovered partition 0, 1",
                "No owner has recovered shard 0");

        CommandResult up = cluster.runCommand("up", "--timeout", 8);
        up.assertFailure("No leader has recovered partition 0, 1");
        assertThat(up.output()).containsPattern("After \\d+ s: ");
    }

    /** Starts one stopped node while the stored configuration has an additional line. */
    private void restartWithSetting(String setting, String name) throws IOException {
        Path file = cluster.getLocalCluster().getDirectory().resolve("tuvalu.conf");
        String original = Files.readString(file);
        Files.writeString(file, original + "\n" + setting);
        cluster.runCommand("start", name).assertSuccess();
        LocalNode node = cluster.getNode(name);
        await().atMost(Duration.ofMinutes(2)).until(() -> NodeProbe.isListening(node));
        Files.writeString(file, original);
    }
}
