package dev.tuvalu.model.learning;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.RowUpdates;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.row.RowGradients;
import dev.tuvalu.model.row.RowOptimizer;
import dev.tuvalu.model.skip.SkipFeatures;
import dev.tuvalu.table.skip.NewUsers;
import dev.tuvalu.table.skip.SwipeList;
import java.util.BitSet;

/** The shard owner's side of training: sums the pushes of one step per row, and runs the optimizer once per row. */
public final class GradientAccumulator implements RowUpdates {

    private final GradientCodec codec;
    private final KeyIndex keyIndex = new KeyIndex();
    private final SwipeList swipes = new SwipeList();
    private final SkipFeatures skipFeatures;
    private final BitSet newUserIndexes = new BitSet();
    private final int dimension;
    private final RowGradients sums;
    private final RowOptimizer optimizer;
    private final float[] embedding;
    private final float[] biasDrifts;

    public GradientAccumulator(Schema schema, ModelSettings settings) {
        skipFeatures = new SkipFeatures(schema, settings);
        dimension = schema.dimension();
        codec = new GradientCodec(schema.getFeatureCount());
        sums = new RowGradients(schema);
        optimizer = new RowOptimizer(schema, settings);
        embedding = new float[dimension];
        biasDrifts = new float[schema.getObjectiveCount()];
    }

    /**
     * Adds a result of {@link TrainingBatch#encodeGradients}.
     *
     * @throws IllegalArgumentException when its encoding or size is wrong; nothing has changed then
     */
    public void addGradients(ByteString encoded) {
        codec.addRows(encoded, keyIndex, sums, swipes, optimizer);
    }

    public int getRowCount() {
        return getKeys().getSize();
    }

    /** Returns the swipes of the pushes, in their order of arrival. */
    public SwipeList getSwipes() {
        return swipes;
    }

    /** Returns the users for whom the step's encoder has called {@link #initializeRow}. */
    public NewUsers listNewUsers(long clockMillis) {
        return new NewUsers(
                newUserIndexes.stream().mapToLong(getKeys()::getHash).toArray(), clockMillis);
    }

    public void clear() {
        newUserIndexes.clear();
        swipes.clear();
        keyIndex.clear();
        sums.clear();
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
        if (skipFeatures.isUserTable(getKeys().getFeature(index))) {
            newUserIndexes.set(index);
        }
        optimizer.initializeRow(getKeys().getFeature(index), getKeys().getId(index), weights, offset);
    }

    @Override
    public int computeUpdate(
            int index, short[] weights, int offset, long previousEventCount, int optimizerState, float[] update) {
        for (int objective = 0; objective != biasDrifts.length; objective++) {
            biasDrifts[objective] = sums.getBiasDrift(index, objective, weights[offset + dimension + objective]);
        }
        int feature = getKeys().getFeature(index);
        optimizer.startRow(getKeys().getHash(index), sums, index);
        int nextState =
                optimizer.computeUpdate(feature, sums, index, biasDrifts, previousEventCount, optimizerState, update);
        if (optimizer.hasEmbeddingDecay(feature)) {
            for (int column = 0; column < dimension; column++) {
                embedding[column] = weights[offset + column] * RowBatch.WEIGHT_UNIT;
            }
            long id = getKeys().getId(index);
            optimizer.addEmbeddingDecay(feature, id, sums, index, biasDrifts, optimizerState, embedding, 0, update);
        }
        return nextState;
    }
}
