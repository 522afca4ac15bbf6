package dev.tuvalu.table;

import static dev.tuvalu.table.TestShard.createKeys;
import static dev.tuvalu.table.TestShard.readRows;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.table.ReadViewPublisher.ReadView;
import dev.tuvalu.table.codec.UpdateEncoding;
import dev.tuvalu.table.memory.RowFormat;
import dev.tuvalu.table.memory.RowStore;
import dev.tuvalu.table.step.StepApplier;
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
        var offsets = new int[positions.length];
        var rows = new long[CAPACITY];
        Arrays.fill(rows, RowFormat.ABSENT_ROW);
        for (int entryCount = 1; entryCount <= CAPACITY; entryCount++) {
            int[] updated =
                    random.ints(0, 300).distinct().limit(entryCount).sorted().toArray();
            long startSequence = log.getEndSequence();
            log.appendEntries(rows, updated, entryCount);

            log.findUpdates(startSequence, entryCount, positions, offsets, positions.length);

            assertThat(offsets)
                    .isEqualTo(Arrays.stream(positions)
                            .map(position -> Math.max(UndoLog.NO_ENTRY, Arrays.binarySearch(updated, position)))
                            .toArray());
        }
    }

    /** The table has the IDs below 2,000, so a higher {@code endId} inserts rows. */
    @ParameterizedTest
    @CsvSource({"1, 2000, true", "2, 2000, false", "1, 2050, false"})
    void readUndoesTheStepsAfterItsReadView(int stepCount, int endId, boolean expectsBinarySearch) {
        try (var shard = new TestShard(UpdateEncoding.INT2)) {
            shard.commitStep(createKeys(1, 0, 2000));
            List<Key> keys = createKeys(1, 0, 2100);
            RowBatch expected = readRows(shard.replica, keys);
            ReadView view = requireNonNull(shard.replica.getReadView());
            var versions = new SegmentVersions(shard.settings.segmentCount(), view.version());
            var applier = new StepApplier(
                    shard.replica.getStore(),
                    versions,
                    new ActiveRegion(ShardTable.ALL_ROWS, shard.settings.segmentCount()));

            // This applier publishes no read view, like a writer that is descheduled.
            for (int index = 0; index < stepCount; index++) {
                TestShard.Step step = shard.encodeStep(createKeys(1, 1400, endId), _ -> 30);
                step.applyTo(shard.owner);
                applier.prepareStep(
                        step.version(), step.columns().rows(), step.columns().optimizer());
                view.undoLog().startStep();
                applier.applyStep(view.undoLog(), step.clockMillis());
                versions.advanceVersions(step.version());
            }

            assertThat(view.undoLog().hasOnlySortedUpdates(view.startSequence()))
                    .isEqualTo(expectsBinarySearch);
            assertThat(readRows(shard.owner, keys).getWeights()).isNotEqualTo(expected.getWeights());
            assertThat(readRows(shard.replica, keys)).usingRecursiveComparison().isEqualTo(expected);
        }
    }

    @Test
    void eachStepOfATableEndsTheSortedUpdatesOfEarlierReadViews() {
        try (var shard = new TestShard(UpdateEncoding.INT2)) {
            shard.commitStep(createKeys(1, 0, 2000));
            ReadView first = requireNonNull(shard.replica.getReadView());
            shard.commitStep(createKeys(1, 0, 100));
            ReadView second = requireNonNull(shard.replica.getReadView());
            assertThat(first.undoLog().hasOnlySortedUpdates(first.startSequence()))
                    .isTrue();

            shard.commitStep(createKeys(1, 0, 100));

            assertThat(first.undoLog().hasOnlySortedUpdates(first.startSequence()))
                    .isFalse();
            assertThat(second.undoLog().hasOnlySortedUpdates(second.startSequence()))
                    .isTrue();
        }
    }
}
