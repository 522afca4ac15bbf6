package dev.tuvalu.kafka;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import dev.tuvalu.client.TuvaluClient;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Connects the Kafka clients to a cluster. */
public final class TopicConsumer {
    private TopicConsumer() {}

    /**
     * Consumes until {@code isStopRequested}, then saves the records that it has read and leaves the group.
     *
     * @param onProgress is called after each poll
     * @throws IOException after a failure that no retry would cure
     */
    public static RecordCounts consumeTopic(
            ConsumerSettings settings,
            TuvaluClient client,
            BooleanSupplier isStopRequested,
            Consumer<RecordCounts> onProgress)
            throws IOException {
        checkArgument(
                client.getTopology().getMaxEvents() > 0,
                "The cluster runs release 0.1.0, which stores no offsets; expected 0.2.0 or newer");
        try (var admin = new TopicAdmin(settings)) {
            // A misspelled topic must fail before it gets a dead-letter topic.
            var _ = admin.fetchTopicId(settings.topic());
            admin.createTopicIfAbsent(settings.deadLetterTopic());
            try (var producer = new KafkaProducer<>(
                            settings.createProducerConfig(), new ByteArraySerializer(), new ByteArraySerializer());
                    var consumer = new KafkaConsumer<>(
                            settings.createConsumerConfig(),
                            new ByteArrayDeserializer(),
                            new ByteArrayDeserializer())) {
                var sink = new RecordSink(client::sendEvents, new DeadLetterWriter(producer, settings));
                var loop = new PollLoop(
                        consumer,
                        settings.group(),
                        () -> admin.fetchTopicId(settings.topic()),
                        client::getTopology,
                        sink,
                        Executors.newCachedThreadPool(
                                Thread.ofPlatform().daemon().name("batch-", 0).factory()));
                consumer.subscribe(List.of(settings.topic()), loop);
                while (!isStopRequested.getAsBoolean()) {
                    loop.pollRecords();
                    onProgress.accept(sink.getCounts());
                }
                consumer.unsubscribe();
                return sink.getCounts();
            }
        } catch (KafkaException | CompletionException error) {
            throw new IOException(describeCauses(error), error);
        }
    }

    /** Kafka's outermost message, such as "Failed to construct kafka consumer", rarely names the cause. */
    private static String describeCauses(Throwable error) {
        return Throwables.getCausalChain(error).stream()
                .filter(cause -> !(cause instanceof CompletionException))
                .map(cause -> Objects.requireNonNullElse(cause.getMessage(), cause.toString()))
                .distinct()
                .collect(Collectors.joining(": "));
    }
}
