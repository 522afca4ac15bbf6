package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.retryUntilSuccess;
import static dev.tuvalu.storage.TestCluster.waitUntil;
import static dev.tuvalu.storage.TestLedgers.LABEL;
import static dev.tuvalu.storage.TestLedgers.appendEntries;
import static dev.tuvalu.storage.TestLedgers.assertHasEntries;
import static dev.tuvalu.storage.TestLedgers.assertRecoversEntries;
import static dev.tuvalu.storage.TestLedgers.createEntry;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static dev.tuvalu.storage.TestLedgers.waitUntilReplicated;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.core.storage.StorageFindings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every committed entry is in two zones, and ledgers span as many zones as are running. */
class ZoneOutageIT extends ZoneFixture {
    @Test
    void oneZoneAcknowledgesNothingAlsoAfterTheOthersAreUnregistered() throws Exception {
        startCluster("1h", "a", "a", "a", "b", "c");
        LedgerWriter inThreeZones = createLedger(ledgers, 10);
        killZone("c");
        LedgerWriter inTwoZones = createLedger(ledgers, 10);
        assertThat(readZones(inTwoZones)).containsExactlyInAnyOrder("a", "a", "b");

        killZone("b");

        for (LedgerWriter writer : List.of(inThreeZones, inTwoZones)) {
            assertThatThrownBy(() -> writer.append(createEntry(10)).join()).hasMessageContaining("Cannot append");
        }
        assertThatThrownBy(() -> cluster.connect().ledgers().create(LABEL).join())
                .hasMessageContaining("in two zones");
        assertThat(new StorageFindings(ledgers.getStatus()).describeShortage()).isPresent();
    }

    @Test
    void ledgersKeepThreeCopiesDuringAnOutageAndAreSpreadAfterIt() throws Exception {
        startCluster("2s", THREE_ZONES);
        LedgerWriter before = createLedger(ledgers, 200);
        before.close().join();
        assertThat(readZones(before)).containsExactlyInAnyOrder("a", "b", "c");

        killZone("c");
        waitUntil(() -> assertThat(readZones(before)).hasSize(3).containsOnly("a", "b"));
        LedgerWriter during = createLedger(ledgers, 200);
        during.close().join();

        cluster.startAll();
        waitUntilReplicated(ledgers);

        assertThat(readZones(before)).containsExactlyInAnyOrder("a", "b", "c");
        assertThat(readZones(during)).containsExactlyInAnyOrder("a", "b", "c");
        killZone("a");
        killZone("b");
        assertHasEntries(ledgers, before.getLedgerId(), 200);
        assertHasEntries(cluster.connect().ledgers(), during.getLedgerId(), 200);
    }

    @Test
    void openLedgersSurviveAnOutageAndTheLossOfTheirLargerZoneAfterIt() throws Exception {
        startCluster("1h", THREE_ZONES);
        LedgerWriter before = createLedger(ledgers, 100);
        killZone("c");
        appendEntries(before, 100, 200);
        assertRecoversEntries(cluster.connect().ledgers(), before.getLedgerId(), 200);
        LedgerWriter writer = createLedger(ledgers, 100);
        String minorityZone = findMinorityZone(writer);
        cluster.startAll();
        waitUntil(() -> assertThat(writer.isDegraded()).isTrue());

        killZone(minorityZone.equals("a") ? "b" : "a");

        assertRecoversEntries(cluster.connect().ledgers(), writer.getLedgerId(), 100);
        assertThat(readLastZones(writer)).containsOnly(minorityZone, "c");
    }

    @Test
    void recoveryAfterAPowerLossCopiesTheTailOutOfTheOnlyZoneThatHasIt() throws Exception {
        startCluster("1h", "a", "a", "b");
        LedgerWriter writer = createLedger(ledgers, 100);
        for (NodeProcess node : cluster.getStorageNodes()) {
            node.kill();
        }
        cluster.getStorageNodes().getLast().wipeDisk();
        LedgerStore successor = cluster.startAll().connect().ledgers();

        assertThat(retryUntilSuccess(() -> successor.recover(writer.getLedgerId())))
                .isEqualTo(100);

        assertThat(readLastZones(writer)).containsExactlyInAnyOrder("a", "a", "b");
        killZone("a");
        assertThat(retryUntilSuccess(() -> successor.read(writer.getLedgerId(), 99, 1, 1)))
                .containsExactly(createEntry(99));
    }
}
