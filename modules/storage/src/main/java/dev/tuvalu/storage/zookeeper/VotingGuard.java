package dev.tuvalu.storage.zookeeper;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import dev.tuvalu.storage.disk.DiskRecord;
import dev.tuvalu.storage.proto.CoordinatorStop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a coordinator may vote. A server that has lost acknowledged writes could elect a peer that never
 * received them, so it abstains until a leader elected by the others has replaced its data. Performs no I/O.
 *
 * <pre>
 * EMPTY        no data
 * UNPROVEN     files copied, unlabeled, or with a hole in their log  -> OUTDATED, like RESTARTED
 * RESTARTED    its own files, whose log may have lost its end        -> OUTDATED when a peer has a higher counter for it
 * STOPPED      its own files, as a clean stop left them              -> OUTDATED, like RESTARTED
 *                                                                    -> RESTARTED when all have reported without a proof
 * OUTDATED
 * CONFIRMED    votes; from STOPPED, by a {@link CleanStopProof}                -> OUTDATED, like RESTARTED
 * CURRENT      votes; from RESTARTED
 * PROMOTED     votes; from EMPTY, UNPROVEN or OUTDATED
 * SYNCHRONIZED votes; from any state, once this process has led or followed; final
 * </pre>
 *
 * <p>When the voters are too few for a quorum and every server has reported, the abstaining servers with the newest
 * data are promoted, exactly as many as complete one. That quorum contains the newest data of all servers, which wins
 * its election. If a whole quorum is empty or outdated, a write may have been on those disks alone, and a promotion needs
 * the operator's {@link #acceptLoss}. A STOPPED server may begin to vote at any moment, so no other is promoted until it has
 * left that state.
 *
 * <p>A log that has lost its end looks intact, and an absent server may have the only other copy of that end. No timeout
 * therefore replaces a missing report; only {@link #acceptLoss} does.
 *
 * <p>Epochs and counters of different clusters are not comparable. While the reports name several clusters, only the
 * servers of the cluster that has a quorum can be promoted.
 */
final class VotingGuard {
    enum State {
        EMPTY,
        UNPROVEN,
        RESTARTED,
        STOPPED,
        OUTDATED,
        CONFIRMED,
        CURRENT,
        PROMOTED,
        SYNCHRONIZED;

        boolean mayVote() {
            return isComplete() || this == CURRENT || this == PROMOTED;
        }

        /** Returns whether the server is known to have every write that it has acknowledged. */
        boolean isComplete() {
            return this == CONFIRMED || this == SYNCHRONIZED;
        }

        /** Returns whether nothing shows that the server's files are copied, old or lost. */
        boolean hasOwnDisk() {
            return isComplete() || this == RESTARTED || this == STOPPED || this == CURRENT;
        }
    }

    /**
     * What a coordinator adds about itself to each election message. Its epoch is 0 until it has been in a quorum, and its
     * zxid is that of its start. {@code clusterCreationMillis} identifies the cluster of its data, or is {@link #UNKNOWN_CLUSTER}.
     */
    record Report(int serverId, State state, long epoch, long lastZxid, long clusterCreationMillis) {
        boolean isForeignTo(Report other) {
            return clusterCreationMillis != other.clusterCreationMillis
                    && clusterCreationMillis != UNKNOWN_CLUSTER
                    && other.clusterCreationMillis != UNKNOWN_CLUSTER;
        }
    }

    static final long UNKNOWN_CLUSTER = 0;

    /** After an accepted loss, the time for which peers that have reported newer data may take to form a quorum. */
    static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(30);

    private static final Logger LOGGER = LoggerFactory.getLogger(VotingGuard.class);

    /** The order of ZooKeeper's election. */
    private static final Comparator<Report> NEWEST_FIRST = Comparator.comparingLong(Report::epoch)
            .thenComparingLong(Report::lastZxid)
            .thenComparingInt(Report::serverId)
            .reversed();

    private final int serverCount;
    private final boolean createCluster;
    private final long diskCounter;
    private final Map<Integer, Report> peerReports = new HashMap<>();
    private final Set<Integer> absentPeerIds = new HashSet<>();
    private final Stopwatch sinceLossAccepted;
    private State state;
    private Optional<CleanStopProof> proof = Optional.empty();

    /** {@code hasData} is whether this server has ever been part of a quorum. */
    VotingGuard(int serverCount, Optional<DiskRecord> record, boolean hasData, boolean createCluster, Ticker ticker) {
        this.sinceLossAccepted = Stopwatch.createUnstarted(ticker);
        this.serverCount = serverCount;
        this.createCluster = createCluster;
        this.diskCounter = record.map(DiskRecord::counter).orElse(Long.MAX_VALUE);
        if (!hasData) {
            state = State.EMPTY;
        } else {
            state = record.filter(stored -> !stored.copied()).isPresent() ? State.RESTARTED : State.UNPROVEN;
        }
    }

    /** Must precede the first report. {@code stop} matches the files. */
    synchronized void claimCleanStop(CoordinatorStop stop) {
        if (state == State.RESTARTED) {
            state = State.STOPPED;
            proof = Optional.of(new CleanStopProof(serverCount, stop));
        }
    }

    /** Returns the stop that awaits its confirmation. */
    synchronized Optional<CoordinatorStop> getClaimedStop() {
        return proof.filter(_ -> state == State.STOPPED).map(CleanStopProof::getStop);
    }

    /** Must precede the peer's {@link #recordReport}. It has registered this run directly after {@code previousRunId}. */
    synchronized void recordRegistration(Report peer, long previousRunId) {
        if (peer.state().hasOwnDisk()) {
            proof.ifPresent(claim -> claim.recordCoordinator(peer.serverId(), previousRunId));
        }
    }

    synchronized void recordConfirmation(String bookieId) {
        proof.ifPresent(claim -> claim.recordStorageNode(bookieId));
    }

    /** Returns whether the disk's record shows that one of its counter's increments was committed. */
    boolean hasServed() {
        return diskCounter > 0 && diskCounter != Long.MAX_VALUE;
    }

    synchronized State getState() {
        return state;
    }

    /**
     * {@code recordedCounter} is this server's {@code DiskCounter} in the peer's copy of the metadata. A higher counter
     * from an earlier epoch belongs to a history that a repair has replaced.
     */
    synchronized void recordReport(Report self, Report peer, long recordedCounter) {
        peerReports.put(peer.serverId(), peer);
        absentPeerIds.remove(peer.serverId());
        if ((state.hasOwnDisk() || state == State.UNPROVEN)
                && state != State.SYNCHRONIZED
                && !peer.isForeignTo(self)
                && peer.epoch() >= self.epoch()
                && recordedCounter > diskCounter) {
            LOGGER.warn(
                    "This coordinator's disk is old: its counter is {}, but coordinator {} has recorded {}."
                            + " It does not vote until it has caught up",
                    diskCounter,
                    peer.serverId(),
                    recordedCounter);
            state = State.OUTDATED;
        }
        if (peerReports.size() == serverCount - 1) {
            withdrawUnprovenClaim();
        }
    }

    /** Permits a promotion among the servers that have reported, whatever the others' disks held. */
    synchronized void acceptLoss() {
        if (!sinceLossAccepted.isRunning()) {
            sinceLossAccepted.start();
        }
        withdrawUnprovenClaim();
    }

    /** Makes the peer's report count only until {@link #ELECTION_TIMEOUT} after an accepted loss, unless it reports again. */
    synchronized void markAbsent(int serverId) {
        absentPeerIds.add(serverId);
    }

    /** Returns the IDs of the other servers that have not reported, or whose disks belong to another cluster. */
    synchronized List<Integer> listMissingPeers(Report self) {
        return IntStream.range(0, serverCount)
                .filter(id -> id != self.serverId())
                .filter(id ->
                        !peerReports.containsKey(id) || peerReports.get(id).isForeignTo(self))
                .boxed()
                .toList();
    }

    /** Returns whether a quorum of the peers shares a cluster to which this server's disk does not belong. */
    synchronized boolean hasForeignDisk(Report self) {
        List<Report> reports = List.copyOf(peerReports.values());
        return reports.stream()
                .anyMatch(peer ->
                        peer.isForeignTo(self) && listSameCluster(reports, peer).size() >= getQuorumSize(serverCount));
    }

    /** Returns whether this abstaining server, whose own report is {@code self}, may be promoted. */
    synchronized boolean isPromotable(Report self) {
        if (state.mayVote()) {
            return false;
        }
        if (state == State.STOPPED) {
            return proof.orElseThrow().isComplete();
        }
        List<Report> reports = new ArrayList<>(peerReports.values());
        boolean hasTimedOut = sinceLossAccepted.elapsed().compareTo(ELECTION_TIMEOUT) >= 0;
        reports.removeIf(report -> hasTimedOut && absentPeerIds.contains(report.serverId()));
        reports.add(self);
        boolean hasAllReports = reports.size() == serverCount;
        if (reports.stream().allMatch(report -> report.epoch() == 0)) {
            return createCluster && hasAllReports;
        }
        if (namesSeveralClusters(reports)) {
            reports = listSameCluster(reports, self);
        }
        int quorumSize = getQuorumSize(serverCount);
        if (reports.size() < quorumSize) {
            return false;
        }
        long usableCount = reports.stream()
                .filter(report -> report.state() != State.EMPTY && report.state() != State.OUTDATED)
                .count();
        boolean hasOpenClaim = reports.stream().anyMatch(report -> report.state() == State.STOPPED);
        if (!sinceLossAccepted.isRunning()
                && (!hasAllReports || hasOpenClaim || serverCount - usableCount >= quorumSize)) {
            return false;
        }
        if (state == State.RESTARTED && hasTimedOut) {
            return true;
        }
        long voterCount =
                reports.stream().filter(report -> report.state().mayVote()).count();
        return reports.stream()
                .filter(report -> !report.state().mayVote())
                .sorted(NEWEST_FIRST)
                .limit(Math.max(0, quorumSize - voterCount))
                .anyMatch(self::equals);
    }

    /** Returns whether the state has changed, so that the election must restart. */
    synchronized boolean promoteIfPossible(Report self) {
        if (!isPromotable(self)) {
            return false;
        }
        state = switch (state) {
            case STOPPED -> State.CONFIRMED;
            case RESTARTED -> State.CURRENT;
            default -> State.PROMOTED;
        };
        return true;
    }

    synchronized void markSynchronized() {
        state = State.SYNCHRONIZED;
    }

    static int getQuorumSize(int serverCount) {
        return serverCount / 2 + 1;
    }

    private void withdrawUnprovenClaim() {
        if (state == State.STOPPED && !proof.orElseThrow().isComplete()) {
            state = State.RESTARTED;
        }
    }

    private static boolean namesSeveralClusters(List<Report> reports) {
        return reports.stream().anyMatch(report -> reports.stream().anyMatch(report::isForeignTo));
    }

    private static List<Report> listSameCluster(List<Report> reports, Report member) {
        return reports.stream()
                .filter(report -> report.clusterCreationMillis() != UNKNOWN_CLUSTER
                        && report.clusterCreationMillis() == member.clusterCreationMillis())
                .toList();
    }
}
