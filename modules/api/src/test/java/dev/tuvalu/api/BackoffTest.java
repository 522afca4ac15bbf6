package dev.tuvalu.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackoffTest {
    private final Backoff backoff = new Backoff(Duration.ofMillis(10), Duration.ofMillis(50), new SplittableRandom(1));

    @Test
    void doublesTheBoundUpToMaxDelayAndRestartsAfterReset() {
        for (int round = 0; round < 100; round++) {
            for (long boundMillis : new long[] {10, 20, 40, 50, 50}) {
                assertThat(backoff.nextDelay())
                        .isBetween(Duration.ofMillis(boundMillis / 2), Duration.ofMillis(boundMillis));
            }
            backoff.reset();
        }
    }

    @Test
    void jittersDelaysAtMaxDelay() {
        assertThat(Stream.generate(backoff::nextDelay).skip(100).limit(20)).doesNotHaveDuplicates();
    }

    @Test
    void rejectsInitialDelayAboveMaxDelay() {
        assertThatThrownBy(() -> new Backoff(Duration.ofSeconds(2), Duration.ofSeconds(1), new SplittableRandom(1)))
                .hasMessageContaining("initialDelay is PT2S");
    }
}
