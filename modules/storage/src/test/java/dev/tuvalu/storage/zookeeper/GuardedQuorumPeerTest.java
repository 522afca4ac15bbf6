package dev.tuvalu.storage.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.util.Optional;
import org.apache.zookeeper.server.quorum.Vote;
import org.junit.jupiter.api.Test;

class GuardedQuorumPeerTest {
    @Test
    void nullVoteOfACancelledElectionKeepsTheCurrentVote() throws Exception {
        var guard = new VotingGuard(3, Optional.empty(), false, false, Ticker.systemTicker());
        var peer = new GuardedQuorumPeer(guard, "/tuvalu", () -> {});
        var vote = new Vote(0, 5, 1);
        peer.setCurrentVote(vote);

        peer.setCurrentVote(null);

        assertThat(peer.getCurrentVote()).isSameAs(vote);
    }
}
