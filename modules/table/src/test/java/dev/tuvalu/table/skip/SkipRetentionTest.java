package dev.tuvalu.table.skip;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.SwipeKind;
import dev.tuvalu.table.memory.TableAllocator;
import dev.tuvalu.table.memory.TableMemory;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SkipRetentionTest {
    private static final int MIN_USER_COUNT = 131_072;
    private static final int STEP_USER_COUNT = 2500;
    private static final long MIB = 1 << 20;
    private static final long[] TAGS = {7};

    @AutoClose
    private final TableMemory memory = new TableMemory();

    private final SkipEncoder encoder = new SkipEncoder(new SkipRule(12, 4));
    private long version;
    private long userCount;
    private boolean isTimeFrozen;
    private int skipCount = 1;

    /** The shard clock stands still, so only the swipes' times order the users. */
    @ParameterizedTest
    @ValueSource(ints = {1, 16, 1024, 8192})
    void fullShardKeepsAllOfItsLatestUsersAndFewOthers(int segmentCount) {
        var store = new SkipStore(segmentCount, /* hasHistories= */ true, memory);

        while (userCount < 180_000) {
            addUsers(store, userCount == 0 ? 125_000 : STEP_USER_COUNT, /* maxMemoryBytes= */ 1);

            long firstLatestUser = Math.max(0, userCount - MIN_USER_COUNT);
            assertThat(countUsers(store, firstLatestUser)).isEqualTo(userCount - firstLatestUser);
            assertThat(countUsers(store, 0)).isLessThan(MIN_USER_COUNT * 5L / 4);
        }
    }

    @Test
    void fullShardEvictsTheExcessOfOneLargeStepWithoutFurtherUsers() {
        var store = new SkipStore(1024, /* hasHistories= */ true, memory);
        isTimeFrozen = true;
        addUsers(store, 180_000, /* maxMemoryBytes= */ 1);

        for (int step = 0; step < 2; step++) {
            addUsers(store, 0, /* maxMemoryBytes= */ 1);
        }

        assertThat(countUsers(store, 0)).isBetween((long) MIN_USER_COUNT, MIN_USER_COUNT * 9L / 8);
    }

    @Test
    void recordsShrinkWhenTheRowsGrowAfterThem() {
        SkipStore store = createLargeStore(/* demotedCount= */ 0);
        long maxMemoryBytes = memory.getSkipRecordBytes();
        new TableAllocator(memory, TableMemory.BlockKind.PAGE).allocateBlock(maxMemoryBytes / 2);

        for (int step = 0; step < 20; step++) {
            addUsers(store, 0, maxMemoryBytes);
        }

        assertThat(memory.getSkipRecordBytes()).isBetween(maxMemoryBytes * 45 / 100, maxMemoryBytes * 55 / 100);
        assertThat(countUsers(store, userCount - MIN_USER_COUNT)).isEqualTo(MIN_USER_COUNT);
    }

    @Test
    void rowsTakeTheRecordsMemoryWhileTheMachineIsShort() {
        SkipStore store = createLargeStore(/* demotedCount= */ 0);
        var pages = new TableAllocator(memory, TableMemory.BlockKind.PAGE);
        long recordBytes = memory.getSkipRecordBytes();
        long slabBytes = sumSlabBytes();

        memory.reportSurplus(-1000 * MIB);
        addUsers(store, 0, /* maxMemoryBytes= */ 0);
        assertThat(memory.getSkipRecordBytes()).isEqualTo(recordBytes);
        while (pages.getAllocatedBytes() < recordBytes / 2) {
            for (int page = 0; page < 128; page++) {
                pages.allocateBlock(8192);
            }
            addUsers(store, STEP_USER_COUNT, /* maxMemoryBytes= */ 0);
        }

        assertThat(sumSlabBytes()).isLessThan(slabBytes + recordBytes / 8);
        assertThat(memory.getSkipRecordBytes()).isLessThan(recordBytes * 6 / 10);
        assertThat(countUsers(store, userCount - MIN_USER_COUNT)).isEqualTo(MIN_USER_COUNT);
    }

    @Test
    void usersWithoutDemotionsYieldTheirMemoryFirst() {
        SkipStore store = createLargeStore(/* demotedCount= */ 20_000);
        long maxMemoryBytes = memory.getSkipRecordBytes();

        while (userCount < 800_000) {
            addUsers(store, STEP_USER_COUNT, maxMemoryBytes);
        }

        assertThat(memory.getSkipRecordBytes()).isLessThanOrEqualTo(maxMemoryBytes + maxMemoryBytes / 16);
        assertThat(countUsers(store, 0) - countUsers(store, 20_000)).isEqualTo(20_000);
        assertThat(countUsers(store, 20_000)).isLessThan(600_000);
    }

    @Test
    void idleUsersWithDemotionsLeaveHalfOfAFullMemoryToTheLatestUsers() {
        SkipStore store = createLargeStore(/* demotedCount= */ 500_000);
        long maxMemoryBytes = memory.getSkipRecordBytes();

        while (userCount < 800_000) {
            addUsers(store, STEP_USER_COUNT, maxMemoryBytes);
        }

        assertThat(countUsers(store, 600_000)).isEqualTo(200_000);
    }

    @Test
    @ExpectedToFail(
            value = "A full memory evicts histories, and their demotions",
            withExceptions = AssertionError.class)
    void demotionsStayWhenTheirHistoriesExceedTheMemory() {
        var store = new SkipStore(64, /* hasHistories= */ true, memory);
        skipCount = SkipRule.REQUIRED_SKIP_COUNT;

        while (userCount < 200_000) {
            addUsers(store, STEP_USER_COUNT, /* maxMemoryBytes= */ 32 * MIB);
        }

        assertThat(countUsers(store, 0)).isEqualTo(userCount);
    }

    /** Returns a store of 500,000 users, of whom the first {@code demotedCount} have demotions. */
    private SkipStore createLargeStore(int demotedCount) {
        var store = new SkipStore(64, /* hasHistories= */ true, memory);
        while (userCount < 500_000) {
            skipCount = userCount < demotedCount ? SkipRule.REQUIRED_SKIP_COUNT : 1;
            addUsers(store, STEP_USER_COUNT, /* maxMemoryBytes= */ 0);
        }
        skipCount = 1;
        return store;
    }

    private long sumSlabBytes() {
        return memory.getUsedBytes() + memory.getSkipRecordBytes() + memory.getUnusedBytes();
    }

    /** Commits a step in which each of {@code count} new users has {@link #skipCount} skips, at the time of her number unless that is frozen. */
    private void addUsers(SkipStore store, int count, long maxMemoryBytes) {
        var swipes = new SwipeList();
        for (int index = 0; index < count; index++, userCount++) {
            for (int skip = 0; skip < skipCount; skip++) {
                swipes.addSwipe(
                        KeyBatch.hashKey(0, userCount),
                        isTimeFrozen ? 0 : userCount,
                        SwipeKind.SKIP,
                        TAGS,
                        TAGS.length);
            }
        }
        var retention = new SkipRetention(Long.MAX_VALUE, 0, 0, Long.MAX_VALUE, 0, maxMemoryBytes);
        store.applyChanges(
                ++version, 0, encoder.encodeSwipes(store, swipes, NewUsers.NONE, userCount, retention), _ -> true);
        store.getDemotions().publishChanges();
    }

    private long countUsers(SkipStore store, long firstUser) {
        return LongStream.range(firstUser, userCount)
                .map(user -> KeyBatch.hashKey(0, user))
                .filter(key -> store.selectHistories(key).containsKey(key))
                .count();
    }
}
