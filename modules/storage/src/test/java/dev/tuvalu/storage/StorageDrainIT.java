package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.TIMEOUT;
import static dev.tuvalu.storage.TestCluster.waitUntil;
import static dev.tuvalu.storage.TestLedgers.assertHasEntries;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static dev.tuvalu.storage.TestLedgers.waitUntilNodeIsMissing;
import static dev.tuvalu.storage.TestLedgers.waitUntilReplicated;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.storage.bookkeeper.DrainRequests;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class StorageDrainIT {
    @Test
    void movesClosedAndAbandonedLedgersAndRefusesToLeaveTooFewNodes(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        try (var cluster = new TestCluster(directory, 1, 4, "storage.repair_delay = 1h")) {
            LedgerStore ledgers = cluster.startAll().connect().ledgers();
            LedgerWriter closed = createLedger(ledgers, 500);
            closed.close().join();
            List<NodeProcess> ensemble = cluster.readEnsemble(closed.getLedgerId());
            NodeProcess drained = ensemble.getFirst();
            LedgerWriter abandoned = createLedger(ledgers, 20);
            while (!cluster.readEnsemble(abandoned.getLedgerId()).contains(drained)) {
                abandoned = createLedger(ledgers, 20);
            }
            StorageClient client = cluster.connectClient();

            client.drainStorageNode(getAddress(drained), TIMEOUT);

            assertThat(abandoned.isDegraded()).isTrue();
            assertThat(cluster.readEnsemble(abandoned.getLedgerId())).hasSize(3).doesNotContain(drained);
            assertThat(cluster.readEnsemble(createLedger(ledgers, 1).getLedgerId()))
                    .doesNotContain(drained);
            assertThatThrownBy(() -> client.drainStorageNode(getAddress(ensemble.get(1)), TIMEOUT))
                    .hasMessageContaining("only 2 other machines");
            assertThat(client.countWritableStorageNodes().get()).isEqualTo(3);

            // Only the copies that the drain made can serve these reads.
            for (NodeProcess node : ensemble) {
                node.kill();
            }
            assertHasEntries(ledgers, closed.getLedgerId(), 500);
            assertHasEntries(ledgers, abandoned.getLedgerId(), 20);

            cluster.startAll();
            waitUntil(() -> assertThat(client.countWritableStorageNodes().get()).isEqualTo(4));
        }
    }

    @Test
    void fencesALedgerWhoseNodesHaveRestartedAndLeavesNoRequestForTheNextProcess(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        try (var cluster = new TestCluster(directory, 1, 4, "storage.repair_delay = 1h")) {
            long ledgerId =
                    createLedger(cluster.startAll().connect().ledgers(), 20).getLedgerId();
            NodeProcess drained = cluster.readEnsemble(ledgerId).getFirst();
            for (NodeProcess node : cluster.getStorageNodes()) {
                node.stop();
                node.start();
            }
            LedgerStore ledgers = cluster.startAll().connect().ledgers();
            waitUntilReplicated(ledgers);
            StorageClient client = cluster.connectClient();
            waitUntil(() -> assertThat(client.countWritableStorageNodes().get()).isEqualTo(4));
            // Its registration outlives it, so the drain stores a request that the node cannot serve.
            drained.kill();

            client.drainStorageNode(getAddress(drained), TIMEOUT);

            assertThat(cluster.readEnsemble(ledgerId)).hasSize(3).doesNotContain(drained);
            assertHasEntries(ledgers, ledgerId, 20);
            drained.start().waitUntilReady();
            Thread.sleep(DrainRequests.POLL_INTERVAL.multipliedBy(2));
            waitUntil(() -> assertThat(client.countWritableStorageNodes().get()).isEqualTo(4));
        }
    }

    @Test
    void repeatedDrainWaitsForTheThirdCopyOfALedgerThatTheFirstHasMoved(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        try (var cluster = new TestCluster(directory, 1, 5, "storage.repair_delay = 1h")) {
            LedgerWriter writer = createLedger(cluster.startAll().connect().ledgers(), 20);
            writer.close().join();
            List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());
            HostAndPort drained = getAddress(ensemble.getFirst());
            StorageClient client = cluster.connectClient();
            waitUntil(() -> assertThat(client.countWritableStorageNodes().get()).isEqualTo(5));
            // Its registration outlives it.
            ensemble.getLast().kill();
            assertThatThrownBy(() -> client.drainStorageNode(drained, Duration.ofSeconds(3)))
                    .hasMessageContaining("is not drained");
            waitUntilNodeIsMissing(client.getStorage().ledgers());
            ThrowingRunnable assertDrainWaits =
                    () -> assertThatThrownBy(() -> client.drainStorageNode(drained, Duration.ofSeconds(3)))
                            .hasMessageContaining("are not all running");
            // A slow attempt can time out before it checks the copies. After a successful one, none names them.
            waitUntil(assertDrainWaits);

            waitUntil(assertDrainWaits);

            ensemble.getLast().start();
            client.drainStorageNode(drained, TIMEOUT);
        }
    }

    private static HostAndPort getAddress(NodeProcess node) {
        return HostAndPort.fromParts(TestCluster.HOST, node.getPort());
    }
}
