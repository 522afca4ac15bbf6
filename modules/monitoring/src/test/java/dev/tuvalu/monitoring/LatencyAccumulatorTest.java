package dev.tuvalu.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tuvalu.core.proto.Overview;
import dev.tuvalu.core.runtime.LatencyHistogram;
import dev.tuvalu.monitoring.proto.NodeSample.Histogram;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LatencyAccumulatorTest {
    private final LatencyAccumulator accumulator = new LatencyAccumulator();

    @Test
    void estimatesPercentilesOfAllNodesTogether() {
        accumulator.addGrowth(
                createHistogram(), createHistogram(LongStream.rangeClosed(1, 30).toArray()));
        accumulator.addGrowth(
                createHistogram(),
                createHistogram(LongStream.rangeClosed(31, 100).toArray()));

        Overview.Latency latency = accumulator.computeLatency().orElseThrow();
        assertThat(latency.getMeanMs()).isEqualTo(50.5);
        assertThat(latency.getP50Ms()).isCloseTo(50, within(0.01));
        assertThat(latency.getP99Ms()).isCloseTo(99, within(0.01));
    }

    @Test
    void omitsMeasurementsBeforeThePreviousSample() {
        accumulator.addGrowth(createHistogram(900), createHistogram(900, 2));

        assertThat(accumulator.computeLatency().orElseThrow().getP99Ms()).isBetween(1.5, 2.5);
    }

    @Test
    void reportsTheLastBoundForLongerMeasurements() {
        accumulator.addGrowth(createHistogram(), createHistogram(60_000));

        assertThat(accumulator.computeLatency().orElseThrow().getP99Ms()).isEqualTo(10_000);
    }

    @Test
    void ignoresRestartedNodeAndDifferentBuckets() {
        accumulator.addGrowth(createHistogram(1, 2, 3), createHistogram(4));
        accumulator.addGrowth(
                createHistogram(), Histogram.newBuilder().addCumulativeCounts(7).build());

        assertThat(accumulator.computeLatency()).isEmpty();
    }

    private static Histogram createHistogram(long... valuesMillis) {
        var histogram = Histogram.newBuilder()
                .setSumMs((double) LongStream.of(valuesMillis).sum());
        LatencyHistogram.BOUNDS.forEach(bound -> histogram.addCumulativeCounts(LongStream.of(valuesMillis)
                .filter(millis -> millis <= bound.toMillis())
                .count()));
        return histogram.addCumulativeCounts(valuesMillis.length).build();
    }
}
