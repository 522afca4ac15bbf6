package dev.tuvalu.bench.report;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Records each operation under the second in which it was due, and ignores those outside the timed interval. */
public final class LatencyRecorder {
    private final TimedInterval interval;
    private final List<Histogram> histograms;
    private long successCount;
    private long refusalCount;

    public LatencyRecorder(TimedInterval interval) {
        this.interval = interval;
        this.histograms = Stream.generate(LatencySeries::createHistogram)
                .limit(interval.seconds())
                .toList();
    }

    public synchronized void recordSuccess(long dueNanos, long completedNanos) {
        recordMicros(dueNanos, TimeUnit.NANOSECONDS.toMicros(completedNanos - dueNanos));
        if (interval.contains(completedNanos)) {
            successCount++;
        }
    }

    /** Records an error or a timeout as an infinite latency. */
    public synchronized void recordFailure(long dueNanos) {
        recordMicros(dueNanos, LatencySeries.INFINITE_MICROS);
    }

    /** Counts one refused attempt. The operation's final outcome is recorded separately. */
    public synchronized void countRefusal(long dueNanos) {
        if (interval.contains(dueNanos)) {
            refusalCount++;
        }
    }

    public synchronized LatencySeries createSeries() {
        return new LatencySeries(
                histograms.stream().map(LatencySeries::encodeHistogram).toList(), successCount, refusalCount);
    }

    private void recordMicros(long dueNanos, long micros) {
        if (interval.contains(dueNanos)) {
            histograms.get(interval.getSecond(dueNanos)).recordValue(micros);
        }
    }
}
