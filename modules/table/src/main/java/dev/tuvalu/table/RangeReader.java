package dev.tuvalu.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowValuesBuilder;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.table.dormant.DormantTier;
import dev.tuvalu.table.dormant.StoredRows;
import dev.tuvalu.table.memory.RowFormat;
import dev.tuvalu.table.memory.RowStore;
import dev.tuvalu.table.skip.SkipStore;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Reads a readable table with optimizer state as operations that each replace one key range with its current rows. Use it
 * on the table's writer thread.
 */
public final class RangeReader {
    /** Bounds the rows that an operation deletes when it replaces a range of a much larger table. */
    private static final int MIN_RANGES_PER_TABLE = 16;

    private RangeReader() {}

    /**
     * Returns a prefix of {@code range} with at most {@code maxRowCount} rows: some of its segments, or the lower hashes of
     * its first segment. The range must have the table's segment count.
     */
    public static KeyRange selectPrefix(ShardTable table, KeyRange range, int maxRowCount) {
        int segmentLimit = Math.min(
                range.getEndSegment(), range.getFirstSegment() + range.getSegmentCount() / MIN_RANGES_PER_TABLE);
        int endSegment = range.getFirstSegment();
        long rowCount = 0;
        do {
            rowCount += countRows(table, endSegment++);
        } while (endSegment < segmentLimit && rowCount + countRows(table, endSegment) <= maxRowCount);
        KeyRange prefix = range.toBuilder().setEndSegment(endSegment).build();
        return rowCount <= maxRowCount ? prefix : limitHashes(table, prefix, maxRowCount);
    }

    /** Reads the rows as of the table's current version. The result is complete at once unless some are dormant. */
    public static CompletableFuture<RowOperation> readRange(ShardTable table, KeyRange range, long clockMillis) {
        RowStore store = table.getStore();
        RowFormat format = store.getFormat();
        checkArgument(format.hasOptimizerState(), "table has no optimizer state");
        SkipStore skips = table.getSkipStore();
        var rows = new RowValuesBuilder(format.weightCount());
        var weights = new short[format.weightCount()];
        store.visitRange(range, position -> {
            long row = store.getAddress(position);
            format.readWeights(row, weights, 0);
            rows.addRow(
                    format.getFeature(row),
                    format.getId(row),
                    weights,
                    format.getOptimizerState(row),
                    format.getEventCount(row),
                    clockMillis - format.getUpdateMillis(row));
            rows.setSkipHistory(skips.encodeHistory(KeyBatch.hashKey(format.getFeature(row), format.getId(row))));
            return true;
        });
        // The scans finish later and on another thread, when the histories may have changed.
        Map<Long, ByteString> histories = table.getDormantRowCount() == 0 ? Map.of() : skips.encodeHistories(range);
        DormantTier tier = table.getDormantTier();
        List<CompletableFuture<StoredRows>> scans = tier == null
                ? List.of()
                : IntStream.range(range.getFirstSegment(), range.getEndSegment())
                        .filter(segment -> tier.getSegment(segment).getRowCount() > 0)
                        .mapToObj(segment ->
                                tier.scanRows(segment, range.getMinHash(), range.getMaxHash(), Function.identity()))
                        .toList();
        return LoopFutures.collectValues(scans).thenApply(parts -> {
            for (StoredRows part : parts) {
                for (int index = 0; index < part.getCount(); index++) {
                    part.readWeights(index, weights, 0);
                    rows.addRow(
                            part.getFeature(index),
                            part.getId(index),
                            weights,
                            part.getOptimizerState(index),
                            part.getEventCount(index),
                            clockMillis - part.getUpdateMillis(index));
                    rows.setSkipHistory(histories.getOrDefault(part.getHash(index), ByteString.EMPTY));
                }
            }
            return RowOperation.newBuilder()
                    .setReplacedRange(range)
                    .setWrittenRows(rows.takeRows())
                    .build();
        });
    }

    /** Returns the number of rows that have the size of a segment's skip histories. */
    private static int countHistoryRows(ShardTable table, int segment) {
        return (int) (table.getSkipStore().estimateHistoryBytes(segment)
                / table.getLayout().getRowBytes());
    }

    private static long countRows(ShardTable table, int segment) {
        DormantTier tier = table.getDormantTier();
        return table.getStore().getSegment(segment).getRowCount()
                + countHistoryRows(table, segment)
                + (tier == null ? 0L : tier.getSegment(segment).getRowCount());
    }

    private static KeyRange limitHashes(ShardTable table, KeyRange range, int maxRowCount) {
        DormantTier tier = table.getDormantTier();
        int[] rowCount = {
            tier == null
                    ? 0
                    : tier.getSegment(range.getFirstSegment()).estimateRowCount(range.getMinHash(), range.getMaxHash())
        };
        table.getStore().visitRange(range, _ -> ++rowCount[0] > 0);
        rowCount[0] += table.getSkipStore().encodeHistories(range).values().stream()
                        .mapToInt(ByteString::size)
                        .sum()
                / table.getLayout().getRowBytes();
        if (rowCount[0] <= maxRowCount || range.getMinHash() == range.getMaxHash()) {
            return range;
        }
        long width =
                Long.divideUnsigned(range.getMaxHash() - range.getMinHash(), Math.ceilDiv(rowCount[0], maxRowCount));
        return limitHashes(
                table, range.toBuilder().setMaxHash(range.getMinHash() + width).build(), maxRowCount);
    }
}
