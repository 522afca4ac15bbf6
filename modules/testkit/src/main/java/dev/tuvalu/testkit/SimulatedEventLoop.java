package dev.tuvalu.testkit;

import dev.tuvalu.core.runtime.EventLoop;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One thread of a process. Each task takes a short random time, so that the loops of a process interleave differently
 * under each seed. A paused loop keeps its tasks; a stopped loop discards them permanently.
 */
final class SimulatedEventLoop implements EventLoop {
    private static final int MAX_TASK_NANOS = 10_000;

    private static final class CancellableTask implements Timer, Runnable {
        private @Nullable Runnable task;

        CancellableTask(Runnable task) {
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public void run() {
            if (task != null) {
                task.run();
            }
        }
    }

    private final Simulator simulator;
    private final long clockOriginNanos;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final Runnable dispatcher = this::runNextTask;
    private CpuThrottle throttle = CpuThrottle.NONE;
    private long workNanos;
    private long cpuNanos;
    private boolean dispatchScheduled;
    private boolean paused;
    private boolean stopped;

    SimulatedEventLoop(Simulator simulator, long clockOriginNanos) {
        this.simulator = simulator;
        this.clockOriginNanos = clockOriginNanos;
    }

    /** The clocks of two processes differ by up to an hour. */
    @Override
    public long getUnixMillis() {
        return TimeUnit.NANOSECONDS.toMillis(
                Math.floorMod(clockOriginNanos, TimeUnit.HOURS.toNanos(1)) + simulator.getNanos());
    }

    @Override
    public long getNanos() {
        return clockOriginNanos + simulator.getNanos();
    }

    /** Advances only with each call, by the time of {@link SimulatedProcess#setWorkDuration}. */
    @Override
    public long getCpuNanos() {
        cpuNanos += workNanos;
        return cpuNanos;
    }

    @Override
    public RandomGenerator getRandom() {
        return simulator.getRandom();
    }

    @Override
    public void execute(Runnable task) {
        if (!stopped) {
            tasks.add(task);
            scheduleDispatch();
        }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        var timer = new CancellableTask(task);
        simulator.schedule(delay, () -> {
            if (timer.task != null) {
                execute(timer);
            }
        });
        return timer;
    }

    void setPaused(boolean paused) {
        this.paused = paused;
        scheduleDispatch();
    }

    void setWorkDuration(Duration duration) {
        workNanos = duration.toNanos();
    }

    void setThrottle(CpuThrottle newThrottle) {
        throttle = newThrottle;
    }

    void stop() {
        stopped = true;
        tasks.clear();
    }

    boolean isStopped() {
        return stopped;
    }

    private void scheduleDispatch() {
        if (!dispatchScheduled && !paused && !tasks.isEmpty()) {
            dispatchScheduled = true;
            simulator.scheduleNanos(
                    throttle.getWaitNanos(simulator.getNanos())
                            + 1
                            + simulator.getRandom().nextInt(MAX_TASK_NANOS),
                    dispatcher);
        }
    }

    private void runNextTask() {
        dispatchScheduled = false;
        if (!paused && !tasks.isEmpty()) {
            tasks.remove().run();
            scheduleDispatch();
        }
    }
}
