package dev.tuvalu.trainer.owner;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.cluster.Cluster;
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
import java.util.random.RandomGenerator;

/** Builds the steps of a sparse shard: one optimizer update per changed row, and the tombstones that are due. */
final class SparseStepBuilder implements StepBuilder {

    private final Cluster cluster;
    private final long maxRowCount;
    private final SparseState state;
    private final RandomGenerator random;
    private final GradientAccumulator accumulator;
    private final StepEncoder encoder;
    private final OperationEncoder operationEncoder;
    private final MeterProvider<Counter> changedRows;
    private final Counter rowBytes;

    SparseStepBuilder(TrainerContext context, SparseState state, RandomGenerator random) {
        this.cluster = context.cluster();
        this.maxRowCount = context.computeBudget().maxStepRows();
        this.state = state;
        this.random = random;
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
        encoder.setRowCapacity(getRowCapacity());
        EncodedStep encoded = encoder.encodeStep(state.table(), accumulator, step.getClockMillis(), random);
        accumulator.clear();
        setColumns(step, encoded);
    }

    @Override
    public boolean buildOperationStep(RowOperation operation, Step.Builder step) {
        OperationEncoder.Result result = operationEncoder.encodeOperation(
                state.table(), operation, step.getClockMillis(), getRowCapacity(), random);
        setColumns(step, result.step());
        countRows("deleted", result.deletedCount());
        return result.isLast();
    }

    private long getRowCapacity() {
        return CapacityReporter.getMemoryCapacity(cluster.getView().getPlacement());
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
