package dev.tuvalu.frontend.admission;

import static dev.tuvalu.frontend.admission.LoadShedder.INTERVAL_NANOS;
import static dev.tuvalu.frontend.admission.ScoringQueue.MAX_WAIT_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One simulated thread, on which a call takes {@link #SERVICE_NANOS}. */
class ScoringQueueTest {
    private static final long SERVICE_NANOS = 100_000;

    private final ScoringQueue queue = new ScoringQueue();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Long> admittedWaitNanos = new ArrayList<>();
    private int addedCount;
    private int refusedCount;
    private long nowNanos;

    @ParameterizedTest
    @ValueSource(doubles = {1.05, 2, 10})
    void sustainedOverloadKeepsTheWaitAndTheThroughput(double load) {
        offerLoad(load, 2 * INTERVAL_NANOS);
        admittedWaitNanos.clear();
        offerLoad(load, SECONDS.toNanos(1));

        assertThat(admittedWaitNanos)
                .hasSizeGreaterThan((int) (0.98 * SECONDS.toNanos(1) / SERVICE_NANOS))
                .allMatch(waitNanos -> waitNanos <= MAX_WAIT_NANOS + SERVICE_NANOS);
    }

    @Test
    void shedsSoonerWhenAnOverloadRecurs() {
        offerLoad(3, INTERVAL_NANOS);
        assertThat(refusedCount).isZero();
        offerLoad(3, INTERVAL_NANOS);
        offerLoad(0.5, 2 * INTERVAL_NANOS);
        refusedCount = 0;

        offerLoad(3, ScoringQueue.RECURRENCE_DELAY_NANOS);
        assertThat(refusedCount).isZero();
        offerLoad(3, ScoringQueue.RECURRENCE_DELAY_NANOS);
        assertThat(refusedCount).isPositive();
    }

    @Test
    void refusesNothingNearItsCapacity() {
        offerLoad(0.97, SECONDS.toNanos(10));
        drainQueue();

        assertThat(admittedWaitNanos).hasSize(addedCount);
    }

    @Test
    void servesTheBacklogOfAPause() {
        nowNanos += MILLISECONDS.toNanos(300);
        addCalls((int) (0.7 * MILLISECONDS.toNanos(300) / SERVICE_NANOS), 0);
        offerLoad(0.7, SECONDS.toNanos(3));
        drainQueue();

        assertThat(admittedWaitNanos).hasSize(addedCount).allMatch(waitNanos -> waitNanos <= MILLISECONDS.toNanos(510));
    }

    @Test
    void servesAHundredWaitingCallersInOrderOnASlowMachine() {
        long slowServiceNanos = MILLISECONDS.toNanos(10);
        addCalls(100, 0);
        while (nowNanos < 5 * INTERVAL_NANOS) {
            queue.executeNextCall(nowNanos);
            nowNanos += slowServiceNanos;
            addCalls(1, nowNanos);
        }

        assertThat(refusedCount).isZero();
        assertThat(admittedWaitNanos).isSorted().endsWith(99 * slowServiceNanos);
    }

    @Test
    void servesABurstAgainAfterAnOverload() {
        offerLoad(3, 2 * INTERVAL_NANOS);
        offerLoad(0.5, 6 * INTERVAL_NANOS);
        drainQueue();
        assertThat(refusedCount).isPositive().isEqualTo(addedCount - admittedWaitNanos.size());
        refusedCount = 0;

        addCalls(5000, nowNanos);
        drainQueue();

        assertThat(refusedCount).isZero();
    }

    /** Calls arrive as a Poisson process, at {@code load} times the thread's capacity. */
    private void offerLoad(double load, long durationNanos) {
        long arrivalNanos = nowNanos;
        for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; nowNanos += SERVICE_NANOS) {
            for (; arrivalNanos <= nowNanos; arrivalNanos += (long) (random.nextExponential() * SERVICE_NANOS / load)) {
                addCalls(1, arrivalNanos);
            }
            queue.executeNextCall(nowNanos);
        }
    }

    private void drainQueue() {
        for (; queue.getSizeBytes() > 0; nowNanos += SERVICE_NANOS) {
            queue.executeNextCall(nowNanos);
        }
    }

    private void addCalls(int count, long startNanos) {
        for (int index = 0; index < count; index++) {
            addedCount++;
            queue.addCall(new ScoringQueue.Call() {
                @Override
                public long getStartNanos() {
                    return startNanos;
                }

                @Override
                public int getBodyBytes() {
                    return 5000;
                }

                @Override
                public void executeCall() {
                    admittedWaitNanos.add(nowNanos - startNanos);
                }

                @Override
                public void refuseCall() {
                    refusedCount++;
                }
            });
        }
    }
}
