package dev.tuvalu.snapshot.rollback;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.AppendEventsRequest;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.data.StoredBatchMerger;
import dev.tuvalu.core.proto.Retraining;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.dataset.Progress;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.snapshot.ShardTasks;
import dev.tuvalu.snapshot.rollback.RetainedEvents.CopiedEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Logs copies of the good events between each shard's base and its pause. The shards' watermarks differ at both, so a copy near either
 * end omits the shards that get its events in another way.
 */
final class EventRetrainer {
    private static final int TARGET_BATCH_IDS = 1 << 15;

    /** By partition. New events wait behind the untrained copies. */
    private static final int MAX_UNTRAINED_BATCHES = 4;

    private record EventRange(StoredBatch batch, int fromIndex, int toIndex, Token predecessors) {}

    private final ClusterHistory cluster;
    private final Schema schema;
    private final long rollbackId;
    private final RetainedEvents events;
    private final LoggedDeletions deletions;
    private final List<Step> baseSteps;
    private final List<Step> pausedSteps;
    private final LongAdder eventCount = new LongAdder();

    /** The lists have one step per shard. */
    EventRetrainer(
            ClusterHistory cluster,
            long rollbackId,
            RetainedEvents events,
            LoggedDeletions deletions,
            List<Step> baseSteps,
            List<Step> pausedSteps) {
        this.cluster = cluster;
        this.schema = Schema.fromConfig(cluster.readModelConfig());
        this.rollbackId = rollbackId;
        this.events = events;
        this.deletions = deletions;
        this.baseSteps = baseSteps;
        this.pausedSteps = pausedSteps;
    }

    /** Returns the number of events, once all are acknowledged. */
    long retrainEvents() throws IOException {
        try (var progress = Progress.createLoggedProgress("Retraining", 0, "k events", 1000)) {
            ShardTasks.runForEachShard(
                    schema.partitionCount(),
                    cluster.getMaxThreadCount(),
                    partition -> new PartitionSender(partition, progress).sendEntries());
        }
        return eventCount.sum();
    }

    /** Merges one partition's consecutive events that omit the same shards. */
    private final class PartitionSender {
        private final int partition;
        private final Progress progress;
        private final List<LogPosition> startPositions;
        private final List<LogPosition> endPositions;
        private final NavigableSet<LogPosition> boundaries = new TreeSet<>();
        private final List<EventRange> pendingRanges = new ArrayList<>();
        private final Deque<String> untrainedTokens = new ArrayDeque<>();
        private List<Integer> omittedShards = List.of();
        private LogPosition nextBoundary = LogPosition.fromOffset(0);
        private long pendingIdCount;
        private long batchCount;
        private String observedToken = "";

        PartitionSender(int partition, Progress progress) {
            this.partition = partition;
            this.progress = progress;
            startPositions = Lists.transform(baseSteps, step -> LogPosition.readWatermark(step, partition));
            endPositions = Lists.transform(pausedSteps, step -> LogPosition.readWatermark(step, partition));
            boundaries.addAll(startPositions);
            boundaries.addAll(endPositions);
        }

        void sendEntries() throws IOException {
            for (CopiedEntry entry : events.listGoodEntries(partition)) {
                int firstIndex = 0;
                for (StoredBatch batch : events.readBatches(partition, entry)) {
                    if (!batch.hasRetraining()) {
                        addBatch(batch, new LogPosition(entry.offset(), firstIndex), entry.predecessors());
                    }
                    firstIndex += batch.getLabels().size();
                }
            }
            sendPendingRanges();
        }

        private void addBatch(StoredBatch batch, LogPosition start, Token predecessors) throws IOException {
            int size = batch.getLabels().size();
            for (int fromIndex = 0; fromIndex < size; ) {
                var position = new LogPosition(start.offset(), start.eventIndex() + fromIndex);
                if (!nextBoundary.isAfter(position)) {
                    sendPendingRanges();
                    crossBoundary(position);
                }
                int toIndex = nextBoundary.offset() == start.offset()
                        ? Math.min(size, nextBoundary.eventIndex() - start.eventIndex())
                        : size;
                if (omittedShards.size() < baseSteps.size()) {
                    // A batch that is as large as ingest accepts must stay alone.
                    long idCount = (long) size + batch.getIds().size() / Long.BYTES;
                    if (pendingIdCount + idCount > TARGET_BATCH_IDS) {
                        sendPendingRanges();
                    }
                    pendingRanges.add(new EventRange(batch, fromIndex, toIndex, predecessors));
                    pendingIdCount += idCount;
                }
                fromIndex = toIndex;
            }
        }

        private void crossBoundary(LogPosition position) {
            nextBoundary = requireNonNullElse(boundaries.higher(position), LogPosition.fromOffset(Long.MAX_VALUE));
            omittedShards = IntStream.range(0, baseSteps.size())
                    .filter(shard -> startPositions.get(shard).isAfter(position)
                            || !endPositions.get(shard).isAfter(position))
                    .boxed()
                    .toList();
        }

        /** The leader refuses a copy if one of its IDs may have a deletion that this rollback has not read. */
        private void sendPendingRanges() throws IOException {
            if (pendingRanges.isEmpty()) {
                return;
            }
            if (observedToken.isEmpty()) {
                observedToken = events.observeDeletions(observedToken);
            }
            TokenResponse response = appendCopy();
            while (response.getFenced()) {
                observedToken = events.observeDeletions(observedToken);
                response = appendCopy();
            }
            int count = pendingRanges.stream()
                    .mapToInt(range -> range.toIndex() - range.fromIndex())
                    .sum();
            eventCount.add(count);
            progress.addCount(count);
            pendingRanges.clear();
            pendingIdCount = 0;
            batchCount++;
            untrainedTokens.add(response.getToken());
            if (untrainedTokens.size() > MAX_UNTRAINED_BATCHES) {
                cluster.readLifecycle(schema.getDenseShard(), untrainedTokens.remove(), 0);
            }
        }

        private TokenResponse appendCopy() {
            var merger = new StoredBatchMerger(schema, schema);
            for (EventRange range : pendingRanges) {
                merger.addEvents(
                        deletions.substituteIds(schema, range.batch(), range.predecessors()),
                        range.fromIndex(),
                        range.toIndex());
            }
            ByteBuffer fingerprint = ByteBuffer.wrap(Hashing.sha256()
                    .newHasher()
                    .putLong(rollbackId)
                    .putInt(partition)
                    .putLong(batchCount)
                    .hash()
                    .asBytes());
            StoredBatch copy = merger.takeBatch().toBuilder()
                    .setFingerprintHigh(fingerprint.getLong())
                    .setFingerprintLow(fingerprint.getLong())
                    .setRetraining(Retraining.newBuilder().addAllOmittedShards(omittedShards))
                    .build();
            return cluster.appendEvents(AppendEventsRequest.newBuilder()
                    .setBatch(copy.toByteString())
                    .setObservedToken(observedToken)
                    .build());
        }
    }
}
