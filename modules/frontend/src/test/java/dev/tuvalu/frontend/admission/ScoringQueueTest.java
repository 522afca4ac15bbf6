package dev.tuvalu.frontend.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import dev.tuvalu.core.runtime.ScoringQueue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs one thread on a virtual clock. A load of 1 is its capacity. */
class ScoringQueueTest {
    private static final long NANOS_PER_WEIGHT = 200_000;

    private final List<Long> recordedWaits = new ArrayList<>();
    private final ScoringQueue queue = new ScoringQueue(recordedWaits::add);
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Double> latencyMillis = new ArrayList<>();
    private int weight = 1;
    private long nowNanos;
    private long nextArrivalNanos;
    private int refusalCount;

    @ParameterizedTest
    @CsvSource({"1, 1.05", "1, 2", "1, 10", "9, 1.05", "9, 2", "9, 10"})
    void keepsTheLatencyAndTheGoodputFromTheStartOfAnOverload(int callWeight, double load) {
        weight = callWeight;
        offerLoad(load, 10_000);

        assertThat(Quantiles.percentiles().index(99).compute(latencyMillis)).isLessThan(35);
        assertThat(Quantiles.median().compute(latencyMillis)).isLessThan(15);
        assertThat(NANOS_PER_WEIGHT * weight * latencyMillis.size()).isGreaterThan(MILLISECONDS.toNanos(9_000));
    }

    @ParameterizedTest
    @CsvSource({"1, 0.1", "1, 0.5", "9, 0.3"})
    void servesTheBacklogOfAPause(int callWeight, double load) {
        weight = callWeight;
        offerLoad(load, 1_000);
        nowNanos += MILLISECONDS.toNanos(500);
        offerLoad(load, 2_000);

        assertThat(refusalCount).isZero();
        assertThat(Collections.max(latencyMillis)).isGreaterThan(400);
    }

    @Test
    void servesFewCallersThatWaitForEachResponseOnASlowMachine() {
        for (int index = 1; index < ScoringQueue.MIN_LONG_WEIGHT; index++) {
            offerCall(nowNanos);
        }
        for (int index = 0; index < 1000; index++) {
            offerCall(nowNanos);
            nowNanos += MILLISECONDS.toNanos(10);
            queue.processNextCall(nowNanos);
        }

        assertThat(refusalCount).isZero();
        assertThat(recordedWaits.getLast()).isGreaterThan(MILLISECONDS.toNanos(300));
    }

    @Test
    void refusesTheCallsThatAPauseDelaysDuringAnOverload() {
        offerLoad(2, 1_000);
        latencyMillis.clear();
        nowNanos += MILLISECONDS.toNanos(100);
        offerLoad(2, 1_000);

        assertThat(latencyMillis).isNotEmpty().allMatch(millis -> millis < 26);
    }

    @Test
    void shedsAtOnceWhenAnOverloadRecurs() {
        offerLoad(2, 1_000);
        offerLoad(0.5, 1_000);
        assertThat(queue.isShedding(nowNanos)).isFalse();
        latencyMillis.clear();
        offerLoad(10, 1_000);

        assertThat(latencyMillis).isNotEmpty().allMatch(millis -> millis < 26);
    }

    @Test
    void servesTheBacklogOfAPauseAgainAfterAnOverload() {
        offerLoad(2, 1_000);
        offerLoad(0.5, 3_000);
        refusalCount = 0;
        nowNanos += MILLISECONDS.toNanos(200);
        offerLoad(0.5, 1_000);

        assertThat(refusalCount).isZero();
    }

    private void offerLoad(double load, int millis) {
        long endNanos = nowNanos + MILLISECONDS.toNanos(millis);
        while (nowNanos < endNanos) {
            while (nextArrivalNanos <= nowNanos) {
                offerCall(nextArrivalNanos);
                nextArrivalNanos += (long) (random.nextExponential() * weight * NANOS_PER_WEIGHT / load);
            }
            if (queue.isEmpty()) {
                nowNanos = nextArrivalNanos;
            } else {
                queue.processNextCall(nowNanos);
            }
        }
    }

    private void offerCall(long arrivalNanos) {
        if (queue.shouldRefuseArrival(nowNanos)) {
            refusalCount++;
            return;
        }
        Runnable onExecution = () -> {
            nowNanos += weight * NANOS_PER_WEIGHT;
            latencyMillis.add((double) (nowNanos - arrivalNanos) / 1e6);
        };
        queue.addCall(new RecordedCall(weight, onExecution, () -> refusalCount++), arrivalNanos);
    }
}
