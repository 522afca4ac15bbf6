package dev.tuvalu.trainer.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.trainer.proto.Push;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StepTriggerTest {
    private static final Duration TICK = Duration.ofNanos(100);

    private final StepTrigger trigger = new StepTrigger(2, Duration.ofNanos(10));

    @Test
    void pushOfAQuietWorkerWaitsOnlyForTheMinimumInterval() {
        trigger.recordStep(1000);
        trigger.recordPush(0, Push.getDefaultInstance(), 1001);

        assertThat(trigger.getDueNanos(TICK, false)).isEqualTo(1010);
    }

    @Test
    void stepIsDueWhenEveryTickingWorkerHasPushedOrAfterHalfATick() {
        completeTick(1, 100);

        recordPush(0, 2, 200);
        assertThat(trigger.getDueNanos(TICK, false)).isEqualTo(250);
        assertThat(trigger.getDueNanos(TICK, true)).isLessThan(200);
        recordPush(1, 2, 220);
        assertThat(trigger.getDueNanos(TICK, false)).isLessThan(220);
    }

    @Test
    void latePushJoinsTheStepOfTheNextTick() {
        completeTick(1, 100);
        recordPush(0, 2, 200);
        trigger.recordStep(250);

        recordPush(1, 2, 260);
        assertThat(trigger.getDueNanos(TICK, false)).isEqualTo(350);
        recordPush(0, 3, 300);
        recordPush(1, 3, 310);
        assertThat(trigger.getDueNanos(TICK, false)).isLessThan(310);
    }

    @Test
    void workerThatHasMissedAWholeTickIsNotAwaited() {
        completeTick(1, 100);
        recordPush(0, 2, 200);
        trigger.recordStep(250);

        recordPush(0, 3, 300);

        assertThat(trigger.getDueNanos(TICK, false)).isLessThan(300);
    }

    private void completeTick(long tick, long nowNanos) {
        recordPush(0, tick, nowNanos);
        recordPush(1, tick, nowNanos);
        trigger.recordStep(nowNanos);
    }

    private void recordPush(int partition, long tick, long nowNanos) {
        trigger.recordPush(partition, Push.newBuilder().setTick(tick).build(), nowNanos);
    }
}
