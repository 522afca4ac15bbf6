package dev.tuvalu.ingest.partition;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.Stream;

/**
 * The changes that one leadership's latest entries have made. A cut lies where the shards are, which is behind the log's end by
 * the backlog, so its state is that of an earlier offset. Confined to the partition's loop.
 */
public final class UndoLog<T> {
    /** A cut is at or above the trained offset when it is created, and its state is requested within this time. */
    public static final Duration TRAINED_RETENTION = Duration.ofSeconds(10);

    private record Item<T>(long offset, T change, int sizeBytes) {}

    private final String stateName;
    private final long capacityBytes;
    private final Deque<Item<T>> items = new ArrayDeque<>();
    private long startOffset;
    private long endOffset;
    private long sizeBytes;
    private long sampledTrainedOffset;
    private long sampledNanos;

    public UndoLog(String stateName, long endOffset, long capacityBytes, long nowNanos) {
        this.stateName = stateName;
        this.capacityBytes = capacityBytes;
        this.startOffset = endOffset;
        this.endOffset = endOffset;
        this.sampledNanos = nowNanos;
    }

    /** Adds a change of the entry that the next {@link #finishEntry} ends. */
    public void addChange(T change, int changeBytes) {
        items.add(new Item<>(endOffset, change, changeBytes));
        sizeBytes += changeBytes;
    }

    public void finishEntry() {
        endOffset++;
        while (sizeBytes > capacityBytes) {
            dropOldestChange();
        }
    }

    /** Makes every offset below the end unavailable. */
    public void dropAllChanges() {
        items.clear();
        sizeBytes = 0;
        startOffset = endOffset;
    }

    /** Drops the changes that have been trained for {@link #TRAINED_RETENTION} or longer. */
    public void dropTrainedChanges(long trainedOffset, long nowNanos) {
        if (nowNanos - sampledNanos >= TRAINED_RETENTION.toNanos()) {
            while (!items.isEmpty() && items.element().offset() < sampledTrainedOffset) {
                dropOldestChange();
            }
            sampledTrainedOffset = trainedOffset;
            sampledNanos = nowNanos;
        }
    }

    /** Returns the changes of the entries from {@code offset} on, the latest first, or throws {@code STALE}. */
    public Stream<T> streamChangesFrom(long offset) {
        if (offset < startOffset || offset > endOffset) {
            throw new TuvaluException(
                    ErrorCode.STALE,
                    "The partition's leader has the %s at offsets %d to %d, but not at offset %d"
                            .formatted(stateName, startOffset, endOffset, offset));
        }
        return items.reversed().stream()
                .takeWhile(item -> item.offset() >= offset)
                .map(Item::change);
    }

    private void dropOldestChange() {
        Item<T> dropped = items.remove();
        sizeBytes -= dropped.sizeBytes();
        startOffset = dropped.offset() + 1;
    }
}
