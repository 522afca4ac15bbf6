package dev.tuvalu.trainer.owner;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StepPacerTest {
    private final StepPacer pacer = new StepPacer();

    @ParameterizedTest
    @CsvSource({"1, 1, 40", "1, 2, 0", "2, 3, 40", "20, 60, 0", "21, 60, 40"})
    void startsWhenOverAThirdAndMoreThanOneOfSeveralReplicasReport(
            int overloadedCount, int replicaCount, long expectedMillis) {
        for (int index = 0; index < overloadedCount; index++) {
            pacer.recordOverload("replica-" + index, replicaCount, 0);
        }

        assertThat(getIntervalMillis(0)).isEqualTo(expectedMillis);
    }

    @Test
    void ignoresReplicasThatAreOverloadedAtDifferentTimes() {
        for (int index = 0; index < 3; index++) {
            pacer.recordOverload("replica-" + index, 3, MILLISECONDS.toNanos(1000L * index));
        }

        assertThat(getIntervalMillis(2000)).isZero();
    }

    @Test
    void doublesEachSecondAndHalvesEveryFiveSeconds() {
        var intervals = new ArrayList<Long>();
        for (long millis = 0; millis <= 3000; millis += 500) {
            pacer.recordOverload("replica-0", 1, MILLISECONDS.toNanos(millis));
            intervals.add(getIntervalMillis(millis));
        }

        assertThat(intervals).containsExactly(40L, 40L, 80L, 80L, 160L, 160L, 160L);
        assertThat(LongStream.of(7999, 8000, 13_000, 18_000).map(this::getIntervalMillis))
                .containsExactly(160L, 80L, 40L, 0L);
    }

    private long getIntervalMillis(long nowMillis) {
        return pacer.getInterval(MILLISECONDS.toNanos(nowMillis)).toMillis();
    }
}
