package dev.tuvalu.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.RateLimiter;
import dev.tuvalu.client.TuvaluClient;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the records of the assigned partitions to their pipelines, and replaces a pipeline whose offset is no longer the
 * cluster's. The offsets that it commits to Kafka never select a record. Confined to the polling thread.
 */
final class PollLoop implements ConsumerRebalanceListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(PollLoop.class);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
    private static final double SYNCHRONIZATIONS_PER_SECOND = 1;
    private static final int MAX_BUFFERED_BYTES = 3 << 20;

    private final ConsumedTopic topic;
    private final Consumer<byte[], byte[]> consumer;
    private final PollBudget budget;
    private final ConsumedRanges ranges;
    private final EpochMonitor epochs;
    private final TuvaluClient client;
    private final ConsumerMetrics metrics;
    private final Map<TopicPartition, PartitionPipeline> pipelines = new HashMap<>();
    private final RateLimiter synchronizations = RateLimiter.create(SYNCHRONIZATIONS_PER_SECOND);
    private boolean isFinished;

    /** False until a join or a rebalance of the group completes. The assignment may be empty. */
    private boolean hasAssignment;

    /** Kafka logs a stack trace for an exception that a listener throws, so this one is thrown after the poll. */
    private @Nullable RuntimeException assignmentFailure;

    PollLoop(
            ConsumedTopic topic,
            PollBudget budget,
            ConsumedRanges ranges,
            TuvaluClient client,
            ConsumerMetrics metrics) {
        this.topic = topic;
        this.consumer = topic.consumer();
        this.budget = budget;
        this.ranges = ranges;
        this.epochs = new EpochMonitor(topic.admin()::requestEndOffsets, topic::formatSourceName);
        this.client = client;
        this.metrics = metrics;
    }

    /** Returns whether every partition has reached the stop position. */
    boolean isFinished() {
        return isFinished;
    }

    /** Saves the records that were read. Kafka revokes no partition of a consumer that has missed its poll interval. */
    void awaitBatches() {
        try {
            pipelines.values().forEach(pipeline -> pipeline.awaitBatches(0));
        } catch (RuntimeException error) {
            pipelines.clear();
            throw error;
        }
    }

    /** After an exception, the loop must not be polled again. */
    void pollRecords() {
        try {
            boolean hasAdvanced = fetchRecords();
            boolean isSynchronizationDue = synchronizations.tryAcquire();
            if (hasAdvanced || isSynchronizationDue) {
                topic.checkId();
            }
            for (PartitionPipeline pipeline : pipelines.values()) {
                pipeline.submitBatches(client.getTopology().getMaxEvents());
                pipeline.collectResults();
            }
            if (isSynchronizationDue) {
                synchronizeOffsets();
            }
        } catch (RuntimeException error) {
            // Closing the consumer revokes its partitions, which must not wait for batches that may retry forever.
            pipelines.clear();
            throw error instanceof OffsetOutOfRangeException outOfRange ? topic.explainLoss(outOfRange) : error;
        }
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        try {
            topic.checkId();
            startPipelines(partitions, ClusterOffsets.fetchOffsets(client));
            hasAssignment = true;
        } catch (RuntimeException error) {
            assignmentFailure = error;
            partitions.forEach(partition -> consumer.seek(partition, 0));
            consumer.pause(partitions);
        }
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        awaitBatches();
        try {
            consumer.commitSync(listSavedOffsets());
        } catch (KafkaException error) {
            LOGGER.warn("Cannot commit the offsets of {}: {}", partitions, error.getMessage());
        }
        onPartitionsLost(partitions);
    }

    /** A partition that is assigned again would otherwise be read from the start of its pending batches. */
    @Override
    public void onPartitionsLost(Collection<TopicPartition> partitions) {
        awaitBatches();
        partitions.forEach(pipelines::remove);
        hasAssignment = false;
    }

    /** Returns whether a position has advanced. */
    private boolean fetchRecords() {
        boolean hasAdvanced = false;
        for (long sizeBytes = 0; sizeBytes < MAX_BUFFERED_BYTES; hasAdvanced = true) {
            budget.beginPoll();
            ConsumerRecords<byte[], byte[]> records = consumer.poll(hasAdvanced ? Duration.ZERO : POLL_TIMEOUT);
            if (assignmentFailure != null) {
                throw assignmentFailure;
            }
            records.nextOffsets().forEach((partition, nextPosition) -> {
                PartitionPipeline pipeline = requireNonNull(pipelines.get(partition));
                pipeline.addRecords(records.records(partition), nextPosition);
                pauseIfStopped(partition, pipeline);
            });
            if (records.isEmpty()) {
                return hasAdvanced || !records.nextOffsets().isEmpty();
            }
            sizeBytes += BatchExecutor.estimateBytes(records);
        }
        return true;
    }

    @VisibleForTesting
    void synchronizeOffsets() {
        ClusterOffsets offsets = ClusterOffsets.fetchOffsets(client);
        LostRanges.checkNoGaps(topic, offsets);
        var moved =
                Map.copyOf(Maps.filterEntries(pipelines, entry -> hasMoved(entry.getKey(), entry.getValue(), offsets)));
        startPipelines(moved.keySet(), offsets);
        boolean haveLeadersResponded = epochs.checkEpochs(Maps.transformValues(
                pipelines, pipeline -> pipeline.getReadPosition().leaderEpoch().orElse(0)));
        if (hasAssignment && haveLeadersResponded) {
            metrics.recordResponses();
        }
        isFinished = ranges.isFinished(offsets);
        try {
            consumer.commitAsync(listSavedOffsets(), (_, _) -> {});
        } catch (TimeoutException error) {
            LOGGER.debug("Cannot read the group's offsets, so the next synchronization commits", error);
        }
        metrics.recordLag(hasAssignment ? computeLag() : OptionalLong.empty());
    }

    private boolean hasMoved(TopicPartition partition, PartitionPipeline pipeline, ClusterOffsets offsets) {
        return pipeline.isIdle()
                && (pipeline.isRefused()
                        || ranges.getOffset(offsets, partition) != pipeline.getSavedOffset()
                        || ranges.hasUnreportedRecords(offsets, partition));
    }

    private void startPipelines(Collection<TopicPartition> partitions, ClusterOffsets offsets) {
        ClusterOffsets completeOffsets = ranges.storeAbsentOffsets(partitions, offsets);
        partitions.forEach(partition -> startPipeline(partition, completeOffsets));
    }

    private void startPipeline(TopicPartition partition, ClusterOffsets offsets) {
        PartitionPipeline pipeline = ranges.createPipeline(partition, offsets);
        pipelines.put(partition, pipeline);
        consumer.seek(partition, pipeline.getReadPosition());
        consumer.resume(List.of(partition));
        pauseIfStopped(partition, pipeline);
    }

    private void pauseIfStopped(TopicPartition partition, PartitionPipeline pipeline) {
        if (pipeline.hasReachedStop() || pipeline.isRefused()) {
            consumer.pause(List.of(partition));
        }
    }

    /** Returns nothing while the end of a partition is unknown. */
    private OptionalLong computeLag() {
        long lag = 0;
        for (var entry : pipelines.entrySet()) {
            OptionalLong unreadCount = consumer.currentLag(entry.getKey());
            Long highWatermark = epochs.getHighWatermark(entry.getKey());
            if (unreadCount.isEmpty() || highWatermark == null) {
                return OptionalLong.empty();
            }
            // The consumer's end offset can be more recent, but under read_committed it stops at an open transaction.
            long fetchedEndOffset = entry.getValue().getReadPosition().offset() + unreadCount.getAsLong();
            lag += Math.max(fetchedEndOffset, highWatermark) - entry.getValue().getSavedOffset();
        }
        return OptionalLong.of(lag);
    }

    private Map<TopicPartition, OffsetAndMetadata> listSavedOffsets() {
        return topic.getCommits()
                .prepareCommits(Map.copyOf(Maps.transformValues(pipelines, PartitionPipeline::getSavedOffset)));
    }
}
