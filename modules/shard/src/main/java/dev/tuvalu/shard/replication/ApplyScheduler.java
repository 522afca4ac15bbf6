package dev.tuvalu.shard.replication;

import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.runtime.Timing;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Applies the steps that the copies on one loop of a replica have received and relayed, in their order of arrival. The loop
 * serves its sockets between two batches, so a backlog delays no follower. While scoring is overloaded, applying takes a
 * quarter of the loop's time. That limit is lifted as the oldest step's wait approaches {@link Timing#getMaxApplyWait},
 * and while reads need a queued step. Confined to the loop.
 */
public final class ApplyScheduler {
    private static final double MIN_UTILIZATION = 0.25;
    private static final long BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private record Task(long arrivalNanos, boolean isUrgent, Runnable applyStep) {}

    private final EventLoop loop;
    private final OverloadDetector overload;
    private final Supplier<Duration> maxWait;
    private final Counter pauseSeconds;
    private final Deque<Task> tasks = new ArrayDeque<>();
    private int urgentTaskCount;
    private long nextBatchNanos;
    private boolean isScheduled;

    public ApplyScheduler(EventLoop loop, OverloadDetector overload, NodeContext context) {
        this.loop = loop;
        this.overload = overload;
        this.maxWait = context.liveConfig().followConfig(Timing::getMaxApplyWait);
        this.pauseSeconds = Counter.builder("tuvalu.follower.yield")
                .description("Time for which threads applied no step because scoring requests waited")
                .baseUnit("seconds")
                .register(context.metrics());
        this.nextBatchNanos = loop.getNanos();
    }

    OverloadDetector getOverloadDetector() {
        return overload;
    }

    /** Returns for how long the oldest queued step has waited. */
    long getWaitNanos() {
        return tasks.isEmpty() ? 0 : loop.getNanos() - tasks.element().arrivalNanos();
    }

    /** Queues a step. If it {@code isUrgent}, neither it nor an earlier step yields to scoring. */
    void addTask(boolean isUrgent, Runnable applyStep) {
        tasks.add(new Task(loop.getNanos(), isUrgent, applyStep));
        urgentTaskCount += isUrgent ? 1 : 0;
        scheduleBatch();
    }

    /** A loop runs many queued tasks before it reads its sockets again, but only the timers that were due. */
    private void scheduleBatch() {
        if (!isScheduled && !tasks.isEmpty()) {
            isScheduled = true;
            loop.scheduleAt(nextBatchNanos, this::runBatch);
        }
    }

    private void runBatch() {
        double utilization = overload.isOverloaded() && urgentTaskCount == 0 ? computeUtilization() : 1;
        // A thread that was preempted has already yielded, but its CPU clock costs a system call.
        LongSupplier clockNanos = utilization < 1 ? loop::getCpuNanos : loop::getNanos;
        long startNanos = loop.getNanos();
        long startClockNanos = clockNanos.getAsLong();
        long busyNanos = 0;
        while (!tasks.isEmpty() && busyNanos < BATCH_NANOS) {
            Task task = tasks.remove();
            urgentTaskCount -= task.isUrgent() ? 1 : 0;
            task.applyStep().run();
            busyNanos = clockNanos.getAsLong() - startClockNanos;
        }
        nextBatchNanos = startNanos + (long) (busyNanos / utilization);
        if (utilization < 1) {
            pauseSeconds.increment(Math.max(0, nextBatchNanos - loop.getNanos()) / 1e9);
        }
        isScheduled = false;
        scheduleBatch();
    }

    /** Rises linearly to 1 during the second half of {@code maxWait}. */
    private double computeUtilization() {
        double excess = 2.0 * getWaitNanos() / maxWait.get().toNanos() - 1;
        return MIN_UTILIZATION + (1 - MIN_UTILIZATION) * Math.clamp(excess, 0, 1);
    }
}
