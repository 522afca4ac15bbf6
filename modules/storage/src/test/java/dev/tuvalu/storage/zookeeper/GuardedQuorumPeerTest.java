package dev.tuvalu.storage.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.tuvalu.storage.disk.DiskRecord;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.Vote;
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
