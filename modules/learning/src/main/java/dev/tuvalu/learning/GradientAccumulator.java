package dev.tuvalu.learning;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowUpdates;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.RowGradients;
import dev.tuvalu.model.RowOptimizer;

/** The shard owner's side of training: sums the pushes of one step per row, and runs the optimizer once per row. */
public final class GradientAccumulator implements RowUpdates {
    private final GradientCodec codec = new GradientCodec();
    private final KeyIndex keyIndex = new KeyIndex();
    private final int dimension;
    private final RowGradients sums;
    private final RowOptimizer optimizer;

    public GradientAccumulator(Schema schema, ModelSettings settings) {
        dimension = schema.dimension();
        sums = new RowGradients(dimension);
        optimizer = new RowOptimizer(schema, settings);
    }

    /**
     * Adds a result of {@link TrainingBatch#encodeGradients}.
     *
     * @throws IllegalArgumentException when its format version or size is wrong; nothing has changed then
     */
    public void addGradients(ByteString encoded) {
        codec.addRows(encoded, keyIndex, sums);
    }

    public int getRowCount() {
        return getKeys().getSize();
    }

    public void clear() {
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
        optimizer.initializeRow(getKeys().getFeature(index), getKeys().getId(index), weights, offset);
    }

    @Override
    public int computeUpdate(
            int index, short[] weights, int offset, long previousEventCount, int optimizerState, float[] update) {
        float biasDrift = sums.getBiasDrift(index, weights[offset + dimension]);
        return optimizer.computeUpdate(getKeys().getFeature(index), sums, index, biasDrift, optimizerState, update);
    }
}
