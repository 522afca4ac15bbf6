package dev.tuvalu.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowValues;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.table.codec.UpdateEncoding;
import dev.tuvalu.table.memory.SegmentIndex;
import dev.tuvalu.table.step.EncodedStep;
import dev.tuvalu.table.step.OperationEncoder;
import java.util.List;
import java.util.SplittableRandom;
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
    void appliesAStepWithMoreKeysThanTheirSegmentHolds() {
        assertStepIsApplied(MAX_SEGMENT_ROWS + 1);
    }

    @Test
    void trainingGivesASegmentOfASmallTableAtMostOneMessageOfRows() {
        try (var shard = new TestShard(
                TableLayout.MAX_DIMENSION, new TableSettings(SEGMENT_COUNT, 0, 0, UpdateEncoding.ABSOLUTE))) {
            shard.getEncoder().setRowCapacity(100L * SEGMENT_COUNT);
            int maxRowCount = (24 << 20) / shard.owner.getLayout().getRowBytes();

            EncodedStep step =
                    shard.commitStep(createCollidingKeys(maxRowCount + 50)).columns();

            assertThat(shard.replica.getRowCount()).isEqualTo(maxRowCount);
            assertThat(step.evictedCount()).isEqualTo(50);
        }
    }

    @Test
    @ExpectedToFail(
            value = "A key's segment follows from a public hash, so chosen IDs can fill one",
            withExceptions = AssertionError.class)
    void chosenIdsKeepNoOtherNewRowOutOfATableWithFreeCapacity() {
        try (var shard = new TestShard(
                TableLayout.MAX_DIMENSION, new TableSettings(SEGMENT_COUNT, 0, 0, UpdateEncoding.ABSOLUTE))) {
            shard.getEncoder().setRowCapacity(100L * SEGMENT_COUNT);
            shard.commitStep(
                    createCollidingKeys((24 << 20) / shard.owner.getLayout().getRowBytes()));

            EncodedStep step = shard.commitStep(TestShard.createKeys(0, 0, 4L * SEGMENT_COUNT))
                    .columns();

            assertThat(step.evictedCount()).isZero();
        }
    }

    @Test
    void operationOmitsTheRowsBeyondTheCapacityOfTheirSegment() {
        int keyCount = MAX_SEGMENT_ROWS + 3;
        var rows = RowValues.newBuilder().setWeights(ByteString.copyFrom(new byte[keyCount * 2 * Short.BYTES]));
        rows.getKeysBuilder().setFeatures(ByteString.copyFrom(new byte[keyCount]));
        for (Key key : createCollidingKeys(keyCount)) {
            rows.addOptimizerStates(0).addEventCounts(0).addIdleMillis(0);
            rows.getKeysBuilder().addIds(key.id());
        }
        try (var shard = createShard()) {
            OperationEncoder.Result result = new OperationEncoder(shard.schema, shard.settings)
                    .encodeOperation(
                            shard.owner,
                            RowOperation.newBuilder().setWrittenRows(rows).build(),
                            0,
                            Long.MAX_VALUE,
                            new SplittableRandom(1));

            assertThat(result.omittedCount()).isEqualTo(3);
            new TestShard.Step(1, 0, result.step()).applyTo(shard.owner);
            assertThat(shard.owner.getRowCount()).isEqualTo(MAX_SEGMENT_ROWS);
        }
    }

    private static void assertStepIsApplied(int keyCount) {
        List<Key> keys = createCollidingKeys(keyCount);
        try (var shard = createShard()) {
            assertThatCode(() -> shard.commitStep(keys)).doesNotThrowAnyException();
            assertThat(shard.replica.getRowCount()).isEqualTo(MAX_SEGMENT_ROWS);
        }
    }

    private static TestShard createShard() {
        return new TestShard(1, new TableSettings(SEGMENT_COUNT, 0, 0, UpdateEncoding.ABSOLUTE));
    }

    private static List<Key> createCollidingKeys(int keyCount) {
        return LongStream.range(0, keyCount)
                .mapToObj(index -> new Key(0, invertHash(index * SEGMENT_COUNT)))
                .toList();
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
