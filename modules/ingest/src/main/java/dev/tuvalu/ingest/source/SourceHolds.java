package dev.tuvalu.ingest.source;

import com.google.common.collect.Maps;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.proto.HoldUpdate;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The holds of one leadership, during which no source advances, so that a snapshot's rows and offsets are one cut. A hold is
 * logged, and so survives a takeover. Its deadline is not, and depends on no other node's clock.
 */
public final class SourceHolds {
    static final int MAX_HOLD_COUNT = 64;

    private final int partition;
    private final Map<String, Long> deadlinesNanos = new LinkedHashMap<>();

    public SourceHolds(int partition, CommittedHolds committed, long nowNanos) {
        this.partition = partition;
        renewHolds(committed.listNames(), nowNanos);
    }

    /** Returns the error for a source's batch during a hold, or for too many holds. */
    public @Nullable TuvaluException checkBatch(StoredBatch batch) {
        if (batch.hasSource() && !deadlinesNanos.isEmpty()) {
            return new TuvaluException(
                    ErrorCode.OVERLOADED, "Batch refused because a snapshot holds the sources: partition=" + partition);
        }
        if (batch.hasHoldUpdate() && exceedsLimit(batch.getHoldUpdate())) {
            return ErrorMessages.createTooLarge(
                    "sources", "would exceed the limit of %d holds".formatted(MAX_HOLD_COUNT));
        }
        return null;
    }

    public void applyUpdate(HoldUpdate update, long nowNanos) {
        renewHolds(update.getAcquiredNamesList(), nowNanos);
        update.getReleasedNamesList().forEach(deadlinesNanos::remove);
    }

    /** Returns the records that log their release. {@code endOffset} is the log's, and makes the fingerprint unique. */
    public List<AppendBatchRequest> releaseExpiredHolds(long nowNanos, long endOffset) {
        Map<String, Long> expired = Maps.filterValues(deadlinesNanos, deadlineNanos -> nowNanos - deadlineNanos >= 0);
        if (expired.isEmpty()) {
            return List.of();
        }
        var release = UpdateSourcesRequest.newBuilder()
                .setBatchId("expiry-" + endOffset)
                .addAllRemovedNames(expired.keySet())
                .build();
        expired.clear();
        // A removal is independent of the partition count.
        return SourceRequests.encodeUpdate(release, partition, 1);
    }

    private boolean exceedsLimit(HoldUpdate update) {
        long addedCount = update.getAcquiredNamesList().stream()
                .filter(name -> !deadlinesNanos.containsKey(name))
                .count();
        return addedCount > 0 && deadlinesNanos.size() + addedCount > MAX_HOLD_COUNT;
    }

    private void renewHolds(List<String> names, long nowNanos) {
        names.forEach(name -> deadlinesNanos.put(name, nowNanos + SourceNames.HOLD_TIMEOUT.toNanos()));
    }
}
