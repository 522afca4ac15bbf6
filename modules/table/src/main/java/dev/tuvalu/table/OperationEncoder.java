package dev.tuvalu.table;

import com.google.common.primitives.Ints;
import dev.tuvalu.api.v1.RowKeys;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowValues;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.Schema;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.random.RandomGenerator;

/**
 * Computes the step of a {@link RowOperation} from a table, without changing the table. Its row column has only keyed rows
 * and tombstones, so a replica applies it as any other step. Use one encoder per shard, on the table's writer thread.
 */
public final class OperationEncoder {
    /**
     * One step of an operation.
     *
     * @param omittedCount the new rows that did not fit
     * @param isLast false if the step only deletes a part of the replaced range, so that the operation must be encoded
     *     again after it
     */
    public record Result(EncodedStep step, int deletedCount, int omittedCount, boolean isLast) {}

    private final long maxRowCount;
    private final TombstoneSelector tombstoneSelector;
    private final KeyLookup lookup = new KeyLookup();
    private final StepWriter writer;

    public OperationEncoder(Schema schema, TableSettings settings) {
        maxRowCount = settings.getMaxShardRows(schema.shardCount());
        tombstoneSelector = new TombstoneSelector(schema);
        writer = new StepWriter(UpdateCodec.createCodec(
                settings.createLayout(schema, true).dimension(),
                settings.updateEncoding().getBitsPerWeight()));
    }

    /**
     * Encodes the step that follows the version of a readable table with optimizer state.
     *
     * @param operation a valid operation, whose keys all belong to this shard
     * @param rowCapacity see {@link StepEncoder#setRowCapacity}
     */
    public Result encodeOperation(
            ShardTable table, RowOperation operation, long clockMillis, long rowCapacity, RandomGenerator random) {
        RowStore store = table.getStore();
        RowValues rows = operation.getWrittenRows();
        int[] positions = findPositions(store, rows.getKeys());
        var replacedPositions = new IntList();
        int[] rowIndexes = findLastIndexes(rows.getKeys());
        Arrays.stream(rowIndexes)
                .map(index -> positions[index])
                .filter(position -> position != RowStore.NO_POSITION)
                .forEach(replacedPositions::addValue);
        tombstoneSelector.startStep(store, replacedPositions);
        writer.startStep(positions.length, 0);
        boolean isLast =
                !operation.hasReplacedRange() || tombstoneSelector.selectRange(store, operation.getReplacedRange());
        if (!isLast) {
            return new Result(finishStep(table, rows, 0, 0, 0), tombstoneSelector.getTombstoneCount(), 0, false);
        }
        Arrays.stream(findPositions(store, operation.getDeletedKeys()))
                .filter(position -> position != RowStore.NO_POSITION)
                .forEach(tombstoneSelector::selectRow);
        int deletedCount = tombstoneSelector.getTombstoneCount();

        var limit = new RowLimit(store.getRowCount(), maxRowCount, rowCapacity);
        int replacedCount = replacedPositions.getSize();
        int newCount = rowIndexes.length - replacedCount;
        boolean allowsEviction = operation.getAllowEviction();
        int insertedCount = (int) Math.min(
                newCount,
                allowsEviction ? limit.countInsertableRows(replacedCount) : limit.countFreeRows(deletedCount));
        int insertionBudget = insertedCount;
        for (int index : rowIndexes) {
            if (positions[index] != RowStore.NO_POSITION || insertionBudget-- > 0) {
                writer.writeWholeRow(rows, index, positions[index] != RowStore.NO_POSITION);
            }
        }
        int evictedCount =
                allowsEviction ? tombstoneSelector.selectEvictedRows(store, insertedCount, limit, random) : 0;
        return new Result(
                finishStep(table, rows, insertedCount, replacedCount, evictedCount),
                deletedCount,
                newCount - insertedCount,
                true);
    }

    /** Returns the index of each distinct key's last occurrence. */
    private static int[] findLastIndexes(RowKeys keys) {
        record Key(byte feature, long id) {}
        var indexesByKey = LinkedHashMap.<Key, Integer>newLinkedHashMap(keys.getIdsCount());
        for (int index = 0; index < keys.getIdsCount(); index++) {
            indexesByKey.put(new Key(keys.getFeatures().byteAt(index), keys.getIds(index)), index);
        }
        return Ints.toArray(indexesByKey.values());
    }

    private EncodedStep finishStep(
            ShardTable table, RowValues rows, int insertedCount, int updatedCount, int evictedCount) {
        StepWriter.Columns columns = writer.finishWholeRowStep(
                table.getLayout(), table.getMinVersion() + 1, tombstoneSelector.getSortedTombstones(), rows);
        return new EncodedStep(columns.rows(), columns.optimizer(), insertedCount, updatedCount, 0, evictedCount);
    }

    private int[] findPositions(RowStore store, RowKeys encodedKeys) {
        KeyBatch keys = RowOperations.decodeKeys(encodedKeys);
        var positions = new int[keys.getSize()];
        RowStore[] singleStore = {store};
        KeyLookup.forEachBlock(positions.length, (start, count) -> {
            lookup.findRows(singleStore, store.getFormat(), keys, start, count);
            for (int offset = 0; offset < count; offset++) {
                positions[start + offset] = lookup.getPosition(offset);
            }
        });
        return positions;
    }
}
