package dev.tuvalu.trainer.owner;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.model.learning.GradientAccumulator;
import dev.tuvalu.shard.CapacityReporter;
import dev.tuvalu.shard.SparseState;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.shard.proto.StepOrBuilder;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.eviction.DormantInput;
import dev.tuvalu.table.eviction.DormantLoader;
import dev.tuvalu.table.eviction.RowLimit;
import dev.tuvalu.table.step.EncodedStep;
import dev.tuvalu.table.step.OperationEncoder;
import dev.tuvalu.table.step.StepEncoder;
import dev.tuvalu.trainer.TrainerContext;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter.MeterProvider;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Builds the steps of a sparse shard: one optimizer update per changed row, and the tombstones that are due. */
final class SparseStepBuilder implements StepBuilder {

    private final Cluster cluster;
    private final long maxRowCount;
    private final SparseState state;
    private final Schema schema;
    private final EventLoop loop;
    private final GradientAccumulator accumulator;
    private final StepEncoder encoder;
    private final OperationEncoder operationEncoder;
    private final SkipStepBuilder skips;
    private final DormantLoader loader;
    private final LongSupplier ageProvedNanos;
    private final long maxShardRows;
    private final MeterProvider<Counter> changedRows;
    private final Counter promotedRows;
    private final Counter rowBytes;
    private CompletableFuture<DormantInput> dormantInput = new CompletableFuture<>();

    /** The capacity for which {@link #dormantInput} has the rows to evict. */
    private long preparedRowCapacity;

    SparseStepBuilder(TrainerContext context, int shard, SparseState state, EventLoop loop) {
        this.cluster = context.cluster();
        this.maxRowCount = context.computeBudget().maxStepRows();
        this.state = state;
        this.schema = context.getSchema();
        this.loop = loop;
        this.accumulator = new GradientAccumulator(context.getSchema(), context.modelSettings());
        var tableSettings = TableSettings.fromConfig(context.node().config());
        this.encoder = new StepEncoder(context.getSchema(), tableSettings);
        this.operationEncoder = new OperationEncoder(context.getSchema(), tableSettings);
        this.skips = new SkipStepBuilder(context, state.getTable().getSkipStore());
        this.loader = new DormantLoader(schema, loop.getRandom());
        this.ageProvedNanos = () -> context.proofsByShard().apply(shard).ageProvedNanos();
        this.maxShardRows = tableSettings.getMaxShardRows(schema.shardCount());
        this.changedRows = Counter.builder(CapacityReporter.STEP_ROWS_METER)
                .description("Row changes in the steps that this node built")
                .withRegistry(context.getMetrics());
        this.promotedRows = Counter.builder("tuvalu.step.promoted.rows")
                .description("Dormant rows that this node's steps moved back into memory")
                .register(context.getMetrics());
        this.rowBytes = Counter.builder("tuvalu.step.row")
                .description("Encoded size of the row changes that each replica receives")
                .baseUnit("bytes")
                .register(context.getMetrics());
    }

    @Override
    public void addGradients(ByteString gradients) {
        accumulator.addGradients(gradients);
    }

    @Override
    public boolean isFull() {
        return accumulator.getRowCount() >= maxRowCount
                || accumulator.getSwipes().getPairCount() >= maxRowCount
                || DormantLoader.exceedsReadLimit(state.getTable(), accumulator.getKeys());
    }

    @Override
    public boolean isAtGrowthLimit() {
        return CapacityReporter.isAtGrowthLimit(cluster.getView().getPlacement(), state.getRowCount(), maxShardRows);
    }

    @Override
    public CompletableFuture<?> prepareStep(@Nullable RowOperation operation, Step lastStep) {
        preparedRowCapacity =
                CapacityReporter.getMemoryCapacity(cluster.getView().getPlacement(), lastStep.getOperationState());
        var limit = new RowLimit(state.getRowCount(), maxShardRows, preparedRowCapacity);
        dormantInput = operation == null
                ? loader.loadForTraining(
                        state.getTable(),
                        accumulator.getKeys(),
                        lastStep.getExpiryScan().getClockMillis(),
                        limit)
                : loader.loadForOperation(state.getTable(), operation, limit);
        return dormantInput;
    }

    @Override
    public void buildStep(Step.Builder step) {

        encoder.setActiveRowLimit(
                ShardTable.decodeActiveRowLimit(cluster.getView().getPlacement().getActiveRowLimit()));
        encoder.setRowCapacity(getRowCapacity(step));
        encoder.setMemoryCapacity(getMemoryCapacity());
        // Expiry trails the shard clock by the copy's age, so every event acknowledged within a row's TTL precedes it.
        encoder.resumeExpiry(
                step.getExpiryScan(), Math.ceilDiv(loop.getNanos() - ageProvedNanos.getAsLong(), 1_000_000));
        EncodedStep encoded = encoder.encodeStep(
                state.getTable(), accumulator, dormantInput.resultNow(), step.getClockMillis(), loop.getRandom());
        skips.addSwipes(
                step,
                accumulator.getSwipes(),
                accumulator.listNewUsers(step.getClockMillis()),
                encoder.getExpiryScan(),
                Math.min(maxShardRows, Math.min(getRowCapacity(step), getMemoryCapacity())),
                state.getRowCount(),
                loop.getNanos());
        accumulator.clear();
        setColumns(step.setExpiryScan(encoder.getExpiryScan()), encoded);
        if (step.getOperationState().hasIncompleteRestore()) {
            addEvictedRows(step.getOperationStateBuilder(), encoded);
        }
    }

    @Override
    public boolean buildOperationStep(RowOperation operation, Step.Builder step) {
        if (skips.tryAddPartialRemoval(step, operation)) {
            return false;
        }
        var recorder = new DeletionRecorder(schema, state.getDeletions(), step);
        recorder.recordDeletions(operation, loop.getUnixMillis());
        RowOperation filtered = recorder.skipDeletedRows(operation);
        operationEncoder.setMemoryCapacity(getMemoryCapacity());
        OperationEncoder.Result result = operationEncoder.encodeOperation(
                state.getTable(),
                filtered,
                dormantInput.resultNow(),
                step.getClockMillis(),
                getRowCapacity(step),
                loop.getRandom());
        setColumns(step, result.step());
        if (result.relocatesExpiredRow()) {
            step.setExpiryScan(StepEncoder.grantFullCycle(step.getExpiryScan()));
        }
        countRows("deleted", result.deletedCount());
        loader.finishOperationStep(dormantInput.resultNow(), result.isLast());
        if (result.isLast()) {
            skips.addOperation(step, filtered);
            int skippedCount = RowOperations.countWrittenRows(operation) - RowOperations.countWrittenRows(filtered);
            OperationState.Builder totals = step.getOperationStateBuilder();
            totals.setOmittedRowCount(totals.getOmittedRowCount() + result.omittedCount())
                    .setSkippedRowCount(totals.getSkippedRowCount() + skippedCount);
            addEvictedRows(totals, result.step());
        }
        return result.isLast();
    }

    private static void addEvictedRows(OperationState.Builder totals, EncodedStep encoded) {
        totals.setEvictedRowCount(totals.getEvictedRowCount() + encoded.evictedCount());
    }

    private long getMemoryCapacity() {
        long capacity = cluster.getView().getPlacement().getShardMemoryCapacity();
        return capacity == 0 || state.getTable().getDormantTier() == null ? Long.MAX_VALUE : capacity;
    }

    private long getRowCapacity(StepOrBuilder step) {
        return Math.max(
                preparedRowCapacity,
                CapacityReporter.getMemoryCapacity(cluster.getView().getPlacement(), step.getOperationState()));
    }

    private void setColumns(Step.Builder step, EncodedStep encoded) {
        step.setRows(encoded.rows()).setOptimizer(encoded.optimizer());
        if (encoded.dormant().getSerializedSize() > 0) {
            step.setDormant(encoded.dormant());
            promotedRows.increment(encoded.dormant().getPromotedCount());
        }
        countRows("inserted", encoded.insertedCount());
        countRows("updated", encoded.updatedCount());
        countRows("expired", encoded.expiredCount());
        countRows("evicted", encoded.evictedCount());
        rowBytes.increment(encoded.rows().size());
    }

    private void countRows(String change, int rowCount) {
        changedRows.withTag("change", change).increment(rowCount);
    }
}
