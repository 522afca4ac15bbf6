package dev.tuvalu.trainer.owner;

import dev.tuvalu.api.v1.RowKeys;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowOperation.RestorePhase;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.shard.proto.Step;
import java.util.List;

/** Adds an operation's deletions to its {@code step}, and keeps a restore from undoing those that were committed while it runs. */
record DeletionRecorder(Schema schema, DeletionSet committed, Step.Builder step) {
    /** {@code localUnixMillis} applies only to an operation that was logged without a time. */
    void recordDeletions(RowOperation operation, long localUnixMillis) {
        DeletionSet added = DeletionSet.fromRecord(operation.getCarriedDeletions());
        long latestTimestamp = Math.max(committed.getLatestTimestamp(), added.getLatestTimestamp());
        if (operation.getRestorePhase() == RestorePhase.RESTORE_PHASE_BEGIN || operation.hasCarriedDeletions()) {
            // The sender reads the record after these operations, and before it sends a row.
            step.getOperationStateBuilder().getIncompleteRestoreBuilder().setStartTimestamp(latestTimestamp);
        }
        long unixMillis = operation.getDeletionTimestamp() == 0 ? localUnixMillis : operation.getDeletionTimestamp();
        long timestamp = Math.max(unixMillis, latestTimestamp + 1);
        for (RowKeys keys : List.of(operation.getAnnouncedKeys(), operation.getDeletedKeys())) {
            if (keys.getIdsCount() > 0) {
                added = added.mergeWith(DeletionSet.fromKeys(schema, keys, timestamp, unixMillis));
            }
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
