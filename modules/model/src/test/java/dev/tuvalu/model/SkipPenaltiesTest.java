package dev.tuvalu.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SkipPenaltiesTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @CsvSource({"5, 1", "8, 3", "16, 8"})
    void decodesEachCountOfPenaltiesFromWeightsThatChangeByAtMostAQuarter(int dimension, int capacity) {
        var encoded = new SkipPenalties(dimension);
        var decoded = new SkipPenalties(dimension);
        assertThat(encoded.getCapacity()).isEqualTo(capacity);
        for (int count = 0; count <= capacity; count++) {
            var weights = new short[dimension];
            for (int column = 0; column < dimension; column++) {
                int weight = random.nextInt(-30_000, 30_000);
                weights[column] = (short) encoded.encodeWeight(column, weight, -Short.MAX_VALUE, Short.MAX_VALUE);
                assertThat(weights[column] - weight).isBetween(-1024, 1024);
                assertThat(encoded.encodeWeight(column, weight, -4096, 4096)).isBetween(-4096, 4096);
            }

            decoded.decodeRow(weights, 0);

            assertThat(decoded.getSize()).isEqualTo(count);
            for (int index = 0; index < count; index++) {
                int hash = encoded.getCategoryHash(index);
                assertThat(decoded.getPenalty(hash)).isPositive().isEqualTo(encoded.getPenalty(hash));
            }
            encoded.addPenalty(random.nextInt(SkipRecords.HASH_COUNT), SkipPenalties.roundPenalty(0.1f + 3 * count));
        }
    }

    @Test
    void zeroAndRandomRowsHaveNoPenalties() {
        var penalties = new SkipPenalties(16);
        var weights = new short[16];
        int penaltyCount = 0;
        for (int row = 0; row < 1_000_000; row++) {
            penalties.decodeRow(weights, 0);
            penaltyCount += penalties.getSize();
            for (int column = 0; column < weights.length; column++) {
                weights[column] = (short) random.nextInt();
            }
        }
        assertThat(penaltyCount).isZero();
    }
}
