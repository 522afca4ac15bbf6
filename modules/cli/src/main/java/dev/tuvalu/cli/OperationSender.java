package dev.tuvalu.cli;

import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.loadgen.audit.Visibility;
import dev.tuvalu.loadgen.connection.BatchSender;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Sends row operations in rounds, no faster than the replicas apply them. Events share the logs with the operations, and
 * so wait behind two rounds at most. Not thread-safe.
 */
final class OperationSender {
    private final GrpcConnection connection;
    private final Visibility visibility;
    private final Duration timeout;
    private final int operationsPerRound;

    /** Differs between runs, so that a repeated command takes effect again. */
    private final String runId = UUID.randomUUID().toString();

    private final List<CompletableFuture<String>> round = new ArrayList<>();
    private Token acknowledged = Token.EMPTY;
    private long operationCount;

    /** The operations of one round take effect in any order, after those of the earlier rounds. */
    OperationSender(GrpcConnection connection, Duration timeout, int operationsPerRound) {
        this.connection = connection;
        this.visibility = new Visibility(connection);
        this.timeout = timeout;
        this.operationsPerRound = operationsPerRound;
    }

    void sendOperation(RowOperation operation) {
        if (round.size() == operationsPerRound) {
            finishRound();
        }
        var request = SendOperationRequest.newBuilder()
                .setBatchId(runId + "-" + operationCount++)
                .setOperation(operation)
                .build();
        round.add(BatchSender.sendUntilAcknowledged(() -> connection.sendOperation(request), timeout));
    }

    /** Waits until every ready replica reflects every operation. */
    void waitUntilVisible() {
        finishRound();
        visibility.waitForToken(acknowledged.encode(), timeout);
    }

    private void finishRound() {
        visibility.waitForToken(acknowledged.encode(), timeout);
        for (CompletableFuture<String> token : round) {
            acknowledged = acknowledged.merge(Token.parse(Calls.waitForResult(token), "token"));
        }
        round.clear();
    }
}
