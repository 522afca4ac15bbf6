package dev.tuvalu.table;

import dev.tuvalu.api.v1.RowKeys;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowValues;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.Schema;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Computes the step of a {@link RowOperation} from a table, without changing the table. Its row column has only keyed rows
 * and tombstones, so a replica applies it as any other step. Use one encoder per shard, on the table's writer thread.
 */
public final class OperationEncoder {
    /**
     * One step of an operation.
     *
     * @param isLast false if the step only deletes a part of the replaced range, so that the operation must be encoded
     *     again after it
     */
    public record Result(EncodedStep step, int deletedCount, boolean isLast) {}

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
        Arrays.stream(positions)
                .filter(position -> position != RowStore.NO_POSITION)
                .forEach(replacedPositions::addValue);
        tombstoneSelector.startStep(store, replacedPositions);
        writer.startStep(positions.length, 0);
        boolean isLast =
                !operation.hasReplacedRange() || tombstoneSelector.selectRange(store, operation.getReplacedRange());
        if (!isLast) {
            return new Result(finishStep(table, rows, 0, 0, 0), tombstoneSelector.getTombstoneCount(), false);
        }
        Arrays.stream(findPositions(store, operation.getDeletedKeys()))
                .filter(position -> position != RowStore.NO_POSITION)
                .forEach(tombstoneSelector::selectRow);
        int deletedCount = tombstoneSelector.getTombstoneCount();

        // The rows that a step writes cannot be evicted, so a step with more of them than rowLimit omits new rows.
        long rowLimit = Math.max(rowCapacity, store.getRowCount());
        int replacedCount = replacedPositions.getSize();
        int newCount = positions.length - replacedCount;
        int insertedCount = Math.clamp(rowLimit - replacedCount, 0, newCount);
        int insertionBudget = insertedCount;
        for (int index = 0; index < positions.length; index++) {
            if (positions[index] != RowStore.NO_POSITION || insertionBudget-- > 0) {
                writer.writeWholeRow(rows, index, positions[index] != RowStore.NO_POSITION);
            }
        }
        int evictedCount =
                tombstoneSelector.selectEvictedRows(store, insertedCount, Math.min(rowLimit, maxRowCount), random);
        return new Result(
                finishStep(table, rows, newCount, replacedCount, evictedCount + newCount - insertedCount),
                deletedCount,
                true);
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
