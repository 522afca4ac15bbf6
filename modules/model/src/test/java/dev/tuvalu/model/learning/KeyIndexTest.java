package dev.tuvalu.model.learning;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.data.KeyBatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class KeyIndexTest {
    private static final int KEY_COUNT = 10_000;

    @Test
    void spreadsKeyHashesWithEqualLowBitsAndNumbersThemInOrder() {
        var keys = new KeyBatch();
        for (long id = 0; id < KEY_COUNT; id++) {
            keys.add(0, id, id << Integer.SIZE);
        }
        var index = new KeyIndex();
        var indexes = new int[KEY_COUNT];

        index.addKeys(keys, indexes);

        assertThat(indexes).isEqualTo(IntStream.range(0, KEY_COUNT).toArray());
        // The expected value is 9,275.
        assertThat(IntStream.of(indexes)
                        .map(key -> index.getHomeSlot(keys.getHash(key)))
                        .distinct()
                        .count())
                .isGreaterThan(8000);
    }
}
