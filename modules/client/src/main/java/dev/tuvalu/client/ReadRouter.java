package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tuvalu.api.RetryBudget;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Creates the policies of one kind of read, and adapts them to the replicas' responses. Thread-safe. The options that
 * were compared are in journal/client-failover.md.
 */
final class ReadRouter<R> implements CallPolicy.Feedback<R> {
    /** A token is normally reflected within this time, so a longer response time indicates a fault and not a wait. */
    private static final long MAX_EXPECTED_WAIT_MILLIS = 200;

    private static final int MAX_PENDING_ATTEMPTS = 3;

    /** A refusal is fast, so its real latency would attract calls. */
    private static final double REFUSAL_LATENCY_NANOS = (double) MILLISECONDS.toNanos(500);

    /** A higher age scales the latency sample in proportion, which leaves a lagging replica the CPU to catch up. */
    private static final double MAX_NORMAL_AGE_MILLIS = 1_000;

    /** A retry of an older call on an overloaded replica would probably end after the bound of 50 ms. */
    static final long MAX_TIMELY_RETRY_AGE_NANOS = MILLISECONDS.toNanos(20);

    /** Limits such late retries to one per 500 responses, after a burst. */
    private static final int LATE_RETRY_WEIGHT = 50;

    private final Supplier<EndpointGroup> replicas;
    private final ToLongFunction<R> getAgeMillis;
    private final long timeoutNanos;
    private final HedgeDelay hedgeDelay;
    private final RetryBudget budget;
    private final RetryBudget lateRetryBudget;
    private final ZoneSelector selector;

    /** The latency of a call that waits for a token says nothing about its replica's load, but a refusal does. */
    private final CallPolicy.Feedback<R> waitingCallFeedback = new CallPolicy.Feedback<>() {
        @Override
        public void recordRefusal(Endpoint endpoint) {
            ReadRouter.this.recordRefusal(endpoint);
        }
    };

    ReadRouter(
            ClientRuntime runtime,
            ClientSettings settings,
            Supplier<EndpointGroup> replicas,
            ToLongFunction<R> getAgeMillis) {
        this.replicas = replicas;
        selector = new ZoneSelector(settings.zone());
        budget = CallPolicy.createBudget(runtime);
        lateRetryBudget = new RetryBudget(
                CallPolicy.MAX_RETRY_BURST * LATE_RETRY_WEIGHT,
                CallPolicy.MIN_RETRIES_PER_SECOND * LATE_RETRY_WEIGHT,
                runtime::getNanos);
        this.getAgeMillis = getAgeMillis;
        timeoutNanos = settings.readTimeout().toNanos();
        hedgeDelay = new HedgeDelay(settings.minHedgeDelay().toNanos());
    }

    /** Returns the policy of a new call, for which a replica may wait {@code waitMillis} before it responds. */
    CallPolicy<R> createPolicy(long waitMillis) {
        long delayNanos =
                hedgeDelay.getDelayNanos() + MILLISECONDS.toNanos(Math.min(waitMillis, MAX_EXPECTED_WAIT_MILLIS));
        return new CallPolicy<>(
                "replica",
                this::selectReplica,
                budget,
                true,
                delayNanos,
                timeoutNanos + MILLISECONDS.toNanos(waitMillis),
                waitMillis == 0 ? this : waitingCallFeedback);
    }

    @Override
    public void recordResponse(Endpoint endpoint, R response, long latencyNanos) {
        lateRetryBudget.recordCall();
        hedgeDelay.recordLatency(latencyNanos);
        endpoint.recordLatency(latencyNanos * Math.max(1, getAgeMillis.applyAsLong(response) / MAX_NORMAL_AGE_MILLIS));
    }

    @Override
    public void recordRefusal(Endpoint endpoint) {
        endpoint.recordLatency(REFUSAL_LATENCY_NANOS);
        endpoint.recordRefusal();
    }

    @Override
    public boolean tryAdmitRetry(Endpoint endpoint, long ageNanos) {
        return ageNanos <= MAX_TIMELY_RETRY_AGE_NANOS
                || !endpoint.isOverloaded()
                || lateRetryBudget.tryAcquireAttempt(LATE_RETRY_WEIGHT);
    }

    private @Nullable Endpoint selectReplica(@Nullable Endpoint previous, List<Endpoint> pendingEndpoints) {
        return pendingEndpoints.size() >= MAX_PENDING_ATTEMPTS
                ? null
                : selector.selectReplica(replicas.get(), previous, pendingEndpoints);
    }
}
