package dev.tuvalu.kafka;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.jspecify.annotations.Nullable;

/**
 * What to consume, and the configurations of the Kafka clients.
 *
 * @param properties the user's Kafka properties, which apply to every client
 * @param skipPosition the records below it are skipped
 * @param stopPosition null to consume until a stop is requested
 * @param skipsInvalidRecords whether to continue when most records are invalid
 * @param allowsUnrecordedDeletions whether to train records that are older than the record of deletions
 */
public record ConsumerSettings(
        String bootstrapServers,
        String topic,
        String group,
        String deadLetterTopic,
        ImmutableMap<String, String> properties,
        @Nullable TopicPosition skipPosition,
        @Nullable TopicPosition stopPosition,
        boolean skipsInvalidRecords,
        boolean allowsUnrecordedDeletions,
        UncertainDeadLetters uncertainDeadLetters) {
    /** The length limit of a topic's name, which keeps a source's name within the limit of the API. */
    private static final int MAX_GROUP_LENGTH = 249;

    /** With another value, a record could be skipped without a report. */
    private static final ImmutableMap<String, String> REQUIRED_PROPERTIES = ImmutableMap.of(
            ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG,
            "false",
            ConsumerConfig.AUTO_OFFSET_RESET_CONFIG,
            "none",
            ConsumerConfig.GROUP_PROTOCOL_CONFIG,
            "classic",
            ConsumerConfig.PARTITION_ASSIGNMENT_STRATEGY_CONFIG,
            ClusterAssignor.class.getName(),
            ProducerConfig.ACKS_CONFIG,
            "all");

    public ConsumerSettings {
        checkArgument(
                !group.isBlank() && group.length() <= MAX_GROUP_LENGTH,
                "The group is \"%s\"; expected 1 to %s characters",
                group,
                MAX_GROUP_LENGTH);
        checkArgument(
                !deadLetterTopic.equals(topic),
                "The dead-letter topic is \"%s\"; expected another topic than the consumed one",
                deadLetterTopic);
        REQUIRED_PROPERTIES.forEach((key, value) -> checkArgument(
                value.equals(properties.getOrDefault(key, value)),
                "The Kafka property %s is \"%s\"; expected it to be absent or \"%s\"",
                key,
                properties.get(key),
                value));
    }

    Map<String, Object> createClientConfig() {
        var config = new HashMap<String, Object>(properties);
        config.putAll(REQUIRED_PROPERTIES);
        config.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
        return config;
    }

    Map<String, Object> createProducerConfig() {
        Map<String, Object> config = createClientConfig();
        // Dead letters may repeat anyway. With idempotence, a write that a new topic has refused once can fail forever.
        config.putIfAbsent(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, "false");
        // Each chunk of dead letters waits for its predecessor.
        config.putIfAbsent(ProducerConfig.LINGER_MS_CONFIG, "0");
        return config;
    }

    Map<String, Object> createConsumerConfig(Supplier<String> getClusterId) {
        Map<String, Object> config = createClientConfig();
        config.put(ConsumerConfig.GROUP_ID_CONFIG, group);
        config.put(ClusterAssignor.CLUSTER_ID_CONFIG, getClusterId);
        config.putIfAbsent(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        config.putIfAbsent(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false");
        // These two bound the memory of the fetched records, before and after their decompression.
        config.putIfAbsent(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, 16 << 20);
        config.putIfAbsent(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, "250");
        // An added partition waits this long.
        config.putIfAbsent(ConsumerConfig.METADATA_MAX_AGE_CONFIG, "5000");
        // The partitions of a killed consumer wait this long. A false timeout costs only a rebalance.
        config.putIfAbsent(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG, "10000");
        // A consumer does not poll while it waits for its cluster, and a rebalance of the whole group waits this long
        // for it.
        config.putIfAbsent(ConsumerConfig.MAX_POLL_INTERVAL_MS_CONFIG, "15000");
        return config;
    }

    /** For a consumer that joins no group, and has no {@link PollBudget} to bound a poll's decompressed records. */
    Map<String, Object> createReaderConfig() {
        Map<String, Object> config = createConsumerConfig(() -> "");
        config.keySet()
                .removeAll(List.of(
                        ConsumerConfig.GROUP_ID_CONFIG,
                        ConsumerConfig.GROUP_INSTANCE_ID_CONFIG,
                        ConsumerConfig.PARTITION_ASSIGNMENT_STRATEGY_CONFIG));
        config.computeIfPresent(ConsumerConfig.CLIENT_ID_CONFIG, (_, id) -> id + "-" + UUID.randomUUID());
        config.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 1);
        return config;
    }

    /** Omits the properties, which may contain credentials. */
    @Override
    public String toString() {
        return "ConsumerSettings[topic=%s, group=%s]".formatted(topic, group);
    }
}
