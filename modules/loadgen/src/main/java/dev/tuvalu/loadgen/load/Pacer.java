package dev.tuvalu.loadgen.load;

import dev.tuvalu.loadgen.report.LatencyRecorder;
import dev.tuvalu.loadgen.report.LatencySeries;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;

/**
 * Starts operations on a fixed schedule, from the start of the warm-up to the end of the timed interval.
 *
 * <p>The schedule never depends on responses. A late thread skips nothing, and latency runs from the due time, so the
 * generator's own lateness counts against the result. The threads of all generators interleave evenly.
 */
final class Pacer {
    /** Starts one operation without blocking. Each thread has its own instance. */
    interface Operation {
        /** The index is the operation's position among this generator's operations of one kind. */
        void startOperation(long index, long dueNanos);
    }

    /**
     * The rate rises from zero over this share of the warm-up, so that code which is not compiled yet builds no
     * backlog.
     */
    private static final double RAMP_SHARE = 0.6;

    /**
     * A thread whose operations are closer than this wakes only at multiples of it, because a wakeup, here and in the
     * I/O threads, costs as much as a call. The delay counts as latency.
     */
    private static final long TICK_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private final LoadContext context;
    private final LatencyRecorder lateness;
    private final List<CompletableFuture<Void>> threads = new ArrayList<>();

    Pacer(LoadContext context) {
        this.context = context;
        this.lateness = new LatencyRecorder(context.interval());
    }

    /**
     * Starts this generator's share of a schedule.
     *
     * @param totalRate operations per second over all generators
     * @param maxThreadRate the operations per second that one thread can start with time to spare
     * @param factory creates the operation of the thread with the given index
     */
    void startSchedule(String name, double totalRate, double maxThreadRate, IntFunction<Operation> factory) {
        int threadCount = (int) Math.ceil(totalRate / context.settings().generatorCount() / maxThreadRate);
        for (int thread = 0; thread < threadCount; thread++) {
            int firstIndex = thread;
            Operation operation = factory.apply(thread);
            Thread.Builder builder = Thread.ofPlatform().daemon().name("bench-%s-%d".formatted(name, thread));
            threads.add(CompletableFuture.runAsync(
                    () -> runSchedule(operation, firstIndex, threadCount, 1e9 / totalRate), builder::start));
        }
    }

    /** Waits until every operation has been started, and returns how late they were. */
    LatencySeries waitForSchedules() {
        threads.forEach(CompletableFuture::join);
        return lateness.createSeries();
    }

    private void runSchedule(Operation operation, int firstIndex, int stride, double periodNanos) {
        long startNanos = context.interval().startNanos()
                - TimeUnit.SECONDS.toNanos(context.settings().warmupSeconds());
        double rampNanos = (context.interval().startNanos() - startNanos) * RAMP_SHARE;
        boolean usesTicks = periodNanos * stride * context.settings().generatorCount() < (double) TICK_NANOS;
        for (long index = firstIndex; ; index += stride) {
            long globalIndex = index * context.settings().generatorCount() + context.generatorIndex();
            long dueNanos = startNanos + (long) (globalIndex * periodNanos);
            if (dueNanos - context.interval().getEndNanos() >= 0) {
                return;
            }
            if (ThreadLocalRandom.current().nextDouble() * rampNanos > dueNanos - startNanos) {
                continue;
            }
            long wakeNanos = usesTicks ? dueNanos + Math.floorMod(-dueNanos, TICK_NANOS) : dueNanos;
            long nowNanos;
            while ((nowNanos = System.nanoTime()) - dueNanos < 0) {
                LockSupport.parkNanos(wakeNanos - nowNanos);
            }
            lateness.recordSuccess(dueNanos, nowNanos);
            operation.startOperation(index, dueNanos);
        }
    }
}
