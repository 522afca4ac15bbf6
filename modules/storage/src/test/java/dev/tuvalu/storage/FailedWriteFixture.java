package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.tuvalu.storage.FaultyDisk.Fault;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.awaitility.core.ThrowingRunnable;

/**
 * Fails each kind of write and fsync of one node in turn. The node has the only copy of its data, and no supervisor, so it must restart
 * by itself and keep everything that it has acknowledged.
 */
abstract class FailedWriteFixture implements AutoCloseable {
    static final String RESTART_LINE = "Restarting once";

    enum Restart {
        ALWAYS,
        /** A node that only lacks space for a temporary file keeps serving. */
        ONLY_AFTER_IO_ERROR,
        /** RocksDB itself recovers from a lack of space for the deletion of a ledger's keys. */
        AT_LEAST_AFTER_IO_ERROR
    }

    interface Scenario {
        void runScenario(Path directory, Fault fault) throws Exception;
    }

    final TestCluster cluster;
    final NodeProcess node;
    final FaultyDisk disk;
    final Fault fault;

    FailedWriteFixture(TestCluster cluster, NodeProcess node, Fault fault) throws Exception {
        this.cluster = cluster;
        this.node = node;
        this.fault = fault;
        disk = new FaultyDisk(node);
    }

    /** The scenarios run concurrently, because they mostly wait for their nodes' starts. */
    static void runWithEachFault(Path directory, Scenario scenario) throws Exception {
        List<Future<?>> results = new ArrayList<>();
        try (var executor = Executors.newCachedThreadPool()) {
            for (Fault fault : Fault.values()) {
                results.add(executor.submit(() -> {
                    scenario.runScenario(Files.createDirectory(directory.resolve(fault.name())), fault);
                    return true;
                }));
            }
        }
        for (Future<?> result : results) {
            result.get();
        }
    }

    /** Records each write that the node acknowledges, and throws if it refuses one. */
    abstract void writeData() throws Exception;

    abstract void assertHasAcknowledgedData();

    void failWhileRunning(String kind, Restart restart) throws Exception {
        waitUntil(this::writeData);
        disk.failOperations(fault, kind);
        writeUntil(() ->
                assertThat(disk.listFailedKinds()).as("%s of %s", fault, kind).isNotEmpty());
        disk.clearFault();
        if (restart == Restart.ALWAYS || fault.isIoError()) {
            // RocksDB reports the failed deletion of a ledger's keys with the next flush.
            writeUntil(() ->
                    assertThat(node.readLog()).as("after %s of %s", fault, kind).contains(RESTART_LINE));
        } else if (restart == Restart.ONLY_AFTER_IO_ERROR) {
            node.waitForCounterIncrement();
            assertThat(node.readLog()).doesNotContain(RESTART_LINE);
        }
        assertKeepsData();
    }

    /** To the restarted node, a directory without its lock file is the mount point of an unmounted disk. */
    void failWhileUnmounted(String kind) throws Exception {
        waitUntil(this::writeData);
        Path lockFile = node.getDataDirectory().resolve("lock");
        Path movedFile = Files.move(lockFile, lockFile.resolveSibling("moved-lock"));
        disk.failOperations(fault, kind);
        writeUntil(() -> assertThat(disk.listFailedKinds()).isNotEmpty());
        disk.clearFault();
        node.waitForLog("Waiting for the file system that has " + lockFile);
        assertThat(lockFile).doesNotExist();
        Files.move(movedFile, lockFile);
        assertKeepsData();
    }

    void writeAndKill() throws Exception {
        waitUntil(this::writeData);
        node.kill();
    }

    /** Each start fails at the next kind of file. Returns the kinds, without the operation. */
    List<String> failWhileStarting() throws Exception {
        writeAndKill();
        disk.failOperations(fault, "*");
        node.start();
        while (!node.isReady()) {
            int failedCount = disk.listFailedKinds().size();
            waitUntil(() -> assertThat(!node.isAlive()
                            || node.isReady()
                            || disk.listFailedKinds().size() > failedCount)
                    .isTrue());
            assertThat(node.isAlive()).as("%s", node.readLog()).isTrue();
        }
        disk.clearFault();
        assertKeepsData();
        return Lists.transform(disk.listFailedKinds(), kind -> kind.substring(kind.indexOf(',') + 1));
    }

    /** A node that has received SIGTERM exits instead of restarting. */
    void failWhileStopping() throws Exception {
        waitUntil(this::writeData);
        disk.failOperations(fault, "*:clean-stop.tmp");
        node.stop();
        disk.clearFault();
        assertThat(disk.listFailedKinds()).isNotEmpty();
        assertThat(node.readLog()).doesNotContain("Stopped cleanly", RESTART_LINE);
        node.start();
        assertKeepsData();
    }

    private void writeUntil(ThrowingRunnable assertion) {
        waitUntil(() -> {
            try {
                assertion.run();
            } catch (AssertionError e) {
                writeData();
                throw e;
            }
        });
    }

    private void assertKeepsData() throws Exception {
        waitUntilRunning();
        waitUntil(this::writeData);
        assertHasAcknowledgedData();
        node.kill();
        disk.losePower();
        node.start().waitUntilReady();
        assertHasAcknowledgedData();
    }

    private void waitUntilRunning() {
        waitUntil(() -> {
            String log = node.readLog();
            assertThat(log.lastIndexOf(NodeMain.READY_LINE))
                    .as("%s is ready after its last restart", node.getDataDirectory())
                    .isGreaterThan(log.lastIndexOf(RESTART_LINE));
        });
    }

    @Override
    public void close() throws Exception {
        cluster.close();
    }
}
