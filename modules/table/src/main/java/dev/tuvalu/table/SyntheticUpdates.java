package dev.tuvalu.benchmarks;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowUpdates;
import java.util.SplittableRandom;

/** Precomputed random updates, so that a table benchmark does not time an optimizer. */
final class SyntheticUpdates implements RowUpdates {
    private static final int START_OFFSET_COUNT = 1 << 14;
    private static final int ID_DIGIT_COUNT = 3;
    private static final int ID_DIGIT_BITS = 12;

    private final KeyBatch keys = new KeyBatch();
    private final float[] values = new float[START_OFFSET_COUNT + TableFixture.DIMENSION];

    SyntheticUpdates(double standardDeviation) {
        var random = new SplittableRandom(1);
        for (int index = 0; index < values.length; index++) {
            values[index] = (float) random.nextGaussian(0, standardDeviation);
        }
    }

    /** Returns the ID that {@link #initializeRow} stored in a row's first weights. */
    static long decodeId(short[] weights, int offset) {
        long id = 0;
        for (int digit = 0; digit < ID_DIGIT_COUNT; digit++) {
            id |= (long) weights[offset + digit] << (digit * ID_DIGIT_BITS);
        }
        return id;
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
        for (int digit = 0; digit < ID_DIGIT_COUNT; digit++) {
            weights[offset + digit] = (short) ((keys.getId(index) >>> (digit * ID_DIGIT_BITS)) % (1 << ID_DIGIT_BITS));
        }
    }

    @Override
    public int computeUpdate(
            int index, short[] weights, int offset, long previousEventCount, int optimizerState, float[] update) {
        System.arraycopy(values, (index * update.length) & (START_OFFSET_COUNT - 1), update, 0, update.length);
        return optimizerState + 1;
    }
}
