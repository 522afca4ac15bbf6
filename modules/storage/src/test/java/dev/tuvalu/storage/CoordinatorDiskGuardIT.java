package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.retryUntilSuccess;
import static dev.tuvalu.storage.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.tuvalu.core.storage.MetadataStore;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators that return with an empty, old or copied disk. Every start has {@code node.create_cluster=true}. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CoordinatorDiskGuardIT {
    private static final String PATH = "/value";
    private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(4);

    @AutoClose
    private static TestCluster cluster;

    private MetadataStore metadata;
    private NodeProcess intact;
    private NodeProcess lagging;
    private NodeProcess damaged;

    enum Damage {
        EMPTY_DISK,
        OLD_COPY,
        OLD_SNAPSHOT
    }

    enum Interruption {
        KILL,
        FAILED_WRITE,
        BEFORE_EPOCH_CHANGE
    }

    @BeforeAll
    static void createCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        cluster = new TestCluster(directory, 3, 0);
    }

    @BeforeEach
    void startNodes() throws Exception {
        metadata = cluster.startAll().connect().metadata();
        intact = cluster.getCoordinators().get(0);
        lagging = cluster.getCoordinators().get(1);
        damaged = cluster.getCoordinators().get(2);
        writeValue("old");
    }

    @AfterEach
    void closeClients() throws Exception {
        cluster.closeClients();
    }

    /** The last write is on two coordinators. One is damaged and the other is down, so a majority lacks it. */
    @ParameterizedTest
    @EnumSource
    void damagedCoordinatorDoesNotVote(Damage damage) throws Exception {
        damaged.pause();
        damaged.backUpDisk();
        damaged.resume();
        if (damage == Damage.OLD_SNAPSHOT) {
            // Only a counter that a peer has recorded reveals a snapshot; the damaged node's writes need that peer.
            intact.kill();
            damaged.waitForCounterIncrement();
            damaged.waitForCounterIncrement();
            intact.start().waitUntilReady();
        }
        lagging.kill();
        writeValue("acknowledged");
        cluster.killAll();
        switch (damage) {
            case EMPTY_DISK -> damaged.wipeDisk();
            case OLD_COPY -> damaged.restoreBackup();
            case OLD_SNAPSHOT -> damaged.restoreBackupAsSnapshot();
        }
        lagging.start();
        damaged.start().waitForLog("caught up");
        assertNoQuorum(lagging, damaged);

        cluster.startAll();
        assertThat(readValue()).isEqualTo("acknowledged");
        intact.kill();
        assertThat(readValue()).isEqualTo("acknowledged");
    }

    @Test
    void cleanlyStoppedCoordinatorsVoteWithoutAnAbsentOne() throws Exception {
        lagging.kill();
        waitUntilActive(intact, damaged);
        for (NodeProcess coordinator : List.of(intact, damaged, intact)) {
            coordinator.stop();
            coordinator.start().waitUntilReady();
            writeValue("after a restart");
        }
        writeValue("acknowledged");
        intact.stop();
        damaged.stop();
        intact.start();
        damaged.start();
        assertThat(readValue()).isEqualTo("acknowledged");
    }

    /** The second run's write is on two coordinators. One is down, and the other returns to its first run's clean stop. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotOfACleanStopDoesNotVoteAfterALaterRun(boolean isLaggingOneTheWitness) throws Exception {
        NodeProcess witness = isLaggingOneTheWitness ? lagging : intact;
        NodeProcess absent = isLaggingOneTheWitness ? intact : lagging;
        absent.kill();
        waitUntilActive(witness, damaged);
        damaged.stop();
        damaged.backUpDisk();
        if (isLaggingOneTheWitness) {
            intact.start();
            damaged.start().waitUntilReady();
            intact.waitUntilReady();
            lagging.stop();
        } else {
            damaged.start().waitUntilReady();
        }
        writeValue("acknowledged");
        intact.kill();
        damaged.kill();
        damaged.restoreBackupAsSnapshot();
        lagging.start();
        damaged.start().waitForLog("stopped cleanly");

        assertNoQuorum(lagging, damaged);
        assertThat(damaged.readLog()).doesNotContain("This coordinator votes: ");

        cluster.startAll();
        assertThat(readValue()).isEqualTo("acknowledged");
    }

    @Test
    void logThatIsShortenedAfterACleanStopDoesNotVote() throws Exception {
        lagging.kill();
        waitUntilActive(intact, damaged);
        writeValue("in the zeroed tail");
        damaged.stop();
        zeroLogFrom(damaged, "in the zeroed tail");

        damaged.start().waitForLog("compared its data");

        assertNoQuorum(damaged);
    }

    @Test
    @Order(Integer.MAX_VALUE) // It leaves the cluster unusable.
    void twoEmptyCoordinatorsDoNotCreateAnotherCluster() throws Exception {
        cluster.killAll();
        lagging.wipeDisk();
        damaged.wipeDisk();
        lagging.start();
        damaged.start().waitForLog("is empty");
        assertNoQuorum(lagging, damaged);
        intact.start();
        assertNoQuorum(intact, lagging, damaged);
    }

    @Test
    void twoIntactCoordinatorsRestartTheClusterBesideAnEmptyOne() throws Exception {
        lagging.kill();
        writeValue("acknowledged");
        cluster.killAll();
        lagging.start();
        intact.start();
        damaged.wipeDisk();
        damaged.start();
        assertThat(readValue()).isEqualTo("acknowledged");
    }

    /** The coordinator is absent during an election and a write, so only its newest snapshot has that write. */
    @Test
    void coordinatorWithACorruptSnapshotStartsEmpty() throws Exception {
        damaged.kill();
        writeValue("in the snapshot");
        damaged.start().waitUntilReady();
        cluster.killAll();
        File directory = findLastLog(damaged).toFile().getParentFile();
        Path snapshot = new FileSnap(directory).findMostRecentSnapshot().toPath();
        byte[] content = Files.readAllBytes(snapshot);
        content[Bytes.indexOf(content, "in the snapshot".getBytes(UTF_8))] ^= 1;
        Files.write(snapshot, content);

        cluster.startAll();
        assertThat(damaged.readLog()).contains("is damaged", snapshot.getFileName() + " is corrupt");
        intact.kill();
        assertThat(readValue()).isEqualTo("in the snapshot");
    }

    /** The last write is only on the two coordinators that have the files of an interrupted snapshot. */
    @ParameterizedTest
    @EnumSource
    void interruptedSnapshotsKeepTheData(Interruption interruption) throws Exception {
        lagging.kill();
        writeValue("acknowledged");
        cluster.killAll();
        for (NodeProcess coordinator : List.of(intact, damaged)) {
            Path directory = coordinator.getDataDirectory().resolve("zookeeper/version-2");
            long zxid = new FileTxnLog(directory.toFile()).getLastLoggedZxid();
            String name = Util.makeSnapshotName(zxid);
            switch (interruption) {
                case KILL -> Files.write(directory.resolve(name + ".tmp"), new byte[200]);
                case FAILED_WRITE -> Files.write(directory.resolve(name), new byte[200]);
                case BEFORE_EPOCH_CHANGE ->
                    Files.writeString(
                            directory.resolve("currentEpoch"), Long.toString(ZxidUtils.getEpochFromZxid(zxid) - 1));
            }
        }

        cluster.startAll();

        assertThat(readValue()).isEqualTo("acknowledged");
        assertThat(intact.readLog() + damaged.readLog()).doesNotContain("is damaged");
    }

    /** The last write is on two coordinators, and the one with the intact copy starts after the others. */
    @Test
    void zeroedLogTailDoesNotOutvoteAnIntactCoordinator() throws Exception {
        lagging.kill();
        writeValue("after the election");
        writeValue("in the zeroed tail");
        cluster.killAll();
        zeroLogFrom(damaged, "in the zeroed tail");

        lagging.start();
        damaged.start();
        assertNoQuorum(lagging, damaged);

        cluster.startAll();
        assertThat(readValue()).isEqualTo("in the zeroed tail");
    }

    @Test
    void copyOfAllCoordinatorsStarts() throws Exception {
        cluster.killAll();
        for (NodeProcess coordinator : cluster.getCoordinators()) {
            coordinator.backUpDisk();
            coordinator.restoreBackup();
        }
        cluster.startAll();
        assertThat(readValue()).isEqualTo("old");
    }

    /** The last write is only on the two coordinators whose disks are replaced by copies. */
    @Test
    void twoCopiesAndALaggingOriginalElectTheNewestData() throws Exception {
        lagging.kill();
        writeValue("acknowledged");
        cluster.killAll();
        for (NodeProcess coordinator : List.of(intact, damaged)) {
            coordinator.backUpDisk();
            coordinator.restoreBackup();
        }
        cluster.startAll();
        assertThat(readValue()).isEqualTo("acknowledged");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tornTransactionLogsAreCut(boolean hasLaterData) throws Exception {
        cluster.killAll();
        appendTornTransaction(lagging, hasLaterData);
        appendTornTransaction(damaged, hasLaterData);
        lagging.start();
        damaged.start();
        if (hasLaterData) {
            damaged.waitForLog("has a torn log");
            assertNoQuorum(lagging, damaged);
        }
        intact.start();
        assertThat(readValue()).isEqualTo("old");
    }

    /** The record has its size and its end byte, but zeros between them. */
    private static void appendTornTransaction(NodeProcess coordinator, boolean hasLaterData) throws IOException {
        Path file = findLastLog(coordinator);
        byte[] content = Files.readAllBytes(file);
        int end = content.length;
        while (content[end - 1] == 0) {
            end--;
        }
        ByteBuffer torn = ByteBuffer.allocate(end + 20_000).put(content, 0, end);
        torn.putLong(123).putInt(10_000).put(new byte[10_000]).put((byte) 'B').putLong(hasLaterData ? 456 : 0);
        Files.write(file, torn.array());
    }

    /** Returns once their counters have advanced, so that each is the other's witness. */
    private static void waitUntilActive(NodeProcess first, NodeProcess second) throws IOException {
        for (NodeProcess coordinator : List.of(first, second, first)) {
            coordinator.waitForCounterIncrement();
        }
    }

    private static void zeroLogFrom(NodeProcess coordinator, String value) throws IOException {
        // An election after the value's write starts another file.
        for (File log : listLogs(coordinator).reversed()) {
            byte[] content = Files.readAllBytes(log.toPath());
            int index = Bytes.indexOf(content, value.getBytes(UTF_8));
            if (index >= 0) {
                Arrays.fill(content, index, content.length, (byte) 0);
                Files.write(log.toPath(), content);
                return;
            }
            Files.delete(log.toPath());
        }
        throw new AssertionError("No transaction log has the value " + value);
    }

    private static Path findLastLog(NodeProcess coordinator) {
        return listLogs(coordinator).getLast().toPath();
    }

    private static List<File> listLogs(NodeProcess coordinator) {
        File directory =
                coordinator.getDataDirectory().resolve("zookeeper/version-2").toFile();
        return List.of(FileTxnLog.getLogFiles(directory.listFiles(), 0));
    }

    private void writeValue(String value) {
        waitUntil(() -> metadata.compareAndSet(
                        PATH, metadata.readLinearizable(PATH).get().version(), ByteString.copyFromUtf8(value))
                .get());
    }

    private String readValue() {
        return retryUntilSuccess(() -> metadata.readLinearizable(PATH)).value().toStringUtf8();
    }

    private static void assertNoQuorum(NodeProcess... coordinators) {
        Awaitility.await()
                .dontCatchUncaughtExceptions()
                .during(OBSERVATION_PERIOD)
                .atMost(TestCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(coordinators).allSatisfy(coordinator -> {
                    assertThat(coordinator.isAlive()).isTrue();
                    assertThat(coordinator.isReady()).isFalse();
                }));
    }
}
