package dev.tuvalu.table;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tuvalu.core.data.KeyBatch;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class FullSegmentTest {
    private static final int SEGMENT_COUNT = 1 << SegmentIndex.SEGMENT_HASH_BITS;
    private static final int MAX_SEGMENT_ROWS = Integer.MAX_VALUE / SEGMENT_COUNT;

    @Test
    void appliesAStepThatFillsASegment() {
        assertStepIsApplied(MAX_SEGMENT_ROWS);
    }

    @Test
    @ExpectedToFail(
            value = "A step inserts rows beyond the capacity of their segment",
            withExceptions = AssertionError.class)
    void appliesAStepWithMoreKeysThanTheirSegmentHolds() {
        assertStepIsApplied(MAX_SEGMENT_ROWS + 1);
    }

    private static void assertStepIsApplied(int keyCount) {
        List<Key> keys = LongStream.range(0, keyCount)
                .mapToObj(index -> new Key(0, invertHash(index * SEGMENT_COUNT)))
                .toList();
        try (var shard = new TestShard(1, new TableSettings(SEGMENT_COUNT, 0, 0, UpdateEncoding.ABSOLUTE))) {
            assertThatCode(() -> shard.commitStep(keys)).doesNotThrowAnyException();
        }
    }

    /** Returns the ID of feature 0 whose {@link KeyBatch#hashKey} is {@code hash}. */
    private static long invertHash(long hash) {
        long product = invertShift(invertShift(hash, 31) * 0x319642B2D24D8EC3L, 27) * 0x96DE1B173F119089L;
        return invertShift(product, 30) - 0x9E3779B97F4A7C15L;
    }

    private static long invertShift(long value, int bitCount) {
        return value ^ (value >>> bitCount) ^ (value >>> (2 * bitCount));
    }
}
