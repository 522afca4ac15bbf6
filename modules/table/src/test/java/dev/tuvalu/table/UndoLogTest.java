package dev.tuvalu.table;

import static dev.tuvalu.table.TestShard.createKeys;
import static dev.tuvalu.table.TestShard.readRows;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.table.ReadViewPublisher.ReadView;
import dev.tuvalu.table.codec.UpdateEncoding;
import dev.tuvalu.table.memory.IntList;
import dev.tuvalu.table.memory.RowFormat;
import dev.tuvalu.table.memory.RowStore;
import dev.tuvalu.table.step.StepApplier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UndoLogTest {
    private static final int CAPACITY = 256;

    /** The steps wrap around the ring, whose other entries have the same positions. */
    @Test
    void findsTheEntryOfEachUpdatedPositionAndNoOther() {
        var log = new UndoLog(RowFormat.createFormat(16, /* hasOptimizerState= */ false), CAPACITY);
        var random = new SplittableRandom(1);
        int[] positions = IntStream.concat(IntStream.range(RowStore.NO_POSITION, 300), IntStream.of(Integer.MAX_VALUE))
                .toArray();
        var positionList = new IntList();
        Arrays.stream(positions).forEach(positionList::addValue);
        var offsets = new int[positions.length];
        var rows = new long[CAPACITY];
        Arrays.fill(rows, RowFormat.ABSENT_ROW);
        for (int entryCount = 1; entryCount <= CAPACITY; entryCount++) {
            int[] updated =
                    random.ints(0, 300).distinct().limit(entryCount).sorted().toArray();
            long startSequence = log.getEndSequence();
            log.appendEntries(rows, updated, entryCount);

            log.findUpdates(startSequence, entryCount, positionList, offsets);

            assertThat(offsets)
                    .isEqualTo(Arrays.stream(positions)
                            .map(position -> Math.max(UndoLog.NO_ENTRY, Arrays.binarySearch(updated, position)))
                            .toArray());
        }
    }

    /** The table has the IDs below 2,000, so a higher {@code endId} inserts rows. The read has the IDs below 2,100. */
    @ParameterizedTest
    @CsvSource({"1, 2000, 2000, 600", "2, 2000, 2000, 0", "1, 2000, 2050, 600", "1, 3000, 3050, 600"})
    void readUndoesTheStepsAfterItsReadView(int stepCount, int startId, int endId, int expectedSortedCount) {
        try (var shard = new TestShard(UpdateEncoding.INT2)) {
            shard.commitStep(createKeys(1, 0, 2000));
            List<Key> changedKeys = new ArrayList<>(createKeys(1, 1400, 2000));
            changedKeys.addAll(createKeys(1, startId, endId));

            ReadView view = assertUndoneSteps(shard, createKeys(1, 0, 2100), stepCount, changedKeys);

            assertThat(countSortedUpdates(view)).isEqualTo(expectedSortedCount);
        }
    }

    /** An activation moves a row after its update. */
    @Test
    void readUndoesTheUpdateOfARowThatHasMoved() {
        try (var shard = new TestShard(UpdateEncoding.INT2)) {
            List<Key> keys = createKeys(1, 0, 2000);
            shard.commitStep(keys);
            shard.getEncoder().setActiveRowLimit(128);
            shard.clockMillis += 10;

            ReadView view = assertUndoneSteps(shard, keys, 1, keys.subList(1900, 1930));

            assertThat(countSortedUpdates(view)).isEqualTo(30);
            assertThat(view.undoLog().getEndSequence()).isGreaterThan(view.startSequence() + 30);
        }
    }

    @Test
    void eachStepOfATableEndsTheSortedUpdatesOfEarlierReadViews() {
        try (var shard = new TestShard(UpdateEncoding.INT2)) {
            shard.commitStep(createKeys(1, 0, 2000));
            ReadView first = requireNonNull(shard.replica.getReadView());
            shard.commitStep(createKeys(1, 0, 100));
            ReadView second = requireNonNull(shard.replica.getReadView());
            assertThat(countSortedUpdates(first)).isEqualTo(100);

            shard.commitStep(createKeys(1, 0, 50));

            assertThat(countSortedUpdates(first)).isZero();
            assertThat(countSortedUpdates(second)).isEqualTo(50);
        }
    }

    /** Applies steps to the replica without publishing them, like a descheduled writer. Returns the read view before them. */
    private static ReadView assertUndoneSteps(
            TestShard shard, List<Key> readKeys, int stepCount, List<Key> changedKeys) {
        RowBatch expected = readRows(shard.replica, readKeys);
        ReadView view = requireNonNull(shard.replica.getReadView());
        int segmentCount = shard.settings.segmentCount();
        var versions = new SegmentVersions(segmentCount, view.version());
        var applier = new StepApplier(
                shard.replica.getStore(), versions, new ActiveRegion(ShardTable.ALL_ROWS, segmentCount));
        for (int index = 0; index < stepCount; index++) {
            TestShard.Step step = shard.encodeStep(changedKeys, _ -> 30);
            step.applyTo(shard.owner);
            applier.prepareStep(
                    step.version(), step.columns().rows(), step.columns().optimizer());
            view.undoLog().startStep();
            applier.applyStep(view.undoLog(), step.clockMillis());
            versions.advanceVersions(step.version());
        }

        assertThat(readRows(shard.owner, readKeys).getWeights()).isNotEqualTo(expected.getWeights());
        assertThat(readRows(shard.replica, readKeys)).usingRecursiveComparison().isEqualTo(expected);
        return view;
    }

    private static long countSortedUpdates(ReadView view) {
        UndoLog log = view.undoLog();
        return log.findSortedEnd(view.startSequence(), log.getEndSequence()) - view.startSequence();
    }
}
