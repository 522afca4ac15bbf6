package dev.tuvalu.model.learning;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.BackwardPass;
import dev.tuvalu.model.ForwardPass;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.RowGradients;
import dev.tuvalu.model.RowOptimizer;
import dev.tuvalu.model.SequentialDenseTrainer;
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
    /** The rows of this many events are located and prefetched together. Each event still reads current weights. */
    private static final int QUEUE_EVENTS = 256;

    private static final class Page {
        final float[] weights;
        final int[] optimizerStates = new int[PAGE_ROWS];

        Page(int rowLength) {
            weights = new float[PAGE_ROWS * rowLength];
        }
    }

    private final RowOptimizer rowOptimizer;
    private final ForwardPass forward;
    private final SequentialDenseTrainer denseTrainer;
    private final RowGradients rowGradients;
    private final KeyIndex keyIndex = new KeyIndex();
    private final List<Page> pages = new ArrayList<>();
    private final KeyBatch queuedKeys = new KeyBatch();
    private final byte[] queuedLabels = new byte[QUEUE_EVENTS];
    private final int[] queuedRows;
    private final int featureCount;
    private final short[] initialRow;
    private final float[] update;
    private final float[] probability = new float[1];
    private final float[] probabilities = new float[QUEUE_EVENTS];
    private final byte[] label = new byte[1];
    private QualityMonitor monitor = new QualityMonitor();
    private int queuedCount;
    private int initializedRowCount;

    /** Receives the prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    public SequentialEvaluator(Schema schema, ModelSettings settings) {
        rowOptimizer = new RowOptimizer(schema, settings);
        forward = new ForwardPass(schema, settings);
        denseTrainer = new SequentialDenseTrainer(schema, settings, forward);
        rowGradients = new RowGradients(schema.dimension());
        featureCount = schema.getFeatureCount();
        queuedRows = new int[QUEUE_EVENTS * featureCount];
        initialRow = new short[schema.dimension() + 1];
        update = new float[schema.dimension() + 1];
    }

    /** Predicts one event, whose IDs are in schema order, and then learns from it. */
    public void addEvent(long[] ids, boolean positive) {
        for (int feature = 0; feature < featureCount; feature++) {
            queuedKeys.add(feature, ids[feature]);
        }
        queuedLabels[queuedCount++] = (byte) (positive ? 1 : 0);
        if (queuedCount == QUEUE_EVENTS) {
            drainQueue();
        }
    }

    public Quality getQuality() {
        drainQueue();
        return monitor.getQuality();
    }

    /** Excludes the events so far from later results. */
    public void resetQuality() {
        drainQueue();
        monitor = new QualityMonitor();
    }

    private void drainQueue() {
        keyIndex.addKeys(queuedKeys, queuedRows);
        int sink = 0;
        for (int entry = 0; entry < queuedKeys.getSize(); entry++) {
            int row = queuedRows[entry];
            Page page = getPage(row);
            sink += page.optimizerStates[row % PAGE_ROWS]
                    + (int) page.weights[getWeightOffset(row)]
                    + (int) page.weights[getWeightOffset(row) + update.length - 1];
        }
        prefetchSink = sink;
        for (int event = 0; event < queuedCount; event++) {
            trainEvent(event);
        }
        monitor.recordPredictions(probabilities, queuedLabels, queuedCount);
        queuedKeys.clear();
        queuedCount = 0;
    }

    private void trainEvent(int event) {
        int firstEntry = event * featureCount;
        for (int feature = 0; feature < featureCount; feature++) {
            int row = queuedRows[firstEntry + feature];
            forward.setRow(0, feature, getPage(row).weights, getWeightOffset(row));
        }
        probability[0] = denseTrainer.predictEvent();
        probabilities[event] = probability[0];
        label[0] = queuedLabels[event];

        for (int feature = 0; feature < featureCount; feature++) {
            // Rows are numbered in the order of their first occurrence.
            if (queuedRows[firstEntry + feature] == initializedRowCount) {
                initializeRow(feature, queuedKeys.getId(firstEntry + feature), initializedRowCount++);
            }
        }
        BackwardPass backward = denseTrainer.learnEvent(probability, label);
        for (int feature = 0; feature < featureCount; feature++) {
            rowGradients.clear();
            rowGradients.growTo(1);
            backward.addRowGradients(feature, ROW_INDEXES, 0, rowGradients);
            updateRow(feature, queuedKeys.getId(firstEntry + feature), queuedRows[firstEntry + feature]);
        }
    }

    private void initializeRow(int feature, long id, int row) {
        rowOptimizer.initializeRow(feature, id, initialRow, 0);
        for (int index = 0; index < initialRow.length; index++) {
            getPage(row).weights[getWeightOffset(row) + index] = initialRow[index] * RowBatch.WEIGHT_UNIT;
        }
        forward.setRow(0, feature, getPage(row).weights, getWeightOffset(row));
    }

    private void updateRow(int feature, long id, int row) {
        Page page = getPage(row);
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
