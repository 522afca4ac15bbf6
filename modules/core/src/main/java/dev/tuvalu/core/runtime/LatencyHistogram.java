package dev.tuvalu.core.runtime;

import com.google.common.collect.ImmutableList;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.stream.LongStream;

/** The buckets of every timer. They are fixed, so recording is a few atomic additions and nodes can be summed. */
public final class LatencyHistogram {
    /** The upper bounds, which are closest together between 1 and 250 ms, where the latency targets are. */
    public static final ImmutableList<Duration> BOUNDS = LongStream.of(
                    100,
                    250,
                    500,
                    1_000,
                    1_500,
                    2_500,
                    3_500,
                    5_000,
                    7_500,
                    10_000,
                    15_000,
                    25_000,
                    35_000,
                    50_000,
                    75_000,
                    100_000,
                    150_000,
                    250_000,
                    500_000,
                    1_000_000,
                    2_500_000,
                    10_000_000)
            .mapToObj(micros -> Duration.of(micros, ChronoUnit.MICROS))
            .collect(ImmutableList.toImmutableList());

    private LatencyHistogram() {}

    public static Timer.Builder buildTimer(String name) {
        return Timer.builder(name).serviceLevelObjectives(BOUNDS.toArray(Duration[]::new));
    }
}
