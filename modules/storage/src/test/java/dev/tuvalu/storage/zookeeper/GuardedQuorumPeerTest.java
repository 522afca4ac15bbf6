package dev.tuvalu.storage.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.tuvalu.storage.disk.DiskCounter;
import dev.tuvalu.storage.disk.DiskRecord;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GuardedQuorumPeerTest {
    @TempDir
    private Path directory;

    @Test
    void identifiesTheClusterOfADiskWithAnotherMetadataRoot() throws Exception {
        var record = DiskRecord.createInitial("coordinator-0", "").withProgress(10, false);
        var guard = new VotingGuard(3, Optional.of(record), true, false, Ticker.systemTicker());
        var peer = new GuardedQuorumPeer(guard, new RunRegistry(directory), "/tuvalu", () -> {});
        var database = new ZKDatabase(null);
        peer.setZKDatabase(database);
        assertThat(peer.identifyCluster()).isEqualTo(VotingGuard.UNKNOWN_CLUSTER);

        database.getDataTree().createNode("/staging", new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, 0, -1, 1, 1_000);
        database.getDataTree().createNode("/ledgers", new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, 0, -1, 2, 2_000);

        assertThat(peer.identifyCluster()).isEqualTo(1_000);
    }

    @ParameterizedTest
    @CsvSource({"/tuvalu, /ledgers", "/ledgers, /tuvalu"})
    void identifiesTheClusterWhenASnapshotReplacesTheTreeMeanwhile(String olderPath, String youngerPath)
            throws Exception {
        var record = DiskRecord.createInitial("coordinator-0", "").withProgress(10, false);
        var guard = new VotingGuard(3, Optional.of(record), true, false, Ticker.systemTicker());
        var peer = new GuardedQuorumPeer(guard, new RunRegistry(directory), "/tuvalu", () -> {});
        var database = new ZKDatabase(null) {
            @Override
            public DataTree createDataTree() {
                return new DataTree() {
                    @Override
                    public DataNode getNode(String path) {
                        if (path.equals(youngerPath)) {
                            clear();
                        }
                        return super.getNode(path);
                    }
                };
            }
        };
        peer.setZKDatabase(database);
        DataTree tree = database.getDataTree();
        tree.createNode(olderPath, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, 0, -1, 1, 1_000);
        tree.createNode(youngerPath, new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, 0, -1, 2, 2_000);

        assertThat(peer.identifyCluster()).isEqualTo(1_000);
        assertThat(database.getDataTree()).isNotSameAs(tree);
    }

    @Test
    void runningPeerIsTheWitnessOfAStop() throws Exception {
        assertThat(chooseWitnessesAfterFailure(Duration.ZERO)).containsExactly("coordinator-1");
    }

    @Test
    void runningPeerIsTheWitnessOfAStopAfterABackwardClockStep() throws Exception {
        assertThat(chooseWitnessesAfterFailure(Duration.ofMinutes(-10))).containsExactly("coordinator-1");
    }

    /** Returns the witnesses of coordinator-0, 30 s after coordinator-2 has failed and the leader's clock has stepped. */
    private List<String> chooseWitnessesAfterFailure(Duration clockStep) throws Exception {
        var guard = new VotingGuard(3, Optional.empty(), false, false, Ticker.systemTicker());
        var peer = new GuardedQuorumPeer(guard, new RunRegistry(directory), "/tuvalu", () -> {});
        var database = new ZKDatabase(null);
        peer.setZKDatabase(database);
        DataTree tree = database.getDataTree();
        long failureMillis = 1_000_000;
        tree.createNode("/tuvalu", new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, 0, -1, 1, failureMillis);
        var servers = new Properties();
        for (int id = 0; id < 3; id++) {
            servers.put("server." + id, "127.0.0.1:1%d:2%d".formatted(id, id));
            tree.createNode(getCounterPath(id), new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, 0, -1, 2 + id, failureMillis);
        }
        peer.setQuorumVerifier(new QuorumMaj(servers), /* writeToDisk= */ false);
        tree.setData(getCounterPath(1), new byte[0], 1, 5, failureMillis + 30_000 + clockStep.toMillis());
        return CleanStopProof.chooseWitnesses(peer.getPeerActivityMillis(), List.of("a:1", "b:1", "c:1"));
    }

    private static String getCounterPath(int serverId) {
        return ZooKeeperMetadataStore.getZnodePath(
                "/tuvalu", DiskCounter.getMetadataPath(GuardedQuorumPeer.getNodeName(serverId)));
    }

    @Test
    void describesItsDiskAgainAfterItHasLostItsQuorum() throws Exception {
        var guard = new VotingGuard(3, Optional.empty(), false, false, Ticker.systemTicker());
        var peer = new GuardedQuorumPeer(guard, new RunRegistry(directory), "/tuvalu", () -> {});
        peer.setZabState(QuorumPeer.ZabState.BROADCAST);
        assertThat(peer.describeDisk()).isEmpty();

        peer.setZabState(QuorumPeer.ZabState.ELECTION);

        assertThat(peer.describeDisk()).isEqualTo("has its own disk");
    }

    @Test
    void nullVoteOfACancelledElectionKeepsTheCurrentVote() throws Exception {
        var guard = new VotingGuard(3, Optional.empty(), false, false, Ticker.systemTicker());
        var peer = new GuardedQuorumPeer(guard, new RunRegistry(directory), "/tuvalu", () -> {});
        var vote = new Vote(0, 5, 1);
        peer.setCurrentVote(vote);

        peer.setCurrentVote(null);

        assertThat(peer.getCurrentVote()).isSameAs(vote);
    }
}
