package dev.tuvalu.loadgen.load;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.report.LatencyRecorder;
import dev.tuvalu.loadgen.report.LatencySeries;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.TrafficGenerator;
import java.time.Duration;
import java.util.function.Consumer;

/** Measures the time from a batch's scheduled send until the routing client returns scores that reflect its token. */
final class NextSwipeProbe {
    private static final Duration MAX_WAIT = Duration.ofSeconds(5);

    private final LoadContext context;
    private final LatencyRecorder latencies;
    private final PendingCalls pendingCalls = new PendingCalls();

    NextSwipeProbe(LoadContext context) {
        this.context = context;
        latencies = new LatencyRecorder(context.interval());
    }

    /** Draws the user's candidates, and returns the action to take with the token of her batch. */
    Consumer<String> prepareSwipe(TrafficGenerator generator, RequestFactory requests, long userId, long dueNanos) {
        long[][] columns = ScoreLoad.allocateColumns(context.settings().candidates());
        ScoreLoad.fillColumns(generator, columns);
        columns[Population.USER][0] = userId;
        ScoreRequest.Builder request =
                requests.createRankingRequest(columns).toBuilder().setMaxWaitMs((int) MAX_WAIT.toMillis());
        return token -> pendingCalls.trackCall(
                context.connection()
                        .scoreCandidates(request.setMinToken(token).build(), latencies.getAttemptCounter(dueNanos)),
                (response, error) -> {
                    if (error == null && response.getTokenReflected()) {
                        latencies.recordSuccess(dueNanos, System.nanoTime());
                    } else {
                        latencies.recordFailure(
                                dueNanos, (error == null ? ErrorCode.STALE : Calls.getErrorCode(error)).name());
                    }
                });
    }

    LatencySeries collectLatencies() {
        pendingCalls.waitForOutcomes();
        return latencies.createSeries();
    }
}
