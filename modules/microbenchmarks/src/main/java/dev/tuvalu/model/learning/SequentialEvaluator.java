package dev.tuvalu.model.learning;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.dense.InputBlock;
import dev.tuvalu.model.dense.InputGradients;
import dev.tuvalu.model.dense.SequentialDenseTrainer;
import dev.tuvalu.model.row.RowGradients;
import dev.tuvalu.model.row.RowIndexes;
import dev.tuvalu.model.row.RowOptimizer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The reference for model quality: the same model and optimizers with fp32 weights and gradients, updated after every
 * event. Its distance from {@link Evaluator} is the cost of batching, delay and 16-bit numbers.
 * Rows are on the heap, at about 110 bytes each for 16 dimensions.
 */
public final class SequentialEvaluator {
    private static final int PAGE_ROWS = 1 << 14;
    /** The rows of this many events are located and prefetched together. Each event still reads current weights. */
    private static final int QUEUE_EVENTS = 256;

    private static final class Page {
        final float[] weights;
        final int[] optimizerStates = new int[PAGE_ROWS];
        final int[] eventCounts = new int[PAGE_ROWS];

        Page(int rowLength) {
            weights = new float[PAGE_ROWS * rowLength];
        }
    }

    private final RowOptimizer rowOptimizer;
    private final InputBlock block;
    private final SequentialDenseTrainer denseTrainer;
    private final RowGradients rowGradients;
    private final KeyIndex keyIndex = new KeyIndex();
    private final List<Page> pages = new ArrayList<>();
    private final KeyBatch queuedKeys = new KeyBatch();
    private final EventLabels queuedLabels = new EventLabels();

    /** Maps every queued event to row 0 of {@code rowGradients}. */
    private final RowIndexes gradientIndexes;

    private final int[] queuedRows;
    private final int featureCount;
    private final short[] initialRow;
    private final float[] update;
    private final float[] biasDrifts = {0};
    private final float[][] probabilities = new float[1][QUEUE_EVENTS];
    private QualityMonitor monitor = new QualityMonitor(1);
    private int initializedRowCount;

    /** Receives the prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    public SequentialEvaluator(Schema schema, ModelSettings settings) {
        featureCount = schema.getFeatureCount();
        checkArgument(
                schema.getObjectiveCount() == 1
                        && IntStream.range(0, featureCount)
                                .noneMatch(feature -> schema.usesOtherTable(feature)
                                        || schema.getFeature(feature).hasVariableIdCount()),
                "The sequential reference needs one objective, and features with one ID and a table of their own");
        rowOptimizer = new RowOptimizer(schema, settings);
        block = new InputBlock(schema, settings);
        denseTrainer = new SequentialDenseTrainer(schema, settings, block);
        rowGradients = new RowGradients(schema);
        gradientIndexes = new RowIndexes(featureCount, 0);
        for (int feature = 0; feature < featureCount; feature++) {
            gradientIndexes.addFeature(feature, QUEUE_EVENTS, null);
        }
        queuedRows = new int[QUEUE_EVENTS * featureCount];
        initialRow = new short[schema.dimension() + 1];
        update = new float[schema.dimension() + 1];
    }

    /** Predicts one event, whose IDs are in schema order, and then learns from it. */
    public void addEvent(long[] ids, boolean positive) {
        for (int feature = 0; feature < featureCount; feature++) {
            queuedKeys.add(feature, ids[feature]);
        }
        queuedLabels.add(positive);
        if (queuedLabels.getSize() == QUEUE_EVENTS) {
            drainQueue();
        }
    }

    public Quality getQuality() {
        drainQueue();
        return monitor.getQuality(0);
    }

    /** Excludes the events so far from later results. */
    public void resetQuality() {
        drainQueue();
        monitor = new QualityMonitor(1);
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
        for (int event = 0; event < queuedLabels.getSize(); event++) {
            trainEvent(event);
        }
        monitor.recordPredictions(probabilities, queuedLabels);
        queuedKeys.clear();
        queuedLabels.clear();
    }

    private void trainEvent(int event) {
        int firstEntry = event * featureCount;
        for (int feature = 0; feature < featureCount; feature++) {
            int row = queuedRows[firstEntry + feature];
            block.setRow(0, feature, getPage(row).weights, getWeightOffset(row));
        }
        denseTrainer.predictEvent(probabilities, event);

        for (int feature = 0; feature < featureCount; feature++) {
            // Rows are numbered in the order of their first occurrence.
            if (queuedRows[firstEntry + feature] == initializedRowCount) {
                initializeRow(feature, queuedKeys.getId(firstEntry + feature), initializedRowCount++);
            }
        }
        InputGradients inputGradients = denseTrainer.learnEvent(probabilities, queuedLabels, event);
        for (int feature = 0; feature < featureCount; feature++) {
            rowGradients.clear();
            rowGradients.growTo(1);
            rowGradients.countEvent(0);
            inputGradients.addRowGradients(feature, gradientIndexes, 1, rowGradients);
            updateRow(feature, queuedKeys.getId(firstEntry + feature), queuedRows[firstEntry + feature]);
        }
    }

    private void initializeRow(int feature, long id, int row) {
        rowOptimizer.initializeRow(feature, id, initialRow, 0);
        for (int index = 0; index < initialRow.length; index++) {
            getPage(row).weights[getWeightOffset(row) + index] = initialRow[index] * RowBatch.WEIGHT_UNIT;
        }
        block.setRow(0, feature, getPage(row).weights, getWeightOffset(row));
    }

    private void updateRow(int feature, long id, int row) {
        Page page = getPage(row);
        int state = page.optimizerStates[row % PAGE_ROWS];
        page.optimizerStates[row % PAGE_ROWS] = rowOptimizer.computeUpdate(
                feature, rowGradients, 0, biasDrifts, page.eventCounts[row % PAGE_ROWS]++, state, update);
        if (rowOptimizer.hasEmbeddingDecay(feature)) {
            rowOptimizer.addEmbeddingDecay(
                    feature, id, rowGradients, 0, biasDrifts, state, page.weights, getWeightOffset(row), update);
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
