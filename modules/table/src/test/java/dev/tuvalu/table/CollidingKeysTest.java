package dev.tuvalu.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.table.memory.SegmentIndex;
import dev.tuvalu.table.memory.TableAllocator;
import dev.tuvalu.table.memory.TableMemory;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class CollidingKeysTest {
    private static final int KEY_COUNT = 10_000;

    @Test
    void spreadsKeyHashesThatDifferInFewBitsOverBucketsAndTags() {
        try (var memory = new TableMemory()) {
            long descriptor =
                    SegmentIndex.allocateIndex(new TableAllocator(memory, TableMemory.BlockKind.INDEX), KEY_COUNT);
            long[] hashes = LongStream.range(0, KEY_COUNT)
                    .map(number -> (number & 255) << 22 | (number >> 8) << 46)
                    .toArray();
            long headerWithTagOne = 1;

            // The expected values are 1,780 of 1,786 buckets, and 78 matches.
            assertThat(LongStream.of(hashes)
                            .map(hash -> SegmentIndex.getHomeBucket(descriptor, hash))
                            .distinct()
                            .count())
                    .isGreaterThan(1500);
            assertThat(LongStream.of(hashes)
                            .filter(hash -> SegmentIndex.matchSlots(headerWithTagOne, hash) != 0)
                            .count())
                    .isLessThan(500);
        }
    }
}
