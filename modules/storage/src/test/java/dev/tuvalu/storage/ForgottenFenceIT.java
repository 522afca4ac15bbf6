package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.retryUntilSuccess;
import static dev.tuvalu.storage.TestCluster.waitUntil;
import static dev.tuvalu.storage.TestLedgers.createEntry;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.core.storage.LedgerStore.LabeledLedger;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.log.Log;
import dev.tuvalu.log.LogSettings;
import dev.tuvalu.log.LogWriter;
import dev.tuvalu.transport.ThreadEventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A log is taken over while its writer is idle, and then the bookies lose their record of the fence. */
class ForgottenFenceIT {
    /** Longer than the intervals of a bookie's flush and of its garbage collection together. */
    private static final Duration CLEANUP_DURATION = Duration.ofSeconds(7);

    @AutoClose
    private static TestCluster cluster;

    private final ThreadEventLoop loop = new ThreadEventLoop("log");
    private Storage storage;
    private Log log;
    private LogWriter deposedWriter;
    private List<LabeledLedger> ledgersBeforeTakeover;

    @BeforeAll
    static void createCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        cluster = new TestCluster(directory, 1, 3);
    }

    @BeforeEach
    void createLog(TestInfo test) throws Exception {
        storage = cluster.startAll().connect();
        String name = test.getTestMethod().orElseThrow().getName();
        log = new Log(name, storage, loop, LogSettings.fromConfig(cluster.getConfig()));
        deposedWriter = retryUntilSuccess(() -> runOnLoop(() -> log.takeOver(1)));
        ledgersBeforeTakeover = storage.ledgers().listLedgers().join();
    }

    @AfterEach
    void closeClients() throws Exception {
        loop.close();
        cluster.closeClients();
    }

    @Test
    void deposedWriterFailsAfterBookiesRestartWithoutAnotherWrite() throws Exception {
        LedgerWriter unguardedWriter = createLedger(storage.ledgers(), 0);
        assertThat(runOnLoop(() -> log.seal(2)).join()).isZero();
        Thread.sleep(CLEANUP_DURATION.dividedBy(2));
        storage.ledgers().recover(unguardedWriter.getLedgerId()).join();
        restartStorageNodes(false);

        assertFenceIsRestored(unguardedWriter);
        assertDeposedWriterFails();
    }

    @Test
    void deposedWriterFailsAfterItsLedgerIsCollectedAndBookiesRestart() throws Exception {
        LedgerWriter unguardedWriter = createLedger(storage.ledgers(), 1);
        assertThat(runOnLoop(() -> log.seal(2)).join()).isZero();
        storage.ledgers().recover(unguardedWriter.getLedgerId()).join();
        storage.ledgers().delete(unguardedWriter.getLedgerId()).join();
        ledgersBeforeTakeover.forEach(
                ledger -> storage.ledgers().delete(ledger.ledgerId()).join());
        // A bookie stores the removal of a ledger with its next flush of entries.
        Thread.sleep(CLEANUP_DURATION);
        createLedger(storage.ledgers(), 1);
        restartStorageNodes(false);

        assertFenceIsRestored(unguardedWriter);
        assertDeposedWriterFails();
    }

    @Test
    void deposedWriterFailsAfterBookiesAreWiped() throws Exception {
        assertThat(runOnLoop(() -> log.seal(2)).join()).isZero();
        restartStorageNodes(true);
        assertDeposedWriterFails();
    }

    /** The storage nodes alone must stop a writer, because a log does not check the metadata after every pause. */
    private static void assertFenceIsRestored(LedgerWriter fencedWriter) {
        assertThatThrownBy(() -> fencedWriter.append(createEntry(0)).join()).hasMessageContaining("fenced");
    }

    private void assertDeposedWriterFails() {
        assertThatThrownBy(() ->
                        runOnLoop(() -> deposedWriter.append(createEntry(0))).join())
                .hasMessageContaining("The log writer stopped");
        assertThat(runOnLoop(log::readSealedHead).join()).isZero();
    }

    private void restartStorageNodes(boolean wipeDisks) throws Exception {
        for (NodeProcess node : cluster.getStorageNodes()) {
            node.stop();
            if (wipeDisks) {
                node.wipeDisk();
            }
            node.start();
        }
        cluster.startAll();
        // The writers' client is connected to the bookies again once it can append.
        waitUntil(() -> storage.ledgers()
                .create(TestLedgers.LABEL)
                .get()
                .append(createEntry(0))
                .get());
    }

    private <T> CompletableFuture<T> runOnLoop(Supplier<CompletableFuture<T>> call) {
        return CompletableFuture.completedFuture(call).thenComposeAsync(Supplier::get, loop);
    }
}
