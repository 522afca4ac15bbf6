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
 * at about 110 bytes each for 16 dimensions.
 */
public final class SequentialEvaluator {
    private static final int[] ROW_INDEXES = {0};
    private static final int PAGE_ROWS = 1 << 14;

    private static final class Page {
        final float[] weights;
        final int[] optimizerStates = new int[PAGE_ROWS];

        Page(int rowLength) {
            weights = new float[PAGE_ROWS * rowLength];
        }
    }

    private final RowOptimizer rowOptimizer;
    private final DenseOptimizer denseOptimizer;
    private final ForwardPass forward;
    private final BackwardPass backward;
    private final DenseGradient denseGradient;
    private final RowGradients rowGradients;
    private final KeyIndex keyIndex = new KeyIndex();
    private final List<Page> pages = new ArrayList<>();
    private final int[] eventRows;
    private final short[] initialRow;
    private final float[] update;
    private final float[] probability = new float[1];
    private final byte[] label = new byte[1];
    private QualityMonitor monitor = new QualityMonitor();
    private DenseNetwork network;
    private ByteString denseState = ByteString.EMPTY;

    public SequentialEvaluator(Schema schema, ModelSettings settings) {
        rowOptimizer = new RowOptimizer(schema, settings);
        denseOptimizer = new DenseOptimizer(schema, settings);
        forward = new ForwardPass(schema, settings);
        denseGradient = new DenseGradient(schema, settings);
        backward = new BackwardPass(forward, denseGradient);
        rowGradients = new RowGradients(schema.dimension());
        eventRows = new int[schema.getFeatureCount()];
        initialRow = new short[schema.dimension() + 1];
        update = new float[schema.dimension() + 1];
        network = DenseNetwork.createInitial(schema, settings);
    }

    /** Predicts one event, whose IDs are in schema order, and then learns from it. */
    public void addEvent(long[] ids, boolean positive) {
        int previousRowCount = keyIndex.getKeys().getSize();
        keyIndex.reserveKeys(eventRows.length);
        for (int feature = 0; feature < eventRows.length; feature++) {
            eventRows[feature] = keyIndex.addKey(feature, ids[feature]);
        }
        for (int feature = 0; feature < eventRows.length; feature++) {
            forward.setRow(0, feature, getPage(eventRows[feature]).weights, getWeightOffset(eventRows[feature]));
        }
        forward.predictEvents(network, 1);
        probability[0] = forward.getProbability(0);
        label[0] = (byte) (positive ? 1 : 0);
        monitor.recordPredictions(probability, label, 1);

        for (int feature = 0; feature < eventRows.length; feature++) {
            if (eventRows[feature] >= previousRowCount) {
                initializeRow(feature, ids[feature]);
            }
        }
        denseGradient.clear();
        backward.propagateErrors(network, probability, label, 0, 1);
        for (int feature = 0; feature < eventRows.length; feature++) {
            updateRow(feature, ids[feature]);
        }
        var result = denseOptimizer.applyGradient(network, denseState, denseGradient);
        network = result.network();
        denseState = result.state();
    }

    public Quality getQuality() {
        return monitor.getQuality();
    }

    /** Excludes the events so far from later results. */
    public void resetQuality() {
        monitor = new QualityMonitor();
    }

    private void initializeRow(int feature, long id) {
        int row = eventRows[feature];
        rowOptimizer.initializeRow(feature, id, initialRow, 0);
        for (int index = 0; index < initialRow.length; index++) {
            getPage(row).weights[getWeightOffset(row) + index] = initialRow[index] * RowBatch.WEIGHT_UNIT;
        }
        forward.setRow(0, feature, getPage(row).weights, getWeightOffset(row));
    }

    private void updateRow(int feature, long id) {
        int row = eventRows[feature];
        Page page = getPage(row);
        rowGradients.clear();
        rowGradients.growTo(1);
        backward.addRowGradients(feature, ROW_INDEXES, 0, rowGradients);
        int state = page.optimizerStates[row % PAGE_ROWS];
        page.optimizerStates[row % PAGE_ROWS] = rowOptimizer.computeUpdate(feature, rowGradients, 0, 0, state, update);
        if (rowOptimizer.hasEmbeddingDecay(feature)) {
            rowOptimizer.addEmbeddingDecay(
                    feature, id, rowGradients, 0, 0, state, page.weights, getWeightOffset(row), update);
        }
        for (int index = 0; index < update.length; index++) {
            page.weights[getWeightOffset(row) + index] += update[index];
        }
    }

    private Page getPage(int row) {
        if (row / PAGE_ROWS == pages.size()) {
            pages.add(new Page(update.length));
        }
        return pages.get(row / PAGE_ROWS);
    }

    private int getWeightOffset(int row) {
        return row % PAGE_ROWS * update.length;
    }
}
