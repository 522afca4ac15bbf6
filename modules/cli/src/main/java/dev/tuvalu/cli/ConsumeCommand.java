package dev.tuvalu.cli;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.RateLimiter;
import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.kafka.ConsumerMetrics;
import dev.tuvalu.kafka.ConsumerSettings;
import dev.tuvalu.kafka.RecordCounts;
import dev.tuvalu.kafka.TopicConsumer;
import dev.tuvalu.kafka.TopicPosition;
import dev.tuvalu.kafka.UncertainDeadLetters;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "consume", description = "Trains on a Kafka topic of JSON events, exactly once.")
final class ConsumeCommand extends Subcommand {
    private static final int STOP_TIMEOUT_SECONDS = 20;
    private static final double REPORTS_PER_SECOND = 0.1;

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--bootstrap-servers",
            required = true,
            paramLabel = "HOST:PORT,...",
            description = "Kafka brokers.")
    private String bootstrapServers = "";

    @Option(names = "--topic", required = true, paramLabel = "TOPIC", description = "Each record's value is one event.")
    private String topic = "";

    @Option(
            names = "--group",
            required = true,
            paramLabel = "GROUP",
            description = "The consumer group. Its consumers divide the partitions, and train each record once.")
    private String group = "";

    @Option(
            names = "--dead-letter-topic",
            paramLabel = "TOPIC",
            description = "Receives the invalid records, and is created if it is absent. Default: TOPIC.invalid.")
    private @Nullable String deadLetterTopic;

    @Option(
            names = "--kafka-config",
            paramLabel = "FILE",
            description = "Properties of the Kafka clients, such as those for TLS and SASL.")
    private @Nullable Path kafkaConfigFile;

    @Option(
            names = "--skip-to",
            paramLabel = "POSITION",
            description = "Skips the records before start, end, an ISO 8601 time or PARTITION=OFFSET,...")
    private @Nullable String skipPosition;

    @Option(
            names = "--stop-at",
            paramLabel = "POSITION",
            description = "Exits once the records before this position are saved.")
    private @Nullable String stopPosition;

    @Option(names = "--skip-invalid", description = "Continues when most records are invalid.")
    private boolean skipInvalid;

    @Option(
            names = "--allow-unrecorded-deletions",
            description = "Trains records that are older than the record of deletions; deleted rows can return.")
    private boolean allowUnrecordedDeletions;

    @Option(
            names = "--uncertain-dead-letters",
            split = ",",
            paramLabel = "CAUSE=train|skip",
            description = "Decides about dead letters that may be trained already. The error names the cause.")
    private Map<UncertainDeadLetters.Cause, UncertainDeadLetters.Decision> uncertainDeadLetters = new HashMap<>();

    @Option(
            names = "--metrics-address",
            paramLabel = "HOST:PORT",
            description = "Serves /metrics. Default: a free port of 127.0.0.1.")
    private String metricsAddress = "127.0.0.1:0";

    private final ConsumerMetrics metrics = new ConsumerMetrics();
    private final RateLimiter reports = RateLimiter.create(REPORTS_PER_SECOND);
    private final CompletableFuture<Integer> exitStatus = new CompletableFuture<>();
    private RecordCounts reportedCounts = new RecordCounts(0, 0, 0, 0);
    private volatile boolean stopRequested;

    @Override
    public Integer call() throws IOException {
        ConsumerSettings settings = createSettings();
        ClusterEndpoint endpoint = cluster.resolveEndpoint();
        HostAndPort address = HostAndPort.fromString(metricsAddress);
        try (var server = metrics.startServer(address);
                var client = TuvaluClient.connect(endpoint.seedUrls(), endpoint.createCommandSettings())) {
            Runtime.getRuntime().addShutdownHook(new Thread(this::stopConsumer, "shutdown"));
            getOutput()
                    .printf(
                            "Metrics are at http://%s/metrics.%n",
                            HostAndPort.fromParts(address.getHost(), server.getPort()));
            boolean isComplete = TopicConsumer.consumeTopic(
                    settings,
                    client,
                    endpoint.createProbeSettings(),
                    metrics,
                    () -> stopRequested,
                    this::reportProgress);
            printCounts(metrics.getCounts());
            if (isComplete) {
                exitStatus.complete(ExitCode.OK);
            } else {
                // The shutdown hook halts the process before an exception could be printed.
                getErrorOutput()
                        .printf(
                                "tuvalu consume: Interrupted before --stop-at %s; run the command again to continue%n",
                                stopPosition);
            }
        } finally {
            exitStatus.complete(ExitCode.SOFTWARE);
        }
        return exitStatus.join();
    }

    private ConsumerSettings createSettings() throws IOException {
        var properties = new Properties();
        if (kafkaConfigFile != null) {
            try (Reader reader = Files.newBufferedReader(kafkaConfigFile)) {
                properties.load(reader);
            }
        }
        return new ConsumerSettings(
                bootstrapServers,
                topic,
                group,
                getDeadLetterTopic(),
                Maps.fromProperties(properties),
                skipPosition == null ? null : TopicPosition.parsePosition(skipPosition),
                stopPosition == null ? null : TopicPosition.parsePosition(stopPosition),
                skipInvalid,
                allowUnrecordedDeletions,
                new UncertainDeadLetters(ImmutableMap.copyOf(uncertainDeadLetters)));
    }

    private String getDeadLetterTopic() {
        return Objects.requireNonNullElse(deadLetterTopic, topic + ".invalid");
    }

    /** A timeout loses nothing: the next consumer reads the unsaved records again. */
    private void stopConsumer() {
        if (!exitStatus.isDone()) {
            stopRequested = true;
            Runtime.getRuntime()
                    .halt(exitStatus
                            .completeOnTimeout(ExitCode.SOFTWARE, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                            .join());
        }
    }

    private void reportProgress() {
        RecordCounts counts = metrics.getCounts();
        if (!counts.equals(reportedCounts) && reports.tryAcquire()) {
            printCounts(counts);
        }
    }

    private void printCounts(RecordCounts counts) {
        reportedCounts = counts;
        getOutput()
                .printf(
                        "%d events are saved, and %d invalid records are in %s.%n",
                        counts.eventCount(), counts.invalidCount(), getDeadLetterTopic());
        if (counts.droppedCount() > 0) {
            getOutput()
                    .printf(
                            "%d records were dropped, because they name an ID that was deleted after them.%n",
                            counts.droppedCount());
        }
        if (counts.foreignCount() > 0) {
            getOutput()
                    .printf(
                            "%d dead letters were skipped, because they belong to another cluster, or a rewind has replaced them.%n",
                            counts.foreignCount());
        }
    }
}
