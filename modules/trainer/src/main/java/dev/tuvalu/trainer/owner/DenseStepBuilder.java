package dev.tuvalu.trainer.owner;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.DenseModel;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.dense.DenseOptimizer;
import dev.tuvalu.shard.DenseState;
import dev.tuvalu.shard.proto.DenseTrainingState;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.trainer.TrainerContext;
import java.util.ArrayList;
import java.util.List;

/** Builds the steps of the dense shard, each of which has a whole network or none. */
final class DenseStepBuilder implements StepBuilder {
    private static final int MAX_GRADIENTS = 1024;

    private final TrainerContext context;
    private final DenseState state;
    private final DenseOptimizer optimizer;
    private final List<ByteString> gradients = new ArrayList<>();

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

    @Override
    public void buildStep(Step.Builder step) {
        DenseNetwork network = state.getNetwork();
        if (network == null) {
            network = DenseNetwork.createInitial(context.getSchema(), context.modelSettings());
        } else if (gradients.isEmpty()) {
            return;
        }
        DenseTrainingState previous = state.getTrainingState();
        DenseOptimizer.Result result = optimizer.applyGradients(network, previous.getOptimizerState(), gradients);
        gradients.clear();
        setColumns(step, result.network().encode(), result.state(), previous.getEventCount() + result.eventCount());
    }

    @Override
    public boolean buildOperationStep(RowOperation operation, Step.Builder step) {
        if (operation.hasDenseModel()) {
            DenseModel model = operation.getDenseModel();
            setColumns(step, model.getNetwork(), model.getOptimizerState(), model.getEventCount());
        }
        return true;
    }

    private static void setColumns(Step.Builder step, ByteString network, ByteString optimizerState, long eventCount) {
        var trainingState = DenseTrainingState.newBuilder()
                .setOptimizerState(optimizerState)
                .setEventCount(eventCount);
        step.setRows(network).setOptimizer(trainingState.build().toByteString());
    }
}
