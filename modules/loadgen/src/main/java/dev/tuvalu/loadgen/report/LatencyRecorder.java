package dev.tuvalu.loadgen.report;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.client.CallListener;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Records each operation under the second in which it was due, and ignores those outside the timed interval. */
public final class LatencyRecorder {
    /** The error code of an operation that the generator omitted, because too many were pending. */
    public static final String NOT_SENT = "NOT_SENT";

    private final TimedInterval interval;
    private final List<Histogram> histograms;
    private final SortedMap<String, Long> errorsByCode = new TreeMap<>();
    private final SortedMap<String, Long> failedAttemptsByCode = new TreeMap<>();
    private final CallListener attemptCounter = new AttemptCounter();
    private long successCount;
    private long hedgeCount;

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
    public synchronized void recordFailure(long dueNanos, String errorCode) {
        recordMicros(dueNanos, LatencySeries.INFINITE_MICROS);
        if (interval.contains(dueNanos)) {
            errorsByCode.merge(errorCode, 1L, Long::sum);
        }
    }

    /** Returns a listener that counts an operation's attempts. Its final outcome is recorded separately. */
    public CallListener getAttemptCounter(long dueNanos) {
        return interval.contains(dueNanos) ? attemptCounter : CallListener.NONE;
    }

    public synchronized LatencySeries createSeries() {
        return new LatencySeries(
                histograms.stream().map(LatencySeries::encodeHistogram).toList(),
                successCount,
                new Outcomes(hedgeCount, new TreeMap<>(errorsByCode), new TreeMap<>(failedAttemptsByCode)));
    }

    private void recordMicros(long dueNanos, long micros) {
        if (interval.contains(dueNanos)) {
            histograms.get(interval.getSecond(dueNanos)).recordValue(micros);
        }
    }

    private final class AttemptCounter implements CallListener {
        @Override
        public void recordHedge() {
            synchronized (LatencyRecorder.this) {
                hedgeCount++;
            }
        }

        @Override
        public void recordFailedAttempt(ErrorCode code) {
            synchronized (LatencyRecorder.this) {
                failedAttemptsByCode.merge(code.name(), 1L, Long::sum);
            }
        }
    }
}
