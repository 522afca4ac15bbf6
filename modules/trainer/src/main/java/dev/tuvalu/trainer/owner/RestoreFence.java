package dev.tuvalu.trainer.owner;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.OperationStateOrBuilder;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowOperation.RestorePhase;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.proto.Step;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives each step the {@link OperationState} of the previous one, begins and finishes restores, and discards the operations
 * of any restore but the incomplete one, those that are repeated or out of sequence, and a finish whose rows are missing.
 * All beginnings are in one partition, so the shards agree on the last of them.
 */
record RestoreFence(ShardCopy copy, StepBuilder delegate) implements StepBuilder {
    @Override
    public void addGradients(ByteString gradients) {
        delegate.addGradients(gradients);
    }

    @Override
    public boolean isFull() {
        return delegate.isFull();
    }

    @Override
    public boolean isAtGrowthLimit() {
        return delegate.isAtGrowthLimit();
    }

    @Override
    public CompletableFuture<?> prepareStep(@Nullable RowOperation operation, Step lastStep) {
        return operation != null && isDiscarded(operation, lastStep.getOperationState())
                ? completedFuture(true)
                : delegate.prepareStep(operation, lastStep);
    }

    @Override
    public void buildStep(Step.Builder step) {
        delegate.buildStep(step.setOperationState(copy.getLastStep().getOperationState()));
    }

    @Override
    public void buildDeferringStep(Step.Builder step) {
        delegate.buildDeferringStep(step.setOperationState(copy.getLastStep().getOperationState()));
    }

    @Override
    public boolean buildOperationStep(RowOperation operation, Step.Builder step) {
        OperationState.Builder state =
                step.setOperationState(copy.getLastStep().getOperationState()).getOperationStateBuilder();
        if (isDiscarded(operation, state)) {
            return true;
        }
        if (operation.getRestorePhase() == RestorePhase.RESTORE_PHASE_BEGIN) {
            // A superseded restore may have deleted rows without writing their replacements.
            long rowCount = Math.max(
                    copy.getState().getRowCount(), state.getIncompleteRestore().getStartRowCount());
            state.setRestoreId(operation.getRestoreId())
                    .clearRestoreSequence()
                    .clearSnapshotOrigin()
                    .getIncompleteRestoreBuilder()
                    .setStartRowCount(rowCount);
        }

        if (operation.getUndoneRangesCount() > 0) {
            state.clearUndoneRanges().addAllUndoneRanges(operation.getUndoneRangesList());
        }

        boolean isLast = delegate.buildOperationStep(operation, step);
        if (isLast && operation.getRestoreId() != 0) {
            state.setReceivedRowCount(state.getReceivedRowCount() + RowOperations.countWrittenRows(operation));
            state.setRestoreSequence(Math.max(state.getRestoreSequence(), operation.getRestoreSequence()));
        }
        if (isLast && operation.getRestorePhase() == RestorePhase.RESTORE_PHASE_FINISH) {
            state.clearIncompleteRestore();
            if (operation.hasSnapshotOrigin()) {
                state.setSnapshotOrigin(operation.getSnapshotOrigin());
            }
        }
        return isLast;
    }

    private static boolean isDiscarded(RowOperation operation, OperationStateOrBuilder state) {
        if (operation.getRestoreSequence() != 0 && operation.getRestoreSequence() != state.getRestoreSequence() + 1) {
            return true;
        }
        // A shard's part of a finish has only its own final sequence.
        if (operation.getFinalSequencesCount() > 0 && operation.getFinalSequences(0) != state.getRestoreSequence()) {
            return true;
        }
        return operation.getRestoreId() != 0
                && operation.getRestorePhase() != RestorePhase.RESTORE_PHASE_BEGIN
                && !(state.hasIncompleteRestore() && operation.getRestoreId() == state.getRestoreId());
    }
}
