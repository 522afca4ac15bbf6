package dev.tuvalu.frontend.admission;

import static dev.tuvalu.frontend.admission.LoadShedder.INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadShedderTest {
    private final LoadShedder shedder = new LoadShedder();

    @Test
    void refusesOnlyAfterTheLimitIsExceededForAWholeInterval() {
        assertThat(shedder.shouldRefuse(true, 0)).isFalse();
        assertThat(shedder.shouldRefuse(true, INTERVAL_NANOS - 1)).isFalse();
        assertThat(shedder.shouldRefuse(true, INTERVAL_NANOS)).isTrue();
    }

    @Test
    void restartsTheIntervalWhenABurstHasDrained() {
        shedder.shouldRefuse(true, 0);
        shedder.shouldRefuse(false, 1);
        assertThat(shedder.shouldRefuse(true, INTERVAL_NANOS)).isFalse();
    }

    @Test
    void refusesAtOnceUntilAnIntervalHasPassedWithoutARefusal() {
        shedder.shouldRefuse(true, 0);
        shedder.shouldRefuse(true, INTERVAL_NANOS);
        assertThat(shedder.shouldRefuse(false, INTERVAL_NANOS + 1)).isFalse();
        assertThat(shedder.shouldRefuse(true, 2 * INTERVAL_NANOS - 1)).isTrue();
        shedder.shouldRefuse(false, 2 * INTERVAL_NANOS);
        assertThat(shedder.shouldRefuse(true, 3 * INTERVAL_NANOS - 1)).isFalse();
    }
}
