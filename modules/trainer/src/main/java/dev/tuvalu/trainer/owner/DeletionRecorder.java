package dev.tuvalu.trainer.owner;

import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowOperation.RestorePhase;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.shard.proto.Step;

/** Adds an operation's deletions to its {@code step}, and keeps a restore from undoing those that were committed while it runs. */
record DeletionRecorder(Schema schema, DeletionSet committed, Step.Builder step) {
    void recordDeletions(RowOperation operation, long unixMillis) {
        DeletionSet added = DeletionSet.fromRecord(operation.getCarriedDeletions());
        long latestTimestamp = Math.max(committed.getLatestTimestamp(), added.getLatestTimestamp());
        if (operation.getRestorePhase() == RestorePhase.RESTORE_PHASE_BEGIN || operation.hasCarriedDeletions()) {
            // The sender reads the record after these operations, and before it sends a row.
            step.getOperationStateBuilder().getIncompleteRestoreBuilder().setStartTimestamp(latestTimestamp);
        }
        if (operation.hasDeletedKeys()) {
            added = added.mergeWith(DeletionSet.fromKeys(
                    schema, operation.getDeletedKeys(), Math.max(unixMillis, latestTimestamp + 1)));
        }
        if (added.getLatestTimestamp() > 0) {
            step.setDeletions(added.toRecord());
        }
    }

    RowOperation skipDeletedRows(RowOperation operation) {
        if (operation.getRestoreId() == 0) {
            return operation;
        }
        long startTimestamp = step.getOperationState().getIncompleteRestore().getStartTimestamp();
        return committed.selectAfter(startTimestamp).removeDeletedRows(schema, operation);
    }
}
