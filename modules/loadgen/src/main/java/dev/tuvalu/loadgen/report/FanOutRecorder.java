package dev.tuvalu.loadgen.report;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** Records when each replica answered a freshness sample, which shows whether one replica or all delayed it. */
public final class FanOutRecorder {
    /** The latency of a replica that failed to answer. */
    public static final long FAILED_NANOS = TimeUnit.MICROSECONDS.toNanos(LatencySeries.INFINITE_MICROS);

    /**
     * One generator's histograms, encoded as in {@link LatencySeries}.
     *
     * @param firstAnswer the lowest latency of each sample
     * @param medianAnswer the median latency of each sample
     * @param answers each replica's latencies
     * @param lastAnswers each replica's latencies in the samples that it answered last
     */
    public record Series(
            String firstAnswer,
            String medianAnswer,
            SortedMap<String, String> answers,
            SortedMap<String, String> lastAnswers) {}

    private final List<String> replicaNames;
    private final Histogram firstAnswer = LatencySeries.createHistogram();
    private final Histogram medianAnswer = LatencySeries.createHistogram();
    private final SortedMap<String, Histogram> answers;
    private final SortedMap<String, Histogram> lastAnswers;

    public FanOutRecorder(List<String> replicaNames) {
        this.replicaNames = replicaNames;
        answers = new TreeMap<>(Maps.toMap(replicaNames, _ -> LatencySeries.createHistogram()));
        lastAnswers = new TreeMap<>(Maps.toMap(replicaNames, _ -> LatencySeries.createHistogram()));
    }

    /** Records one sample's latencies, which are in the order of the replica names. */
    public synchronized void recordSample(long[] latencyNanos) {
        long[] micros =
                Arrays.stream(latencyNanos).map(TimeUnit.NANOSECONDS::toMicros).toArray();
        long[] sortedMicros = Arrays.stream(micros).sorted().toArray();
        firstAnswer.recordValue(sortedMicros[0]);
        medianAnswer.recordValue(sortedMicros[micros.length / 2]);
        for (int replica = 0; replica < micros.length; replica++) {
            String name = replicaNames.get(replica);
            requireNonNull(answers.get(name)).recordValue(micros[replica]);
            if (micros[replica] == sortedMicros[micros.length - 1]) {
                requireNonNull(lastAnswers.get(name)).recordValue(micros[replica]);
            }
        }
    }

    public synchronized Series createSeries() {
        return new Series(
                LatencySeries.encodeHistogram(firstAnswer),
                LatencySeries.encodeHistogram(medianAnswer),
                new TreeMap<>(Maps.transformValues(answers, LatencySeries::encodeHistogram)),
                new TreeMap<>(Maps.transformValues(lastAnswers, LatencySeries::encodeHistogram)));
    }
}
