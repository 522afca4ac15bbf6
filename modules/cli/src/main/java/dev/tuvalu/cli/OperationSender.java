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

/** Sends row operations through the event logs, each after the acknowledgement of the previous one. Not thread-safe. */
final class OperationSender {
    private static final int MAX_PENDING_CHECKS = 2;

    private final Function<SendOperationRequest, CompletableFuture<String>> sendRequest;
    private final Visibility visibility;
    private final Duration timeout;

    /** Differs between runs, so that a repeated command takes effect again. */
    private final String runId = UUID.randomUUID().toString();

    private final Deque<CompletableFuture<Boolean>> pendingChecks = new ArrayDeque<>();

    /** A shard applies each operation after the earlier ones, whose own tokens are undone by a restore's finish. */
    private Token latestToken = Token.EMPTY;

    private long operationCount;

    OperationSender(
            ClusterConnection connection,
            Function<SendOperationRequest, CompletableFuture<String>> sendRequest,
            Duration timeout) {
        this.sendRequest = sendRequest;
        this.visibility = new Visibility(connection);
        this.timeout = timeout;
    }

    /** Events share the logs with the operations, so this waits until all but {@code MAX_PENDING_CHECKS} are visible. */
    void sendOperation(RowOperation operation) {
        var request = SendOperationRequest.newBuilder()
                .setBatchId(runId + "-" + operationCount++)
                .setOperation(operation)
                .build();
        String token =
                Calls.waitForResult(BatchSender.sendUntilAcknowledged(() -> sendRequest.apply(request), timeout));
        latestToken = Token.parse(token, "token");
        if (pendingChecks.size() == MAX_PENDING_CHECKS
                && !pendingChecks.remove().join()) {
            waitUntilVisible();
        }
        pendingChecks.add(visibility.checkToken(latestToken.encode()).handle((_, error) -> error == null));
    }

    /** Waits until every ready replica reflects every operation. */
    void waitUntilVisible() {
        visibility.waitForToken(latestToken.encode(), timeout);
        pendingChecks.clear();
    }
}
