package dev.tuvalu.storage;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a coordinator may vote. A server that has lost acknowledged writes could elect a peer that never
 * received them, so it abstains until a leader elected by the others has replaced its data. Performs no I/O.
 *
 * <pre>
 * EMPTY    no data                     -> VOTING when node.create_cluster is set and no peer has ever had data
 * COPY     files restored or unlabeled -> VOTING when every peer is a copy too, as after moving a whole cluster
 * VOTING   the server's own files      -> OUTDATED when a peer has recorded a higher counter for this server
 * OUTDATED
 * SYNCHRONIZED                         from any state, once this process has led or followed; final
 * </pre>
 */
final class VotingGuard {
    enum State {
        EMPTY,
        COPY,
        VOTING,
        OUTDATED,
        SYNCHRONIZED
    }

    /**
     * What a coordinator adds to each election message.
     *
     * @param hasData whether the sender has ever been part of a quorum
     * @param recipientCounter the recipient's {@link DiskCounter} in the sender's copy of the metadata
     */
    record PeerReport(int senderId, boolean hasData, boolean isCopy, long recipientCounter) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(VotingGuard.class);

    private final int peerCount;
    private final boolean createCluster;
    private final long diskCounter;
    private final Set<Integer> peersWithoutData = new HashSet<>();
    private final Set<Integer> copiedPeers = new HashSet<>();
    private State state;

    /** {@code peerCount} excludes this coordinator; {@code hasData} is whether it has ever been part of a quorum. */
    VotingGuard(int peerCount, Optional<DiskRecord> record, boolean hasData, boolean createCluster, boolean trustDisk) {
        this.peerCount = peerCount;
        this.createCluster = createCluster;
        this.diskCounter =
                trustDisk ? Long.MAX_VALUE : record.map(DiskRecord::counter).orElse(Long.MIN_VALUE);
        if (!hasData) {
            state = State.EMPTY;
        } else {
            state = trustDisk || record.filter(stored -> !stored.copied()).isPresent() ? State.VOTING : State.COPY;
        }
    }

    synchronized State getState() {
        return state;
    }

    synchronized boolean mayVote() {
        return state == State.VOTING || state == State.SYNCHRONIZED;
    }

    synchronized void recordReport(PeerReport report) {
        if (report.hasData()) {
            peersWithoutData.remove(report.senderId());
        } else {
            peersWithoutData.add(report.senderId());
        }
        if (report.isCopy()) {
            copiedPeers.add(report.senderId());
        }
        if (state == State.VOTING && report.recipientCounter() > Math.max(diskCounter, -1)) {
            LOGGER.warn(
                    "This coordinator's disk is old: its counter is {}, but coordinator {} has recorded {}."
                            + " It does not vote until it has caught up",
                    diskCounter,
                    report.senderId(),
                    report.recipientCounter());
            state = State.OUTDATED;
        }
    }

    /** Returns whether all peers have reported that none of them has better data than this abstaining server. */
    synchronized boolean isReadyToVote() {
        return switch (state) {
            case EMPTY -> createCluster && peersWithoutData.size() == peerCount;
            case COPY -> copiedPeers.size() == peerCount;
            case VOTING, OUTDATED, SYNCHRONIZED -> false;
        };
    }

    /** Returns whether the state has changed, so that the election must restart. */
    synchronized boolean startVotingIfReady() {
        if (!isReadyToVote()) {
            return false;
        }
        state = State.VOTING;
        return true;
    }

    synchronized void markSynchronized() {
        state = State.SYNCHRONIZED;
    }
}
