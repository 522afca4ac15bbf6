package dev.tuvalu.bench.load;

import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.bench.audit.AuditLedger;
import dev.tuvalu.bench.audit.Visibility;
import dev.tuvalu.bench.connection.Calls;
import dev.tuvalu.bench.report.LatencyRecorder;
import dev.tuvalu.bench.report.LatencySeries;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Measures the time from a batch's acknowledgement until the last healthy replica answers that it reflects the batch.
 *
 * <p>The answer is checked against the row of a user whose only event is in that batch: it must exist and be nonzero.
 */
final class FreshnessProbe {
    private static final Duration MAX_WAIT = Duration.ofSeconds(30);

    private final LoadContext context;
    private final AuditLedger ledger;
    private final Visibility visibility;
    private final LatencyRecorder latencies;
    private final PendingCalls pendingCalls = new PendingCalls();

    FreshnessProbe(LoadContext context, AuditLedger ledger) {
        this.context = context;
        this.ledger = ledger;
        visibility = new Visibility(context.connection());
        latencies = new LatencyRecorder(context.interval());
    }

    /** Must be called as soon as the batch is acknowledged. */
    void measureBatch(String token, long probeUserId) {
        long acknowledgedNanos = System.nanoTime();
        RowsRequest request = visibility
                .createEveryShardRequest(token, MAX_WAIT)
                .addIds(probeUserId)
                .build();
        CompletableFuture<?>[] answers = context.healthyReplicas().stream()
                .map(replica -> context.connection()
                        .getRows(replica, request)
                        .thenAccept(response -> checkResponse(replica, probeUserId, response)))
                .toArray(CompletableFuture<?>[]::new);
        pendingCalls.trackCall(CompletableFuture.allOf(answers), (_, error) -> {
            if (error == null) {
                latencies.recordSuccess(acknowledgedNanos, System.nanoTime());
            } else {
                latencies.recordFailure(acknowledgedNanos);
            }
        });
    }

    LatencySeries collectLatencies() {
        pendingCalls.waitForOutcomes();
        return latencies.createSeries();
    }

    private void checkResponse(Topology.Node replica, long probeUserId, RowsResponse response) {
        Calls.checkAvailable(response.getTokenReflected(), "The token is not reflected after %s", MAX_WAIT);
        int row = response.getPresentCount() - 1;
        int dimension = response.getEmbeddingsCount() / response.getPresentCount();
        boolean isChanged = response.getBiases(row) != 0
                || response.getEmbeddingsList().subList(row * dimension, (row + 1) * dimension).stream()
                        .anyMatch(weight -> weight != 0);
        if (!response.getPresent(row) || !isChanged) {
            ledger.recordFailure("%s reported a token as reflected, but user %s of that batch has the default value"
                    .formatted(replica.getName(), Long.toUnsignedString(probeUserId)));
        }
    }
}
