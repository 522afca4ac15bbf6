package dev.tuvalu.frontend.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tuvalu.core.runtime.ScoringQueue;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Covers the {@link RefusalPacer} too. Between two tasks of the loop, a real thread reads its sockets. */
class ScoringSchedulerTest {
    private static final int MAX_QUEUED_CALLS = 10;

    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final EventExecutor loop = Reflection.newProxy(EventExecutor.class, (_, _, arguments) -> {
        tasks.addLast((Runnable) arguments[0]);
        return null;
    });
    private final List<Long> waits = new ArrayList<>();
    private long nowNanos;
    private final ScoringScheduler scheduler = new ScoringScheduler(
            loop, new ScoringQueue(waits::add), MAX_QUEUED_CALLS * RecordedCall.SIZE_BYTES, () -> nowNanos);

    @Test
    void runsCallsWithinTheirReadUntilTheSliceEndsAndTheRestInLaterSlices() {
        submitCalls(5);
        assertThat(waits).hasSize(2);

        runTasks(2);
        assertThat(waits).hasSize(4);
        runTasks(1);
        assertThat(waits).hasSize(5);
        assertThat(tasks).isEmpty();
    }

    @Test
    void countsAPauseBeforeTheReadAsWait() {
        submitCalls(5);
        runTasks(2);
        nowNanos += MILLISECONDS.toNanos(100);
        submitCalls(1);
        runTasks(1);

        assertThat(waits).hasSize(6).last().matches(nanos -> nanos >= MILLISECONDS.toNanos(100));
    }

    @Test
    void countsNoWaitForAnUploadWhileTheThreadIsIdle() {
        long headerNanos = nowNanos;
        nowNanos += MILLISECONDS.toNanos(40);

        scheduler.submitCall(new RecordedCall(1, () -> {}, () -> {}), headerNanos);

        assertThat(waits).containsExactly(0L);
    }

    @Test
    void countsTheTimeSinceTheHeadersAsWaitWhileTheThreadIsBusy() {
        submitCalls(9);
        long headerNanos = nowNanos;
        runTasks(4);

        scheduler.submitCall(new RecordedCall(1, () -> {}, () -> {}), headerNanos);
        runTasks(1);

        assertThat(waits).hasSize(10).last().isEqualTo(nowNanos - headerNanos);
    }

    @Test
    void boundsTheQueuedBytes() {
        submitCalls(100);

        assertThat(waits).hasSize(100 - MAX_QUEUED_CALLS);
    }

    @Test
    void delaysTheRefusalsBeyondTheBudgetForAtMostASecond() {
        var pacer = new RefusalPacer(loop, () -> nowNanos);
        var sentIndexes = new ArrayList<Integer>();
        int burstCount = RefusalPacer.REFUSALS_PER_SECOND;
        for (int index = 0; index < 5 * burstCount; index++) {
            int sentIndex = index;
            pacer.sendRefusal(() -> sentIndexes.add(sentIndex));
        }
        assertThat(sentIndexes).hasSize(burstCount);

        nowNanos += MILLISECONDS.toNanos(500);
        runTasks(1);
        assertThat(sentIndexes).hasSize(burstCount * 3 / 2);

        nowNanos += MILLISECONDS.toNanos(500);
        runTasks(1);
        assertThat(sentIndexes).hasSize(5 * burstCount).isSorted();
        assertThat(tasks).isEmpty();
    }

    /** Each call takes half a slice. */
    private void submitCalls(int callCount) {
        for (int index = 0; index < callCount; index++) {
            scheduler.submitCall(
                    new RecordedCall(1, () -> nowNanos += ScoringScheduler.SLICE_NANOS / 2, () -> {}), nowNanos);
        }
    }

    private void runTasks(int taskCount) {
        for (int index = 0; index < taskCount; index++) {
            tasks.removeFirst().run();
        }
    }
}
