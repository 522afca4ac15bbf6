package dev.tuvalu.table.eviction;

import static dev.tuvalu.table.TestShard.createKeys;
import static dev.tuvalu.table.TestShard.digestRows;
import static dev.tuvalu.table.TestShard.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Booleans;
import dev.tuvalu.table.FixedUpdates;
import dev.tuvalu.table.Key;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.TestShard;
import dev.tuvalu.table.codec.UpdateEncoding;
import dev.tuvalu.table.step.EncodedStep;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowCapacityTest {
    @ParameterizedTest
    @CsvSource({"1, 500000", "16, 2000000", "64, 1500000"})
    void staysWithinTheMemoryOfItsCapacityAtTenTimesAsManyIds(int segmentCount, long maxBytes) {
        try (var shard = new TestShard(16, new TableSettings(segmentCount, 0, 0, UpdateEncoding.INT4))) {
            long capacity = shard.owner.getLayout().computeRowCapacity(maxBytes);
            shard.getEncoder().setRowCapacity(capacity);

            for (long id = 0; id < 10 * capacity; id += 500) {
                shard.clockMillis += 10;
                shard.commitStep(createKeys(1, id, id + 500));
            }

            assertThat(shard.replica.getRowCount()).isEqualTo(capacity);
            assertThat(shard.owner.getSizeBytes()).isBetween(maxBytes * 3 / 4, maxBytes);
            assertThat(shard.owner.getReplicaSizeBytes()).isGreaterThanOrEqualTo(shard.replica.getSizeBytes());
            assertThat(shard.replica.getLayout().computeRowCapacity(shard.replica.getSizeBytes() - 1))
                    .isLessThanOrEqualTo(capacity);
            assertThat(shard.memory.getUsedBytes())
                    .isEqualTo(shard.owner.getSizeBytes() + shard.replica.getSizeBytes());
        }
    }

    @Test
    void evictsOnlyAmongTheOldestRowsAndNeverShrinksALargerTable() {
        try (var shard = new TestShard(UpdateEncoding.INT4)) {
            for (long id = 0; id < 20_000; id += 100) {
                shard.clockMillis++;
                shard.commitStep(createKeys(1, id, id + 100));
            }
            shard.getEncoder().setRowCapacity(1000);

            assertThat(shard.commitStep(List.of()).columns().evictedCount()).isZero();
            for (long id = 20_000; id < 21_000; id += 100) {
                assertThat(shard.commitStep(createKeys(1, id, id + 100))
                                .columns()
                                .evictedCount())
                        .isEqualTo(100);
            }

            assertThat(shard.replica.getRowCount()).isEqualTo(20_000);
            assertThat(readRows(shard.replica, createKeys(1, 2000, 21_000)).getPresence())
                    .containsOnly(true);
        }
    }

    /** Expiry leaves the rows of the second table scattered among free positions. */
    @ParameterizedTest
    @ValueSource(ints = {0, 40})
    void evictsAmongTheOldestThreePercent(int expiringRowsPerRow) {
        try (var shard = new TestShard(1, new TableSettings(16, 0, 0, UpdateEncoding.INT4))) {
            int rowCount = 10_000;
            var random = new SplittableRandom(1);
            List<Key> keys = new ArrayList<>(createKeys(1, 0, rowCount));
            List<Key> inserted = new ArrayList<>(createKeys(0, 0, (long) expiringRowsPerRow * rowCount));
            inserted.addAll(keys);
            Collections.shuffle(inserted, random);
            shard.commitStep(inserted);
            shard.clockMillis += 2 * TestShard.SHORT_TTL_MILLIS;
            Collections.shuffle(keys, random);
            for (List<Key> part : Lists.partition(keys, 10)) {
                shard.clockMillis += 10;
                shard.commitStep(part);
            }
            assertThat(shard.owner.getRowCount()).isEqualTo(rowCount);
            shard.getEncoder().setRowCapacity(rowCount);

            for (long id = rowCount; id < rowCount + 2000; id += 20) {
                shard.clockMillis++;
                shard.commitStep(createKeys(1, id, id + 20));

                List<Key> recent = keys.subList(rowCount * 3 / 100 + 20, rowCount);
                assertThat(readRows(shard.owner, recent).getPresence()).containsOnly(true);
                keys.addAll(createKeys(1, id, id + 20));
                Iterator<Boolean> presence = Booleans.asList(
                                readRows(shard.owner, keys).getPresence())
                        .iterator();
                keys.removeIf(_ -> !presence.next());
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"100, 0", "1000, 0", "1000, 500", "1000, 999"})
    void keepsTheBusiestRowAmongThoseOfOneStep(int keyCount, int busyId) {
        try (var shard = new TestShard(UpdateEncoding.INT4)) {
            shard.getEncoder().setRowCapacity(100);
            var updates = new FixedUpdates(createKeys(1, 0, keyCount), _ -> 3) {
                @Override
                public int getEventCount(int index) {
                    return index == busyId ? 50 : 1;
                }
            };
            EncodedStep step = shard.getEncoder().encodeStep(shard.owner, updates, 0, new SplittableRandom(1));
            List.of(shard.owner, shard.replica).forEach(new TestShard.Step(1, 0, step)::applyTo);

            shard.clockMillis++;
            shard.commitStep(createKeys(1, 2000, 2099));

            assertThat(readRows(shard.owner, List.of(new Key(1, busyId))).getEventCounts())
                    .containsExactly(50);
        }
    }

    @ParameterizedTest
    @EnumSource
    void omitsNewRowsButNoUpdateOfAStepThatExceedsTheCapacity(UpdateEncoding encoding) {
        try (var shard = new TestShard(encoding)) {
            shard.getEncoder().setRowCapacity(100);
            shard.commitStep(createKeys(1, 950, 1050));

            EncodedStep step = shard.commitStep(createKeys(1, 0, 1000)).columns();

            assertThat(List.of(step.insertedCount(), step.updatedCount(), step.evictedCount()))
                    .containsExactly(950, 50, 950);
            assertThat(readRows(shard.owner, createKeys(1, 950, 1000)).getEventCounts())
                    .containsOnly(2);
            assertThat(Booleans.countTrue(
                            readRows(shard.replica, createKeys(1, 0, 1050)).getPresence()))
                    .isEqualTo(100);
            assertThat(digestRows(shard.replica)).isEqualTo(digestRows(shard.owner));
        }
    }
}
