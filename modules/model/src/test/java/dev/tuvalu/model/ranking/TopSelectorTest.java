package dev.tuvalu.model.ranking;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TopSelectorTest {
    @Test
    void equalsThePrefixOfAStableSort() {
        var random = new Random(1);
        var selector = new TopSelector();
        for (int trial = 0; trial < 2000; trial++) {
            var scores = new float[1 + random.nextInt(70)];
            var predictions = new float[scores.length];
            for (int index = 0; index < scores.length; index++) {
                predictions[index] = random.nextInt(-1, 2);
                scores[index] = random.nextBoolean()
                        ? random.nextInt(3) * (random.nextBoolean() ? 1f : -1f)
                        : Math.scalb(random.nextFloat(-1, 1), random.nextInt(-140, 60));
            }
            var indexes = new int[1 + random.nextInt(scores.length)];

            selector.selectTop(scores, predictions, scores.length, indexes.length, indexes);

            assertThat(indexes)
                    .containsExactly(IntStream.range(0, scores.length)
                            .boxed()
                            .sorted(Comparator.<Integer>comparingDouble(index -> 0f - scores[index])
                                    .thenComparingDouble(index -> 0f - predictions[index]))
                            .limit(indexes.length)
                            .mapToInt(Integer::intValue)
                            .toArray());
        }
    }
}
