package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.waitUntil;
import static dev.tuvalu.storage.TestLedgers.appendEntries;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.storage.bookkeeper.BookieMaintenance;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StorageMonitorIT extends StorageNodeFixture {
    StorageMonitorIT() {
        super(/* repairDelay= */ "1s");
    }

    @Test
    void openLedgerContinuesOnTwoNodesBeyondTheRepairDelay() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 10);
        List<NodeProcess> remaining = cluster.readEnsemble(writer.getLedgerId()).subList(0, 2);
        // The repair starts with a node's first full round of maintenance.
        Thread.sleep(BookieMaintenance.INTERVAL);
        for (NodeProcess node : cluster.getStorageNodes()) {
            if (!remaining.contains(node)) {
                node.kill();
            }
        }
        try {
            waitUntil(() -> assertThat(ledgers.getStatus().getUnderReplicatedLedgerCount())
                    .isPositive());
            Thread.sleep(Duration.ofSeconds(5));

            appendEntries(writer, 10, 20);
        } finally {
            for (var ledger : ledgers.listLedgers().join()) {
                ledgers.delete(ledger.ledgerId()).join();
            }
        }
    }

    @Test
    void reportsMissingNodesAndTheirLedgersUntilTheyReturnOrAreDrained() throws Exception {
        waitUntil(() -> assertThat(ledgers.getStatus().getNodesList())
                .hasSize(4)
                .allSatisfy(node -> {
                    assertThat(node.getName()).matches("storage-\\d");
                    assertThat(node.getState()).isEqualTo("writable");
                    assertThat(node.getMinFreeBytes()).isEqualTo(16 << 20);
                    assertThat(node.getFreeBytes()).isGreaterThan(node.getMinFreeBytes());
                }));
        LedgerWriter writer = createLedger(ledgers, 10);
        writer.close().join();
        List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());
        NodeProcess spare = cluster.getStorageNodes().stream()
                .filter(node -> !ensemble.contains(node))
                .findAny()
                .orElseThrow();
        spare.kill();
        ensemble.getFirst().kill();

        StorageClient laterClient = cluster.connectClient();
        var registry = new SimpleMeterRegistry();
        laterClient.registerMeters(registry);
        waitUntil(() -> {
            assertThat(registry.get("tuvalu.storage.nodes")
                            .tag("state", "missing")
                            .gauge()
                            .value())
                    .isEqualTo(2);
            assertThat(registry.get("tuvalu.storage.under.replicated.ledgers")
                            .gauge()
                            .value())
                    .isEqualTo(1);
            assertThat(registry.get("tuvalu.storage.free").gauges()).hasSize(2);
        });

        spare.start();
        ledgers = laterClient.getStorage().ledgers();
        waitUntil(() ->
                assertThat(ledgers.getStatus().getUnderReplicatedLedgerCount()).isZero());
        waitUntil(() -> assertThat(ledgers.getStatus().getNodesList())
                .extracting(StorageStatus.Node::getState)
                .containsExactlyInAnyOrder("writable", "writable", "writable", "missing"));
        laterClient.drainStorageNode(
                HostAndPort.fromParts(TestCluster.HOST, ensemble.getFirst().getPort()), TestCluster.TIMEOUT);
        waitUntil(() -> assertThat(ledgers.getStatus().getNodesList()).hasSize(3));
    }
}
