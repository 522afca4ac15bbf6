package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.waitUntil;
import static dev.tuvalu.storage.TestLedgers.waitUntilReplicated;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One coordinator and storage nodes in zones, for a single test. */
abstract class ZoneFixture {
    static final String[] THREE_ZONES = {"a", "b", "c", "a", "b", "c"};

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @AutoClose
    TestCluster cluster;

    LedgerStore ledgers;

    void startCluster(String repairDelay, String... zones) throws Exception {
        cluster = new TestCluster(directory, 1, zones.length, "storage.repair_delay = " + repairDelay);
        for (int index = 0; index < zones.length; index++) {
            cluster.getStorageNodes().get(index).setZone(zones[index]);
        }
        ledgers = cluster.startAll().connect().ledgers();
        waitUntilReplicated(ledgers);
    }

    /** Returns once the registrations of the zone's nodes have expired. */
    void killZone(String zone) throws InterruptedException {
        for (NodeProcess node : cluster.getStorageNodes()) {
            if (node.getZone().equals(zone)) {
                node.kill();
            }
        }
        waitUntilMissing(cluster.getStorageNodes().stream()
                .filter(node -> !node.isAlive())
                .count());
    }

    void waitUntilMissing(long nodeCount) {
        waitUntil(() -> assertThat(ledgers.getStatus().getNodesList())
                .extracting(StorageStatus.Node::getState)
                .filteredOn("missing"::equals)
                .hasSize((int) nodeCount));
    }

    List<String> readZones(LedgerWriter writer) throws Exception {
        return getZones(cluster.readEnsemble(writer.getLedgerId()));
    }

    List<String> readLastZones(LedgerWriter writer) throws Exception {
        return getZones(readLastEnsemble(writer));
    }

    List<NodeProcess> readLastEnsemble(LedgerWriter writer) throws Exception {
        return cluster.findNodes(cluster.readLedgerMetadata(writer.getLedgerId())
                .getAllEnsembles()
                .lastEntry()
                .getValue());
    }

    String findMinorityZone(LedgerWriter writer) throws Exception {
        return Collections.frequency(readLastZones(writer), "a") == 1 ? "a" : "b";
    }

    HostAndPort getAddress(int nodeIndex) {
        return HostAndPort.fromParts(
                TestCluster.HOST, cluster.getStorageNodes().get(nodeIndex).getPort());
    }

    private static List<String> getZones(List<NodeProcess> nodes) {
        return nodes.stream().map(NodeProcess::getZone).toList();
    }
}
