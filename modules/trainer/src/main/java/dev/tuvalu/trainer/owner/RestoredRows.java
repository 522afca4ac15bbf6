package dev.tuvalu.trainer.owner;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.RestoreRowsResponse;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.log.DiskBudget;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.SparseState;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.trainer.TrainerContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * The calls of {@code Admin.RestoreRows} that one owner has accepted. Their operations take their turn among the pushes, and the
 * {@link RestoreFence} makes each take effect once. Confined to the shard's loop.
 */
final class RestoredRows {
    /** Bounds the steps for which an event waits. */
    private static final int MAX_PENDING_CALLS = 8;

    private final TrainerContext context;
    private final ShardCopy copy;
    private final GradientInbox inbox;
    private final Deque<CompletableFuture<RestoreRowsResponse>> results = new ArrayDeque<>();
    private long answeredCount;

    RestoredRows(TrainerContext context, ShardCopy copy, GradientInbox inbox) {
        this.context = context;
        this.copy = copy;
        this.inbox = inbox;
    }

    /** Requires a valid operation of this shard. */
    CompletableFuture<RestoreRowsResponse> acceptOperation(RowOperation operation) {
        String refusal = results.size() < MAX_PENDING_CALLS
                ? checkDiskSpace()
                : "Shard %d has %d pending operations".formatted(copy.getShard(), results.size());
        if (!refusal.isEmpty()) {
            return failedFuture(new TuvaluException(ErrorCode.OVERLOADED, refusal));
        }
        inbox.addUnloggedOperation(operation);
        results.add(new CompletableFuture<>());
        return results.getLast();
    }

    /** {@code completedCount} is the number of this owner's operations that {@code step} or an earlier one has completed. */
    void recordCommit(long completedCount, Step step) {
        for (; answeredCount < completedCount; answeredCount++) {
            results.remove()
                    .complete(RestoreRowsResponse.newBuilder()
                            .setVersion(step.getVersion())
                            .setOperationState(step.getOperationState())
                            .build());
        }
    }

    void stop() {
        results.forEach(result -> result.completeExceptionally(new TuvaluException(
                ErrorCode.UNAVAILABLE, "The ownership of shard %d has ended".formatted(copy.getShard()))));
    }

    /** Only a checkpoint frees a delta log, so one of every shard must still fit. The other shards are assumed to resemble this one. */
    private String checkDiskSpace() {
        long reservedBytes = copy.getState() instanceof SparseState sparse
                ? sparse.getRowCount()
                        * sparse.getTable().getLayout().getRowBytes()
                        * context.getSchema().shardCount()
                : 0;
        return DiskBudget.fromStatus(context.storage().ledgers().getStatus())
                .filter(budget -> budget.availableBytes() <= reservedBytes)
                .map(budget ->
                        "The storage nodes are short of disk space: %s leaves availableBytes=%d, and %d are reserved for new checkpoints"
                                .formatted(budget.limitingNode().getName(), budget.availableBytes(), reservedBytes))
                .orElse("");
    }
}
