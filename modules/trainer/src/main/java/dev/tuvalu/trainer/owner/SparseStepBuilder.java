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
import dev.tuvalu.table.EncodedStep;
import dev.tuvalu.table.OperationEncoder;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.StepEncoder;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.trainer.TrainerContext;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter.MeterProvider;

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
    private final MeterProvider<Counter> changedRows;
    private final Counter rowBytes;

    SparseStepBuilder(TrainerContext context, SparseState state, EventLoop loop) {
        this.cluster = context.cluster();
        this.maxRowCount = context.computeBudget().maxStepRows();
        this.state = state;
        this.schema = context.getSchema();
        this.loop = loop;
        this.accumulator = new GradientAccumulator(context.getSchema(), context.modelSettings());
        var tableSettings = TableSettings.fromConfig(context.node().config());
        this.encoder = new StepEncoder(context.getSchema(), tableSettings);
        this.operationEncoder = new OperationEncoder(context.getSchema(), tableSettings);
        this.changedRows = Counter.builder(CapacityReporter.STEP_ROWS_METER)
                .description("Row changes in the steps that this node built")
                .withRegistry(context.getMetrics());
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
        return accumulator.getRowCount() >= maxRowCount;
    }

    @Override
    public void buildStep(Step.Builder step) {

        encoder.setActiveRowLimit(
                ShardTable.decodeActiveRowLimit(cluster.getView().getPlacement().getActiveRowLimit()));
        encoder.setRowCapacity(getRowCapacity(step));
        EncodedStep encoded =
                encoder.encodeStep(state.getTable(), accumulator, step.getClockMillis(), loop.getRandom());
        accumulator.clear();
        setColumns(step, encoded);
        if (step.getOperationState().hasIncompleteRestore()) {
            addEvictedRows(step.getOperationStateBuilder(), encoded);
        }
    }

    @Override
    public boolean buildOperationStep(RowOperation operation, Step.Builder step) {
        var recorder = new DeletionRecorder(schema, state.getDeletions(), step);
        recorder.recordDeletions(operation, loop.getUnixMillis());
        RowOperation filtered = recorder.skipDeletedRows(operation);
        OperationEncoder.Result result = operationEncoder.encodeOperation(
                state.getTable(), filtered, step.getClockMillis(), getRowCapacity(step), loop.getRandom());
        setColumns(step, result.step());
        countRows("deleted", result.deletedCount());
        if (result.isLast()) {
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

    private long getRowCapacity(Step.Builder step) {
        return CapacityReporter.getMemoryCapacity(cluster.getView().getPlacement(), step.getOperationState());
    }

    private void setColumns(Step.Builder step, EncodedStep encoded) {
        step.setRows(encoded.rows()).setOptimizer(encoded.optimizer());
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
