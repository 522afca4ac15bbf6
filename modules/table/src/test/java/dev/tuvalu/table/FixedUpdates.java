package dev.tuvalu.table;

import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.table.step.SyntheticUpdates;
import java.util.Collection;
import java.util.function.IntToDoubleFunction;

/** Adds the same fixed-point units to each row, counts one event, and counts the updates in the optimizer state. */
public class FixedUpdates extends SyntheticUpdates {
    private final IntToDoubleFunction unitsByWeight;

    public FixedUpdates(Collection<Key> keys, IntToDoubleFunction unitsByWeight) {
        super(0);
        this.unitsByWeight = unitsByWeight;
        keys.forEach(key -> getKeys().add(key.feature(), key.id()));
    }

    static short computeInitialWeight(long id) {
        return (short) Long.remainderUnsigned(id, 1009);
    }

    @Override
    public void initializeRow(int index, short[] weights, int offset) {
        weights[offset] = computeInitialWeight(getKeys().getId(index));
    }

    @Override
    public int computeUpdate(
            int index, short[] weights, int offset, long previousEventCount, int optimizerState, float[] update) {
        if (optimizerState != previousEventCount) {
            throw new AssertionError("optimizerState is %d; expected %d".formatted(optimizerState, previousEventCount));
        }
        for (int weight = 0; weight < update.length; weight++) {
            update[weight] = (float) unitsByWeight.applyAsDouble(weight) * RowBatch.WEIGHT_UNIT;
        }
        return optimizerState + 1;
    }
}
