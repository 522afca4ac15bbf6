package dev.tuvalu.storage.common;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A daemon thread that repeats a blocking step. A failed step is logged, once per series of failures, and repeated. */
public final class PeriodicTask implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicTask.class);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

    public interface Step {
        void run() throws Exception;
    }

    private final Thread thread;
    private volatile boolean closed;

    private PeriodicTask(String name, Duration interval, Step step) {
        thread = Thread.ofPlatform().name(name).daemon().unstarted(() -> repeatStep(interval, step));
    }

    /**
     * Runs {@code step} now, and then whenever the Unix time is a multiple of {@code interval} and no run is in progress. The polls of
     * all tasks and nodes therefore share wake-ups, and their writes share an fsync.
     */
    public static PeriodicTask start(String name, Duration interval, Step step) {
        PeriodicTask task = new PeriodicTask(name, interval, step);
        task.thread.start();
        return task;
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread, CLOSE_TIMEOUT);
    }

    private void repeatStep(Duration interval, Step step) {
        long intervalMillis = Math.max(1, interval.toMillis());
        boolean failing = false;
        while (!closed) {
            try {
                step.run();
                failing = false;
            } catch (Exception e) {
                if (!failing && !closed) {
                    LOGGER.warn("Task {} failed and will be retried: {}", thread.getName(), e.toString());
                }
                failing = true;
            }
            try {
                Thread.sleep(closed ? 0 : intervalMillis - System.currentTimeMillis() % intervalMillis);
            } catch (InterruptedException e) {
                return;
            }
        }
    }
}
