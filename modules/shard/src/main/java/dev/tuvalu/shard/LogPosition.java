package dev.tuvalu.shard;

import com.google.common.primitives.Longs;
import dev.tuvalu.shard.proto.Step;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A position in an event log: before the event at {@code eventIndex} of the entry at {@code offset}. The index is 0
 * except inside an entry that is trained in several steps.
 */
public record LogPosition(long offset, int eventIndex) implements Comparable<LogPosition> {
    /** Exceeds the event count of any entry. */
    private static final int INDEX_BITS = 20;

    public static LogPosition fromOffset(long offset) {
        return new LogPosition(offset, 0);
    }

    /** Returns the position below which the events of {@code partition} have changed the shard as of {@code step}. */
    public static LogPosition readWatermark(Step step, int partition) {
        return new LogPosition(
                partition < step.getWatermarksCount() ? step.getWatermarks(partition) : 0,
                partition < step.getEventIndexesCount() ? step.getEventIndexes(partition) : 0);
    }

    public static List<LogPosition> readWatermarks(Step step, int partitionCount) {
        return IntStream.range(0, partitionCount)
                .mapToObj(partition -> readWatermark(step, partition))
                .toList();
    }

    /** Adds one position per partition to {@code step}, which has none. */
    public static void writeWatermarks(Step.Builder step, List<LogPosition> watermarks) {
        boolean splitsEntry = false;
        for (LogPosition watermark : watermarks) {
            step.addWatermarks(watermark.offset);
            splitsEntry |= watermark.eventIndex > 0;
        }
        if (splitsEntry) {
            watermarks.forEach(watermark -> step.addEventIndexes(watermark.eventIndex));
        }
    }

    /** Returns, for each partition, the offset up to which a read's token need not wait for a step after {@code step}. */
    public static long[] readTokenOffsets(Step step) {
        return Longs.toArray(
                step.getDeferredOffsetsCount() > 0 ? step.getDeferredOffsetsList() : step.getWatermarksList());
    }

    /** Adds the deferred offsets to {@code step}, unless they equal its watermarks. */
    public static void writeDeferredOffsets(Step.Builder step, long[] offsets) {
        List<Long> deferredOffsets = Longs.asList(offsets);
        if (!deferredOffsets.equals(step.getWatermarksList())) {
            step.addAllDeferredOffsets(deferredOffsets);
        }
    }

    public static LogPosition decodePosition(long encoded) {
        return new LogPosition(encoded >> INDEX_BITS, (int) encoded & ((1 << INDEX_BITS) - 1));
    }

    /** Returns the value of a message field that holds this position. */
    public long encodePosition() {
        return offset << INDEX_BITS | eventIndex;
    }

    public boolean isAfter(LogPosition other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(LogPosition other) {
        return offset == other.offset
                ? Integer.compare(eventIndex, other.eventIndex)
                : Long.compare(offset, other.offset);
    }
}
