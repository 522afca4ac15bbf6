package dev.tuvalu.frontend.operation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tuvalu.api.ByteBudget;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.LatencyHistogram;
import dev.tuvalu.core.security.TokenScope;
import dev.tuvalu.frontend.admission.Reservation;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One call of the public interface, with its admission budget and metrics, independent of the protocol. */
public final class Operation<Q, R> {
    private static final Logger LOGGER = LoggerFactory.getLogger(Operation.class);

    /** Validates a request, and returns the memory that its rows and its response will take. */
    interface Validator<Q> {
        long validateRequest(Q request, boolean isJson);
    }

    /** Selects the queues that may refuse an operation's calls. */
    enum Kind {
        ADMIN,
        DATA,
        SCORING
    }

    private final String name;
    private final TokenScope scope;
    private final ByteBudget budget;
    private final Kind kind;
    private final Validator<Q> validator;
    private final BiFunction<Q, Reservation, CompletableFuture<R>> handler;
    private final Timer successTimer;
    private final Map<ErrorCode, Counter> errorCounters = new EnumMap<>(ErrorCode.class);

    Operation(
            String name,
            TokenScope scope,
            ByteBudget budget,
            Kind kind,
            MeterRegistry metrics,
            Validator<Q> validator,
            BiFunction<Q, Reservation, CompletableFuture<R>> handler) {
        this.name = name;
        this.scope = scope;
        this.budget = budget;
        this.kind = kind;
        this.validator = validator;
        this.handler = handler;
        successTimer = LatencyHistogram.buildTimer("tuvalu.api.request.duration")
                .description("Time from the start of a successful request to its response")
                .tag("operation", name)
                .register(metrics);
        for (ErrorCode code : ErrorCode.values()) {
            errorCounters.put(
                    code,
                    Counter.builder("tuvalu.api.errors")
                            .description("Requests that were refused or failed")
                            .tags("operation", name, "code", code.name())
                            .register(metrics));
        }
    }

    public TokenScope getScope() {
        return scope;
    }

    /** Returns whether a queue in front of the I/O thread refuses this operation's calls. */
    public boolean isSheddable() {
        return kind != Kind.ADMIN;
    }

    /** Returns whether this operation's calls are admitted by their wait. */
    public boolean isScoring() {
        return kind == Kind.SCORING;
    }

    Reservation createReservation() {
        return new Reservation(budget);
    }

    /** Validates a request, reserves its memory and runs it. A failure is thrown or reported through the result. */
    CompletableFuture<R> executeRequest(Q request, Reservation reservation, boolean isJson) {
        reservation.addBytes(validator.validateRequest(request, isJson));
        return handler.apply(request, reservation);
    }

    void recordSuccess(long startNanos) {
        successTimer.record(System.nanoTime() - startNanos, NANOSECONDS);
    }

    /** Counts a failure and returns the error for the caller, which omits the details of an unexpected exception. */
    public TuvaluException recordFailure(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        TuvaluException error;
        if (cause instanceof TuvaluException operationalError) {
            error = operationalError;
        } else {
            LOGGER.error("The {} operation failed unexpectedly", name, failure);
            error = new TuvaluException(ErrorCode.INTERNAL, "The " + name + " operation failed; see the node's log");
        }
        Objects.requireNonNull(errorCounters.get(error.getCode())).increment();
        return error;
    }
}
