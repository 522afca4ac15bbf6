package dev.tuvalu.testkit;

import com.typesafe.config.Config;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A discrete-event scheduler that owns the simulated processes, network and stores. Events run in order of time, then
 * of submission. A failed task or invariant ends the run with an {@link AssertionError} that states the seed.
 */
public final class Simulator {
    private record Event(long nanos, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return nanos != other.nanos ? Long.compare(nanos, other.nanos) : Long.compare(sequence, other.sequence);
        }
    }

    private record Invariant(String name, Runnable check) {}

    private final long seed;
    private final SplittableRandom random;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final List<Invariant> invariants = new ArrayList<>();
    private final List<SimulatedProcess> processes = new ArrayList<>();
    private final SimulatedNetwork network;
    private final SimulatedMetadataStore metadataStore;
    private final SimulatedLedgerStore ledgerStore;
    private long nanos;
    private long eventCount;

    public Simulator(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.network = new SimulatedNetwork(this);
        this.metadataStore = new SimulatedMetadataStore(this);
        this.ledgerStore = new SimulatedLedgerStore(this);
    }

    /**
     * Starts a process whose name is also its address. {@code main} runs before this method returns, and again at each
     * restart.
     */
    public SimulatedProcess startProcess(
            String name, Config config, int dataLoopCount, Consumer<SimulatedProcess> main) {
        var process = new SimulatedProcess(this, name, config, dataLoopCount, main);
        network.addProcess(process);
        processes.add(process);
        process.restart();
        return process;
    }

    public List<SimulatedProcess> listProcesses() {
        return List.copyOf(processes);
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public SimulatedMetadataStore getMetadataStore() {
        return metadataStore;
    }

    public SimulatedLedgerStore getLedgerStore() {
        return ledgerStore;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    /** Returns the virtual time since the start of the run, which no process can observe. */
    public long getNanos() {
        return nanos;
    }

    /** Returns the number of events scheduled so far. */
    public long getEventCount() {
        return eventCount;
    }

    /** Registers a check that runs after every event and reports a violation by throwing. */
    public void addInvariant(String name, Runnable check) {
        invariants.add(new Invariant(name, check));
    }

    /** Schedules an action that belongs to no process, such as a fault or a client's request. */
    public void schedule(Duration delay, Runnable action) {
        scheduleNanos(delay.toNanos(), action);
    }

    public void runFor(Duration duration) {
        long deadlineNanos = nanos + duration.toNanos();
        while (hasEventUntil(deadlineNanos)) {
            runNextEvent();
        }
        nanos = deadlineNanos;
    }

    /** Runs until {@code condition} holds, and fails the run if it does not within {@code timeout}. */
    public void runUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = nanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (!hasEventUntil(deadlineNanos)) {
                throw new AssertionError(describeFailure("Condition not met within timeout=" + timeout));
            }
            runNextEvent();
        }
    }

    void scheduleNanos(long delayNanos, Runnable action) {
        events.add(new Event(nanos + Math.max(0, delayNanos), eventCount++, action));
    }

    /** Draws {@code true} with the given probability. */
    boolean drawBoolean(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    private boolean hasEventUntil(long deadlineNanos) {
        return !events.isEmpty() && events.element().nanos() <= deadlineNanos;
    }

    private void runNextEvent() {
        Event event = events.remove();
        nanos = event.nanos();
        try {
            event.action().run();
        } catch (RuntimeException | AssertionError error) {
            throw new AssertionError(describeFailure("Task failed: " + error), error);
        }
        for (Invariant invariant : invariants) {
            try {
                invariant.check().run();
            } catch (RuntimeException | AssertionError error) {
                throw new AssertionError(
                        describeFailure("Invariant %s violated: %s".formatted(invariant.name(), error)), error);
            }
        }
    }

    private String describeFailure(String failure) {
        return "seed=%d, timeMillis=%d: %s".formatted(seed, nanos / 1_000_000, failure);
    }
}
