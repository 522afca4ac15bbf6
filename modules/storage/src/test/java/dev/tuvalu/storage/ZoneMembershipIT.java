package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.TIMEOUT;
import static dev.tuvalu.storage.TestCluster.waitUntil;
import static dev.tuvalu.storage.TestLedgers.appendEntries;
import static dev.tuvalu.storage.TestLedgers.assertRecoversEntries;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static dev.tuvalu.storage.TestLedgers.waitUntilReplicated;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.core.storage.StorageFindings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ledgers follow storage nodes that gain a zone, are drained, or must be replaced in an ensemble. */
class ZoneMembershipIT extends ZoneFixture {
    @Test
    void appendAndRecoveryInTwoZonesReplaceAPausedNode() throws Exception {
        startCluster("1h", "a", "a", "b", "b");
        LedgerWriter writer = createLedger(ledgers, 10);
        NodeProcess paused = cluster.readEnsemble(writer.getLedgerId()).getFirst();
        LedgerWriter abandoned = createLedger(ledgers, 10);
        while (!cluster.readEnsemble(abandoned.getLedgerId()).contains(paused)) {
            abandoned = createLedger(ledgers, 10);
        }

        paused.pause();
        appendEntries(writer, 10, 20);
        assertRecoversEntries(ledgers, abandoned.getLedgerId(), 10);

        for (LedgerWriter changed : List.of(writer, abandoned)) {
            assertThat(readLastEnsemble(changed)).hasSize(3).doesNotContain(paused);
        }
    }

    @Test
    void clusterGainsZonesNodeByNodeAndSpreadsItsLedgers() throws Exception {
        startCluster("1h", "", "", "", "");
        List<String> zones = List.of("a", "a", "b", "c");
        List<NodeProcess> nodes = cluster.getStorageNodes();
        LedgerWriter open = createLedger(ledgers, 10);
        while (!cluster.readEnsemble(open.getLedgerId()).containsAll(nodes.subList(0, 2))) {
            ledgers.delete(open.getLedgerId()).join();
            open = createLedger(ledgers, 10);
        }
        List<LedgerWriter> writers = new ArrayList<>(List.of(open));

        for (int index = 0; index < nodes.size(); index++) {
            assertThat(new StorageFindings(ledgers.getStatus()).describeZoneRisk("a"))
                    .isPresent();
            nodes.get(index).stop();
            waitUntilMissing(1);
            writers.add(createLedger(ledgers, 10));
            writers.getLast().close().join();
            nodes.get(index).setZone(zones.get(index));
            nodes.get(index).start().waitUntilReady();
            waitUntilMissing(0);
        }
        waitUntil(() -> assertThat(ledgers.getStatus().getExposedZonesList()).containsExactly("a"));
        assertThat(open.isDegraded()).isTrue();
        open.close().join();
        waitUntilReplicated(ledgers);

        assertThat(ledgers.getStatus().getExposedZonesList()).isEmpty();
        for (LedgerWriter writer : writers) {
            assertThat(readZones(writer)).containsExactlyInAnyOrder("a", "b", "c");
        }
    }

    @Test
    void drainEmptiesTheThirdZoneButNotTheSecond() throws Exception {
        startCluster("1h", "a", "a", "a", "b", "c");
        LedgerWriter writer = createLedger(ledgers, 100);
        writer.close().join();
        StorageClient client = cluster.connectClient();
        waitUntil(() -> assertThat(client.countWritableStorageNodes().get()).isEqualTo(5));

        client.drainStorageNode(getAddress(4), TIMEOUT);

        assertThat(readZones(writer)).containsExactlyInAnyOrder("a", "a", "b");
        assertThatThrownBy(() -> client.drainStorageNode(getAddress(3), TIMEOUT))
                .hasMessageContaining("all in zone a");
    }
}
