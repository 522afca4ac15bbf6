package dev.tuvalu.trainer.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.trainer.worker.BatchTicker.Queued;
import org.junit.jupiter.api.Test;

class BatchTickerTest {
    private final BatchTicker ticker = new BatchTicker();

    @Test
    void quietWorkerCutsAtOnce() {
        assertThat(ticker.tryCutBatch(5, Queued.NOTHING)).isFalse();
        assertThat(ticker.tryCutBatch(5, Queued.HEARTBEATS)).isTrue();
        assertThat(ticker.tryCutBatch(5, Queued.EVENTS)).isTrue();
        assertThat(ticker.tryCutBatch(6, Queued.EVENTS)).isTrue();
        assertThat(ticker.getTick()).isEmpty();
    }

    @Test
    void secondEventsOfATickWaitForTheNextUnlessTheyFillABatch() {
        ticker.tryCutBatch(5, Queued.EVENTS);

        assertThat(ticker.tryCutBatch(5, Queued.EVENTS)).isFalse();
        assertThat(ticker.tryCutBatch(5, Queued.FULL_BATCH)).isTrue();
        assertThat(ticker.tryCutBatch(6, Queued.EVENTS)).isTrue();
        assertThat(ticker.getTick()).hasValue(6);
    }

    @Test
    void tickingWorkerReportsEmptyTicksUntilItIsQuiet() {
        ticker.tryCutBatch(5, Queued.EVENTS);
        ticker.tryCutBatch(5, Queued.EVENTS);
        ticker.tryCutBatch(6, Queued.EVENTS);

        for (long tick = 7; tick <= 9; tick++) {
            assertThat(ticker.getTick()).hasValue(tick - 1);
            assertThat(ticker.tryCutBatch(tick, Queued.NOTHING)).isTrue();
        }

        assertThat(ticker.getTick()).isEmpty();
        assertThat(ticker.tryCutBatch(10, Queued.NOTHING)).isFalse();
    }
}
