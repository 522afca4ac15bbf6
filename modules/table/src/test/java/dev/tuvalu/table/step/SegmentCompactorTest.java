package dev.tuvalu.table.step;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.table.Key;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.TestShard;
import dev.tuvalu.table.codec.UpdateEncoding;
import dev.tuvalu.table.eviction.MemoryShare;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentCompactorTest {
    private static final int ROW_CAPACITY = 4000;
    private static final int SEGMENT_COUNT = 4;
    private static final int MAX_PAGE_COUNT = SEGMENT_COUNT
            * Math.ceilDiv(new MemoryShare(ROW_CAPACITY, SEGMENT_COUNT).getPeakCount(), TableLayout.MAX_ROWS_PER_PAGE);

    @ParameterizedTest
    @CsvSource({"INT4, 100", "INT4, 700", "ABSOLUTE, 300"})
    void relocationsKeepEveryCopyEqualAndEveryOtherRowUnchanged(UpdateEncoding encoding, int activeRowLimit) {
        try (var shard = new TestShard(encoding)) {
            shard.getEncoder().setRowCapacity(ROW_CAPACITY);
            shard.getEncoder().setActiveRowLimit(activeRowLimit);
            ShardTable scorer = ShardTable.createUnloaded(shard.replica.getLayout(), shard.memory, activeRowLimit);
            scorer.skipToVersion(0);
            var random = new SplittableRandom(1);
            int relocationCount = 0;

            for (int stepIndex = 0; stepIndex < 200; stepIndex++) {
                shard.clockMillis += 10;
                Set<Key> trainedKeys =
                        new LinkedHashSet<>(listSegmentKeys(1, stepIndex / 20 % SEGMENT_COUNT, stepIndex * 800L, 800));
                List<Key> idleKeys = new ArrayList<>();
                listKeys(shard.owner).forEach(key -> (random.nextInt(20) == 0 ? trainedKeys : idleKeys).add(key));
                RowBatch before = TestShard.readRows(shard.owner, idleKeys);

                TestShard.Step step = shard.commitStep(trainedKeys, _ -> random.nextInt(-50, 50));
                step.applyTo(scorer);

                relocationCount += countRelocations(shard, step);
                RowBatch after = TestShard.readRows(shard.owner, idleKeys);
                assertThat(IntStream.range(0, idleKeys.size())
                                .filter(index -> after.getPresence()[index]
                                        && after.getEventCounts()[index] == before.getEventCounts()[index]
                                        && Arrays.equals(
                                                TestShard.getWeights(after, index),
                                                TestShard.getWeights(before, index)))
                                .count())
                        .isEqualTo(idleKeys.size() - step.columns().evictedCount());
                assertThat(TestShard.digestRows(shard.replica)).isEqualTo(TestShard.digestRows(shard.owner));
                for (int segment = 0; segment < SEGMENT_COUNT; segment++) {
                    assertThat(scorer.digestSegment(segment, activeRowLimit))
                            .isEqualTo(shard.replica.digestSegment(segment, activeRowLimit));
                }
                if (stepIndex % 7 == 0) {
                    int segment = random.nextInt(SEGMENT_COUNT);
                    shard.replica.importSegment(shard.owner.exportSegment(segment, false));
                    scorer.importSegment(shard.owner.exportSegment(segment, false, activeRowLimit));
                }
            }

            assertThat(relocationCount).isGreaterThan(ROW_CAPACITY);
            assertThat(shard.owner.getStore().getPages().getPageCount()).isEqualTo(MAX_PAGE_COUNT);
            assertThat(shard.replica.getStore().getPages().getPageCount()).isEqualTo(MAX_PAGE_COUNT);
            List.of(shard.owner, shard.replica, scorer).forEach(ShardTable::close);
            assertThat(shard.memory.getUsedBytes()).isZero();
        }
    }

    @Test
    void relocatedRowsThatHaveExpiredAreRemovedByTheNextStep() {
        try (var shard = new TestShard(UpdateEncoding.INT4)) {
            shard.getEncoder().setRowCapacity(ROW_CAPACITY);
            shard.commitStep(TestShard.createKeys(1, 0, 3600));
            shard.clockMillis++;
            List<Key> expiringKeys = TestShard.createKeys(0, 0, 400);
            shard.commitStep(expiringKeys);
            shard.clockMillis += TestShard.SHORT_TTL_MILLIS;
            shard.commitStep(List.of());
            shard.clockMillis++;

            assertThat(countRelocations(shard, shard.commitStep(listSegmentKeys(1, 0, 10_000, 8000))))
                    .isPositive();
            shard.commitStep(List.of());

            assertThat(TestShard.readRows(shard.replica, expiringKeys).getPresence())
                    .containsOnly(false);
        }
    }

    /** Returns those of {@code idCount} consecutive keys that belong to {@code segment}. */
    private static List<Key> listSegmentKeys(int feature, int segment, long startId, int idCount) {
        return TestShard.createKeys(feature, startId, startId + idCount).stream()
                .filter(key -> (KeyBatch.hashKey(feature, key.id()) & (SEGMENT_COUNT - 1)) == segment)
                .toList();
    }

    private static List<Key> listKeys(ShardTable table) {
        var keys = new KeyBatch();
        IntStream.range(0, SEGMENT_COUNT).forEach(segment -> table.listKeys(segment, keys));
        return IntStream.range(0, keys.getSize())
                .mapToObj(index -> new Key(keys.getFeature(index), keys.getId(index)))
                .toList();
    }

    private static int countRelocations(TestShard shard, TestShard.Step step) {
        var columns = new StepColumns(shard.owner.getLayout());
        columns.parseStep(step.version(), step.columns().rows(), step.columns().optimizer());
        return columns.countRelocations();
    }
}
