package dev.tuvalu.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RankCutoffSearchTest {
    @Test
    void selectsAsManyOfTheLowestRanksAsFit() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 500; round++) {
            long offset = random.nextLong(1L << 61);
            int maxBitCount = random.nextInt(1, 62);
            long[] ranks = random.ints(random.nextInt(1, 3000), 0, maxBitCount)
                    .mapToLong(bitCount -> offset + random.nextLong(1L << bitCount))
                    .toArray();
            int limit = random.nextInt(ranks.length + 10);

            var search = new RankCutoffSearch(limit);
            int passCount = 0;
            do {
                Arrays.stream(ranks).forEach(search::addRank);
                assertThat(++passCount).isLessThanOrEqualTo(7);
            } while (!search.finishPass());

            Arrays.sort(ranks);
            long firstExcessRank = limit < ranks.length ? ranks[limit] : Long.MAX_VALUE;
            assertThat(Arrays.stream(ranks)
                            .filter(rank -> rank < search.getCutoff())
                            .count())
                    .isEqualTo(Arrays.stream(ranks)
                            .filter(rank -> rank < firstExcessRank)
                            .count());
        }
    }
}
