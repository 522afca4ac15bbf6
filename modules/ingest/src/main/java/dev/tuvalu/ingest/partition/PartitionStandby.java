package dev.tuvalu.ingest.partition;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.runtime.Scope;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.LeaderMethods;
import dev.tuvalu.ingest.deduplication.FingerprintIndex;
import dev.tuvalu.ingest.deduplication.FingerprintSet;
import dev.tuvalu.ingest.proto.EntrySummary;
import dev.tuvalu.ingest.proto.ReadStateRequest;
import dev.tuvalu.ingest.proto.ReadStateResponse;
import dev.tuvalu.log.EntryWindow;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a copy of the committed state of a partition that another node leads, so that a takeover reads no checkpoint and
 * replays only the entries of one poll interval. Committed entries never change, so any leader's response is valid, also a
 * deposed one's. The copy also outlasts this node's own leadership and its failed takeovers, so that a repair can read it
 * after a loss of disks. Confined to the partition's loop.
 */
final class PartitionStandby {
    /** Each poll also loads one chunk of fingerprints, so this limits the load on the leader. */
    private static final Duration BUSY_POLL_INTERVAL = Duration.ofMillis(50);

    private final PartitionContext context;
    private final Cluster cluster;
    private final EntryWindow<ByteString> window;
    private Scope polling;
    private String leader = "";
    private @Nullable CommittedState state;
    private int nextSegment;

    /** The highest clock that a leader has reported. The copy's clock leads it by at most the timeout of a poll. */
    private long clockMillis;

    private volatile boolean loading = true;

    PartitionStandby(PartitionContext context, Cluster cluster, EntryWindow<ByteString> window) {
        this.context = context;
        this.cluster = cluster;
        this.window = window;
        this.polling = new Scope(context.loop());
    }

    /** Returns whether the copy is incomplete, and its latest poll has not failed. Thread-safe. */
    boolean isLoading() {
        return loading;
    }

    void followLeader(String newLeader) {
        if (!newLeader.equals(leader)) {
            stopPolling();
            leader = newLeader;
            pollLeader();
        }
    }

    /** Continues from the state of this node's own leadership, which has ended. */
    void adoptState(CommittedState leaderState) {
        leaderState.sources().releaseUncommittedSources();
        state = leaderState;
        nextSegment = FingerprintSet.SEGMENT_COUNT;
        clockMillis = leaderState.fingerprints().getClockMillis();
    }

    void discardState() {
        state = null;
    }

    Optional<CommittedState> findCompleteState() {
        Optional<CommittedState> complete =
                Optional.ofNullable(state).filter(_ -> nextSegment == FingerprintSet.SEGMENT_COUNT);
        // The clock does not run without a leader.
        complete.ifPresent(copy -> copy.fingerprints().limitClock(clockMillis));
        return complete;
    }

    void stopPolling() {
        polling.cancel();
        polling = new Scope(context.loop());
        leader = "";
    }

    private void pollLeader() {
        var request = ReadStateRequest.newBuilder().setPartition(context.partition());
        if (state != null) {
            request.setFromOffset(state.getEndOffset()).setFirstSegment(nextSegment);
        }
        polling.onComplete(
                cluster.call(leader, LeaderMethods.READ_STATE, request.build(), Timing.MIN_STREAM_TIMEOUT),
                response -> {
                    applyResponse(response);
                    loading = nextSegment < FingerprintSet.SEGMENT_COUNT;
                    schedulePoll(
                            loading || response.getEntriesList().stream().anyMatch(entry -> entry.getSizeBytes() > 0));
                },
                _ -> {
                    loading = false;
                    schedulePoll(false);
                });
    }

    private void schedulePoll(boolean isBusy) {
        polling.schedule(isBusy ? BUSY_POLL_INTERVAL : Timing.MAX_HEARTBEAT_INTERVAL, this::pollLeader);
    }

    private void applyResponse(ReadStateResponse response) {
        if (response.hasHeader()) {
            state = CommittedState.restoreHeader(context, response.getHeader(), window);
            clockMillis = response.getHeader().getClockMillis();
            nextSegment = 0;
        } else if (response.getClockMillis() < clockMillis && nextSegment < FingerprintSet.SEGMENT_COUNT) {
            // The segments are from a new leader with an earlier clock, and would expire early here.
            state = null;
            return;
        }
        CommittedState copy = Objects.requireNonNull(state);
        FingerprintIndex fingerprints = copy.fingerprints();
        clockMillis = Math.max(clockMillis, response.getClockMillis());
        fingerprints.limitClock(clockMillis + Timing.MIN_STREAM_TIMEOUT.toMillis());
        for (EntrySummary summary : response.getEntriesList()) {
            copy.applySummary(summary, EventEntryCodec.decodeEntry(summary.getEntry()));
        }
        response.getChunk()
                .getSegmentsList()
                .forEach(records -> fingerprints.getSet().loadSegment(nextSegment++, records));
        copy.backlog().recordTrainedOffset(response.getTrainedOffset());
    }
}
