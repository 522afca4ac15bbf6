package dev.tuvalu.ingest;

import dev.tuvalu.core.cluster.ClusterClock;
import dev.tuvalu.core.runtime.EventLoop;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Passes the batches of a busy node to a partition's loop once per tick of the cluster's clock. They then share one wake-up, one
 * entry or one packet to their leader, and the entries of all partitions share one fsync on each storage node. Tasks run in
 * submission order. Thread-safe.
 */
final class BatchCoalescer {
    static final Duration TICK_INTERVAL = Duration.ofMillis(5);

    /** Workers cut their ranges on ticks of the same clock, and an entry that reached them just afterwards would wait for the next. */
    private static final long TICK_LEAD_NANOS = Duration.ofMillis(1).toNanos();

    private final EventLoop loop;
    private final ClusterClock clock;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isTickScheduled = new AtomicBoolean();

    BatchCoalescer(EventLoop loop, ClusterClock clock) {
        this.loop = loop;
        this.clock = clock;
    }

    /** Runs {@code task}, and the tasks that wait for the tick before it, without a delay. */
    void executeNow(Runnable task) {
        tasks.add(task);
        loop.execute(this::runTasks);
    }

    void executeAtTick(Runnable task) {
        tasks.add(task);
        scheduleTickIfAbsent();
    }

    private void scheduleTickIfAbsent() {
        if (!isTickScheduled.get() && isTickScheduled.compareAndSet(false, true)) {
            long nextTickNanos = clock.getNextTickNanos(loop.getNanos() + TICK_LEAD_NANOS, TICK_INTERVAL);
            loop.scheduleAt(nextTickNanos - TICK_LEAD_NANOS, this::runTick);
        }
    }

    /** A busy loop schedules its next tick itself, because a timer from another thread would wake it. */
    private void runTick() {
        isTickScheduled.set(false);
        if (!tasks.isEmpty()) {
            scheduleTickIfAbsent();
            runTasks();
        }
    }

    private void runTasks() {
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
        }
    }
}
