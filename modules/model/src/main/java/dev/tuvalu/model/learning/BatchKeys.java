package dev.tuvalu.model.learning;

import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.row.RowIndexes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The distinct keys of a batch of events, ordered by shard, and the index of each ID's key among them. */
final class BatchKeys {
    private final Schema schema;
    private final KeyIndex keyIndex = new KeyIndex();
    private final KeyBatch keys = new KeyBatch();
    private final RowIndexes rowIndexes;
    private final int[] shardStarts;
    private final int[] trainedIdLimits;

    /** The keys without a gradient are numbered last, so they are the last ones of each shard. */
    private final int[] trainedEnds;

    private final int[][] idStarts;
    private int[] rowOfKey = new int[0];
    private int[] keyOfRow = new int[0];

    /** @param trainedIdLimits by feature, the number of IDs at the end of a value that get a gradient */
    BatchKeys(Schema schema, int[] trainedIdLimits) {
        this.trainedIdLimits = trainedIdLimits;
        trainedEnds = new int[schema.shardCount()];
        this.schema = schema;
        rowIndexes = new RowIndexes(schema.getFeatureCount(), 0);
        shardStarts = new int[schema.shardCount() + 1];
        idStarts = new int[schema.getFeatureCount()][0];
    }

    /** Replaces the contents. The caller may reuse {@code events} afterwards. */
    void collectKeys(EventBatch events) {
        int eventCount = events.getSize();
        int totalIdCount = 0;
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            totalIdCount += events.getIdStart(feature, eventCount)
                    * (schema.getFeature(feature).isNumeric() ? 2 : 1);
        }
        keyIndex.clear();
        keyIndex.reserveKeys(totalIdCount);
        rowIndexes.clear();
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            int table = schema.getFeature(feature).table();
            long[] ids = events.getColumn(feature);
            if (schema.getFeature(feature).isNumeric()) {
                rowIndexes.addNumbers(
                        feature, ids, copyIdStarts(events, feature), eventCount, id -> keyIndex.addKey(table, id));
                continue;
            }
            int idCount = events.getIdStart(feature, eventCount);
            int offset = rowIndexes.addFeature(feature, idCount, copyIdStarts(events, feature));
            if (!hasUntrainedIds(feature)) {
                addKeys(table, ids, 0, idCount, offset);
                continue;
            }
            for (int event = 0; event < eventCount; event++) {
                addKeys(
                        table,
                        ids,
                        getTrainedStart(events, feature, event),
                        events.getIdStart(feature, event + 1),
                        offset);
            }
        }
        int trainedKeyCount = keyIndex.getKeys().getSize();
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            if (hasUntrainedIds(feature)) {
                addUntrainedKeys(events, feature);
            }
        }
        sortKeysByShard(keyIndex.getKeys(), trainedKeyCount);
        int[] indexes = rowIndexes.getIndexes();
        for (int index = 0; index < rowIndexes.getSize(); index++) {
            indexes[index] = rowOfKey[indexes[index]];
        }
    }

    /** Returns the same instance for every batch, like {@link #getRowIndexes}. */
    KeyBatch getKeys() {
        return keys;
    }

    RowIndexes getRowIndexes() {
        return rowIndexes;
    }

    int getShardStart(int shard) {
        return shardStarts[shard];
    }

    /** Returns the end of the shard's keys that get a gradient. */
    int getTrainedEnd(int shard) {
        return trainedEnds[shard];
    }

    private boolean hasUntrainedIds(int feature) {
        return trainedIdLimits[feature] < schema.getFeature(feature).getMaxRowCount();
    }

    private int getTrainedStart(EventBatch events, int feature, int event) {
        return Math.max(
                events.getIdStart(feature, event), events.getIdStart(feature, event + 1) - trainedIdLimits[feature]);
    }

    private void addUntrainedKeys(EventBatch events, int feature) {
        int table = schema.getFeature(feature).table();
        int offset = rowIndexes.getStart(feature, 0);
        for (int event = 0; event < events.getSize(); event++) {
            addKeys(
                    table,
                    events.getColumn(feature),
                    events.getIdStart(feature, event),
                    getTrainedStart(events, feature, event),
                    offset);
        }
    }

    /** Numbers a range of {@code ids}, whose first one has its row index at {@code offset}. */
    private void addKeys(int table, long[] ids, int fromIndex, int toIndex, int offset) {
        int[] indexes = rowIndexes.getIndexes();
        for (int index = fromIndex; index < toIndex; index++) {
            indexes[offset + index] = keyIndex.addKey(table, ids[index]);
        }
    }

    private int @Nullable [] copyIdStarts(EventBatch events, int feature) {
        if (!schema.getFeature(feature).hasVariableIdCount()) {
            return null;
        }
        if (idStarts[feature].length <= events.getSize()) {
            idStarts[feature] = new int[2 * events.getSize() + 1];
        }
        for (int event = 0; event <= events.getSize(); event++) {
            idStarts[feature][event] = events.getIdStart(feature, event);
        }
        return idStarts[feature];
    }

    /** A counting sort, which fills each shard's range from its end so that {@code shardStarts} is its only cursor. */
    private void sortKeysByShard(KeyBatch unsorted, int trainedKeyCount) {
        int keyCount = unsorted.getSize();
        int shardCount = schema.shardCount();
        if (keyCount > rowOfKey.length) {
            rowOfKey = new int[2 * keyCount];
            keyOfRow = new int[2 * keyCount];
        }
        Arrays.fill(shardStarts, 0);
        Arrays.fill(trainedEnds, 0);
        for (int key = 0; key < keyCount; key++) {
            int shard = unsorted.getShard(key, shardCount);
            rowOfKey[key] = shard;
            shardStarts[shard]++;
            trainedEnds[shard] += key < trainedKeyCount ? 1 : 0;
        }
        for (int shard = 1; shard <= shardCount; shard++) {
            shardStarts[shard] += shardStarts[shard - 1];
        }
        for (int key = keyCount - 1; key >= 0; key--) {
            int row = --shardStarts[rowOfKey[key]];
            rowOfKey[key] = row;
            keyOfRow[row] = key;
        }
        for (int shard = 0; shard < shardCount; shard++) {
            trainedEnds[shard] += shardStarts[shard];
        }
        keys.clear();
        for (int row = 0; row < keyCount; row++) {
            int key = keyOfRow[row];
            keys.add(unsorted.getFeature(key), unsorted.getId(key), unsorted.getHash(key));
        }
    }
}
