package dev.tuvalu.testkit;

import dev.tuvalu.api.TuvaluException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The latency and the faults between the processes and one store. An operation that is affected by a fault fails within
 * 2 s, and takes effect never, before the failure, or up to 3 s after it was sent.
 */
public final class StoreConditions {
    private static final long MAX_FAILURE_DELAY_NANOS = 2_000_000_000L;
    private static final long MAX_LATE_EFFECT_NANOS = 3_000_000_000L;

    /** One start of a process; its futures complete on {@code ioLoop}. */
    record Client(String name, SimulatedEventLoop ioLoop) {}

    private final Simulator simulator;
    private final Set<String> disconnectedNames = new HashSet<>();
    private final Set<String> suspendedNames = new HashSet<>();
    private boolean unavailable;
    private double failureProbability;
    private long minDelayNanos = 200_000;
    private long maxDelayNanos = 2_000_000;
    private long operationCount;

    StoreConditions(Simulator simulator) {
        this.simulator = simulator;
    }

    /** Sets the range of one-way delays; the default is 0.2 to 2 ms. */
    public void setDelayRange(Duration minDelay, Duration maxDelay) {
        minDelayNanos = minDelay.toNanos();
        maxDelayNanos = maxDelay.toNanos();
    }

    public void setFailureProbability(double failureProbability) {
        this.failureProbability = failureProbability;
    }

    /** Starts or ends an outage for every process. */
    public void setUnavailable(boolean unavailable) {
        this.unavailable = unavailable;
    }

    /** Starts or ends an outage for one process, across its restarts. */
    public void setDisconnected(SimulatedProcess process, boolean disconnected) {
        if (disconnected) {
            disconnectedNames.add(process.getName());
        } else {
            disconnectedNames.remove(process.getName());
        }
    }

    /** Leaves every later operation of the process without an effect and without a response. */
    public void suspendClient(SimulatedProcess process) {
        suspendedNames.add(process.getName());
    }

    /** Ends every outage and the random failures. */
    public void heal() {
        unavailable = false;
        failureProbability = 0;
        disconnectedNames.clear();
    }

    public long getOperationCount() {
        return operationCount;
    }

    /** Runs {@code operation} at the store. It reports a refusal by throwing a {@link TuvaluException}. */
    <T> CompletableFuture<T> submitOperation(Client client, Supplier<T> operation) {
        var result = new CompletableFuture<T>();
        if (client.ioLoop().isStopped() || suspendedNames.contains(client.name())) {
            return result;
        }
        operationCount++;
        if (isReachable(client) && !simulator.drawBoolean(failureProbability)) {
            simulator.scheduleNanos(drawDelayNanos(), () -> runOperation(client, operation, result));
            return result;
        }
        scheduleTimeout(client, result);
        if (simulator.getRandom().nextBoolean()) {
            simulator.scheduleNanos(
                    simulator.getRandom().nextLong(MAX_LATE_EFFECT_NANOS),
                    () -> runOperation(client, operation, new CompletableFuture<>()));
        }
        return result;
    }

    @SuppressWarnings("NullAway") // Null is the only value of Void.
    CompletableFuture<Void> submitAction(Client client, Runnable action) {
        return submitOperation(client, () -> {
            action.run();
            return null;
        });
    }

    private <T> void runOperation(Client client, Supplier<T> operation, CompletableFuture<T> result) {
        try {
            T value = operation.get();
            sendResponse(client, result, () -> result.complete(value));
        } catch (TuvaluException refusal) {
            sendResponse(client, result, () -> result.completeExceptionally(refusal));
        }
    }

    private void sendResponse(Client client, CompletableFuture<?> result, Runnable completion) {
        if (isReachable(client)) {
            simulator.scheduleNanos(drawDelayNanos(), () -> client.ioLoop().execute(completion));
        } else {
            scheduleTimeout(client, result);
        }
    }

    private void scheduleTimeout(Client client, CompletableFuture<?> result) {
        client.ioLoop()
                .schedule(
                        Duration.ofNanos(simulator.getRandom().nextLong(MAX_FAILURE_DELAY_NANOS)),
                        () -> result.completeExceptionally(new SimulatedFailure("Storage operation timed out")));
    }

    boolean isDisconnected(Client client) {
        return disconnectedNames.contains(client.name());
    }

    private boolean isReachable(Client client) {
        return !unavailable && !isDisconnected(client);
    }

    private long drawDelayNanos() {
        return simulator.getRandom().nextLong(minDelayNanos, maxDelayNanos + 1);
    }
}
