package dev.tuvalu.table.step;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.table.Key;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.TestShard;
import dev.tuvalu.table.codec.UpdateEncoding;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every copy stays within its node's memory, whatever the sizes of the segments and of the nodes' pages. */
class UnevenSegmentsTest {
    private static final int SEGMENT_COUNT = 16;

    static LongStream listSeeds() {
        return LongStream.range(0, 24);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void shardKeepsItsMostRecentRowsWithinTheMemoryOfEveryNode(long seed) {
        var random = new SplittableRandom(seed);
        long minMemoryBytes = (long) (SEGMENT_COUNT * 10_500 * Math.pow(12, random.nextDouble()));
        try (var shard = new TestShard(16, createSettings(random.nextBoolean() ? 0 : minMemoryBytes))) {
            long capacity = shard.owner.getLayout().computeRowCapacity(minMemoryBytes * 9 / 10);
            shard.getEncoder().setRowCapacity(capacity);
            long[] limits = {minMemoryBytes, minMemoryBytes * 3 / 2, minMemoryBytes * 2, minMemoryBytes * 4};
            List<ShardTable> standbys = LongStream.of(limits)
                    .mapToObj(limit -> ShardTable.createEmpty(
                            createSettings(limit).createLayout(shard.schema, true), shard.memory))
                    .toList();
            List<Key> trainedKeys = new ArrayList<>();
            long nextId = 0;

            for (int round = 0; round < 12; round++) {
                int firstSegment = random.nextInt(SEGMENT_COUNT);
                int filledCount = 1 << random.nextInt(5);
                for (int stepIndex = 0; stepIndex < 20; stepIndex++) {
                    List<Key> keys = new ArrayList<>();
                    for (; keys.size() < capacity / 40; nextId++) {
                        if (((KeyBatch.hashKey(1, nextId) - firstSegment) & (SEGMENT_COUNT - 1)) < filledCount) {
                            keys.add(new Key(1, nextId));
                        }
                    }
                    shard.clockMillis++;
                    standbys.forEach(shard.commitStep(keys)::applyTo);
                    trainedKeys.addAll(keys);
                }

                // The controller assigns standbys up to 94% of a limit.
                IntStream.range(0, limits.length)
                        .forEach(index -> assertThat(standbys.get(index).getSizeBytes())
                                .isLessThanOrEqualTo(limits[index] * 94 / 100));
                assertThat(shard.owner.getRowCount()).isEqualTo(Math.min(capacity, trainedKeys.size()));
                // The oldest 3% may end within a step of 2.5%.
                List<Key> recentKeys = trainedKeys.subList(
                        (int) Math.max(0, trainedKeys.size() - capacity * 94 / 100), trainedKeys.size());
                assertThat(TestShard.readRows(standbys.getFirst(), recentKeys).getPresence())
                        .containsOnly(true);
                assertThat(standbys)
                        .allSatisfy(standby ->
                                assertThat(TestShard.digestRows(standby)).isEqualTo(TestShard.digestRows(shard.owner)));
            }
        }
    }

    private static TableSettings createSettings(long maxMemoryBytes) {
        return new TableSettings(SEGMENT_COUNT, 0, maxMemoryBytes, UpdateEncoding.INT4);
    }
}
