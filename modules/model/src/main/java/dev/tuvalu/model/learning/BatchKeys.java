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
    private final int[][] idStarts;
    private int[] rowOfKey = new int[0];
    private int[] keyOfRow = new int[0];

    BatchKeys(Schema schema) {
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
            int[] indexes = rowIndexes.getIndexes();
            for (int index = 0; index < idCount; index++) {
                indexes[offset + index] = keyIndex.addKey(table, ids[index]);
            }
        }
        sortKeysByShard(keyIndex.getKeys());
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
    private void sortKeysByShard(KeyBatch unsorted) {
        int keyCount = unsorted.getSize();
        int shardCount = schema.shardCount();
        if (keyCount > rowOfKey.length) {
            rowOfKey = new int[2 * keyCount];
            keyOfRow = new int[2 * keyCount];
        }
        Arrays.fill(shardStarts, 0);
        for (int key = 0; key < keyCount; key++) {
            int shard = unsorted.getShard(key, shardCount);
            rowOfKey[key] = shard;
            shardStarts[shard]++;
        }
        for (int shard = 1; shard <= shardCount; shard++) {
            shardStarts[shard] += shardStarts[shard - 1];
        }
        for (int key = keyCount - 1; key >= 0; key--) {
            int row = --shardStarts[rowOfKey[key]];
            rowOfKey[key] = row;
            keyOfRow[row] = key;
        }
        keys.clear();
        for (int row = 0; row < keyCount; row++) {
            int key = keyOfRow[row];
            keys.add(unsorted.getFeature(key), unsorted.getId(key), unsorted.getHash(key));
        }
    }
}
