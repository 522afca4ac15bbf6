package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.HOST;
import static dev.tuvalu.storage.TestLedgers.assertRecoversEntries;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static dev.tuvalu.storage.common.StorageSettings.ELECTION_PORT_OFFSET;
import static dev.tuvalu.storage.common.StorageSettings.QUORUM_PORT_OFFSET;

import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.storage.disk.DiskCounter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class LaggingFollowerIT {
    /** Nearly the interval of a bookie's collector, and below the time after which a session disconnects. */
    private static final Duration LAG = Duration.ofMillis(2_800);

    /** Each round has the only ledger of its range of IDs, and meets another phase of the collectors. */
    private static final int ROUND_COUNT = 3;

    @Test
    void storageNodesKeepALedgerThatTheirFollowerHasNotApplied(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        try (var cluster = new TestCluster(directory, 3, 3, "storage.election_timeout = 20s")) {
            List<NodeProcess> coordinators = cluster.startCoordinators();
            NodeProcess leader = cluster.findLeader();
            NodeProcess follower = coordinators.get(coordinators.getFirst().equals(leader) ? 1 : 0);
            int proxiedPort = cluster.getSparePort();
            try (var quorumProxy =
                            new DelayingProxy(proxiedPort + QUORUM_PORT_OFFSET, leader.getPort() + QUORUM_PORT_OFFSET);
                    var _ = new DelayingProxy(
                            proxiedPort + ELECTION_PORT_OFFSET, leader.getPort() + ELECTION_PORT_OFFSET)) {
                follower.kill();
                follower.start(listCoordinators(coordinators.stream()
                                .mapToInt(node -> node.equals(leader) ? proxiedPort : node.getPort())
                                .toArray()))
                        .waitUntilReady();
                for (NodeProcess node : cluster.getStorageNodes()) {
                    node.start(listCoordinators(follower.getPort()));
                }
                cluster.getStorageNodes().forEach(NodeProcess::waitUntilReady);
                LedgerStore ledgers =
                        cluster.connect(listCoordinators(leader.getPort())).ledgers();

                for (int round = 0; round < ROUND_COUNT; round++) {
                    quorumProxy.setDelay(LAG);
                    // A collector's read waits for its session's pending write, which must precede the ledger.
                    Thread.sleep(DiskCounter.INTERVAL.plusMillis(100));
                    long ledgerId = createLedger(ledgers, 10).getLedgerId();
                    quorumProxy.setDelay(Duration.ZERO);
                    Thread.sleep(LAG.plusMillis(500));

                    assertRecoversEntries(ledgers, ledgerId, 10);
                    ledgers.delete(ledgerId).join();
                }
            }
        }
    }

    private static String listCoordinators(int... ports) {
        return "cluster.coordinators = "
                + Arrays.stream(ports)
                        .mapToObj(port -> "\"" + HOST + ":" + port + "\"")
                        .toList();
    }
}
