package dev.tuvalu.storage.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import dev.tuvalu.storage.disk.DiskHistory;
import dev.tuvalu.storage.disk.DiskRecord;
import dev.tuvalu.storage.proto.CoordinatorStop;
import dev.tuvalu.storage.zookeeper.VotingGuard.Report;
import dev.tuvalu.storage.zookeeper.VotingGuard.State;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VotingGuardTest {
    private static final long COUNTER = 10;
    private static final long CLUSTER = 1_000;
    private static final long OTHER_CLUSTER = 2_000;
    private static final CoordinatorStop STOP = CoordinatorStop.newBuilder()
            .setRunId(7)
            .addWitnesses("coordinator-1")
            .build();
    private static final List<State> DISK_STATES =
            List.of(State.EMPTY, State.UNPROVEN, State.RESTARTED, State.OUTDATED);

    private long nowNanos;
    private final Ticker ticker = new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    };

    @Test
    void emptyServerCreatesAClusterOnlyWhenConfiguredAndEveryPeerIsEmpty() {
        var self = createReport(0, State.EMPTY, 0, 0);
        for (boolean createCluster : new boolean[] {false, true}) {
            VotingGuard guard = new VotingGuard(3, Optional.empty(), false, createCluster, ticker);
            guard.recordReport(self, createReport(1, State.EMPTY, 0, 0), -1);
            assertThat(guard.promoteIfPossible(self)).isFalse();
            guard.recordReport(self, createReport(2, State.CURRENT, 1, 5), -1);
            assertThat(guard.promoteIfPossible(self)).isFalse();
            guard.recordReport(self, createReport(2, State.EMPTY, 0, 0), -1);
            assertThat(guard.promoteIfPossible(self)).isEqualTo(createCluster);
            assertThat(guard.getState().mayVote()).isEqualTo(createCluster);
        }
    }

    @Test
    void copyWaitsForAnAbsentPeerUntilTheLossIsAccepted() {
        var self = createReport(0, State.UNPROVEN, 1, 5);
        VotingGuard guard = createGuard(State.UNPROVEN);
        guard.recordReport(self, createReport(1, State.CURRENT, 1, 5), COUNTER);
        assertThat(guard.isPromotable(self)).isFalse();
        guard.acceptLoss();
        assertThat(guard.isPromotable(self)).isTrue();
    }

    @Test
    void originalDiskAbstainsFromAHigherRecordedCounterUntilItIsSynchronized() {
        var self = createReport(0, State.RESTARTED, 1, 5);
        var peer = createReport(1, State.CURRENT, 1, 5);
        VotingGuard guard = createGuard(State.RESTARTED);
        guard.recordReport(self, peer, COUNTER);
        guard.recordReport(self, createReport(2, State.RESTARTED, 1, 4), COUNTER);
        assertThat(guard.promoteIfPossible(self)).isTrue();
        assertThat(guard.getState().mayVote()).isTrue();
        guard.recordReport(self, peer, COUNTER + 1);
        assertThat(guard.getState().mayVote()).isFalse();
        guard.markSynchronized();
        guard.recordReport(self, peer, COUNTER + 2);
        assertThat(guard.getState().mayVote()).isTrue();
    }

    @Test
    void restartedServerWaitsForAnAbsentPeerWithoutATimeout() {
        var self = createReport(0, State.RESTARTED, 1, 5);
        VotingGuard guard = createGuard(State.RESTARTED);
        guard.recordReport(self, createReport(1, State.RESTARTED, 1, 5), COUNTER);
        nowNanos += Duration.ofDays(1).toNanos();
        assertThat(guard.isPromotable(self)).isFalse();
        assertThat(guard.listMissingPeers(self)).containsExactly(2);

        guard.acceptLoss();
        assertThat(guard.isPromotable(self)).isTrue();
    }

    @Test
    void restartedServerWithTheOldestDataVotesOnlyIfTheOthersFormNoQuorumAfterAnAcceptedLoss() {
        var self = createReport(0, State.RESTARTED, 1, 5);
        VotingGuard guard = createGuard(State.RESTARTED);
        guard.recordReport(self, createReport(1, State.RESTARTED, 1, 6), COUNTER);
        guard.recordReport(self, createReport(2, State.RESTARTED, 1, 7), COUNTER);
        nowNanos += Duration.ofDays(1).toNanos();
        assertThat(guard.isPromotable(self)).isFalse();

        guard.acceptLoss();
        nowNanos += VotingGuard.ELECTION_TIMEOUT.toNanos() - 1;
        assertThat(guard.isPromotable(self)).isFalse();
        nowNanos++;
        assertThat(guard.isPromotable(self)).isTrue();
    }

    @Test
    void acceptedLossDoesNotWaitForAPeerThatHasReportedAndStopped() {
        for (State state : List.of(State.EMPTY, State.UNPROVEN)) {
            var self = createReport(1, state, state == State.EMPTY ? 0 : 1, 0);
            var stoppedPeer = createReport(2, state, self.epoch(), 0);
            VotingGuard guard = createGuard(state);
            guard.recordReport(self, createReport(0, State.SYNCHRONIZED, 1, 5), COUNTER);
            guard.recordReport(self, stoppedPeer, COUNTER);
            guard.markAbsent(2);
            guard.acceptLoss();
            nowNanos += VotingGuard.ELECTION_TIMEOUT.toNanos() - 1;
            assertThat(guard.isPromotable(self)).isFalse();
            nowNanos++;
            assertThat(guard.isPromotable(self)).isTrue();

            guard.recordReport(self, stoppedPeer, COUNTER);
            assertThat(guard.isPromotable(self)).isFalse();
        }
    }

    @Test
    void cleanStopCountsOnlyOnItsOwnDiskAndWithAWitnessOnItsOwnDisk() {
        for (State ownState : List.of(State.RESTARTED, State.UNPROVEN)) {
            for (State witnessState : DISK_STATES) {
                VotingGuard guard = createGuard(ownState);
                guard.claimCleanStop(STOP);
                var self = createReport(0, guard.getState(), 1, 5);
                var witness = createReport(1, witnessState, 1, 5);
                guard.recordRegistration(witness, STOP.getRunId());
                guard.recordReport(self, witness, COUNTER);

                assertThat(guard.promoteIfPossible(self))
                        .as("ownState=%s, witnessState=%s", ownState, witnessState)
                        .isEqualTo(ownState == State.RESTARTED && witnessState == State.RESTARTED);
            }
        }
    }

    @Test
    void unconfirmedStopCountsAsARestartOnceAllHaveReported() {
        VotingGuard guard = createGuard(State.RESTARTED);
        guard.claimCleanStop(STOP);
        var self = createReport(0, State.STOPPED, 1, 5);
        guard.recordReport(self, createReport(1, State.EMPTY, 0, 0), -1);
        assertThat(guard.getState()).isEqualTo(State.STOPPED);
        guard.recordReport(self, createReport(2, State.RESTARTED, 1, 5), COUNTER);
        assertThat(guard.getState()).isEqualTo(State.RESTARTED);
    }

    /** With the lagging server's vote, this one could elect itself without the newest data. */
    @Test
    void crashedServerIsNotPromotedBesideAStopThatMayBeConfirmed() {
        VotingGuard guard = createGuard(State.RESTARTED);
        var self = createReport(0, State.RESTARTED, 1, 5);
        guard.recordReport(self, createReport(1, State.RESTARTED, 1, 6), COUNTER);
        guard.recordReport(self, createReport(2, State.STOPPED, 1, 4), COUNTER);
        assertThat(guard.isPromotable(self)).isFalse();
        guard.recordReport(self, createReport(2, State.CONFIRMED, 1, 4), COUNTER);
        assertThat(guard.isPromotable(self)).isFalse();
        guard.recordReport(self, createReport(2, State.RESTARTED, 1, 4), COUNTER);
        assertThat(guard.isPromotable(self)).isTrue();
    }

    @Test
    void counterFromBeforeARepairDoesNotOutdateARepairedDisk() {
        var self = createReport(0, State.RESTARTED, 1_000, 5);
        VotingGuard guard = createGuard(State.RESTARTED);
        guard.recordReport(self, createReport(1, State.RESTARTED, 1_000, 5), COUNTER);
        guard.recordReport(self, createReport(2, State.RESTARTED, 4, 9), COUNTER + 100);

        assertThat(guard.promoteIfPossible(self)).isTrue();
        assertThat(guard.getState()).isEqualTo(State.CURRENT);
    }

    @Test
    void diskOfAnotherClusterNeitherOutranksNorOutdatesTheOthers() {
        var self = createReport(0, State.RESTARTED, 1, 5);
        var peer = createReport(1, State.RESTARTED, 1, 6);
        var foreign = new Report(2, State.RESTARTED, 9, 9, OTHER_CLUSTER);
        VotingGuard guard = createGuard(State.RESTARTED);
        guard.recordReport(self, peer, COUNTER);
        guard.recordReport(self, foreign, COUNTER + 100);
        assertThat(guard.hasForeignDisk(self)).isFalse();
        assertThat(guard.promoteIfPossible(self)).isTrue();
        assertThat(guard.getState()).isEqualTo(State.CURRENT);

        VotingGuard foreignGuard = createGuard(State.RESTARTED);
        foreignGuard.recordReport(foreign, self, COUNTER);
        assertThat(foreignGuard.hasForeignDisk(foreign)).isFalse();
        foreignGuard.recordReport(foreign, peer, COUNTER);
        assertThat(foreignGuard.hasForeignDisk(foreign)).isTrue();
        assertThat(foreignGuard.isPromotable(foreign)).isFalse();
    }

    @Test
    void acceptedLossDoesNotChooseBetweenTwoClusters() {
        List<Report> reports = List.of(
                createReport(0, State.RESTARTED, 1, 5),
                createReport(1, State.EMPTY, 0, 0),
                new Report(2, State.RESTARTED, 9, 9, OTHER_CLUSTER));

        assertThat(listVoters(reports, true)).isEmpty();
    }

    @Test
    void everyPromotionCompletesOneQuorumThatHasTheNewestData() {
        for (List<State> states : Lists.cartesianProduct(DISK_STATES, DISK_STATES, DISK_STATES)) {
            long restartedCount =
                    states.stream().filter(State.RESTARTED::equals).count();
            long damagedCount = 3
                    - restartedCount
                    - states.stream().filter(State.UNPROVEN::equals).count();
            if (states.stream().allMatch(State.EMPTY::equals)) {
                continue;
            }
            for (List<Long> zxids : Collections2.permutations(List.of(1L, 2L, 3L))) {
                List<Report> reports = IntStream.range(0, 3)
                        .mapToObj(id -> states.get(id) == State.EMPTY
                                ? createReport(id, State.EMPTY, 0, 0)
                                : createReport(id, states.get(id), 1, zxids.get(id)))
                        .toList();
                long newestZxid =
                        reports.stream().mapToLong(Report::lastZxid).max().orElseThrow();

                assertThat(listVoters(reports, true))
                        .as("%s", reports)
                        .hasSize(2)
                        .anyMatch(voter -> voter.lastZxid() == newestZxid);
                assertThat(listVoters(reports, false))
                        .as("%s", reports)
                        .isEqualTo(
                                damagedCount < 2
                                        ? listVoters(reports, true)
                                        : reports.stream()
                                                .filter(report -> report.state().mayVote())
                                                .toList());
            }
        }
    }

    private List<Report> listVoters(List<Report> reports, boolean acceptsLoss) {
        List<Report> voters = new ArrayList<>();
        for (Report self : reports) {
            VotingGuard guard = createGuard(self.state());
            reports.stream()
                    .filter(peer -> !peer.equals(self))
                    .forEach(peer ->
                            guard.recordReport(self, peer, self.state() == State.OUTDATED ? COUNTER + 1 : COUNTER));
            if (acceptsLoss) {
                guard.acceptLoss();
            }
            if (guard.getState().mayVote() || guard.promoteIfPossible(self)) {
                voters.add(self);
            }
        }
        return voters;
    }

    private static Report createReport(int serverId, State state, long epoch, long lastZxid) {
        return new Report(serverId, state, epoch, lastZxid, epoch == 0 ? VotingGuard.UNKNOWN_CLUSTER : CLUSTER);
    }

    private VotingGuard createGuard(State state) {
        var record = new DiskRecord("coordinator-0", "", COUNTER, false, state == State.UNPROVEN, DiskHistory.CURRENT);
        return new VotingGuard(3, Optional.of(record), state != State.EMPTY, true, ticker);
    }
}
