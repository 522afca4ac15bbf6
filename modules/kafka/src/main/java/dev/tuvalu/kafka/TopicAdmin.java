package dev.tuvalu.kafka;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Looks topics up and creates them. Every call blocks. */
final class TopicAdmin implements AutoCloseable {
    private final Admin admin;
    private final String bootstrapServers;

    TopicAdmin(Admin admin, String bootstrapServers) {
        this.admin = admin;
        this.bootstrapServers = bootstrapServers;
    }

    /** Returns an ID that differs between Kafka clusters, and after the topic is deleted and created again. */
    Uuid fetchTopicId(String topic) {
        Uuid id = findTopicId(topic)
                .orElseThrow(() ->
                        new KafkaException("The topic \"%s\" does not exist on %s".formatted(topic, bootstrapServers)));
        if (id.equals(Uuid.ZERO_UUID)) {
            throw new KafkaException(
                    "The topic \"%s\" has no ID, under which its offsets could be stored; expected Kafka 2.8 or newer"
                            .formatted(topic));
        }
        return id;
    }

    /** Needs the permission to create topics only if the topic is absent. */
    void createTopicIfAbsent(String topic) {
        if (findTopicId(topic).isEmpty()) {
            var _ = awaitResult(
                    admin.createTopics(List.of(new NewTopic(topic, Optional.of(1), Optional.empty())))
                            .all(),
                    TopicExistsException.class,
                    "create",
                    topic);
        }
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    private Optional<Uuid> findTopicId(String topic) {
        return awaitResult(
                        admin.describeTopics(List.of(topic)).allTopicNames(),
                        UnknownTopicOrPartitionException.class,
                        "describe",
                        topic)
                .map(descriptions ->
                        Objects.requireNonNull(descriptions.get(topic)).topicId());
    }

    private <T> Optional<T> awaitResult(
            Future<T> call, Class<? extends KafkaException> expectedError, String operation, String topic) {
        try {
            return Optional.ofNullable(Uninterruptibles.getUninterruptibly(call));
        } catch (ExecutionException error) {
            if (expectedError.isInstance(error.getCause())) {
                return Optional.empty();
            }
            throw new KafkaException(
                    "Cannot %s the topic \"%s\" on %s".formatted(operation, topic, bootstrapServers), error.getCause());
        }
    }
}
