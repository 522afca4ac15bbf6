package dev.tuvalu.ingest.source;

import com.google.common.primitives.Longs;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.NumberKnots;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import dev.tuvalu.ingest.proto.SourceFence;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * The fences of one leadership. A fence is a log entry that the sender of a source's batch or update must have observed, as
 * its {@code observed_token} states. A fence applies from its acceptance, so its end offset is a future.
 *
 * <p>A fence with IDs applies only to the batches that name one in a feature of its table, so a stream of deletions does not starve a
 * consumer. A general fence applies to everything, and so replaces all earlier ones. The takeover is one, which is why no fence
 * is stored.
 *
 * <p>The oldest fence with IDs becomes general when it is dropped. The later ones stay, so that a sender can read the record of
 * deletions and send its batch while a bulk deletion continues.
 */
public final class SourceFences {
    /** This many of the latest IDs are retained at any age, and no more fences. */
    static final int MIN_ID_COUNT = 4096;

    /** Further IDs are dropped at this age, because each batch is compared with those that its sender has not observed. */
    static final Duration RETENTION = Duration.ofSeconds(30);

    /** Every partition receives and retains the same IDs. These bound their sums over all partitions at 8 and 64 MiB. */
    private static final int MAX_SENT_IDS = 1 << 20;

    private static final int MAX_RETAINED_IDS = 1 << 23;

    @SuppressWarnings("ArrayRecordComponent") // Fences are never compared.
    private record IdFence(
            long[] sortedIds, List<Integer> tables, CompletableFuture<Long> endOffset, long addedAtNanos) {
        boolean appliesToTable(int table) {
            return tables.isEmpty() || tables.contains(table);
        }
    }

    private final Schema schema;
    private final int maxIdCount;
    private final Deque<IdFence> idFences = new ArrayDeque<>();
    private int idCount;
    private CompletableFuture<Long> generalEndOffset;

    public SourceFences(long takeoverOffset, Schema schema) {
        this.schema = schema;
        generalEndOffset = CompletableFuture.completedFuture(takeoverOffset);
        maxIdCount = MAX_RETAINED_IDS / schema.partitionCount();
    }

    /** A deletion of more IDs is a general fence. */
    public static int computeMaxFenceIds(int partitionCount) {
        return MAX_SENT_IDS / partitionCount;
    }

    public void addFence(SourceFence fence, CompletableFuture<Long> endOffset, long nowNanos) {
        if (fence.getIdsCount() == 0) {
            idFences.clear();
            idCount = 0;
            generalEndOffset = endOffset;
            return;
        }
        long[] ids = Longs.toArray(fence.getIdsList());
        Arrays.sort(ids);
        idFences.add(new IdFence(ids, fence.getTablesList(), endOffset, nowNanos));
        idCount += ids.length;
        dropOldFences(nowNanos);
    }

    public void dropOldFences(long nowNanos) {
        while (idFences.size() > MIN_ID_COUNT
                || idCount > maxIdCount
                || (idCount > MIN_ID_COUNT && nowNanos - idFences.element().addedAtNanos() > RETENTION.toNanos())) {
            IdFence oldest = idFences.remove();
            idCount -= oldest.sortedIds().length;
            generalEndOffset = oldest.endOffset();
        }
    }

    public boolean isFenced(AppendBatchRequest request) {
        if (!request.hasObservedOffset()) {
            return false;
        }
        if (!hasObserved(request, generalEndOffset)) {
            return true;
        }
        if (idFences.isEmpty() || hasObserved(request, idFences.getLast().endOffset())) {
            return false;
        }
        List<IdFence> unobserved = idFences.reversed().stream()
                .takeWhile(fence -> !hasObserved(request, fence.endOffset()))
                .toList();
        var events = new EventBatch(schema);
        events.addAll(request.getBatch());
        return IntStream.range(0, schema.getFeatureCount())
                .anyMatch(feature -> isColumnFenced(events, feature, unobserved));
    }

    private boolean isColumnFenced(EventBatch events, int feature, List<IdFence> fences) {
        long[] values = Arrays.copyOf(events.getColumn(feature), events.getIdStart(feature, events.getSize()));
        long[] ids = schema.getFeature(feature).isNumeric()
                ? Arrays.stream(values).flatMap(NumberKnots::listRowIds).toArray()
                : values;
        Arrays.sort(ids);
        int table = schema.getFeature(feature).table();
        return fences.stream().anyMatch(fence -> fence.appliesToTable(table) && haveCommonId(ids, fence.sortedIds()));
    }

    private static boolean haveCommonId(long[] first, long[] second) {
        if (first.length > second.length) {
            return haveCommonId(second, first);
        }
        for (long id : first) {
            if (Arrays.binarySearch(second, id) >= 0) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasObserved(AppendBatchRequest request, CompletableFuture<Long> endOffset) {
        return endOffset.state() == Future.State.SUCCESS && endOffset.resultNow() <= request.getObservedOffset();
    }
}
