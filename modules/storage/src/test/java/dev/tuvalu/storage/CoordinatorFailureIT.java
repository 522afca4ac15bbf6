package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.retryUntilSuccess;
import static dev.tuvalu.storage.TestLedgers.appendEntries;
import static dev.tuvalu.storage.TestLedgers.assertRecoversEntries;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Coordinators that pause or die, under clients that stay connected throughout. */
class CoordinatorFailureIT {
    @AutoClose
    private static TestCluster cluster;

    private Storage storage;

    @BeforeAll
    static void createCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        cluster = new TestCluster(directory, 3, 3);
    }

    @BeforeEach
    void startNodes() throws Exception {
        storage = cluster.startAll().connect();
    }

    @AfterEach
    void closeClients() throws Exception {
        cluster.closeClients();
    }

    @Test
    void takeoverSucceedsWhileAnyOneCoordinatorIsPaused() throws Exception {
        for (NodeProcess coordinator : cluster.getCoordinators()) {
            long ledgerId = createLedger(storage.ledgers(), 10).getLedgerId();
            coordinator.pause();
            assertRecoversEntries(storage.ledgers(), ledgerId, 10);
            createLedger(storage.ledgers(), 10);
            coordinator.resume();
        }
    }

    @Test
    void linearizableReadSeesAnotherClientsWriteThatAPausedCoordinatorMissed() throws Exception {
        MetadataStore writer = cluster.connect().metadata();
        for (NodeProcess coordinator : cluster.getCoordinators()) {
            coordinator.pause();
            long version = retryUntilSuccess(() -> writer.readLinearizable("/counter")
                    .thenCompose(stored -> writer.compareAndSet("/counter", stored.version(), ByteString.EMPTY)));
            coordinator.resume();
            assertThat(retryUntilSuccess(() -> storage.metadata().readLinearizable("/counter"))
                            .version())
                    .isEqualTo(version);
        }
    }

    @Test
    void appendsContinueWithoutAQuorumAndEverythingResumesAfterSessionsExpire() throws Exception {
        LedgerWriter writer = createLedger(storage.ledgers(), 10);
        cluster.getCoordinators().get(0).pause();
        cluster.getCoordinators().get(1).pause();
        List<CompletableFuture<?>> calls = List.of(
                storage.metadata().readLinearizable("/any"), storage.ledgers().isOpen(writer.getLedgerId()));
        calls.forEach(call -> assertThatThrownBy(call::join).hasCauseInstanceOf(TuvaluException.class));
        appendEntries(writer, 10, 20);

        cluster.startAll();
        createLedger(storage.ledgers(), 10);
        assertRecoversEntries(storage.ledgers(), writer.getLedgerId(), 20);
        assertThat(cluster.getStorageNodes()).allMatch(NodeProcess::isAlive);
    }

    @Test
    void killingEveryProcessLosesNothing() throws Exception {
        long ledgerId = createLedger(storage.ledgers(), 100).getLedgerId();
        List<NodeProcess> ensemble = cluster.readEnsemble(ledgerId);
        cluster.killAll();
        cluster.startAll();
        assertRecoversEntries(storage.ledgers(), ledgerId, 100);
        assertThat(cluster.readEnsemble(ledgerId)).isEqualTo(ensemble);
    }
}
