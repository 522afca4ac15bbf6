package dev.tuvalu.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.data.KeyBatch;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ColumnDeduplicatorTest {
    private final ColumnDeduplicator deduplicator = new ColumnDeduplicator();
    private final KeyBatch keys = new KeyBatch();

    @Test
    void mergesRepeatsWithinFeatureOnly() {
        var keyIndexes = new int[7];

        deduplicator.addKeys(0, new long[] {5, 0, 5, 5}, 4, keys, keyIndexes, 0);
        deduplicator.addKeys(1, new long[] {0, 5, 0, 9}, 3, keys, keyIndexes, 4);

        assertThat(keyIndexes).containsExactly(0, 1, 0, 0, 2, 3, 2);
        assertThat(keys.getSize()).isEqualTo(4);
    }

    @Test
    void mapsEveryIdToItsKeyDespiteCollisionsAndEarlierColumns() {
        var random = new Random(1);
        for (int feature = 0; feature < 100; feature++) {
            long[] values = random.longs(1 + random.nextInt(500)).toArray();
            long[] ids = random.ints(1 + random.nextInt(500), 0, values.length)
                    .mapToLong(index -> values[index])
                    .toArray();
            var keyIndexes = new int[ids.length];

            deduplicator.addKeys(feature, ids, ids.length, keys, keyIndexes, 0);

            for (int index = 0; index < ids.length; index++) {
                assertThat(keys.getId(keyIndexes[index])).isEqualTo(ids[index]);
                assertThat(keys.getFeature(keyIndexes[index])).isEqualTo(feature);
            }
        }
    }
}
