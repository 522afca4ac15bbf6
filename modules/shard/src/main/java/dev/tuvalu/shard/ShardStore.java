package dev.tuvalu.shard;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DigestRequest;
import dev.tuvalu.api.v1.DigestResponse;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopBalancer;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.dormant.DormantDisk;
import dev.tuvalu.table.memory.TableMemory;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The copies that one node holds, by shard number. Changed on the control loop and read from any thread. */
public final class ShardStore {
    private static final Duration DIGEST_TIMEOUT = Duration.ofSeconds(60);

    /** Each change of the reported shard size causes a new placement, so it is rounded up. */
    private static final int SIZE_STEPS_PER_DOUBLING = 32;

    private final NodeContext context;
    private final ShardStateFactory stateFactory;
    private final long windowBytesPerShard;
    private final long denseWindowBytes;
    private final MemoryGuard.NodeBudget budget;
    private final AtomicReferenceArray<ShardCopy> copies;

    /** Creates a store whose copies keep optimizer state (a trainer's) or do not (a replica's). */
    public ShardStore(NodeContext context, TableMemory memory, boolean hasOptimizerState) {
        this(context, memory, hasOptimizerState, ShardTable.ALL_ROWS);
    }

    /** Creates a store whose tables keep only the first {@code activeRowLimit} rows of each segment. */
    public ShardStore(NodeContext context, TableMemory memory, boolean hasOptimizerState, int activeRowLimit) {
        Schema schema = context.schema();
        var settings = ShardSettings.fromConfig(context.config());
        var modelSettings = ModelSettings.fromConfig(context.config());
        var tableSettings = TableSettings.fromConfig(context.config());
        var layout = tableSettings.createLayout(schema, hasOptimizerState);
        this.context = context;
        this.stateFactory = new ShardStateFactory(
                schema.getDenseShard(),
                layout,
                activeRowLimit,
                memory,
                encoded -> DenseNetwork.decode(schema, modelSettings, encoded));
        this.windowBytesPerShard = Math.max(1, settings.windowBytes() / schema.shardCount());
        // The dense window comes on top of the setting, and would double it in a cluster of one shard.
        this.denseWindowBytes = Math.clamp(settings.windowBytes() / 8, 1, windowBytesPerShard);
        this.budget = new MemoryGuard.NodeBudget(memory, tableSettings.maxMemoryBytes(), this::sumFollowerBytes);
        this.copies = new AtomicReferenceArray<>(schema.shardCount() + 1);
        memory.getDisk()
                .ifPresent(disk -> DiskMeters.registerMeters(context.metrics(), disk, memory, this::countDormantRows));
        Gauge.builder("tuvalu.table.memory.limit", budget::limitBytes)
                .description("The value of table.max_memory, or the one derived from the machine")
                .baseUnit("bytes")
                .register(context.metrics());
        Gauge.builder("tuvalu.table.huge.page", memory, TableMemory::getHugePageBytes)
                .description("Table memory that the kernel has confirmed to be in huge pages")
                .baseUnit("bytes")
                .register(context.metrics());
        Gauge.builder("tuvalu.table.rows", this, ShardStore::countRows)
                .description("Rows in this node's complete shard copies")
                .register(context.metrics());
        Gauge.builder("tuvalu.table.memory", memory, TableMemory::getUsedBytes)
                .description("Off-heap memory in use by this node's tables")
                .baseUnit("bytes")
                .register(context.metrics());
    }

    public boolean hasOptimizerState() {
        return stateFactory.hasOptimizerState();
    }

    /** Adds an unset copy on the least used shard loop. */
    public ShardCopy addCopy(int shard) {
        EventLoop loop = LoopBalancer.selectLoop(
                context.getShardLoops(), streamCopies().map(ShardCopy::getLoop).toList());
        long windowBytes = shard == context.schema().getDenseShard() ? denseWindowBytes : windowBytesPerShard;
        var copy = new ShardCopy(shard, loop, stateFactory, windowBytes, budget);
        copies.set(shard, copy);
        return copy;
    }

    /** Makes the copy unreachable for new requests. The caller stops its writers, then discards its state. */
    public void removeCopy(int shard) {
        ShardCopy removed = copies.getAndSet(shard, null);
        if (removed != null) {
            removed.getLoop().execute(removed::cancelWaiters);
        }
    }

    public @Nullable ShardCopy findCopy(int shard) {
        return shard >= 0 && shard < copies.length() ? copies.get(shard) : null;
    }

    public @Nullable ShardReadView findReadView(int shard) {
        ShardCopy copy = copies.get(shard);
        return copy == null ? null : copy.getReadView();
    }

    public List<Integer> listCompleteShards() {
        return streamCopies()
                .filter(ShardCopy::isComplete)
                .map(ShardCopy::getShard)
                .toList();
    }

    /** Returns {@code report} with the sizes by which the controller keeps each node within its memory. */
    public NodeReport addMemoryReport(NodeReport report) {
        return report.toBuilder()
                .setMaxTableBytes(budget.limitBytes())
                .setMaxDiskBytes(
                        budget.memory().getDisk().map(DormantDisk::getMaxBytes).orElse(0L))
                .setShardRowCount(findMaxRowCount())
                .setHasDormantRows(countDormantRows() > 0)
                .setReplicaShardBytes(findMaxShardBytes(ShardTable::getReplicaSizeBytes))
                .setTrainerRowBytes(
                        stateFactory.hasOptimizerState() ? findMaxShardBytes(ShardTable::getRowMemoryBytes) : 0)
                .setTrainerShardBytes(
                        stateFactory.hasOptimizerState() ? findMaxShardBytes(ShardTable::getSizeBytes) : 0)
                .build();
    }

    /** Returns the status of every copy; {@code completeStatus} adds the fields that depend on the node's role. */
    public StatusResponse.Builder buildStatus(BiConsumer<Integer, ShardStatus.Builder> completeStatus) {
        var status = StatusResponse.newBuilder()
                .setTableBytes(stateFactory.memory().getUsedBytes())
                .setMaxTableBytes(budget.limitBytes());
        streamCopies().forEach(copy -> {
            var shardStatus = ShardStatus.newBuilder()
                    .setShard(copy.getShard())
                    .setError(copy.getMemoryGuard().getError());
            ShardReadView readView = copy.getReadView();
            if (readView != null) {
                shardStatus
                        .setVersion(readView.version())
                        .setRowCount(readView.rowCount())
                        .setDormantRowCount(
                                readView.table() == null ? 0 : readView.table().getDormantRowCount())
                        .setRestoreIncomplete(readView.hasIncompleteRestore())
                        .addAllEventCounts(readView.eventCounts())
                        .setLagMs(TimeUnit.NANOSECONDS.toMillis(context.getNanos() - readView.publishedNanos()));
            }
            completeStatus.accept(copy.getShard(), shardStatus);
            if (copy.getShard() == stateFactory.denseShard()) {
                status.setDense(shardStatus);
            } else {
                if (copy.getActiveRowLimit() != ShardTable.ALL_ROWS) {
                    shardStatus.setActiveRowLimit(copy.getActiveRowLimit());
                }
                status.addShards(shardStatus);
            }
        });
        return status;
    }

    /** The caller may complete the result, which ends the job. */
    public CompletableFuture<DigestResponse> getDigest(DigestRequest request) {
        return runOnCopy(request.getShard(), (copy, result) -> {
            int activeRowLimit = ShardTable.decodeActiveRowLimit(request.getActiveRowLimit());
            var job = new DigestJob(request.getStartVersion(), copy.hasOptimizerState(), activeRowLimit, result);
            if (!copy.isComplete()) {
                job.fail("the copy is loading");
            } else if (!copy.coversRows(activeRowLimit)) {
                job.fail("the copy has only the rows within active_row_limit=" + copy.getActiveRowLimit());
            } else if (copy.getVersion() >= request.getStartVersion()) {
                job.fail("the copy is already at version " + copy.getVersion());
            } else {
                copy.addDigestJob(job);
                EventLoop.Timer timer = copy.getLoop()
                        .schedule(DIGEST_TIMEOUT, () -> job.fail("timeout at version " + copy.getVersion()));
                var _ = result.whenComplete((_, _) -> timer.cancel());
            }
        });
    }

    /** Runs {@code operation} on the loop of the shard's copy; fails with {@code UNAVAILABLE} when there is none. */
    public <T> CompletableFuture<T> runOnCopy(int shard, BiConsumer<ShardCopy, CompletableFuture<T>> operation) {
        ShardCopy copy = findCopy(shard);
        if (copy == null) {
            return failedFuture(new TuvaluException(
                    ErrorCode.UNAVAILABLE, "Node %s does not hold shard %d".formatted(context.name(), shard)));
        }
        var result = new CompletableFuture<T>();
        copy.getLoop().execute(() -> operation.accept(copy, result));
        return result;
    }

    /** Returns the row count of the largest complete copy. */
    long findMaxRowCount() {
        return streamSnapshots().mapToLong(ShardReadView::rowCount).max().orElse(0);
    }

    private long findMaxShardBytes(ToLongFunction<ShardTable> getSizeBytes) {
        long sizeBytes = streamSnapshots()
                .map(ShardReadView::table)
                .filter(Objects::nonNull)
                .mapToLong(getSizeBytes)
                .max()
                .orElse(0);
        long unitBytes = Math.max(1, Long.highestOneBit(sizeBytes) / SIZE_STEPS_PER_DOUBLING);
        return Math.ceilDiv(sizeBytes, unitBytes) * unitBytes;
    }

    private long sumFollowerBytes() {
        return streamCopies()
                .mapToLong(copy -> copy.getMemoryGuard().getFollowerBytes())
                .sum();
    }

    private long countDormantRows() {
        return streamSnapshots()
                .map(ShardReadView::table)
                .filter(Objects::nonNull)
                .mapToLong(ShardTable::getDormantRowCount)
                .sum();
    }

    private long countRows() {
        return streamSnapshots().mapToLong(ShardReadView::rowCount).sum();
    }

    private Stream<ShardReadView> streamSnapshots() {
        return streamCopies().map(ShardCopy::getReadView).filter(Objects::nonNull);
    }

    private Stream<ShardCopy> streamCopies() {
        return IntStream.range(0, copies.length()).mapToObj(copies::get).filter(Objects::nonNull);
    }
}
