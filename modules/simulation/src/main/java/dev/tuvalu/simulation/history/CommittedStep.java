package dev.tuvalu.simulation.history;

import com.google.common.collect.MoreCollectors;
import dev.tuvalu.api.v1.DenseModel;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.RowOperation;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A step of a delta log, and its effect on the reference copy.
 *
 * @param batches those between the previous step's watermarks and this step's, with the operations' effective parts
 * @param changes the rows that those batches name, and the rows that the step removed
 */
public record CommittedStep(
        int shard,
        long version,
        List<CommittedBatch> batches,
        List<RowChange> changes,
        OperationState operationState,
        long clockMillis) {
    /**
     * One row before and after a step.
     *
     * @param coveredEventCount the number of the step's events that name the row
     * @param assignedValue the value that a row operation of the step gives it, or null
     */
    public record RowChange(
            RowKey key,
            RowValue before,
            RowValue after,
            int coveredEventCount,
            @Nullable RowValue assignedValue) {}

    public long countCoveredEvents() {
        return batches.stream().mapToLong(batch -> batch.events().getSize()).sum();
    }

    /** Returns the dense model that a covered operation sets. */
    public Optional<DenseModel> findDenseModel() {
        return batches.stream()
                .map(CommittedBatch::operation)
                .filter(RowOperation::hasDenseModel)
                .map(RowOperation::getDenseModel)
                .collect(MoreCollectors.toOptional());
    }
}
