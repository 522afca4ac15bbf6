package dev.tuvalu.kafka;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.exporter.httpserver.HTTPServer;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The metrics of one process. Thread-safe. */
public final class ConsumerMetrics {
    private static final int LEADER_TIMEOUT_SECONDS = 5;

    /** The threshold of TuvaluConsumerStalled. A shorter wait for the cluster must not reset TuvaluConsumerLagging. */
    private static final int MAX_LAG_AGE_SECONDS = 60;

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

    final Counter savedEvents = createCounter("events", "Events that the cluster has saved");
    final Counter invalidRecords = createCounter("invalid.records", "Records written to the dead-letter topic");
    final Counter droppedRecords =
            createCounter("dropped.records", "Records that name an ID that was deleted after them");
    final Counter repeatedRecords =
            createCounter("repeated.records", "Further copies of dead letters, which are not trained");
    final Counter foreignRecords =
            createCounter("foreign.records", "Dead letters of other clusters, which are not trained");
    final Counter skippedOffsets = createCounter("skipped.offsets", "Offsets that --skip-to has skipped");

    private final LongSupplier getNanos;
    private final ConcurrentHashMultiset<Long> batchStartNanos = ConcurrentHashMultiset.create();
    private volatile OptionalLong lagOffsets = OptionalLong.empty();
    private volatile long synchronizedAtNanos;

    public ConsumerMetrics() {
        this(System::nanoTime);
    }

    ConsumerMetrics(LongSupplier getNanos) {
        this.getNanos = getNanos;
        synchronizedAtNanos = getNanos.getAsLong();
        // Micrometer's gauges always have a value.
        GaugeWithCallback.builder()
                .name("tuvalu_consumer_lag_offsets")
                .help("Offsets of the assigned partitions that the cluster has not saved")
                .callback(sample -> {
                    if (getSecondsSince(synchronizedAtNanos) <= MAX_LAG_AGE_SECONDS) {
                        lagOffsets.ifPresent(lag -> sample.call((double) lag));
                    }
                })
                .register(registry.getPrometheusRegistry());
        Gauge.builder("tuvalu.consumer.stall.seconds", this::getStallSeconds)
                .description(
                        "Time since both Kafka and the cluster last responded, or the longest wait of an unsaved batch")
                .register(registry);
    }

    /** Serves {@code /metrics} until the result is closed. */
    public HTTPServer startServer(HostAndPort address) throws IOException {
        try {
            return HTTPServer.builder()
                    .hostname(address.getHost())
                    .port(address.getPortOrDefault(0))
                    .registry(registry.getPrometheusRegistry())
                    .buildAndStart();
        } catch (IOException error) {
            throw new IOException("Cannot serve metrics on %s: %s".formatted(address, error.getMessage()), error);
        }
    }

    public RecordCounts getCounts() {
        return new RecordCounts(
                (long) savedEvents.count(), (long) invalidRecords.count(), (long) droppedRecords.count(), (long)
                        foreignRecords.count());
    }

    /** The lag is unknown if a leader has not responded, because the consumer then reports the last end that it saw. */
    void recordLag(OptionalLong offsetCount) {
        lagOffsets =
                getSecondsSince(synchronizedAtNanos) <= LEADER_TIMEOUT_SECONDS ? offsetCount : OptionalLong.empty();
    }

    void recordResponses() {
        synchronizedAtNanos = getNanos.getAsLong();
    }

    /** The duration of {@code saveBatch} counts as a stall. A waiting batch does not block the polling of a quiet partition. */
    <R> R timeBatch(Supplier<R> saveBatch) {
        long startNanos = getNanos.getAsLong();
        batchStartNanos.add(startNanos);
        try {
            return saveBatch.get();
        } finally {
            batchStartNanos.remove(startNanos);
        }
    }

    double getStallSeconds() {
        return batchStartNanos.elementSet().stream()
                .mapToDouble(this::getSecondsSince)
                .reduce(getSecondsSince(synchronizedAtNanos), Math::max);
    }

    private double getSecondsSince(long startNanos) {
        return (double) (getNanos.getAsLong() - startNanos) / 1e9;
    }

    private Counter createCounter(String name, String description) {
        return Counter.builder("tuvalu.consumer." + name)
                .description(description)
                .register(registry);
    }
}
