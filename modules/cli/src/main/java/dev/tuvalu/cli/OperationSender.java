package dev.tuvalu.cli;

import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.loadgen.audit.Visibility;
import dev.tuvalu.loadgen.connection.BatchSender;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.connection.ClusterConnection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends row operations through a sliding window, no faster than the replicas apply them. A visibility check starts after
 * each {@code windowSize} operations. Events share the logs with the operations, and so wait behind at most {@code
 * MAX_PENDING_CHECKS + 2} windows. Not thread-safe.
 */
final class OperationSender {
    private static final int MAX_PENDING_CHECKS = 2;

    private final Function<SendOperationRequest, CompletableFuture<String>> sendRequest;
    private final Visibility visibility;
    private final Duration timeout;
    private final int windowSize;

    /** Differs between runs, so that a repeated command takes effect again. */
    private final String runId = UUID.randomUUID().toString();

    private final Deque<CompletableFuture<String>> pendingOperations = new ArrayDeque<>();
    private final Deque<CompletableFuture<Boolean>> pendingChecks = new ArrayDeque<>();
    private Token acknowledged = Token.EMPTY;
    private long operationCount;

    /** An operation takes effect after all that precede it by {@code windowSize} or more. */
    OperationSender(
            ClusterConnection connection,
            Function<SendOperationRequest, CompletableFuture<String>> sendRequest,
            Duration timeout,
            int windowSize) {
        this.sendRequest = sendRequest;
        this.visibility = new Visibility(connection);
        this.timeout = timeout;
        this.windowSize = windowSize;
    }

    void sendOperation(RowOperation operation) {
        if (pendingOperations.size() == windowSize) {
            waitForOldestOperation();
            if (operationCount % windowSize == 0) {
                startVisibilityCheck();
            }
        }
        var request = SendOperationRequest.newBuilder()
                .setBatchId(runId + "-" + operationCount++)
                .setOperation(operation)
                .build();
        pendingOperations.add(BatchSender.sendUntilAcknowledged(() -> sendRequest.apply(request), timeout));
    }

    /** Waits until every ready replica reflects every operation. */
    void waitUntilVisible() {
        while (!pendingOperations.isEmpty()) {
            waitForOldestOperation();
        }
        waitForReplicas();
    }

    private void waitForOldestOperation() {
        acknowledged = acknowledged.merge(Token.parse(Calls.waitForResult(pendingOperations.remove()), "token"));
    }

    private void startVisibilityCheck() {
        if (pendingChecks.size() == MAX_PENDING_CHECKS
                && !pendingChecks.remove().join()) {
            waitForReplicas();
        }
        pendingChecks.add(visibility.checkToken(acknowledged.encode()).handle((_, error) -> error == null));
    }

    private void waitForReplicas() {
        visibility.waitForToken(acknowledged.encode(), timeout);
        pendingChecks.clear();
    }
}
