package dev.tuvalu.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.storage.VotingGuard.PeerReport;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class VotingGuardTest {
    private static final long COUNTER = 10;

    @Test
    void emptyServerCreatesAClusterOnlyWhenAskedAndEveryPeerIsEmpty() {
        for (boolean createCluster : new boolean[] {false, true}) {
            VotingGuard guard = new VotingGuard(2, Optional.empty(), false, createCluster, false);
            guard.recordReport(new PeerReport(1, false, false, -1));
            assertThat(guard.startVotingIfReady()).isFalse();
            guard.recordReport(new PeerReport(2, true, false, -1));
            assertThat(guard.startVotingIfReady()).isFalse();
            guard.recordReport(new PeerReport(2, false, false, -1));
            assertThat(guard.startVotingIfReady()).isEqualTo(createCluster);
            assertThat(guard.mayVote()).isEqualTo(createCluster);
        }
    }

    @Test
    void copyVotesOnlyWhenEveryPeerIsACopy() {
        VotingGuard guard = createGuard(true, false);
        guard.recordReport(new PeerReport(1, true, true, COUNTER));
        guard.recordReport(new PeerReport(2, true, false, COUNTER));
        assertThat(guard.startVotingIfReady()).isFalse();
        guard.recordReport(new PeerReport(2, true, true, COUNTER));
        assertThat(guard.startVotingIfReady()).isTrue();
    }

    @Test
    void originalDiskAbstainsFromAHigherRecordedCounterUntilItIsSynchronized() {
        VotingGuard guard = createGuard(false, false);
        guard.recordReport(new PeerReport(1, true, false, COUNTER));
        assertThat(guard.mayVote()).isTrue();
        guard.recordReport(new PeerReport(1, true, false, COUNTER + 1));
        assertThat(guard.mayVote()).isFalse();
        guard.markSynchronized();
        guard.recordReport(new PeerReport(1, true, false, COUNTER + 2));
        assertThat(guard.mayVote()).isTrue();
    }

    @Test
    void trustedDiskAlwaysVotes() {
        VotingGuard guard = createGuard(true, true);
        guard.recordReport(new PeerReport(1, true, false, COUNTER + 1));
        assertThat(guard.mayVote()).isTrue();
    }

    private static VotingGuard createGuard(boolean copied, boolean trustDisk) {
        DiskRecord record = new DiskRecord("coordinator-0", "", COUNTER, false, copied);
        return new VotingGuard(2, Optional.of(record), true, true, trustDisk);
    }
}
