package dev.tuvalu.model.row;

import static dev.tuvalu.model.row.Int4Gradients.BLOCK_BYTES;
import static dev.tuvalu.model.row.Int4Gradients.BLOCK_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Int4GradientsTest {
    private final Random random = new Random(1);
    private final float[] values = new float[BLOCK_LENGTH];

    @ParameterizedTest
    @ValueSource(floats = {0, 1e-30f, 1, 400_000, 1e38f})
    void errorIsAtMostOneUnit(float magnitude) {
        for (int block = 0; block < 2000; block++) {
            for (int index = 0; index < BLOCK_LENGTH; index++) {
                values[index] = magnitude * Math.clamp(random.nextFloat(-2, 2), -1, 1);
            }

            assertThat(addQuantized(new float[BLOCK_LENGTH]))
                    .containsExactly(values, within(magnitude / 7.4f + Float.MIN_NORMAL));
        }
    }

    @Test
    void sumIsUnbiasedForValuesFarBelowOneUnit() {
        var actual = new float[BLOCK_LENGTH];
        var expected = new float[BLOCK_LENGTH];
        for (int block = 0; block < 10_000; block++) {
            for (int index = 0; index < BLOCK_LENGTH; index++) {
                values[index] = (index == 0 ? 7 : (index - 8) * 0.05f) * random.nextFloat(0.99f, 1);
                expected[index] += values[index];
            }
            addQuantized(actual);
        }

        // Rounding to the nearest code would give errors of over 1,000.
        assertThat(actual).containsExactly(expected, within(200f));
    }

    @ParameterizedTest
    @ValueSource(floats = {Float.NaN, Float.NEGATIVE_INFINITY})
    void nonFiniteValueMakesTheBlockNaN(float value) {
        values[3] = value;

        for (float sum : addQuantized(new float[BLOCK_LENGTH])) {
            assertThat(sum).isNaN();
        }
    }

    private float[] addQuantized(float[] sums) {
        var encoded = new byte[BLOCK_BYTES];
        Int4Gradients.encodeBlock(values, 0, encoded, 0);
        Int4Gradients.addBlock(encoded, 0, sums, 0);
        return sums;
    }
}
