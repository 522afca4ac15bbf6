package dev.tuvalu.table.skip;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.table.memory.TableAllocator;
import dev.tuvalu.table.memory.TableMemory;
import java.util.Arrays;
import java.util.HashMap;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordMapTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 40, 2000})
    void equalsAHashMapWhileItGrowsWidensAndShrinks(int keyCount) {
        var random = new SplittableRandom(keyCount);
        var expected = new HashMap<Long, long[]>();
        try (var memory = new TableMemory(1)) {
            var map = new RecordMaps(1, new TableAllocator(memory, TableMemory.BlockKind.SKIP_RECORD), 1).selectMap(0);
            for (int phase = 0; phase < 8; phase++) {
                for (int write = 0; write < 3 * keyCount; write++) {
                    long key = random.nextLong(keyCount) - 1;
                    boolean removes = random.nextInt(10) < (phase % 2 == 0 ? 2 : 9);
                    long[] words = random.longs(removes ? 0 : random.nextInt(1, phase + 2), 1, 1000)
                            .toArray();
                    map.writeRecord(key, words, 0, words.length);
                    expected.put(key, words);
                }
                var record = new long[16];
                expected.forEach((key, words) -> assertThat(Arrays.copyOf(
                                record, map.getBlock().readRecord(map.getBlock().findSlot(key), record)))
                        .isEqualTo(words));
                expected.values().removeIf(words -> words.length == 0);
                assertThat(map.streamSlots().mapToLong(map::getKey))
                        .containsExactlyInAnyOrderElementsOf(expected.keySet());
                assertThat(memory.getUsedBytes()).isZero();
            }
            map.clear();
            assertThat(memory.getSkipRecordBytes()).isZero();
        }
    }
}
