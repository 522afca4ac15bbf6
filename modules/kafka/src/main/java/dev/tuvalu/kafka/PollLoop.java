package dev.tuvalu.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.request.JsonEventDecoder;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the records of the assigned partitions to their pipelines. It commits only offsets below which every record is
 * saved, so a failed commit only makes the next consumer read more. Confined to the polling thread.
 */
final class PollLoop implements ConsumerRebalanceListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(PollLoop.class);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
    private static final double COMMITS_PER_SECOND = 1;

    /** Bounds the memory and the threads of a consumer with many partitions. */
    private static final int MAX_PENDING_BATCHES = 64;

    private final Consumer<byte[], byte[]> consumer;
    private final String group;
    private final Supplier<Uuid> topicId;
    private final Supplier<Topology> topology;
    private final RecordSink sink;
    private final Executor executor;
    private final Map<TopicPartition, PartitionPipeline> pipelines = new HashMap<>();
    private final Semaphore batchPermits = new Semaphore(MAX_PENDING_BATCHES);
    private final RateLimiter commits = RateLimiter.create(COMMITS_PER_SECOND);

    PollLoop(
            Consumer<byte[], byte[]> consumer,
            String group,
            Supplier<Uuid> topicId,
            Supplier<Topology> topology,
            RecordSink sink,
            Executor executor) {
        this.consumer = consumer;
        this.group = group;
        this.topicId = topicId;
        this.topology = topology;
        this.sink = sink;
        this.executor = executor;
    }

    /** After an exception, the loop must not be polled again. */
    void pollRecords() {
        try {
            ConsumerRecords<byte[], byte[]> records = fetchRecords();
            records.partitions().forEach(partition -> submitRecords(partition, records.records(partition)));
            if (commits.tryAcquire()) {
                consumer.commitAsync(listSavedOffsets(), (_, _) -> {});
            }
        } catch (RuntimeException error) {
            // Closing the consumer revokes its partitions, which must not wait for batches that may retry forever.
            pipelines.clear();
            throw error;
        }
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        if (partitions.isEmpty()) {
            return;
        }
        Uuid currentTopicId = topicId.get();
        for (TopicPartition partition : partitions) {
            // Clusters store offsets under this name, so its format must never change.
            String sourceName = "kafka/" + currentTopicId + "/" + partition.partition() + "/" + group;
            pipelines.put(partition, new PartitionPipeline(sourceName, sink, executor));
        }
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        pipelines.values().forEach(PartitionPipeline::awaitBatches);
        try {
            consumer.commitSync(listSavedOffsets());
        } catch (KafkaException error) {
            LOGGER.warn("Cannot commit the offsets of {}: {}", partitions, error.getMessage());
        }
        onPartitionsLost(partitions);
    }

    @Override
    public void onPartitionsLost(Collection<TopicPartition> partitions) {
        partitions.forEach(pipelines::remove);
    }

    private ConsumerRecords<byte[], byte[]> fetchRecords() {
        try {
            return consumer.poll(POLL_TIMEOUT);
        } catch (NoOffsetForPartitionException error) {
            consumer.seekToBeginning(error.partitions());
        } catch (OffsetOutOfRangeException error) {
            error.offsetOutOfRangePartitions().forEach(this::skipDeletedRecords);
        }
        return ConsumerRecords.empty();
    }

    private void submitRecords(TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records) {
        PartitionPipeline pipeline = requireNonNull(pipelines.get(partition));
        long savedOffset = pipeline.getSavedOffset();
        if (savedOffset > records.getLast().offset()) {
            consumer.seek(partition, savedOffset);
            return;
        }
        Topology currentTopology = topology.get();
        for (var batch : Lists.partition(records, currentTopology.getMaxEvents())) {
            batchPermits.acquireUninterruptibly();
            var _ = pipeline.submitBatch(() -> new DecodedRecords(batch, new JsonEventDecoder(currentTopology)))
                    .whenComplete((_, _) -> batchPermits.release());
        }
    }

    private void skipDeletedRecords(TopicPartition partition, long offset) {
        long startOffset =
                requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
        if (offset >= startOffset) {
            throw new KafkaException(
                    "Kafka has truncated %s below the consumed offset %d, so new records would reuse consumed offsets; continue with a new group"
                            .formatted(partition, offset));
        }
        LOGGER.error(
                "Kafka deleted offsets {} to {} of {} before the group had committed them, so they may not be trained",
                offset,
                startOffset - 1,
                partition);
        consumer.seek(partition, startOffset);
    }

    private Map<TopicPartition, OffsetAndMetadata> listSavedOffsets() {
        var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
        pipelines.forEach((partition, pipeline) -> {
            long offset = pipeline.getSavedOffset();
            if (offset > 0) {
                offsets.put(partition, new OffsetAndMetadata(offset));
            }
        });
        return offsets;
    }
}
