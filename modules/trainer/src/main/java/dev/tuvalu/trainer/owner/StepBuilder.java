package dev.tuvalu.trainer.owner;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.shard.DenseState;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.SparseState;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.trainer.TrainerContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the accepted gradients of one shard and computes its next step from the committed state. */
interface StepBuilder {

    void addGradients(ByteString gradients);

    /** Returns whether the next step has no capacity for more gradients. */
    boolean isFull();

    /** Returns whether the shard must take no pushes, because this trainer has no memory for its growth to the row capacity. */
    default boolean isAtGrowthLimit() {
        return false;
    }

    /**
     * Reads what the next step needs from the disk: that of {@code operation}, or else that of the gradients. The step is built next.
     */
    default CompletableFuture<?> prepareStep(@Nullable RowOperation operation, Step lastStep) {
        return completedFuture(true);
    }

    /** Sets the step's row and optimizer columns and forgets the gradients. The state is not changed. */
    void buildStep(Step.Builder step);

    /** Builds a step of the dense shard that changes nothing, and keeps the gradients' effect for the next {@link #buildStep}. */
    default void buildDeferringStep(Step.Builder step) {
        throw new UnsupportedOperationException("Only the dense shard defers gradients");
    }

    /**
     * Sets the columns of a step of {@code operation}, while the builder has no gradients. Returns false if the operation
     * needs a further step. The state is not changed.
     */
    boolean buildOperationStep(RowOperation operation, Step.Builder step);

    /** Returns a supplier of the builder for the current settings. */
    static Supplier<StepBuilder> followSettings(TrainerContext context, ShardCopy copy) {
        return context.node().liveConfig().followConfig(_ -> createBuilder(context, copy));
    }

    static StepBuilder createBuilder(TrainerContext context, ShardCopy copy) {
        StepBuilder builder = switch (copy.getState()) {
            case SparseState sparse -> new SparseStepBuilder(context, copy.getShard(), sparse, copy.getLoop());
            case DenseState dense -> new DenseStepBuilder(context, dense);
        };
        return new RestoreFence(copy, builder);
    }
}
