package dev.tuvalu.ingest;

import dev.tuvalu.core.proto.SourceFence;
import dev.tuvalu.core.proto.StoredBatch;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * The fences of one leadership. A fence is a log entry that the sender of a source's batch or update must have observed, as
 * its {@code observed_token} states. A fence applies from its acceptance, so its end offset is a future.
 *
 * <p>A fence with IDs applies only to the batches that name one, in any feature, so a stream of deletions does not starve a
 * consumer. A general fence applies to everything, and so replaces all earlier ones. The takeover is one, which is why no fence
 * is stored.
 */
final class SourceFences {
    /** Bounds the heap at about 300 KB. */
    static final int MAX_ID_COUNT = 4096;

    private final Map<Long, CompletableFuture<Long>> endOffsetsById = new HashMap<>();
    private CompletableFuture<Long> generalEndOffset;
    private CompletableFuture<Long> latestEndOffset;

    SourceFences(long takeoverOffset) {
        generalEndOffset = CompletableFuture.completedFuture(takeoverOffset);
        latestEndOffset = generalEndOffset;
    }

    void addFence(SourceFence fence, CompletableFuture<Long> endOffset) {
        latestEndOffset = endOffset;
        if (fence.getIdsCount() == 0 || endOffsetsById.size() + fence.getIdsCount() > MAX_ID_COUNT) {
            endOffsetsById.clear();
            generalEndOffset = endOffset;
        } else {
            fence.getIdsList().forEach(id -> endOffsetsById.put(id, endOffset));
        }
    }

    boolean isFenced(StoredBatch batch) {
        if (!batch.hasObservedOffset() || hasObserved(batch, latestEndOffset)) {
            return false;
        }
        LongBuffer ids = batch.getIds()
                .asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer();
        while (ids.hasRemaining()) {
            CompletableFuture<Long> endOffset = endOffsetsById.get(ids.get());
            if (endOffset != null && !hasObserved(batch, endOffset)) {
                return true;
            }
        }
        return !hasObserved(batch, generalEndOffset);
    }

    private static boolean hasObserved(StoredBatch batch, CompletableFuture<Long> endOffset) {
        return endOffset.state() == Future.State.SUCCESS && endOffset.resultNow() <= batch.getObservedOffset();
    }
}
