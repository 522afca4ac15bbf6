package dev.tuvalu.kafka;

import com.google.common.base.Throwables;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.TuvaluClient;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Connects the Kafka clients to a cluster. */
public final class TopicConsumer {
    private TopicConsumer() {}

    /**
     * Consumes until the stop position or {@code isStopRequested}, then saves the records that it has read and leaves the group.
     *
     * @param onProgress is called after each poll
     * @return false if the records before the stop position are not all saved, because a stop was requested first
     * @throws IOException after a failure that no retry would cure
     */
    public static boolean consumeTopic(
            ConsumerSettings settings,
            TuvaluClient client,
            ClientSettings trainerSettings,
            ConsumerMetrics metrics,
            BooleanSupplier isStopRequested,
            Runnable onProgress)
            throws IOException {
        var cluster = new ClusterIdCheck(() -> client.getTopology().getClusterId());
        try (var admin = new TopicAdmin(Admin.create(settings.createClientConfig()), settings.bootstrapServers())) {
            // A misspelled topic must fail before it gets a dead-letter topic.
            Uuid topicId = admin.fetchTopicId(settings.topic());
            admin.createTopicIfAbsent(settings.deadLetterTopic(), settings.topic());
            var incarnation = new AtomicReference<>(formatIncarnation(client.getTopology()));
            var budget = new PollBudget();
            try (var deletions = new DeletionTracker(client, trainerSettings);
                    var producer = new KafkaProducer<>(
                            settings.createProducerConfig(), new ByteArraySerializer(), new ByteArraySerializer());
                    var consumer =
                            new KafkaConsumer<>(settings.createConsumerConfig(incarnation::get), budget, budget)) {
                var topic = new ConsumedTopic(
                        settings, topicId, client.getTopology().getClusterId(), consumer, admin);
                var sink = new RecordSink(
                        (request, listener) -> {
                            cluster.checkId();
                            return client.sendEvents(request, listener);
                        },
                        () -> ClusterOffsets.fetchOffsets(client),
                        () -> ClusterIncarnation.fromTopology(client.getTopology()),
                        new DeadLetterWriter(producer, settings),
                        new RejectedRecordReader(
                                settings,
                                () -> new KafkaConsumer<>(
                                        settings.createReaderConfig(),
                                        new ByteArrayDeserializer(),
                                        new ByteArrayDeserializer()),
                                client::getTopology)::readRecords,
                        settings,
                        metrics);
                var executor = new BatchExecutor(
                        (range, records) -> {
                            DeletionTracker.Copy copy = deletions.getCopy();
                            return DecodedRecords.decodeRecords(
                                    client.getTopology(),
                                    () -> ClusterCalls.retryCall(client::fetchTopology),
                                    copy.deletions(),
                                    settings,
                                    range.toBuilder()
                                            .setObservedToken(copy.token())
                                            .build(),
                                    records);
                        },
                        deletions::replaceCopy,
                        sink,
                        Executors.newCachedThreadPool(
                                Thread.ofPlatform().daemon().name("batch-", 0).factory()));
                var loop = new PollLoop(
                        topic, budget, new ConsumedRanges(topic, client, executor, metrics), client, metrics);
                consumer.subscribe(List.of(settings.topic()), loop);
                while (!loop.isFinished() && !isStopRequested.getAsBoolean()) {
                    loop.pollRecords();
                    cluster.checkId();
                    String latest = formatIncarnation(client.getTopology());
                    if (!latest.equals(incarnation.getAndSet(latest))) {
                        consumer.enforceRebalance("The cluster has a new incarnation");
                    }
                    onProgress.run();
                }
                loop.awaitBatches();
                consumer.unsubscribe();
                return settings.stopPosition() == null || loop.isFinished();
            }
        } catch (KafkaException | CompletionException error) {
            throw new IOException(describeCauses(error), error);
        }
    }

    /** A copy of a cluster has the original's ID, and its consumers must not share the partitions with the original's. */
    private static String formatIncarnation(Topology topology) {
        return ClusterIncarnation.fromTopology(topology).formatName();
    }

    /** Kafka's outermost message, such as "Failed to construct kafka consumer", rarely names the cause. */
    static String describeCauses(Throwable error) {
        return Throwables.getCausalChain(error).stream()
                .filter(cause -> !(cause instanceof CompletionException))
                .map(cause -> Objects.requireNonNullElse(cause.getMessage(), cause.toString()))
                .distinct()
                .collect(Collectors.joining(": "));
    }
}
