package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.TIMEOUT;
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

import com.google.common.net.HostAndPort;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.core.storage.StorageFindings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Every committed entry is in two zones, and ledgers span as many zones as are running. */
class ZoneIT {
    private static final String[] THREE_ZONES = {"a", "b", "c", "a", "b", "c"};

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @AutoClose
    TestCluster cluster;

    private LedgerStore ledgers;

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
        LedgerWriter before = createLedger(ledgers, 100);
        assertThat(readZones(before)).containsExactlyInAnyOrder("a", "b", "c");

        killZone("c");
        appendEntries(before, 100, 200);
        assertRecoversEntries(cluster.connect().ledgers(), before.getLedgerId(), 200);
        waitUntil(() -> assertThat(readZones(before)).hasSize(3).containsOnly("a", "b"));
        LedgerWriter during = createLedger(ledgers, 100);
        String minorityZone = findMinorityZone(during);
        NodeProcess replaced = cluster.readEnsemble(during.getLedgerId()).stream()
                .filter(node -> node.getZone().equals(minorityZone))
                .findAny()
                .orElseThrow();
        replaced.kill();
        appendEntries(during, 100, 200);
        assertThat(readLastZones(during)).hasSize(3).containsOnly("a", "b");

        cluster.startAll();
        during.close().join();
        waitUntilReplicated(ledgers);

        assertThat(readZones(before)).containsExactlyInAnyOrder("a", "b", "c");
        assertThat(readZones(during)).containsExactlyInAnyOrder("a", "b", "c");
        killZone("a");
        killZone("b");
        assertHasEntries(ledgers, before.getLedgerId(), 200);
        assertHasEntries(cluster.connect().ledgers(), during.getLedgerId(), 200);
    }

    @Test
    void openLedgerOfAnOutageIsRecoveredWithoutItsLargerZoneAfterTheFirstHasReturned() throws Exception {
        startCluster("1h", THREE_ZONES);
        killZone("c");
        LedgerWriter writer = createLedger(ledgers, 100);
        String minorityZone = findMinorityZone(writer);
        assertThat(writer.isDegraded()).isFalse();
        cluster.startAll();
        waitUntil(() -> assertThat(writer.isDegraded()).isTrue());

        killZone(minorityZone.equals("a") ? "b" : "a");

        assertRecoversEntries(cluster.connect().ledgers(), writer.getLedgerId(), 100);
        assertThat(readLastZones(writer)).containsOnly(minorityZone, "c");
    }

    @Test
    void recoveryAfterAPowerLossCopiesTheTailOutOfTheOnlyZoneThatHasIt() throws Exception {
        startCluster("1h", "a", "a", "b");
        cluster.setAutoRecoveryEnabled(false);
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

    private void startCluster(String repairDelay, String... zones) throws Exception {
        cluster = new TestCluster(directory, 1, zones.length, "storage.repair_delay = " + repairDelay);
        for (int index = 0; index < zones.length; index++) {
            cluster.getStorageNodes().get(index).setZone(zones[index]);
        }
        ledgers = cluster.startAll().connect().ledgers();
        waitUntilReplicated(ledgers);
    }

    /** Returns once the registrations of the zone's nodes have expired. */
    private void killZone(String zone) throws InterruptedException {
        for (NodeProcess node : cluster.getStorageNodes()) {
            if (node.getZone().equals(zone)) {
                node.kill();
            }
        }
        waitUntilMissing(cluster.getStorageNodes().stream()
                .filter(node -> !node.isAlive())
                .count());
    }

    private void waitUntilMissing(long nodeCount) {
        waitUntil(() -> assertThat(ledgers.getStatus().getNodesList())
                .extracting(StorageStatus.Node::getState)
                .filteredOn("missing"::equals)
                .hasSize((int) nodeCount));
    }

    private List<String> readZones(LedgerWriter writer) throws Exception {
        return getZones(cluster.readEnsemble(writer.getLedgerId()));
    }

    private List<String> readLastZones(LedgerWriter writer) throws Exception {
        return getZones(cluster.findNodes(cluster.readLedgerMetadata(writer.getLedgerId())
                .getAllEnsembles()
                .lastEntry()
                .getValue()));
    }

    private String findMinorityZone(LedgerWriter writer) throws Exception {
        return Collections.frequency(readZones(writer), "a") == 1 ? "a" : "b";
    }

    private HostAndPort getAddress(int nodeIndex) {
        return HostAndPort.fromParts(
                TestCluster.HOST, cluster.getStorageNodes().get(nodeIndex).getPort());
    }

    private static List<String> getZones(List<NodeProcess> nodes) {
        return nodes.stream().map(NodeProcess::getZone).toList();
    }
}
