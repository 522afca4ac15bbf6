package dev.tuvalu.core.runtime;

import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * A view of an event loop whose tasks, timers and callbacks no longer run once it is cancelled. A component, or one
 * attempt of an operation, schedules everything through its own scope, so a late response cannot act on a later state.
 * The parent may be another scope, whose cancellation then covers this one.
 */
public final class Scope implements EventLoop {
    private final EventLoop parent;
    private volatile boolean cancelled;

    public Scope(EventLoop parent) {
        this.parent = parent;
    }

    /** Discards all pending and later work. When called on the loop, no further task of this scope starts. */
    public void cancel() {
        cancelled = true;
    }

    public boolean isCancelled() {
        return cancelled || (parent instanceof Scope scope && scope.isCancelled());
    }

    @Override
    public void execute(Runnable task) {
        parent.execute(() -> runTask(task));
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        return parent.schedule(delay, () -> runTask(task));
    }

    @Override
    public long getUnixMillis() {
        return parent.getUnixMillis();
    }

    @Override
    public long getNanos() {
        return parent.getNanos();
    }

    @Override
    public long getCpuNanos() {
        return parent.getCpuNanos();
    }

    @Override
    public RandomGenerator getRandom() {
        return parent.getRandom();
    }

    private void runTask(Runnable task) {
        if (!cancelled) {
            task.run();
        }
    }
}
