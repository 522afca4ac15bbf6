package dev.tuvalu.table.codec;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.F2I;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.I2S;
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
public final class UpdateRounder {
    /** Lets the caller read levels in groups of 16. */
    private static final int PADDING_LEVELS = 16;

    static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    static final VectorSpecies<Integer> INTS = FLOATS.withLanes(int.class);
    private static final VectorSpecies<Short> SHORTS =
            VectorSpecies.of(short.class, VectorShape.forBitSize(FLOATS.vectorBitSize() / 2));
    /** Intermediate values are integers with this many bits below one level. */
    static final int FRACTION_BITS = 14;

    private static final float FRACTIONS_PER_REAL_UNIT = (1 << FRACTION_BITS) / RowBatch.WEIGHT_UNIT;
    /** The distance from the lowest weight to the highest; larger updates have the same effect. */
    private static final float MAX_UPDATE = 65_535 * RowBatch.WEIGHT_UNIT;

    private static final int MAX_UPDATE_BITS = Float.floatToRawIntBits(MAX_UPDATE);
    private static final int INFINITY_BITS = Float.floatToRawIntBits(Float.POSITIVE_INFINITY);

    private final int dimension;
    private final int vectorBound;
    private final short[] levels;
    /** The embedding's loaded update, within {@link #MAX_UPDATE}, padded with zeros to whole vectors. */
    private final float[] update;

    private float biasUpdate;
    private int randomCounter;

    public UpdateRounder(int dimension) {
        this.dimension = dimension;
        this.vectorBound = FLOATS.loopBound(dimension);
        this.levels = new short[dimension + 1 + PADDING_LEVELS];
        this.update = new float[FLOATS.loopBound(dimension + FLOATS.length() - 1)];
    }

    public void setSeed(int seed) {
        randomCounter = seed;
    }

    /** Takes the next update to round, and returns its largest change of an embedding weight in fixed-point units. */
    public float loadUpdate(float[] values) {
        IntVector maxima = IntVector.zero(INTS);
        for (int index = 0; index != vectorBound; index += FLOATS.length()) {
            // Works on the bits, because a floating-point minimum takes several instructions to order NaN and zeros.
            IntVector bits = FloatVector.fromArray(FLOATS, values, index).reinterpretAsInts();
            IntVector magnitudes = bits.and(Integer.MAX_VALUE);
            IntVector limited = magnitudes.min(MAX_UPDATE_BITS).blend(0, magnitudes.compare(GE, INFINITY_BITS));
            limited.or(bits.and(Integer.MIN_VALUE)).reinterpretAsFloats().intoArray(update, index);
            maxima = maxima.max(limited);
        }
        int maxBits = maxima.reduceLanes(MAX);
        for (int index = vectorBound; index < dimension; index++) {
            update[index] = limitUpdate(values[index]);
            maxBits = Math.max(maxBits, Float.floatToRawIntBits(Math.abs(update[index])));
        }
        biasUpdate = limitUpdate(values[dimension]);
        return Float.intBitsToFloat(maxBits) / RowBatch.WEIGHT_UNIT;
    }

    /**
     * Returns each embedding weight's change as a multiple of {@code scale}, followed by the bias's change in
     * fixed-point units and by {@link #PADDING_LEVELS} zeros, all modulo 2^16. The next call overwrites the array.
     */
    public short[] roundUpdate(short[] weights, int scale) {
        float factor = FRACTIONS_PER_REAL_UNIT / scale;
        int index = 0;
        while (index != vectorBound && roundVector(weights, index, factor, scale)) {
            index += FLOATS.length();
        }
        for (; index < dimension; index++) {
            levels[index] = limitLevel(roundValue(update[index] * factor, index), weights[index], scale);
        }
        levels[dimension] = roundBias(weights[dimension]);
        randomCounter += dimension + 1;
        return levels;
    }

    /** Returns the loaded update of the embedding in real units, followed by zeros up to a multiple of a vector's length. */
    float[] getEmbeddingUpdate() {
        return update;
    }

    /** Returns the loaded change of {@code bias} in fixed-point units, modulo 2^16. */
    short roundBias(short bias) {
        return limitLevel(roundValue(biasUpdate * FRACTIONS_PER_REAL_UNIT, dimension), bias, 1);
    }

    /** Returns {@link #FRACTION_BITS} random bits, which are independent of those of an earlier {@link #roundBias}. */
    int drawRandomBits() {
        randomCounter += dimension + 1;
        return createRandomFraction(0);
    }

    /** Returns false if a weight may overflow, which only the scalar code prevents. */
    private boolean roundVector(short[] weights, int index, float factor, int scale) {
        // The lanes of createRandomFraction. A method that returned them could make the JIT allocate the vector.
        IntVector random = IntVector.broadcast(INTS, randomCounter + index).addIndex(1);
        random = random.lanewise(XOR, random.lanewise(LSHR, 16)).mul(0x85EBCA6B);
        random = random.lanewise(XOR, random.lanewise(LSHR, 13)).mul(0xC2B2AE35);
        IntVector fractions = (IntVector)
                FloatVector.fromArray(FLOATS, update, index).mul(factor).convert(F2I, 0);
        IntVector rounded = fractions
                .add(random.lanewise(LSHR, Integer.SIZE - FRACTION_BITS))
                .lanewise(ASHR, FRACTION_BITS);
        ((ShortVector) rounded.convertShape(I2S, SHORTS, 0)).intoArray(levels, index);
        IntVector current =
                (IntVector) ShortVector.fromArray(SHORTS, weights, index).convertShape(S2I, INTS, 0);
        return rounded.mul(scale)
                .add(current)
                .abs()
                .compare(LT, Short.MAX_VALUE)
                .allTrue();
    }

    private int roundValue(float fractions, int index) {
        return ((int) fractions + createRandomFraction(index)) >> FRACTION_BITS;
    }

    /** Returns the level nearest to {@code level} at which the weight stays in range. */
    private static short limitLevel(int level, short weight, int scale) {
        int result = weight + level * scale;
        return (short)
                (result == (short) result
                        ? level
                        : (Math.clamp(result, Short.MIN_VALUE, Short.MAX_VALUE) - weight) / scale);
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
}
