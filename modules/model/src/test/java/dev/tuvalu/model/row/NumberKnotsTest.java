package dev.tuvalu.model.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tuvalu.api.NumericValues;
import dev.tuvalu.core.data.NumberKnots;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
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

    @Test
    void aColumnLooksUpEachRowOnceAndNoneWithoutAShare() {
        var rowIds = new ArrayList<Long>();
        var rowIndexes = new RowIndexes(1, 0);
        long[] numbers = DoubleStream.of(9, 7, -0.5)
                .mapToLong(NumericValues::encodeNumber)
                .toArray();

        rowIndexes.addNumbers(0, numbers, new int[] {0, 1, 1, 2, 3}, 4, id -> {
            rowIds.add(id);
            return rowIds.size() - 1;
        });

        assertThat(rowIds).containsExactly(3L, 4L, 0L, 2001L);
        assertThat(Arrays.copyOf(rowIndexes.getIndexes(), rowIndexes.getSize())).containsExactly(0, 1, 0, 2, 3);
        assertThat(rowIndexes.getStart(0, 1)).isEqualTo(rowIndexes.getStart(0, 2));
        assertThat(IntStream.range(0, 5).mapToObj(offset -> rowIndexes.getNumberShare(0, offset)))
                .containsExactly(0.75f, 0.25f, 1f, 0.5f, 0.5f);
    }

    private static double computeValue(int knot) {
        return Math.copySign(Math.pow(2, Math.abs(knot)) - 1, knot);
    }
}
