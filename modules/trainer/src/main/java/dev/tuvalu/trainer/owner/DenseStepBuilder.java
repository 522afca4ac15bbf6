package dev.tuvalu.trainer.owner;

import static java.util.Objects.requireNonNullElseGet;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.DenseModel;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.dense.DenseOptimizer;
import dev.tuvalu.model.dense.LabelTotals;
import dev.tuvalu.shard.DenseState;
import dev.tuvalu.shard.proto.DenseTrainingState;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.trainer.TrainerContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the steps of the dense shard, each of which has a whole network or none. */
final class DenseStepBuilder implements StepBuilder {
    private static final int MAX_GRADIENTS = 1024;

    private final TrainerContext context;
    private final DenseState state;
    private final DenseOptimizer optimizer;
    private final List<ByteString> gradients = new ArrayList<>();

    /** The result of the deferred gradients, with the total event count. Nothing but the next network's step uses it. */
    private DenseOptimizer.@Nullable Result uncommitted;

    DenseStepBuilder(TrainerContext context, DenseState state) {
        this.context = context;
        this.state = state;
        this.optimizer = new DenseOptimizer(context.getSchema(), context.modelSettings());
    }

    @Override
    public void addGradients(ByteString gradient) {
        gradients.add(gradient);
    }

    @Override
    public boolean isFull() {
        return gradients.size() >= MAX_GRADIENTS;
    }

    /** One update per step, as without deferral, learns faster than one update of their sum; see journal/periodic-dense-network.md. */
    @Override
    public void buildDeferringStep(Step.Builder step) {
        uncommitted = applyGradients();
    }

    @Override
    public void buildStep(Step.Builder step) {
        if (state.getNetwork() == null || uncommitted != null || !gradients.isEmpty()) {
            DenseOptimizer.Result result = applyGradients();
            uncommitted = null;
            setColumns(step, result.network().encode(), result.state(), result.eventCount());
        }
    }

    @Override
    public boolean buildOperationStep(RowOperation operation, Step.Builder step) {
        if (operation.hasDenseModel()) {
            DenseModel model = operation.getDenseModel();
            setColumns(step, model.getNetwork(), model.getOptimizerState(), model.getEventCount());
        }
        return true;
    }

    private DenseOptimizer.Result applyGradients() {
        DenseOptimizer.Result previous = requireNonNullElseGet(uncommitted, this::readCommitted);
        boolean hasTotals = context.cluster().getView().getClusterVersion() >= LabelTotals.MIN_CLUSTER_VERSION;
        DenseNetwork network =
                hasTotals && !gradients.isEmpty() ? previous.network().withLabelTotals() : previous.network();
        DenseOptimizer.Result next = optimizer.applyGradients(network, previous.state(), gradients);
        gradients.clear();
        return new DenseOptimizer.Result(next.network(), next.state(), previous.eventCount() + next.eventCount());
    }

    private DenseOptimizer.Result readCommitted() {
        DenseTrainingState trainingState = state.getTrainingState();
        return new DenseOptimizer.Result(
                requireNonNullElseGet(
                        state.getNetwork(),
                        () -> DenseNetwork.createInitial(context.getSchema(), context.modelSettings())),
                trainingState.getOptimizerState(),
                trainingState.getEventCount());
    }

    private static void setColumns(Step.Builder step, ByteString network, ByteString optimizerState, long eventCount) {
        var trainingState = DenseTrainingState.newBuilder()
                .setOptimizerState(optimizerState)
                .setEventCount(eventCount);
        step.setRows(network).setOptimizer(trainingState.build().toByteString());
    }
}
