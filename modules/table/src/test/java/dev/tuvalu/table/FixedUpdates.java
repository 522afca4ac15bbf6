package dev.tuvalu.table;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.RowUpdates;
import java.util.Collection;
import java.util.function.IntToDoubleFunction;

/** Adds the same fixed-point units to each row, counts one event, and counts the updates in the optimizer state. */
record FixedUpdates(KeyBatch keys, IntToDoubleFunction unitsByWeight) implements RowUpdates {
    FixedUpdates(Collection<Key> keys, IntToDoubleFunction unitsByWeight) {
        this(Key.createBatch(keys), unitsByWeight);
    }

    static short computeInitialWeight(long id) {
        return (short) Long.remainderUnsigned(id, 1009);
    }

    @Override
    public KeyBatch getKeys() {
        return keys;
    }

    @Override
    public int getEventCount(int index) {
        return 1;
    }

    @Override
    public void initializeRow(int index, short[] weights, int offset) {
        weights[offset] = computeInitialWeight(keys.getId(index));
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
