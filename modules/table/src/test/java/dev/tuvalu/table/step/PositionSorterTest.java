package dev.tuvalu.table.step;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PositionSorterTest {
    @ParameterizedTest
    @ValueSource(ints = {20_000, 1 << 24, Integer.MAX_VALUE})
    void equalsAComparisonSortAndKeepsTheLaterWords(int positionBound) {
        var random = new SplittableRandom(positionBound);
        var sorter = new PositionSorter();
        for (int count : new int[] {0, 255, 256, 5000, 300}) {
            long[] words = random.ints(0, positionBound)
                    .distinct()
                    .limit(count + 3)
                    .mapToLong(position -> (long) position << Integer.SIZE | random.nextLong(1L << Integer.SIZE))
                    .toArray();
            long[] expected = words.clone();
            Arrays.sort(expected, 0, count);

            sorter.sortWords(words, count);

            assertThat(words).isEqualTo(expected);
        }
    }
}
