package dev.tuvalu.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ThreadEventLoopTest {
    private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();

    @AutoClose
    private final ThreadEventLoop loop = new ThreadEventLoop("test-loop", fatalError::complete);

    @Test
    void runsTasksInSubmissionOrderOnTheNamedThread() throws Exception {
        List<Integer> order = new ArrayList<>();
        IntStream.range(0, 1000).forEach(index -> loop.execute(() -> order.add(index)));

        String threadName = CompletableFuture.supplyAsync(
                        () -> Thread.currentThread().getName(), loop)
                .get();

        assertThat(threadName).isEqualTo("test-loop");
        assertThat(order).hasSize(1000).isSorted();
    }

    @Test
    void neverRunsATimerEarly() throws Exception {
        var firedAtNanos = new CompletableFuture<Long>();
        long startNanos = loop.getNanos();

        loop.schedule(Duration.ofNanos(700_000), () -> firedAtNanos.complete(loop.getNanos()));

        assertThat(firedAtNanos.get() - startNanos).isGreaterThanOrEqualTo(700_000);
    }

    @Test
    void skipsATimerThatIsCancelledWhenAlreadyDue() throws Exception {
        var firstTimer = new CompletableFuture<String>();

        loop.execute(() -> {
            EventLoop.Timer timer = loop.schedule(Duration.ZERO, () -> firstTimer.complete("cancelled"));
            loop.schedule(Duration.ofMillis(5), () -> firstTimer.complete("kept"));
            timer.cancel();
        });

        assertThat(firstTimer.get()).isEqualTo("kept");
    }

    @Test
    void runsTimersWhileTheTaskQueueIsNeverEmpty() throws Exception {
        var fired = new CompletableFuture<Boolean>();
        loop.execute(new Runnable() {
            @Override
            public void run() {
                loop.execute(this);
            }
        });

        loop.schedule(Duration.ofMillis(1), () -> fired.complete(true));

        assertThat(fired.get()).isTrue();
    }

    @Test
    void treatsAnExceptionFromATimerAsFatal() throws Exception {
        var violation = new IllegalStateException("invariant");

        loop.schedule(Duration.ZERO, () -> {
            throw violation;
        });

        assertThat(fatalError.get()).isSameAs(violation);
    }

    @Test
    void treatsOutOfMemoryInATaskAsFatal() throws Exception {
        loop.execute(() -> {
            throw new OutOfMemoryError("direct buffer memory");
        });

        assertThat(fatalError.get()).isInstanceOf(OutOfMemoryError.class);
    }

    @Test
    void discardsTasksAfterClose() {
        var ran = new CompletableFuture<Boolean>();
        loop.close();

        loop.execute(() -> ran.complete(true));
        loop.schedule(Duration.ZERO, () -> ran.complete(true)).cancel();

        assertThat(ran).isNotDone();
    }
}
