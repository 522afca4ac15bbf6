package dev.tuvalu.snapshot.rollback;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import com.sun.management.OperatingSystemMXBean;
import com.typesafe.config.Config;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DenseModel;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.RestoreRowsRequest;
import dev.tuvalu.api.v1.RowKeys;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowOperation.RestorePhase;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.TimeRange;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.dataset.Progress;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.snapshot.ShardTasks;
import dev.tuvalu.snapshot.ShardWriter;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.TableSettings;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One rollback. To the cluster it is a restore, whose beginning pauses the training.
 *
 * <ol>
 *   <li>It finds each shard's <em>base</em>, the last step without an undone event, and copies all that it needs. Nothing has changed yet.
 *   <li>It begins, and each shard pauses at some step. Events are still logged.
 *   <li>It writes the rows that differ between those two steps, and the dense network of the base.
 *   <li>It resumes the training, and logs copies of the good events between the two steps.
 *   <li>It finishes.
 * </ol>
 *
 * <p>Each event therefore reaches a shard in exactly one way: in its base, as a copy, or as an original after the pause. A repetition
 * starts from the same bases and ignores the earlier copies, so it does not depend on where its predecessor failed.
 */
public final class ModelRollback {
    /** Half of the command's heap. */
    private static final long SEGMENT_HEAP_BYTES = 256 << 20;

    private static final int COPIES_PER_SEGMENT = 8;
    private static final int MEMORY_DIVISOR = 8;

    /** The owners end a pause after five such intervals. */
    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(3);

    /** {@code allowIncomplete} accepts a base at which an earlier rollback was incomplete. */
    public record Options(Instant to, Instant resumeAt, boolean allowIncomplete) {}

    /** {@code rowCount} counts the rows that were written or removed. */
    public record Result(long rowCount, long retrainedEventCount) {}

    private final ClusterHistory cluster;
    private final Options options;
    private final TimeRange range;
    private final long rollbackId;
    private final int shardCount;
    private final int partitionCount;
    private final LoggedDeletions deletions;
    private final List<RetainedShard> shards;
    private final List<ShardWriter> writers;
    private final List<ShardRewinder> rewinders = new ArrayList<>();
    private final Step[] baseSteps;
    private final Step[] pausedSteps;
    private DenseModel denseModel = DenseModel.getDefaultInstance();
    private int threadCount = 1;

    public ModelRollback(ClusterHistory cluster, Options options, RandomGenerator random) {
        checkArgument(
                options.to().isBefore(options.resumeAt()),
                "--to is %s; expected a time before --resume-at, which is %s",
                options.to(),
                options.resumeAt());
        this.cluster = cluster;
        this.options = options;
        this.range = TimeRange.newBuilder()
                .setStartUnixMs(options.to().toEpochMilli())
                .setEndUnixMs(options.resumeAt().toEpochMilli())
                .build();
        this.rollbackId = random.nextLong(1, Long.MAX_VALUE);
        this.shardCount = cluster.getTopology().getShardCount();
        this.partitionCount = cluster.getTopology().getPartitionLeadersCount();
        this.deletions = new LoggedDeletions(partitionCount, random.nextLong());
        this.shards = IntStream.rangeClosed(0, shardCount)
                .mapToObj(shard -> new RetainedShard(cluster, shard))
                .toList();
        this.writers = IntStream.rangeClosed(0, shardCount)
                .mapToObj(shard -> new ShardWriter(cluster, shard, rollbackId))
                .toList();
        this.baseSteps = new Step[shardCount + 1];
        this.pausedSteps = new Step[shardCount + 1];
    }

    /** The message of a failure says whether the model has changed. */
    public Result rollBackModel() throws IOException {
        try (var closer = Closer.create()) {
            RetainedEvents events;
            try {
                events = copyHistory(closer);
            } catch (TuvaluException | IllegalArgumentException | IOException error) {
                boolean isExpired =
                        error instanceof TuvaluException failure && failure.getCode() == ErrorCode.DATA_LOSS;
                throw new IOException(
                        (isExpired
                                        ? "The state of %s is no longer retained: it is older than log.retention or a repair, or the disks needed the space. Choose a later --to, or restore a snapshot"
                                                .formatted(options.to())
                                        : error.getMessage())
                                + ". The model is unchanged",
                        error);
            }
            try {
                long rowCount = rewindModel(events);
                long eventCount = new EventRetrainer(
                                cluster, rollbackId, events, deletions, List.of(baseSteps), List.of(pausedSteps))
                        .retrainEvents();
                finishRollback();
                return new Result(rowCount, eventCount);
            } catch (TuvaluException | IllegalArgumentException | IOException error) {
                throw new IOException(
                        "%s. The rollback is incomplete; repeat it with --to %s --resume-at %s"
                                .formatted(error.getMessage(), options.to(), options.resumeAt()),
                        error);
            }
        }
    }

    private RetainedEvents copyHistory(Closer closer) throws IOException {
        Token firstBarrier = Token.parse(cluster.createBarrier(), "token");
        ShardTasks.runForEachShard(
                partitionCount,
                cluster.getMaxThreadCount(),
                partition -> RetainedEvents.waitUntilTime(
                        cluster, partition, firstBarrier.getOffset(partition), options.resumeAt()));
        Token barrier = Token.parse(cluster.createBarrier(), "token");
        var endOffsets = new long[partitionCount];
        ShardTasks.runForEachShard(
                partitionCount,
                cluster.getMaxThreadCount(),
                partition -> endOffsets[partition] = RetainedEvents.findOffset(
                        cluster, partition, range.getStartUnixMs(), barrier.getOffset(partition)));
        var rowCounts = new long[shardCount + 1];
        ShardTasks.runForEachShard(shardCount + 1, cluster.getMaxThreadCount(), shard -> {
            SnapshotPart head = readHead(shard);
            rowCounts[shard] = head.getLifecycle().getRowCount();
            baseSteps[shard] = shards.get(shard).findLastStep(endOffsets, head.getVersion());
            checkComplete(baseSteps[shard].getOperationState());
        });
        denseModel = shards.getLast().readDenseModel(baseSteps[shardCount].getVersion());

        var startOffsets = new long[partitionCount];
        Arrays.setAll(
                startOffsets,
                partition -> Arrays.stream(baseSteps)
                        .mapToLong(step -> step.getWatermarks(partition))
                        .min()
                        .orElseThrow());
        var events = new RetainedEvents(cluster, rollbackId, range, deletions, startOffsets, closer);
        events.copyEntries(barrier::getOffset);
        copyShards(Arrays.stream(rowCounts).max().orElseThrow(), closer);
        // What has been logged meanwhile would lengthen the pause.
        events.copyEntries(Token.parse(cluster.createBarrier(), "token")::getOffset);
        return events;
    }

    private void checkComplete(OperationState state) {
        checkArgument(
                !state.hasIncompleteRestore() || state.getIncompleteRestore().getIsRollback(),
                "A restore was incomplete at %s. Choose a time after its end, or restore a snapshot",
                options.to());
        checkArgument(
                !state.hasIncompleteRestore() || options.allowIncomplete(),
                "Another rollback was incomplete at %s. Choose its own --to or a time after its end, or accept that state with --allow-incomplete",
                options.to());
    }

    private void copyShards(long maxRowCount, Closer closer) throws IOException {
        Config config = cluster.readModelConfig();
        TableLayout layout = TableSettings.fromConfig(config).createLayout(Schema.fromConfig(config), true);
        long segmentBytes = maxRowCount * layout.getRowBytes() / layout.segmentCount();
        threadCount = Math.clamp(
                SEGMENT_HEAP_BYTES / (COPIES_PER_SEGMENT * segmentBytes + 1),
                1,
                Math.min(cluster.getMaxThreadCount(), shardCount));
        for (int shard = 0; shard < shardCount; shard++) {
            rewinders.add(closer.register(new ShardRewinder(shards.get(shard), layout, baseSteps[shard])));
        }
        try (var progress = Progress.createLoggedProgress("Copying", shardCount, " shards", 1)) {
            ShardTasks.runForEachShard(shardCount, threadCount, shard -> {
                rewinders.get(shard).copyCheckpoint();
                rewinders.get(shard).copySteps(readHead(shard).getVersion());
                progress.addCount(1);
            });
        }
    }

    private long rewindModel(RetainedEvents events) throws IOException {
        var rowCount = new LongAdder();
        sendPhase(RowOperation.newBuilder().setRestorePhase(RestorePhase.RESTORE_PHASE_BEGIN));
        Runnable stopRenewals = startRenewals();
        try (var progress = Progress.createLoggedProgress("Rewinding", shardCount, " shards", 1)) {
            cluster.waitUntilVisible();
            sendToOwners(RowOperation.getDefaultInstance());
            ShardTasks.runForEachShard(
                    shardCount + 1,
                    cluster.getMaxThreadCount(),
                    shard -> pausedSteps[shard] =
                            shards.get(shard).readStep(writers.get(shard).waitUntilCommitted()));
            events.copyEntries(this::findPausedEnd);
            writers.getLast()
                    .sendOperation(
                            RowOperation.newBuilder().setDenseModel(denseModel).build());
            long memoryBytes = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                            .getTotalMemorySize()
                    / MEMORY_DIVISOR
                    / threadCount;
            ShardTasks.runForEachShard(shardCount, threadCount, shard -> {
                try (ShardRewinder rewinder = rewinders.get(shard)) {
                    rowCount.add(rewinder.rewindRows(pausedSteps[shard], deletions, memoryBytes, writers.get(shard)));
                }
                progress.addCount(1);
            });
            writers.forEach(ShardWriter::waitUntilCommitted);
            sendToOwners(RowOperation.newBuilder().setResumesTraining(true).build());
        } finally {
            stopRenewals.run();
        }
        return rowCount.sum();
    }

    /** A renewal repeats each shard's first operation, which is empty. */
    private Runnable startRenewals() {
        var request = RestoreRowsRequest.newBuilder()
                .setOperation(RowOperation.newBuilder().setRestoreId(rollbackId).setRestoreSequence(1));
        return cluster.repeatRestoreRows(
                IntStream.rangeClosed(0, shardCount)
                        .mapToObj(shard -> request.setShard(shard).build())
                        .toList(),
                RENEWAL_INTERVAL);
    }

    /** Returns the offset after the last entry of which a paused shard has an event. */
    private long findPausedEnd(int partition) {
        return Arrays.stream(pausedSteps)
                .map(step -> LogPosition.readWatermark(step, partition))
                .mapToLong(position -> position.offset() + Math.min(1, position.eventIndex()))
                .max()
                .orElseThrow();
    }

    private void finishRollback() throws IOException {
        RowKeys substituteKeys = deletions.listSubstituteKeys();
        if (substituteKeys.getIdsCount() > 0) {
            cluster.sendOperation(
                    RowOperation.newBuilder().setDeletedKeys(substituteKeys).build());
        }
        sendPhase(RowOperation.newBuilder()
                .setRestorePhase(RestorePhase.RESTORE_PHASE_FINISH)
                .addAllFinalSequences(Lists.transform(writers, ShardWriter::getLastSequence)));
        cluster.waitUntilVisible();
        ShardWriter.readOwnLifecycle(writers).checkNoIncompleteRestore();
        cluster.waitForVerdict(
                "the verdict reports the rollback's finish",
                () -> !cluster.reportsIncompleteRestore()
                        || readHead(shardCount)
                                        .getLifecycle()
                                        .getOperationState()
                                        .getRestoreId()
                                != rollbackId);
    }

    private void sendPhase(RowOperation.Builder operation) {
        cluster.sendOperation(
                operation.setRestoreId(rollbackId).setRollback(range).build());
    }

    private void sendToOwners(RowOperation operation) {
        writers.forEach(writer -> writer.sendOperation(operation));
        writers.forEach(ShardWriter::waitUntilCommitted);
    }

    private SnapshotPart readHead(int shard) {
        return cluster.readPart(SnapshotPartRequest.newBuilder()
                .setShard(shard)
                .setLifecycleOnly(true)
                .build());
    }
}
