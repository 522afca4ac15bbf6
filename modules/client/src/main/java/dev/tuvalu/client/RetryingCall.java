package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tuvalu.api.Backoff;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One idempotent call, attempted on several nodes until the first response, a permanent error or the timeout.
 *
 * <p>An unfinished call has exactly one timer, which starts the next attempt: after the hedge delay while the latest
 * attempt is pending, and after a backoff once it has failed. Attempts are never cancelled, because a late response
 * shows that its node has recovered. The result is completed outside the lock.
 */
final class RetryingCall<R> {
    private static final Duration MIN_BACKOFF = Duration.ofMillis(4);
    private static final Duration MAX_BACKOFF = Duration.ofMillis(200);
    private static final long MAX_BUDGET_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

    private final ClientRuntime runtime;
    private final CallPolicy<R> policy;
    private final CallListener listener;
    private final Function<Endpoint, CompletableFuture<R>> operation;
    private final long startNanos;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private final List<Endpoint> pendingEndpoints = new ArrayList<>(2);
    private final Backoff backoff;
    private @Nullable Endpoint previous;
    private @Nullable TuvaluException lastError;
    private ClientRuntime.@Nullable Timer timer;
    /** The start of the previous attempt, or the latest time at which the call kept waiting for it. */
    private long waitStartNanos;

    private boolean outcomeUnknown;
    private boolean hasPermanentError;
    private volatile boolean isChargedRetry;

    private RetryingCall(
            ClientRuntime runtime,
            CallPolicy<R> policy,
            CallListener listener,
            Function<Endpoint, CompletableFuture<R>> operation) {
        this.runtime = runtime;
        this.policy = policy;
        this.listener = listener;
        this.operation = operation;
        startNanos = runtime.getNanos();
        backoff = new Backoff(MIN_BACKOFF, MAX_BACKOFF, runtime.getRandom());
    }

    static <R> CompletableFuture<R> startCall(
            ClientRuntime runtime,
            CallPolicy<R> policy,
            CallListener listener,
            Function<Endpoint, CompletableFuture<R>> operation) {
        var call = new RetryingCall<>(runtime, policy, listener, operation);
        call.startAttempt();
        return call.result;
    }

    private void startAttempt() {
        try {
            Endpoint endpoint = prepareAttempt();
            if (endpoint != null) {
                long attemptStartNanos = runtime.getNanos();
                Futures.addCallback(endpoint.startCall(operation), (response, error) -> {
                    if (error == null) {
                        policy.feedback().recordResponse(endpoint, response, runtime.getNanos() - attemptStartNanos);
                        handleResponse(response);
                    } else {
                        handleError(endpoint, (TuvaluException) error);
                    }
                });
            }
        } catch (RuntimeException error) {
            result.completeExceptionally(error);
            cancelTimer();
        }
    }

    /** Sets the next timer and returns the node to call now, if any. */
    private synchronized @Nullable Endpoint prepareAttempt() {
        if (result.isDone() || hasPermanentError) {
            return null;
        }
        long elapsedNanos = runtime.getNanos() - startNanos;
        if (elapsedNanos >= policy.timeoutNanos()) {
            throw createTimeoutError();
        }
        boolean isHedge = previous != null && pendingEndpoints.contains(previous);
        if (previous != null && isHedge) {
            previous.markSuspectedIfNoResponseSince(waitStartNanos);
        }
        Endpoint endpoint = policy.selector().selectEndpoint(previous, pendingEndpoints);
        // The delay grows with the age of the call, so that a long outage causes few attempts.
        long delayNanos = Math.max(policy.hedgeDelayNanos(), elapsedNanos / 4);
        if (endpoint == null) {
            waitStartNanos = runtime.getNanos();
            setTimer(Math.min(delayNanos, MAX_BACKOFF.toNanos()));
            return null;
        }
        if (!admitAttempt(endpoint, isHedge, elapsedNanos)) {
            setTimer(Math.min(delayNanos, MAX_BUDGET_WAIT_NANOS));
            return null;
        }
        setTimer(delayNanos);
        previous = endpoint;
        waitStartNanos = runtime.getNanos();
        pendingEndpoints.add(endpoint);
        return endpoint;
    }

    /** Returns whether the budget allows an attempt. If not, a call that fails fast may throw its last error. */
    private boolean admitAttempt(Endpoint endpoint, boolean isHedge, long elapsedNanos) {
        boolean needsBudget =
                isHedge || (lastError != null && (!policy.failsFast() || lastError.getCode() == ErrorCode.OVERLOADED));
        // A retry on an overloaded replica only displaces another call, so it has a low priority, and its success earns
        // no refund.
        boolean isDisplacing = !isHedge && endpoint.isOverloaded() && policy.failsFast();
        if (needsBudget
                && !((isHedge || policy.feedback().tryAdmitRetry(endpoint, elapsedNanos))
                        && policy.budget().tryAcquireAttempt(1, isDisplacing ? CallPolicy.RESERVED_HEDGES : 0))) {
            if (policy.failsFast() && lastError != null && pendingEndpoints.isEmpty()) {
                throw lastError;
            }
            return false;
        }
        isChargedRetry = needsBudget && pendingEndpoints.isEmpty() && !isDisplacing;
        if (isHedge) {
            listener.recordHedge();
        }
        return true;
    }

    private void handleResponse(R response) {
        if (result.complete(response)) {
            policy.budget().recordCall();
            // A successful retry wasted no capacity, so the calls that an outage has queued drain at the cluster's
            // rate.
            if (isChargedRetry) {
                policy.budget().refundAttempt();
            }
        }
        cancelTimer();
    }

    private void handleError(Endpoint endpoint, TuvaluException error) {
        listener.recordFailedAttempt(error.getCode());
        try {
            switch (error.getCode()) {
                case UNAVAILABLE, STALE -> endpoint.markSuspected();
                case OVERLOADED -> policy.feedback().recordRefusal(endpoint);
                case INVALID_ARGUMENT, UNAUTHENTICATED, PERMISSION_DENIED, TOO_LARGE, INTERNAL, DATA_LOSS ->
                    throw error;
            }
            scheduleRetry(endpoint, error);
        } catch (TuvaluException permanentError) {
            // No attempt may start once the caller has seen the error, or its listener would miss that attempt.
            synchronized (this) {
                hasPermanentError = true;
            }
            result.completeExceptionally(permanentError);
            cancelTimer();
        }
    }

    private synchronized void scheduleRetry(Endpoint endpoint, TuvaluException error) {
        pendingEndpoints.remove(endpoint);
        lastError = error;
        outcomeUnknown |= error.getCode() == ErrorCode.UNAVAILABLE;
        if (!result.isDone() && endpoint.equals(previous)) {
            setTimer(backoff.nextDelay().toNanos());
        }
    }

    private synchronized void setTimer(long delayNanos) {
        long remainingNanos = policy.timeoutNanos() - (runtime.getNanos() - startNanos);
        cancelTimer();
        timer = runtime.scheduleTask(Math.min(delayNanos, remainingNanos), this::startAttempt);
    }

    private synchronized void cancelTimer() {
        if (timer != null) {
            timer.cancel();
        }
    }

    private TuvaluException createTimeoutError() {
        String prefix = "No %s responded within %d ms"
                .formatted(policy.targetName(), NANOSECONDS.toMillis(policy.timeoutNanos()));
        if (lastError == null) {
            return new TuvaluException(
                    ErrorCode.UNAVAILABLE, previous == null ? prefix + "; the topology lists none" : prefix);
        }
        // OVERLOADED implies that nothing was saved, so it is reported only if every attempt was refused.
        boolean isAmbiguous =
                lastError.getCode() == ErrorCode.OVERLOADED && (outcomeUnknown || !pendingEndpoints.isEmpty());
        ErrorCode code = isAmbiguous ? ErrorCode.UNAVAILABLE : lastError.getCode();
        return new TuvaluException(code, prefix + "; last error: " + lastError.getMessage(), lastError);
    }
}
