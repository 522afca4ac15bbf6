package dev.tuvalu.loadgen.report;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** Records when each replica responded to a freshness sample, which shows whether one replica or all delayed it. */
public final class FanOutRecorder {
    /** The latency of a replica that failed to respond. */
    public static final long FAILED_NANOS = TimeUnit.MICROSECONDS.toNanos(LatencySeries.INFINITE_MICROS);

    /**
     * One generator's histograms, encoded as in {@link LatencySeries}.
     *
     * @param firstResponse the lowest latency of each sample
     * @param medianResponse the median latency of each sample
     * @param responses each replica's latencies
     * @param lastResponses each replica's latencies in the samples to which it responded last
     */
    public record Series(
            String firstResponse,
            String medianResponse,
            SortedMap<String, String> responses,
            SortedMap<String, String> lastResponses) {}

    private final List<String> replicaNames;
    private final Histogram firstResponse = LatencySeries.createHistogram();
    private final Histogram medianResponse = LatencySeries.createHistogram();
    private final SortedMap<String, Histogram> responses;
    private final SortedMap<String, Histogram> lastResponses;

    public FanOutRecorder(List<String> replicaNames) {
        this.replicaNames = replicaNames;
        responses = new TreeMap<>(Maps.toMap(replicaNames, _ -> LatencySeries.createHistogram()));
        lastResponses = new TreeMap<>(Maps.toMap(replicaNames, _ -> LatencySeries.createHistogram()));
    }

    /** Records one sample's latencies, which are in the order of the replica names. */
    public synchronized void recordSample(long[] latencyNanos) {
        long[] micros =
                Arrays.stream(latencyNanos).map(TimeUnit.NANOSECONDS::toMicros).toArray();
        long[] sortedMicros = Arrays.stream(micros).sorted().toArray();
        firstResponse.recordValue(sortedMicros[0]);
        medianResponse.recordValue(sortedMicros[micros.length / 2]);
        for (int replica = 0; replica < micros.length; replica++) {
            String name = replicaNames.get(replica);
            requireNonNull(responses.get(name)).recordValue(micros[replica]);
            if (micros[replica] == sortedMicros[micros.length - 1]) {
                requireNonNull(lastResponses.get(name)).recordValue(micros[replica]);
            }
        }
    }

    public synchronized Series createSeries() {
        return new Series(
                LatencySeries.encodeHistogram(firstResponse),
                LatencySeries.encodeHistogram(medianResponse),
                new TreeMap<>(Maps.transformValues(responses, LatencySeries::encodeHistogram)),
                new TreeMap<>(Maps.transformValues(lastResponses, LatencySeries::encodeHistogram)));
    }
}
