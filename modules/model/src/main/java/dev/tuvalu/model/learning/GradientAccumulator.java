package dev.tuvalu.model.learning;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.RowUpdates;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.SkipRuns;
import dev.tuvalu.model.row.RowGradients;
import dev.tuvalu.model.row.RowOptimizer;
import java.util.BitSet;

/** The shard owner's side of training: sums the pushes of one step per row, and runs the optimizer once per row. */
public final class GradientAccumulator implements RowUpdates {
    private static final int DEFAULT_SKIP_HISTORY_COUNT = 1 << 18;

    private final GradientCodec codec;
    private final KeyIndex keyIndex = new KeyIndex();
    private final int dimension;
    private final RowGradients sums;
    private final RowOptimizer optimizer;
    private final SkipRuns skipRuns;
    private final BitSet rowsWithRuns = new BitSet();
    private final float[] embedding;
    private final float[] biasDrifts;

    public GradientAccumulator(Schema schema, ModelSettings settings) {
        this(schema, settings, DEFAULT_SKIP_HISTORY_COUNT);
    }

    /** {@code maxSkipHistoryCount} limits the users whose latest skips {@link SkipRuns} keeps on the heap. */
    public GradientAccumulator(Schema schema, ModelSettings settings, int maxSkipHistoryCount) {
        dimension = schema.dimension();
        codec = new GradientCodec(schema.getFeatureCount());
        sums = new RowGradients(schema);
        optimizer = new RowOptimizer(schema, settings);
        skipRuns = new SkipRuns(schema, settings, maxSkipHistoryCount);
        embedding = new float[dimension];
        biasDrifts = new float[schema.getObjectiveCount()];
    }

    /**
     * Adds a result of {@link TrainingBatch#encodeGradients}.
     *
     * @throws IllegalArgumentException when its encoding or size is wrong; nothing has changed then
     */
    public void addGradients(ByteString encoded) {
        codec.addRows(encoded, keyIndex, sums, skipRuns, optimizer);
    }

    /** Must be called when an operation writes the row, or its next update could return to the replaced embedding. */
    public void removeSkipHistory(int feature, long id) {
        if (skipRuns.isUserTable(feature)) {
            skipRuns.removeHistory(KeyBatch.hashKey(feature, id));
        }
    }

    public int getRowCount() {
        return getKeys().getSize();
    }

    /** Returns whether the reactions to further events could make the step too slow. */
    public boolean isFull() {
        return skipRuns.isFull();
    }

    public void clear() {
        keyIndex.clear();
        sums.clear();
        skipRuns.clear();
        rowsWithRuns.clear();
    }

    @Override
    public KeyBatch getKeys() {
        return keyIndex.getKeys();
    }

    @Override
    public int getEventCount(int index) {
        return sums.getEventCount(index);
    }

    @Override
    public void initializeRow(int index, short[] weights, int offset) {
        optimizer.initializeRow(getKeys().getFeature(index), getKeys().getId(index), weights, offset);
    }

    @Override
    public int computeUpdate(
            int index,
            short[] weights,
            int offset,
            long previousEventCount,
            long idleMillis,
            int optimizerState,
            float[] update) {
        for (int objective = 0; objective != biasDrifts.length; objective++) {
            biasDrifts[objective] = sums.getBiasDrift(index, objective, weights[offset + dimension + objective]);
        }
        int feature = getKeys().getFeature(index);
        boolean isUser = skipRuns.isUserTable(feature);
        int evidence = isUser ? SkipRuns.getEvidence(optimizerState) : optimizerState;
        int nextEvidence = optimizer.computeUpdate(feature, sums, index, biasDrifts, evidence, update);
        if (optimizer.hasEmbeddingDecay(feature)) {
            for (int column = 0; column < dimension; column++) {
                embedding[column] = weights[offset + column] * RowBatch.WEIGHT_UNIT;
            }
            long id = getKeys().getId(index);
            optimizer.addEmbeddingDecay(feature, id, sums, index, biasDrifts, evidence, embedding, 0, update);
        }
        if (!isUser) {
            return nextEvidence;
        }
        int nextState = skipRuns.detectRuns(
                index,
                getKeys().getHash(index),
                previousEventCount,
                getEventCount(index),
                idleMillis,
                optimizerState,
                nextEvidence);
        if (skipRuns.applyRuns(weights, offset, update)) {
            rowsWithRuns.set(index);
        }
        return nextState;
    }

    @Override
    public boolean needsExactUpdate(int index) {
        return rowsWithRuns.get(index);
    }
}
