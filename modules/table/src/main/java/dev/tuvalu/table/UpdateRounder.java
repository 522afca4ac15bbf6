package dev.tuvalu.table;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.F2I;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.S2I;
import static jdk.incubator.vector.VectorOperators.XOR;

import dev.tuvalu.core.data.RowBatch;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Rounds one row's real-valued update to integer levels. Rounding is stochastic, so an update below the resolution
 * still moves a weight by the right amount on average. Non-finite values count as 0, and weights saturate. The result
 * does not depend on the vector width. Not thread-safe.
 */
final class UpdateRounder {
    /** Lets the caller read levels in groups of four. */
    private static final int PADDING_LEVELS = 3;

    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Integer> INTS = FLOATS.withLanes(int.class);
    private static final VectorSpecies<Short> SHORTS =
            VectorSpecies.of(short.class, VectorShape.forBitSize(FLOATS.vectorBitSize() / 2));
    /** Intermediate values are integers with this many bits below one level. */
    private static final int FRACTION_BITS = 14;

    private static final float FRACTIONS_PER_REAL_UNIT = (1 << FRACTION_BITS) / RowBatch.WEIGHT_UNIT;
    /** The distance from the lowest weight to the highest; larger updates have the same effect. */
    private static final float MAX_UPDATE = 65_535 * RowBatch.WEIGHT_UNIT;

    private final int dimension;
    private final int vectorBound;
    private final int[] levels;
    private int randomCounter;

    UpdateRounder(int dimension) {
        this.dimension = dimension;
        this.vectorBound = FLOATS.loopBound(dimension);
        this.levels = new int[dimension + 1 + PADDING_LEVELS];
    }

    void setSeed(int seed) {
        randomCounter = seed;
    }

    /** Returns a number of fixed-point units that exceeds the change of every embedding weight. */
    int boundChanges(float[] update) {
        int maxBits = 0;
        for (int index = 0; index < vectorBound; index += FLOATS.length()) {
            maxBits = Math.max(
                    maxBits, loadUpdate(update, index).abs().reinterpretAsInts().reduceLanes(MAX));
        }
        for (int index = vectorBound; index < dimension; index++) {
            maxBits = Math.max(maxBits, Float.floatToRawIntBits(Math.abs(limitUpdate(update[index]))));
        }
        return (int) (Float.intBitsToFloat(maxBits) / RowBatch.WEIGHT_UNIT) + 1;
    }

    /**
     * Returns each embedding weight's change as a multiple of {@code scale}, followed by the bias's change in
     * fixed-point units and by {@link #PADDING_LEVELS} zeros. The next call overwrites the array.
     */
    int[] roundUpdate(short[] weights, float[] update, int scale) {
        float factor = FRACTIONS_PER_REAL_UNIT / scale;
        boolean mayOverflow = false;
        for (int index = 0; index < vectorBound; index += FLOATS.length()) {
            IntVector fractions =
                    (IntVector) loadUpdate(update, index).mul(factor).convert(F2I, 0);
            IntVector rounded = fractions.add(createRandomFractions(index)).lanewise(ASHR, FRACTION_BITS);
            rounded.intoArray(levels, index);
            IntVector current =
                    (IntVector) ShortVector.fromArray(SHORTS, weights, index).convertShape(S2I, INTS, 0);
            mayOverflow |= !rounded.mul(scale)
                    .add(current)
                    .abs()
                    .compare(LT, Short.MAX_VALUE)
                    .allTrue();
        }
        for (int index = vectorBound; index < dimension; index++) {
            levels[index] = limitLevel(roundValue(update, index, factor), weights[index], scale);
        }
        levels[dimension] = limitLevel(roundValue(update, dimension, FRACTIONS_PER_REAL_UNIT), weights[dimension], 1);
        for (int index = 0; mayOverflow && index < vectorBound; index++) {
            levels[index] = limitLevel(levels[index], weights[index], scale);
        }
        randomCounter += dimension + 1;
        return levels;
    }

    private int roundValue(float[] update, int index, float factor) {
        return ((int) (limitUpdate(update[index]) * factor) + createRandomFraction(index)) >> FRACTION_BITS;
    }

    /** Returns the level nearest to {@code level} at which the weight stays in range. */
    private static int limitLevel(int level, short weight, int scale) {
        int result = weight + level * scale;
        return result == (short) result
                ? level
                : (Math.clamp(result, Short.MIN_VALUE, Short.MAX_VALUE) - weight) / scale;
    }

    private static FloatVector loadUpdate(float[] update, int index) {
        FloatVector values = FloatVector.fromArray(FLOATS, update, index);
        return FloatVector.zero(FLOATS)
                .blend(values, values.abs().compare(LT, Float.POSITIVE_INFINITY))
                .min(MAX_UPDATE)
                .max(-MAX_UPDATE);
    }

    private static float limitUpdate(float value) {
        if (Math.abs(value) <= MAX_UPDATE) {
            return value;
        }
        return Float.isFinite(value) ? Math.copySign(MAX_UPDATE, value) : 0;
    }

    /** Hashes a counter with the MurmurHash3 finalizer, whose last step does not affect the upper bits. */
    private int createRandomFraction(int index) {
        int bits = randomCounter + index;
        bits = (bits ^ (bits >>> 16)) * 0x85EBCA6B;
        return ((bits ^ (bits >>> 13)) * 0xC2B2AE35) >>> (Integer.SIZE - FRACTION_BITS);
    }

    private IntVector createRandomFractions(int index) {
        IntVector bits = IntVector.broadcast(INTS, randomCounter + index).addIndex(1);
        bits = bits.lanewise(XOR, bits.lanewise(LSHR, 16)).mul(0x85EBCA6B);
        return bits.lanewise(XOR, bits.lanewise(LSHR, 13)).mul(0xC2B2AE35).lanewise(LSHR, Integer.SIZE - FRACTION_BITS);
    }
}
