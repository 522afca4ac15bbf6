package dev.tuvalu.kafka;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Looks topics up and creates them. Calls block. */
final class TopicAdmin implements AutoCloseable {
    private final Admin admin;
    private final String bootstrapServers;

    TopicAdmin(Admin admin, String bootstrapServers) {
        this.admin = admin;
        this.bootstrapServers = bootstrapServers;
    }

    /** Returns an ID that differs between Kafka clusters, and after the topic is deleted and created again. */
    Uuid fetchTopicId(String topic) {
        Uuid id = describeTopic(topic).topicId();
        if (id.equals(Uuid.ZERO_UUID)) {
            throw new KafkaException(
                    "The topic \"%s\" has no ID, under which its offsets could be stored; expected Kafka 2.8 or newer"
                            .formatted(topic));
        }
        return id;
    }

    TopicDescription describeTopic(String topic) {
        return findTopic(topic)
                .orElseThrow(() -> new UnknownTopicOrPartitionException(
                        "The topic \"%s\" does not exist on %s".formatted(topic, bootstrapServers)));
    }

    /** Unlike a consumer's, these offsets include the records that follow the start of an open transaction. */
    Map<TopicPartition, ListOffsetsResultInfo> listOffsets(
            String topic, Collection<TopicPartition> partitions, OffsetSpec spec) {
        return awaitResult(
                        admin.listOffsets(
                                        Maps.toMap(partitions, _ -> spec),
                                        new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED))
                                .all(),
                        "list the offsets of",
                        topic)
                .orElseThrow();
    }

    /** Returns each partition's high watermark and leader epoch. The only call that does not block. */
    Map<TopicPartition, CompletableFuture<ListOffsetsResultInfo>> requestEndOffsets(Set<TopicPartition> partitions) {
        ListOffsetsResult result = admin.listOffsets(
                Maps.toMap(partitions, _ -> OffsetSpec.latest()),
                new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED));
        return Maps.toMap(
                partitions,
                partition ->
                        result.partitionResult(partition).toCompletionStage().toCompletableFuture());
    }

    /**
     * Gives the topic as many replicas as {@code sourceTopic}, or the brokers' default if they refuse that. Needs
     * the permission to create topics only if the topic is absent.
     */
    void createTopicIfAbsent(String topic, String sourceTopic) {
        if (findTopic(topic).isEmpty()) {
            int replicaCount = describeTopic(sourceTopic)
                    .partitions()
                    .getFirst()
                    .replicas()
                    .size();
            try {
                createTopic(topic, Optional.of((short) replicaCount));
            } catch (KafkaException error) {
                if (!(error.getCause() instanceof InvalidReplicationFactorException
                        || error.getCause() instanceof PolicyViolationException)) {
                    throw error;
                }
                createTopic(topic, Optional.empty());
            }
        }
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    private void createTopic(String topic, Optional<Short> replicaCount) {
        // Under a default of "compact", the topic would refuse records without keys, and discard others.
        var newTopic = new NewTopic(topic, Optional.of(1), replicaCount)
                .configs(Map.of(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE));
        var _ = awaitOptionalResult(
                admin.createTopics(List.of(newTopic)).all(), TopicExistsException.class, "create", topic);
    }

    private Optional<TopicDescription> findTopic(String topic) {
        return awaitOptionalResult(
                        admin.describeTopics(List.of(topic)).allTopicNames(),
                        UnknownTopicOrPartitionException.class,
                        "describe",
                        topic)
                .map(descriptions -> descriptions.get(topic));
    }

    private <T> Optional<T> awaitOptionalResult(
            Future<T> call, Class<? extends KafkaException> expectedError, String operation, String topic) {
        try {
            return awaitResult(call, operation, topic);
        } catch (KafkaException error) {
            if (expectedError.isInstance(error.getCause())) {
                return Optional.empty();
            }
            throw error;
        }
    }

    private <T> Optional<T> awaitResult(Future<T> call, String operation, String topic) {
        try {
            return Optional.ofNullable(Uninterruptibles.getUninterruptibly(call));
        } catch (ExecutionException error) {
            throw new KafkaException(
                    "Cannot %s the topic \"%s\" on %s".formatted(operation, topic, bootstrapServers), error.getCause());
        }
    }
}
