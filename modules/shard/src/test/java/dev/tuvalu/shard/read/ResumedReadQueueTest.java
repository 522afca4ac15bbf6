package dev.tuvalu.shard.read;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

final class ResumedReadQueueTest {
    private static final long WORK_NANOS = MICROSECONDS.toNanos(200);

    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private long nowNanos;
    private final ResumedReadQueue queue = new ResumedReadQueue(tasks::add, () -> nowNanos);

    /** Each result is the read's wait for the loop. */
    private final List<CompletableFuture<Long>> results = new ArrayList<>();

    @Test
    void servesAllReadsThatOneStepResumes() {
        resumeReads(3000);
        runLoopUntil(MILLISECONDS.toNanos(1000));

        assertThat(results).allMatch(result -> result.state() == Future.State.SUCCESS);
    }

    @Test
    void boundsTheWaitOfServedReadsAtTwiceTheCapacity() {
        for (int step = 1; step <= 200; step++) {
            resumeReads(100);
            runLoopUntil(MILLISECONDS.toNanos(10L * step));
        }

        assertThat(results.subList(10_000, 20_000).stream()
                        .filter(result -> result.state() == Future.State.SUCCESS)
                        .map(CompletableFuture::resultNow))
                .hasSizeGreaterThan(4500)
                .allMatch(waitNanos -> waitNanos < MILLISECONDS.toNanos(25));
    }

    private void resumeReads(int readCount) {
        long resumeNanos = nowNanos;
        for (int index = 0; index < readCount; index++) {
            var result = new CompletableFuture<Long>();
            results.add(result);
            if (queue.tryAdmitRead(result)) {
                queue.resumeRead(
                        () -> {
                            result.complete(nowNanos - resumeNanos);
                            nowNanos += WORK_NANOS;
                        },
                        result);
            }
        }
    }

    private void runLoopUntil(long endNanos) {
        while (!tasks.isEmpty() && nowNanos < endNanos) {
            tasks.remove().run();
        }
        nowNanos = Math.max(nowNanos, endNanos);
    }
}
