package dev.tuvalu.model.late;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.model.row.RowIndexes;

/**
 * The rows that each event of a batch trains.
 *
 * @param rows has event counts if the batch has late events
 * @param idLimits by feature, the number of IDs at the end of a value that get a gradient
 */
@SuppressWarnings("ArrayRecordComponent")
public record TrainedRows(KeyBatch keys, RowBatch rows, RowIndexes indexes, int[] idLimits) {
    static final TrainedRows EMPTY = new TrainedRows(new KeyBatch(), new RowBatch(0), new RowIndexes(0, 0), new int[0]);

    int getFeatureCount() {
        return idLimits.length;
    }

    /** Returns the offset of an event's first row index that gets a gradient. */
    public int getStart(int feature, int event) {
        return Math.max(indexes.getStart(feature, event), getEnd(feature, event) - idLimits[feature]);
    }

    int getEnd(int feature, int event) {
        return indexes.getStart(feature, event + 1);
    }
}
