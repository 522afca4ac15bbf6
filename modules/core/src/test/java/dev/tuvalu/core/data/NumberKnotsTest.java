package dev.tuvalu.core.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tuvalu.api.NumericValues;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NumberKnotsTest {
    /** Stored models depend on these values. */
    @ParameterizedTest
    @CsvSource({
        "0, 0, 1, 0",
        "-0.0, 0, 1, 0",
        "4.9e-324, 0, 1, 0",
        "0.25, 0, 1, 0.25",
        "-0.25, 0, 2001, 0.25",
        "1, 1, 2, 0",
        "9, 3, 4, 0.25",
        "-9, 2003, 2004, 0.25",
        "1.7976931348623157e308, 1023, 1024, 0.99998474"
    })
    void selectsTheRowsAroundANumber(double number, long innerId, long outerId, float outerShare) {
        long bits = NumericValues.encodeNumber(number);

        assertThat(NumberKnots.getRowId(NumberKnots.getInnerKnot(bits))).isEqualTo(innerId);
        assertThat(NumberKnots.getRowId(NumberKnots.getOuterKnot(bits))).isEqualTo(outerId);
        assertThat(NumberKnots.getOuterShare(bits)).isEqualTo(outerShare);
    }

    @Test
    void interpolatingTheKnotsRestoresAnyNumber() {
        var random = new Random(1);
        for (int trial = 0; trial < 10_000; trial++) {
            double number = Math.scalb(random.nextGaussian(), random.nextInt(-20, 1000));
            long bits = NumericValues.encodeNumber(number);
            double share = NumberKnots.getOuterShare(bits);

            assertThat((1 - share) * computeValue(NumberKnots.getInnerKnot(bits))
                            + share * computeValue(NumberKnots.getOuterKnot(bits)))
                    .isCloseTo(number, within(2e-5 * (1 + Math.abs(number))));
        }
    }

    private static double computeValue(int knot) {
        return Math.copySign(Math.pow(2, Math.abs(knot)) - 1, knot);
    }
}
