package dev.tuvalu.learning;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.BackwardPass;
import dev.tuvalu.model.DenseGradient;
import dev.tuvalu.model.DenseNetwork;
import dev.tuvalu.model.DenseOptimizer;
import dev.tuvalu.model.ForwardPass;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.RowGradients;
import dev.tuvalu.model.RowOptimizer;
import java.util.ArrayList;
import java.util.List;

/**
 * The reference for model quality: the same model and optimizers with fp32 weights and gradients, updated after every
 * event. Its distance from {@link Evaluator} is the cost of batching, delay and 16-bit numbers. Rows are on the heap,
 * at about 150 bytes each for 16 dimensions.
 */
public final class SequentialEvaluator {
    private static final int[] ROW_INDEXES = {0};

    private final RowOptimizer rowOptimizer;
    private final DenseOptimizer denseOptimizer;
    private final ForwardPass forward;
    private final BackwardPass backward;
    private final DenseGradient denseGradient;
    private final RowGradients rowGradients;
    private final QualityMonitor monitor = new QualityMonitor();
    private final KeyIndex keyIndex = new KeyIndex();
    private final List<Row> rows = new ArrayList<>();
    private final Row[] eventRows;
    private final short[] initialRow;
    private final float[] update;
    private final float[] probability = new float[1];
    private final byte[] label = new byte[1];
    private DenseNetwork network;
    private ByteString denseState = ByteString.EMPTY;

    private static final class Row {
        final float[] weights;
        int optimizerState;
        boolean initialized;

        Row(int length) {
            weights = new float[length];
        }
    }

    public SequentialEvaluator(Schema schema, ModelSettings settings) {
        rowOptimizer = new RowOptimizer(schema, settings);
        denseOptimizer = new DenseOptimizer(schema, settings);
        forward = new ForwardPass(schema, settings);
        denseGradient = new DenseGradient(schema, settings);
        backward = new BackwardPass(forward, denseGradient);
        rowGradients = new RowGradients(schema.dimension());
        eventRows = new Row[schema.getFeatureCount()];
        initialRow = new short[schema.dimension() + 1];
        update = new float[schema.dimension() + 1];
        network = DenseNetwork.createInitial(schema, settings);
    }

    /** Predicts one event, whose IDs are in schema order, and then learns from it. */
    public void addEvent(long[] ids, boolean positive) {
        keyIndex.reserveKeys(eventRows.length);
        for (int feature = 0; feature < eventRows.length; feature++) {
            int index = keyIndex.addKey(feature, ids[feature]);
            if (index == rows.size()) {
                rows.add(new Row(update.length));
            }
            eventRows[feature] = rows.get(index);
            forward.setRow(0, feature, eventRows[feature].weights);
        }
        forward.predictEvents(network, 1);
        probability[0] = forward.getProbability(0);
        label[0] = (byte) (positive ? 1 : 0);
        monitor.recordPredictions(probability, label, 1);

        for (int feature = 0; feature < eventRows.length; feature++) {
            if (!eventRows[feature].initialized) {
                initializeRow(feature, ids[feature]);
            }
        }
        denseGradient.clear();
        backward.propagateErrors(network, probability, label, 0, 1);
        for (int feature = 0; feature < eventRows.length; feature++) {
            updateRow(feature);
        }
        var result = denseOptimizer.applyGradients(network, denseState, List.of(denseGradient.encode()));
        network = result.network();
        denseState = result.state();
    }

    public Quality getQuality() {
        return monitor.getQuality();
    }

    private void initializeRow(int feature, long id) {
        Row row = eventRows[feature];
        rowOptimizer.initializeRow(feature, id, initialRow, 0);
        for (int index = 0; index < initialRow.length; index++) {
            row.weights[index] = initialRow[index] * RowBatch.WEIGHT_UNIT;
        }
        row.initialized = true;
        forward.setRow(0, feature, row.weights);
    }

    private void updateRow(int feature) {
        Row row = eventRows[feature];
        rowGradients.clear();
        rowGradients.growTo(1);
        backward.addRowGradients(feature, ROW_INDEXES, 0, rowGradients);
        row.optimizerState = rowOptimizer.computeUpdate(feature, rowGradients, 0, 0, row.optimizerState, update);
        for (int index = 0; index < update.length; index++) {
            row.weights[index] += update[index];
        }
    }
}
