package dev.tuvalu.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowValuesBuilder;
import dev.tuvalu.table.dormant.StoredRows;
import dev.tuvalu.table.memory.RowFormat;
import dev.tuvalu.table.memory.RowStore;
import dev.tuvalu.table.skip.SkipStore;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Reads the segments of a table with optimizer state as operations that each replace one key range. Use it on the table's writer thread. */
public final class RangeReader {
    /** Bounds the rows that an operation deletes when it replaces a range of a much larger table. */
    private static final int MIN_RANGES_PER_TABLE = 16;

    private final ShardTable table;
    private final IntFunction<StoredRows> readDormantRows;
    private final long clockMillis;
    private final NavigableMap<Integer, StoredRows> cachedDormantRows = new TreeMap<>();

    /** {@code readDormantRows} returns those of a segment, as of the table's version. */
    public RangeReader(ShardTable table, IntFunction<StoredRows> readDormantRows, long clockMillis) {
        checkArgument(table.getLayout().hasOptimizerState(), "table has no optimizer state");
        this.table = table;
        this.readDormantRows = readDormantRows;
        this.clockMillis = clockMillis;
    }

    /** Passes on operations of at most {@code maxRowCount} rows, whose ranges cover {@code range}. It must have the table's segment count. */
    public void readRanges(KeyRange range, int maxRowCount, Consumer<RowOperation> consumer) {
        for (int segment = range.getFirstSegment(); segment < range.getEndSegment(); ) {
            int segmentLimit =
                    Math.min(range.getEndSegment(), segment + range.getSegmentCount() / MIN_RANGES_PER_TABLE);
            KeyRange.Builder segments = range.toBuilder().setFirstSegment(segment);
            long rowCount = 0;
            do {
                rowCount += countRows(segment++);
            } while (segment < segmentLimit && rowCount + countRows(segment) <= maxRowCount);
            readParts(segments.setEndSegment(segment).build(), rowCount, maxRowCount, consumer);
            cachedDormantRows.headMap(segment).clear();
        }
    }

    /** Returns the operation that replaces {@code range} with its rows. */
    public RowOperation readRange(KeyRange range) {
        RowStore store = table.getStore();
        RowFormat format = store.getFormat();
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
        for (int segment = range.getFirstSegment(); segment < range.getEndSegment(); segment++) {
            StoredRows dormant = getDormantRows(segment).selectHashes(range.getMinHash(), range.getMaxHash());
            for (int index = 0; index < dormant.getCount(); index++) {
                dormant.readWeights(index, weights, 0);
                rows.addRow(
                        dormant.getFeature(index),
                        dormant.getId(index),
                        weights,
                        dormant.getOptimizerState(index),
                        dormant.getEventCount(index),
                        clockMillis - dormant.getUpdateMillis(index));
                rows.setSkipHistory(skips.encodeHistory(dormant.getHash(index)));
            }
        }
        return RowOperation.newBuilder()
                .setReplacedRange(range)
                .setWrittenRows(rows.takeRows())
                .build();
    }

    /** Divides a range of {@code rowCount} rows evenly by hash, and again where a part is still too large. */
    private void readParts(KeyRange range, long rowCount, int maxRowCount, Consumer<RowOperation> consumer) {
        if (rowCount <= maxRowCount || range.getMinHash() == range.getMaxHash()) {
            consumer.accept(readRange(range));
            return;
        }
        long width = Long.divideUnsigned(range.getMaxHash() - range.getMinHash(), rowCount * 8 / 7 / maxRowCount + 1);
        KeyRange.Builder part = range.toBuilder();
        do {
            boolean isLast = Long.compareUnsigned(range.getMaxHash() - part.getMinHash(), width) <= 0;
            KeyRange hashes = part.setMaxHash(isLast ? range.getMaxHash() : part.getMinHash() + width)
                    .build();
            readParts(hashes, countRows(hashes), maxRowCount, consumer);
            part.setMinHash(part.getMaxHash() + 1);
        } while (part.getMaxHash() != range.getMaxHash());
    }

    /** Skip histories count as the number of rows that have their size. */
    private long countRows(int segment) {
        return table.getStore().getSegment(segment).getRowCount()
                + table.getSkipStore().estimateHistoryBytes(segment)
                        / table.getLayout().getRowBytes()
                + getDormantRows(segment).getCount();
    }

    /** Requires a range of one segment. */
    private long countRows(KeyRange range) {
        int[] rowCount = {
            getDormantRows(range.getFirstSegment())
                    .selectHashes(range.getMinHash(), range.getMaxHash())
                    .getCount()
        };
        table.getStore().visitRange(range, _ -> ++rowCount[0] > 0);
        return rowCount[0]
                + table.getSkipStore().encodeHistories(range).values().stream()
                                .mapToLong(ByteString::size)
                                .sum()
                        / table.getLayout().getRowBytes();
    }

    private StoredRows getDormantRows(int segment) {
        return cachedDormantRows.computeIfAbsent(segment, readDormantRows::apply);
    }
}
