package dev.tuvalu.snapshot;

import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowValues;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.RowValuesBuilder;
import dev.tuvalu.core.data.Schema;
import java.util.List;

/**
 * The most recently trained rows of a snapshot that fit in each shard. The owners cannot choose them: they receive one segment after
 * another, and count each row's idle time from its arrival.
 *
 * @param cutoffs by shard, the lowest {@linkplain #computeRank rank} that is left out; empty if every row is selected
 */
record RowSelection(List<Long> cutoffs) {
    static final RowSelection ALL_ROWS = new RowSelection(List.of());

    private static final int EVENT_COUNT_BITS = 4;
    private static final int HASH_BITS = 20;

    /** About 17 years. */
    private static final long MAX_IDLE_MILLIS = (Long.MAX_VALUE >>> (EVENT_COUNT_BITS + HASH_BITS)) - 1;

    /** Orders rows by idle time, then those with many events first, and then by hash bits that select neither shard nor segment. */
    static long computeRank(RowValues rows, KeyBatch keys, int index) {
        long idleMillis = Math.clamp(rows.getIdleMillis(index), 0, MAX_IDLE_MILLIS);
        int rarity = Math.max(
                0, Long.numberOfLeadingZeros(rows.getEventCounts(index)) - Long.SIZE + (1 << EVENT_COUNT_BITS) - 1);
        return (idleMillis << EVENT_COUNT_BITS | rarity) << HASH_BITS
                | (keys.getHash(index) >>> Short.SIZE & ((1 << HASH_BITS) - 1));
    }

    RowOperation removeUnselectedRows(Schema schema, RowOperation operation) {
        if (cutoffs.isEmpty() || !operation.hasWrittenRows()) {
            return operation;
        }
        RowValues rows = operation.getWrittenRows();
        KeyBatch keys = RowOperations.decodeKeys(rows.getKeys());
        var selected = new RowValuesBuilder(schema.getTableDimension() + 1);
        for (int index = 0; index < keys.getSize(); index++) {
            if (computeRank(rows, keys, index) < cutoffs.get(keys.getShard(index, cutoffs.size()))) {
                selected.copyRow(rows, index, keys.getFeature(index));
            }
        }
        return operation.toBuilder().setWrittenRows(selected.takeRows()).build();
    }
}
