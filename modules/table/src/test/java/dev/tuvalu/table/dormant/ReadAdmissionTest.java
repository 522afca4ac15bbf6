package dev.tuvalu.table.dormant;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadAdmissionTest {
    private static final int BATCH_READS = 30;

    private final ReadAdmission admission = new ReadAdmission();
    private final Queue<ReadAdmission.Ticket> queue = new ArrayDeque<>();
    private long nowNanos;

    @ParameterizedTest
    @ValueSource(ints = {15_000, 50_000, 300_000})
    void keepsASaturatedQueueNearTheTargetLatency(int readsPerSecond) {
        saturateDisk(readsPerSecond, 5000);

        for (int round = 0; round < 1000; round++) {
            assertThat(saturateDisk(readsPerSecond, 1)).isBetween(Duration.ofMillis(5), Duration.ofMillis(15));
        }
    }

    @Test
    void limitRecoversAfterTheDiskWasSlow() {
        saturateDisk(1000, 100);
        assertThat(queue).hasSizeLessThan(5);

        assertThat(saturateDisk(50_000, 1000)).isGreaterThan(Duration.ofMillis(5));
    }

    @Test
    void lateBatchInAShortQueueDoesNotLowerTheLimit() {
        admission.finishBatch(admission.addBatch(2, 0), Duration.ofSeconds(1).toNanos());

        admission.addBatch(500, 0);

        assertThat(admission.isFull()).isFalse();
    }

    @Test
    void fourLargeBatchesFillTheQueueButLeaveSpaceForPulls() {
        for (int index = 0; index < 4; index++) {
            assertThat(admission.isFull()).isFalse();
            admission.addBatch(10_000, 0);
        }

        assertThat(admission.isFull()).isTrue();
        assertThat(admission.isExhausted()).isFalse();
    }

    /** Fills the queue before each batch that the disk completes, and returns the latency of the last one. */
    private Duration saturateDisk(int readsPerSecond, int batchCount) {
        long latencyNanos = 0;
        for (int index = 0; index < batchCount; index++) {
            while (!admission.isFull()) {
                queue.add(admission.addBatch(BATCH_READS, nowNanos));
            }
            nowNanos += Duration.ofSeconds(BATCH_READS).toNanos() / readsPerSecond;
            latencyNanos = nowNanos - queue.element().startNanos();
            admission.finishBatch(queue.remove(), nowNanos);
        }
        return Duration.ofNanos(latencyNanos);
    }
}
