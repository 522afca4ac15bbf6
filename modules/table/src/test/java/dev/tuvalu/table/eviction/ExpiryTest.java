package dev.tuvalu.table.eviction;

import static dev.tuvalu.table.TestShard.SHORT_TTL_MILLIS;
import static dev.tuvalu.table.TestShard.createKeys;
import static dev.tuvalu.table.TestShard.getWeights;
import static dev.tuvalu.table.TestShard.readRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Booleans;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.table.Key;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.TestShard;
import dev.tuvalu.table.codec.UpdateEncoding;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryTest {
    @AutoClose
    private final TestShard shard = new TestShard(UpdateEncoding.INT4);

    @ParameterizedTest
    @ValueSource(ints = {10, 200})
    void expiresWithinATenthOfTheTtlAndNeverEarly(int stepMillis) {
        shard.commitStep(createKeys(0, 0, 5000));
        shard.commitStep(createKeys(1, 0, 100));

        commitEmptyStepsUntil(SHORT_TTL_MILLIS, stepMillis);
        assertThat(shard.replica.getRowCount()).isEqualTo(5100);
        commitEmptyStepsUntil(SHORT_TTL_MILLIS * 11 / 10, stepMillis);
        assertThat(shard.replica.getRowCount()).isEqualTo(100);
        assertThat(shard.owner.getEventCount(0)).isZero();
        assertThat(shard.owner.getEventCount(1)).isEqualTo(100);
    }

    @Test
    void keepsARowThatIsUpdatedInTheStepInWhichItWouldExpire() {
        shard.commitStep(createKeys(0, 0, 10));
        shard.clockMillis = 2 * SHORT_TTL_MILLIS;
        List<Key> updated = createKeys(0, 3, 4);

        assertThat(shard.commitStep(updated).columns().expiredCount()).isEqualTo(9);
        assertThat(readRows(shard.owner, updated).getEventCounts()).containsExactly(2);
    }

    @Test
    void readsAnExpiredRowAsZerosAndReinitializesItOnItsNextUpdate() {
        List<Key> keys = createKeys(0, 5, 6);
        shard.commitStep(keys);
        short[] firstWeights = getWeights(readRows(shard.replica, keys), 0);
        shard.commitStep(keys);
        commitEmptyStepsUntil(2 * SHORT_TTL_MILLIS, 2 * SHORT_TTL_MILLIS);
        for (ShardTable table : List.of(shard.owner, shard.replica)) {
            RowBatch rows = readRows(table, keys);
            assertThat(rows.getPresence()).containsExactly(false);
            assertThat(rows.getWeights()).containsOnly(0);
        }

        shard.commitStep(keys);
        assertThat(getWeights(readRows(shard.replica, keys), 0)).isEqualTo(firstWeights);
        assertThat(readRows(shard.owner, keys).getEventCounts()).containsExactly(1);
    }

    @Test
    void spreadsMassExpiryOverBoundedSteps() {
        shard.commitStep(createKeys(0, 0, 100_000));
        shard.clockMillis = 2 * SHORT_TTL_MILLIS;
        for (int step = 0; step < 4; step++) {
            assertThat(shard.commitStep(List.of()).columns().expiredCount()).isBetween(1, 33_000);
        }
        assertThat(shard.replica.getRowCount()).isZero();
    }

    @Test
    void repeatsTombstonesAfterAFailedAppend() {
        shard.commitStep(createKeys(0, 0, 1000));
        shard.clockMillis = 2 * SHORT_TTL_MILLIS;
        shard.encodeStep(createKeys(0, 990, 1010), _ -> 1);

        assertThat(shard.commitStep(List.of()).columns().expiredCount()).isEqualTo(1000);
    }

    @Test
    void keepsMemoryFlatWhileNewIdsReplaceExpiredOnes() {
        long steadyStateBytes = 0;
        for (int step = 0; step < 1000; step++) {
            shard.clockMillis += 200;
            shard.commitStep(createKeys(0, step * 200L, (step + 1) * 200L));
            if (step == 300) {
                steadyStateBytes = shard.memory.getUsedBytes();
            }
        }
        assertThat(shard.memory.getUsedBytes()).isLessThan(steadyStateBytes * 105 / 100);
    }

    @Test
    void evictsIdleRowsAtTheRowCapacity() {
        try (var bounded = new TestShard(16, new TableSettings(4, 5000, 0, UpdateEncoding.INT4))) {
            int evictedCount = 0;
            for (int step = 0; step < 200; step++) {
                bounded.clockMillis += 10;
                evictedCount += bounded.commitStep(createKeys(1, step * 100L, (step + 1) * 100L))
                        .columns()
                        .evictedCount();
                assertThat(bounded.replica.getRowCount()).isLessThanOrEqualTo(5000);
            }
            assertThat(evictedCount).isEqualTo(15_000);
            boolean[] newestHalf =
                    readRows(bounded.replica, createKeys(1, 17_500, 20_000)).getPresence();
            assertThat(Booleans.countTrue(newestHalf)).isGreaterThan(2490);
        }
    }

    @Test
    void neverExceedsMaxRowsInALargeStep() {
        try (var bounded = new TestShard(16, new TableSettings(1024, 10, 0, UpdateEncoding.INT4))) {
            for (List<Key> keys : List.of(createKeys(1, 0, 50), createKeys(1, 45, 60), List.<Key>of())) {
                bounded.commitStep(keys);
                assertThat(bounded.replica.getRowCount()).isEqualTo(10);
            }
        }
    }

    private void commitEmptyStepsUntil(long endMillis, long stepMillis) {
        while (shard.clockMillis < endMillis) {
            shard.clockMillis += stepMillis;
            shard.commitStep(List.of());
        }
    }
}
