package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.io.MoreFiles;
import dev.tuvalu.cli.local.LocalNode;
import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.client.TuvaluClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The lifecycle of one local cluster. The tests share it, in order, because a start takes long on a small machine. */
@Timeout(600)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LifecycleIT {
    private static final long USER_ID = 42;

    private static Path directory;

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path parent) throws IOException {
        directory = parent.resolve("a cluster");
        cluster = TestCluster.startCluster(directory, "--set", "cluster.shards=4");
        try (TuvaluClient client = cluster.connectClient()) {
            var batch = new EventBatchBuilder(List.of("user", "clip", "author", "category"));
            client.sendEvents(batch.addEvent("like", USER_ID, 1, 2, 3).build("first"))
                    .join();
        }
    }

    @Test
    @Order(1)
    void keepsSecretsInPrivateFilesOnly() throws IOException {
        String[] secrets = {
            Files.readString(directory.resolve("cluster-secret")).strip(),
            cluster.getLocalCluster().getEndpoint().apiToken()
        };

        assertThat(getPermissions(directory)).isEqualTo("rwx------");
        assertThat(getPermissions(directory.resolve("cluster.json"))).isEqualTo("rw-------");
        for (LocalNode node : listNodes()) {
            assertThat(readCommandLine(node)).doesNotContain(secrets);
        }
        try (Stream<Path> logs = Files.list(directory.resolve("logs"))) {
            assertThat(logs)
                    .isNotEmpty()
                    .allSatisfy(log -> assertThat(log).content().doesNotContain(secrets));
        }
    }

    @Test
    @Order(1)
    void opensTheJdksChecksumToBookKeeper() throws IOException {
        for (LocalNode node : listNodes()) {
            assertThat(readCommandLine(node)).contains("--add-opens=java.base/java.util.zip=ALL-UNNAMED");
        }
    }

    @Test
    @Order(1)
    void unpacksNativeLibrariesInTheClusterDirectory() throws IOException {
        // A library's file is deleted once it is loaded, but its mapping keeps the path.
        List<String> mappings = Files.readAllLines(
                Path.of("/proc/%d/maps".formatted(cluster.getNode("storage-0").pid())));

        assertThat(mappings)
                .filteredOn(line -> line.contains("librocksdbjni"))
                .isNotEmpty()
                .allMatch(line -> line.contains(directory.resolve("tmp/storage-0") + "/"));
    }

    @Test
    @Order(2)
    void upLeavesRunningNodesAloneAndRefusesChangesByName() throws IOException {
        List<LocalNode> nodes = listNodes();

        cluster.runCommand("up", "--set", "cluster.shards=4").assertSuccess();
        cluster.runCommand("up", "--set", "cluster.shards=8").assertFailure("cluster.shards");
        cluster.runCommand("up", "--set", "features.clip.ttl=1h").assertFailure("features.clip.ttl", "tuvalu down");
        cluster.runCommand("up", "--replicas", 1).assertFailure("--replicas is 1");

        assertThat(listNodes()).hasSize(13).isEqualTo(nodes);
    }

    @Test
    @Order(3)
    void statusShowsStoppedAndPausedNodesAndStartRestartsOne() throws IOException {
        cluster.killNode("replica-0");
        Path staleFile = Files.createFile(directory.resolve("tmp/replica-0/stale.so"));
        cluster.pauseNode("replica-1");

        JsonNode status =
                new JsonMapper().readTree(cluster.runCommand("status", "--json").output());
        cluster.resumeNode("replica-1");
        cluster.runCommand("start", "replica-0").assertSuccess();

        assertThat(status.get("ready").asBoolean()).isFalse();
        assertThat(status.findValuesAsText("state")).endsWith("stopped", "paused");
        assertThat(cluster.getNode("replica-0").isRunning()).isTrue();
        cluster.getLocalCluster().awaitReady();
        assertThat(staleFile).doesNotExist();
    }

    @Test
    @Order(4)
    void aCoordinatorWithAWipedDiskDoesNotCreateAClusterAgain() throws IOException {
        assertThat(readCommandLine(cluster.getNode("coordinator-1"))).contains("--create-cluster");
        cluster.killNode("coordinator-1");
        MoreFiles.deleteRecursively(Path.of(cluster.getNode("coordinator-1").dataDirectory()));

        cluster.runCommand("up").assertSuccess();

        assertThat(readCommandLine(cluster.getNode("coordinator-1"))).doesNotContain("--create-cluster");
    }

    @Test
    @Order(5)
    void upAddsATrainerAndDrainRemovesOne() throws IOException {
        cluster.runCommand("up", "--trainers", 3).assertSuccess();

        cluster.runCommand("drain", "trainer-0").assertSuccess();

        assertThat(cluster.getNode("trainer-0").isRunning()).isFalse();
        assertThat(readEventCount("trainer-2")).isEqualTo(1);
    }

    @Test
    @Order(6)
    void downEndsPausedNodesAndUpRestoresTheData() throws IOException {
        cluster.pauseNode("ingest-1");

        cluster.runCommand("down").assertSuccess();
        assertThat(listNodes()).noneMatch(LocalNode::isRunning);
        cluster.runCommand("up", "--set", "features.clip.ttl=1h").assertSuccess();

        assertThat(listNodes()).hasSize(14).allMatch(LocalNode::isRunning);
        assertThat(readEventCount("trainer-0")).isEqualTo(1);
    }

    @Test
    @Order(7)
    void upRestartsAnEarlierProcessThatExitsWhileItWaits() throws Exception {
        cluster.killNode("replica-0");
        var up = new FutureTask<>(() -> cluster.runCommand("up"));
        Thread.startVirtualThread(up);
        await().atMost(Duration.ofMinutes(1))
                .pollInterval(Duration.ofMillis(10))
                .until(() -> cluster.getNode("replica-0").isRunning());

        ProcessHandle.of(cluster.getNode("replica-1").pid()).orElseThrow().destroyForcibly();

        up.get().assertSuccess();
        assertThat(listNodes()).allMatch(LocalNode::isRunning);
    }

    @Test
    @Order(8)
    void startsAReplicaWhoseDataDirectoryIsOnTmpfs() throws IOException {
        Path dataDirectory = directory.resolve("data/replica-0");
        Path tmpfsDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "tuvalu");
        try {
            cluster.runCommand("stop", "replica-0").assertSuccess();
            MoreFiles.deleteRecursively(dataDirectory);
            Files.createSymbolicLink(dataDirectory, tmpfsDirectory);

            cluster.runCommand("start", "replica-0").assertSuccess();

            assertThat(cluster.getNode("replica-0").isRunning()).isTrue();
        } finally {
            cluster.killNode("replica-0");
            MoreFiles.deleteRecursively(tmpfsDirectory);
        }
    }

    private static List<LocalNode> listNodes() throws IOException {
        return cluster.getLocalCluster().listNodes();
    }

    private static long readEventCount(String trainerName) throws IOException {
        return cluster.readRows(trainerName, "user", List.of(USER_ID)).getEventCounts(0);
    }

    private static String readCommandLine(LocalNode node) throws IOException {
        return Files.readString(Path.of("/proc/%d/cmdline".formatted(node.pid())));
    }

    private static String getPermissions(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }
}
