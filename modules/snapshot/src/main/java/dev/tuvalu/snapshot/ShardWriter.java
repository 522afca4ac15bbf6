package dev.tuvalu.snapshot;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.RestoreRowsRequest;
import dev.tuvalu.api.v1.RestoreRowsResponse;
import dev.tuvalu.api.v1.RowOperation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/** Sends one restore's rows to the owner of one shard, a few operations ahead of their commits. Thread-safe. */
final class ShardWriter {
    /** One operation is committed while the next ones travel. An event waits for at most this many steps. */
    private static final int WINDOW_SIZE = 3;

    private record PendingCall(RestoreRowsRequest request, CompletableFuture<RestoreRowsResponse> response) {}

    private final ClusterModel cluster;
    private final int shard;
    private final long restoreId;
    private final Deque<PendingCall> pendingCalls = new ArrayDeque<>();
    private long sequence;
    private long version;

    ShardWriter(ClusterModel cluster, int shard, long restoreId) {
        this.cluster = cluster;
        this.shard = shard;
        this.restoreId = restoreId;
    }

    static CancellationException createSupersessionError() {
        return new CancellationException("This restore was superseded by a later one");
    }

    synchronized void sendOperation(RowOperation operation) {
        // The owner discards the successors of an operation that it has not received.
        if (pendingCalls.size() == WINDOW_SIZE && !completeOldestCall()) {
            waitUntilCommitted();
        }
        var request = RestoreRowsRequest.newBuilder()
                .setShard(shard)
                .setOperation(operation.toBuilder().setRestoreId(restoreId).setRestoreSequence(++sequence))
                .build();
        pendingCalls.add(new PendingCall(request, cluster.startRestoreRows(request)));
    }

    synchronized long getLastSequence() {
        return sequence;
    }

    /** Returns a version that has every operation. */
    synchronized long waitUntilCommitted() {
        while (!pendingCalls.isEmpty()) {
            completeOldestCall();
        }
        return version;
    }

    /** Returns whether its first attempt has succeeded. */
    private boolean completeOldestCall() {
        PendingCall call = pendingCalls.remove();
        long callSequence = call.request().getOperation().getRestoreSequence();
        if (call.response()
                .handle((response, error) -> error == null && recordResponse(response, callSequence))
                .join()) {
            return true;
        }
        RestoreRowsResponse response = cluster.restoreRows(call.request());
        if (response.getOperationState().getRestoreId() != restoreId) {
            throw createSupersessionError();
        }
        if (!recordResponse(response, callSequence)) {
            throw new TuvaluException(
                    ErrorCode.DATA_LOSS,
                    "Shard %d has %d of the %d operations that it acknowledged, so a log has lost entries"
                            .formatted(shard, response.getOperationState().getRestoreSequence(), callSequence - 1));
        }
        return false;
    }

    /** Returns whether the operation of {@code callSequence} has taken effect. */
    private boolean recordResponse(RestoreRowsResponse response, long callSequence) {
        OperationState state = response.getOperationState();
        version = Math.max(version, response.getVersion());
        return state.getRestoreId() == restoreId && state.getRestoreSequence() >= callSequence;
    }
}
