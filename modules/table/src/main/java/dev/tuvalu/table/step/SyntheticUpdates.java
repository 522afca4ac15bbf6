package dev.tuvalu.table.step;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowUpdates;
import dev.tuvalu.table.TableLayout;
import java.util.SplittableRandom;

/** Precomputed random updates of one event each, which exercise a table without an optimizer in warm-ups and benchmarks. */
public class SyntheticUpdates implements RowUpdates {
    private static final int START_OFFSET_COUNT = 1 << 14;
    private static final int ID_DIGIT_COUNT = 3;
    private static final int ID_DIGIT_BITS = 12;
    private static final float[] VALUES = drawValues();

    private final KeyBatch keys = new KeyBatch();
    private final float standardDeviation;

    public SyntheticUpdates(float standardDeviation) {
        this.standardDeviation = standardDeviation;
    }

    /** Returns the ID that {@link #initializeRow} stored in a row's first weights. */
    public static long decodeId(short[] weights, int offset) {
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
        for (int digit = 0; digit < Math.min(ID_DIGIT_COUNT, weights.length - offset); digit++) {
            weights[offset + digit] = (short) ((keys.getId(index) >>> (digit * ID_DIGIT_BITS)) % (1 << ID_DIGIT_BITS));
        }
    }

    @Override
    public int computeUpdate(
            int index, short[] weights, int offset, long previousEventCount, int optimizerState, float[] update) {
        int start = (index * update.length) & (START_OFFSET_COUNT - 1);
        for (int column = 0; column < update.length; column++) {
            update[column] = standardDeviation * VALUES[start + column];
        }
        return optimizerState + 1;
    }

    private static float[] drawValues() {
        var random = new SplittableRandom(1);
        var values = new float[START_OFFSET_COUNT + TableLayout.MAX_DIMENSION];
        for (int index = 0; index < values.length; index++) {
            values[index] = (float) random.nextGaussian();
        }
        return values;
    }
}
