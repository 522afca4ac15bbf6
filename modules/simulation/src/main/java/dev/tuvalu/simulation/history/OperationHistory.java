package dev.tuvalu.simulation.history;

import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowOperation.RestorePhase;
import dev.tuvalu.core.data.RowValuesBuilder;
import dev.tuvalu.core.data.Schema;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The reference for the effect that each row operation must have on one shard, given those before it. */
final class OperationHistory {
    private final Schema schema;
    private final int shard;
    private final Set<RowKey> keysDeletedDuringRestore = new HashSet<>();

    /** 0 unless a restore is incomplete. */
    private long incompleteRestoreId;

    private long restoreSequence;

    OperationHistory(Schema schema, int shard) {
        this.schema = schema;
        this.shard = shard;
    }

    boolean hasIncompleteRestore() {
        return incompleteRestoreId != 0;
    }

    /** Returns {@code batch} with the part of its operation that takes effect. */
    CommittedBatch addBatch(CommittedBatch batch) {
        RowOperation operation = batch.operation();
        if (operation.getRestorePhase() == RestorePhase.RESTORE_PHASE_BEGIN) {
            incompleteRestoreId = operation.getRestoreId();
            restoreSequence = 0;
            keysDeletedDuringRestore.clear();
        }
        if (operation.getRestoreId() == 0) {
            keysDeletedDuringRestore.addAll(RowKey.listKeys(operation.getDeletedKeys()));
            keysDeletedDuringRestore.addAll(RowKey.listKeys(operation.getAnnouncedKeys()));
            return batch;
        }
        if (operation.getRestoreId() != incompleteRestoreId) {
            return batch.withOperation(RowOperation.getDefaultInstance());
        }
        restoreSequence = Math.max(restoreSequence, operation.getRestoreSequence());
        if (operation.getRestorePhase() == RestorePhase.RESTORE_PHASE_FINISH
                && (shard >= operation.getFinalSequencesCount()
                        || operation.getFinalSequences(shard) == restoreSequence)) {
            incompleteRestoreId = 0;
        }
        var rows = new RowValuesBuilder(schema.getTableDimension() + 1);
        List<RowKey> keys = RowKey.listKeys(operation.getWrittenRows().getKeys());
        for (int index = 0; index < keys.size(); index++) {
            if (!keysDeletedDuringRestore.contains(keys.get(index))) {
                rows.copyRow(operation.getWrittenRows(), index, keys.get(index).feature());
            }
        }
        return batch.withOperation(
                operation.toBuilder().setWrittenRows(rows.takeRows()).build());
    }
}
