package dev.tuvalu.client;

import dev.tuvalu.api.RetryBudget;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The routing and timing of one {@link RetryingCall}.
 *
 * @param targetName describes the nodes that can serve the call, for the error when there is none
 * @param budget limits hedges, and every retry of a call that does not fail fast. Only successes refill it.
 * @param failsFast if true, only a retry after {@code OVERLOADED} needs the budget, and without it the call fails;
 *     otherwise the call waits for the budget
 */
record CallPolicy<R>(
        String targetName,
        EndpointSelector selector,
        RetryBudget budget,
        boolean failsFast,
        long hedgeDelayNanos,
        long timeoutNanos,
        Feedback<R> feedback) {
    /** Covers the calls in flight to a node at the moment it pauses. */
    static final int MAX_RETRY_BURST = 1_000;

    /** The part of the burst that a read cannot spend on an overloaded replica, so that hedges still avoid a paused one. */
    static final int RESERVED_HEDGES = 200;

    static final int MIN_RETRIES_PER_SECOND = 10;

    static RetryBudget createBudget(ClientRuntime runtime) {
        return new RetryBudget(MAX_RETRY_BURST, MIN_RETRIES_PER_SECOND, runtime::getNanos);
    }

    CallPolicy<R> withSelector(EndpointSelector newSelector) {
        return new CallPolicy<>(targetName, newSelector, budget, failsFast, hedgeDelayNanos, timeoutNanos, feedback);
    }

    /** Chooses the node of each attempt. */
    interface EndpointSelector {
        /** Returns null when no node is known or suitable; {@code pendingEndpoints} holds the attempts in flight. */
        @Nullable
        Endpoint selectEndpoint(@Nullable Endpoint previous, List<Endpoint> pendingEndpoints);
    }

    /** Receives the observations from which later policies are derived. */
    interface Feedback<R> {
        /** Runs for every successful attempt, those that lost to a hedge included. */
        default void recordResponse(Endpoint endpoint, R response, long latencyNanos) {}

        default void recordRefusal(Endpoint endpoint) {}

        /** Returns whether a refused call that is {@code ageNanos} old may ask the budget for a retry on {@code endpoint}. */
        default boolean tryAdmitRetry(Endpoint endpoint, long ageNanos) {
            return true;
        }
    }

    /** Returns a policy that does not adapt, and that retries an overload until the timeout. */
    static <R> CallPolicy<R> createFixedPolicy(
            String targetName, EndpointSelector selector, RetryBudget budget, long hedgeDelayNanos, long timeoutNanos) {
        return new CallPolicy<>(
                targetName, selector, budget, false, hedgeDelayNanos, timeoutNanos, new Feedback<R>() {});
    }
}
