package dev.tuvalu.loadgen.report;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.loadgen.report.ReplicaSummary.Replica;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReplicaSummaryTest {
    private static final List<String> NAMES = List.of("a", "b", "c");

    @Test
    void attributesSlowestSamplesToReplicaThatRespondedLast() {
        var first = new FanOutRecorder(NAMES);
        var second = new FanOutRecorder(NAMES);
        for (int sample = 0; sample < 98; sample++) {
            first.recordSample(convertToNanos(10, 20, 30));
        }
        second.recordSample(convertToNanos(10, 900, 30));
        second.recordSample(new long[] {0, FanOutRecorder.FAILED_NANOS, 0});

        ReplicaSummary summary = ReplicaSummary.summarizeReplicas(List.of(
                createMeasurements(first, Map.of("a", 2L, "c", 1L)), createMeasurements(second, Map.of("a", 1L))));

        assertThat(summary.firstResponseMs().p99()).isBetween(10.0, 10.1);
        assertThat(summary.medianResponseMs().p50()).isBetween(20.0, 20.2);
        assertThat(summary.nodes()).extracting(Replica::slowestSampleShare).containsExactly(0.0, 1.0, 0.0);
        assertThat(summary.nodes()).extracting(Replica::scoreShare).containsExactly(0.75, 0.0, 0.25);
        assertThat(summary.nodes().get(1).freshnessMs().errors()).isEqualTo(1);
    }

    private static long[] convertToNanos(long... millis) {
        return LongStream.of(millis).map(MILLISECONDS::toNanos).toArray();
    }

    private static Measurements createMeasurements(FanOutRecorder fanOut, Map<String, Long> scoreCounts) {
        LatencySeries empty = new LatencyRecorder(new TimedInterval(0, 1)).createSeries();
        return new Measurements(
                NAMES.size(), empty, empty, fanOut.createSeries(), empty, empty, scoreCounts, empty, 0, "", 1, 0);
    }
}
