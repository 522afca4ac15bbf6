package dev.tuvalu.loadgen.load;

import com.google.common.primitives.Longs;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.loadgen.audit.AuditLedger;
import dev.tuvalu.loadgen.audit.Visibility;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.report.FanOutRecorder;
import dev.tuvalu.loadgen.report.LatencyRecorder;
import dev.tuvalu.loadgen.report.LatencySeries;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Measures the time from a batch's acknowledgement until the last healthy replica reports that it reflects the batch.
 *
 * <p>The response is checked against the row of a user whose only event is in that batch: it must exist and be nonzero.
 */
final class FreshnessProbe {
    private static final Duration MAX_WAIT = Duration.ofSeconds(30);

    private final LoadContext context;
    private final AuditLedger ledger;
    private final Visibility visibility;
    private final LatencyRecorder latencies;
    private final FanOutRecorder fanOut;
    private final PendingCalls pendingCalls = new PendingCalls();

    FreshnessProbe(LoadContext context, AuditLedger ledger) {
        this.context = context;
        this.ledger = ledger;
        visibility = new Visibility(context.connection());
        latencies = new LatencyRecorder(context.interval());
        fanOut = new FanOutRecorder(
                context.healthyReplicas().stream().map(Topology.Node::getName).toList());
    }

    /** Must be called as soon as the batch is acknowledged. */
    void measureBatch(String token, long probeUserId) {
        long acknowledgedNanos = System.nanoTime();
        RowsRequest request = visibility
                .createEveryShardRequest(token, MAX_WAIT)
                .addIds(probeUserId)
                .build();
        List<Topology.Node> replicas = context.healthyReplicas();
        long[] latencyNanos = new long[replicas.size()];
        Arrays.fill(latencyNanos, FanOutRecorder.FAILED_NANOS);
        CompletableFuture<?>[] responses = IntStream.range(0, replicas.size())
                .mapToObj(index -> context.connection()
                        .getRows(replicas.get(index), request)
                        .thenAccept(response -> {
                            long responseNanos = System.nanoTime();
                            checkResponse(replicas.get(index), probeUserId, response);
                            latencyNanos[index] = responseNanos - acknowledgedNanos;
                        }))
                .toArray(CompletableFuture<?>[]::new);
        pendingCalls.trackCall(CompletableFuture.allOf(responses), (_, error) -> {
            if (error == null) {
                latencies.recordSuccess(acknowledgedNanos, acknowledgedNanos + Longs.max(latencyNanos));
            } else {
                latencies.recordFailure(
                        acknowledgedNanos, Calls.getErrorCode(error).name());
            }
            if (context.interval().contains(acknowledgedNanos)) {
                fanOut.recordSample(latencyNanos);
            }
        });
    }

    LatencySeries collectLatencies() {
        pendingCalls.waitForOutcomes();
        return latencies.createSeries();
    }

    /** Must be called after {@link #collectLatencies}. */
    FanOutRecorder.Series getFanOut() {
        return fanOut.createSeries();
    }

    private void checkResponse(Topology.Node replica, long probeUserId, RowsResponse response) {
        if (!response.getTokenReflected()) {
            throw new TuvaluException(ErrorCode.STALE, "The token is not reflected after " + MAX_WAIT);
        }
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
