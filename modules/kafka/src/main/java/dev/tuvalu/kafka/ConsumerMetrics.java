package dev.tuvalu.kafka;

import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.exporter.httpserver.HTTPServer;
import java.io.IOException;

/** The metrics of one process. Thread-safe. */
public final class ConsumerMetrics {
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

    final Counter savedEvents = createCounter("events", "Events that the cluster has saved");
    final Counter invalidRecords = createCounter("invalid.records", "Records written to the dead-letter topic");
    final Counter droppedRecords =
            createCounter("dropped.records", "Records that name an ID that was deleted after them");
    final Counter skippedOffsets = createCounter("skipped.offsets", "Offsets that --skip-to has skipped");

    private volatile long lagOffsets;
    private volatile long synchronizedAtNanos = System.nanoTime();

    public ConsumerMetrics() {
        Gauge.builder("tuvalu.consumer.lag.offsets", () -> lagOffsets)
                .description("Offsets of the assigned partitions that the cluster has not saved")
                .register(registry);
        Gauge.builder("tuvalu.consumer.stall.seconds", () -> (double) (System.nanoTime() - synchronizedAtNanos) / 1e9)
                .description("Time since both Kafka and the cluster last responded")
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
                (long) savedEvents.count(), (long) invalidRecords.count(), (long) droppedRecords.count());
    }

    void recordLag(long offsetCount) {
        lagOffsets = offsetCount;
    }

    void recordResponses() {
        synchronizedAtNanos = System.nanoTime();
    }

    private Counter createCounter(String name, String description) {
        return Counter.builder("tuvalu.consumer." + name)
                .description(description)
                .register(registry);
    }
}
