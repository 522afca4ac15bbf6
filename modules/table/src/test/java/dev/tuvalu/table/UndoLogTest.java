package dev.tuvalu.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.table.ReadViewPublisher.ReadView;
import dev.tuvalu.table.memory.RowFormat;
import dev.tuvalu.table.memory.RowStore;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UndoLogTest {
    private static final RowFormat FORMAT = RowFormat.createFormat(16, /* hasOptimizerState= */ false);

    /** The steps wrap around the ring, whose other entries have the same positions. */
    @Test
    void findsTheEntryOfEachUpdatedPositionAndNoOther() {
        var log = new UndoLog(FORMAT, 256);
        var random = new SplittableRandom(1);
        int[] positions = IntStream.concat(IntStream.range(RowStore.NO_POSITION, 300), IntStream.of(Integer.MAX_VALUE))
                .toArray();
        var offsets = new int[positions.length];
        for (int entryCount = 1; entryCount <= 256; entryCount++) {
            int[] updated =
                    random.ints(0, 300).distinct().limit(entryCount).sorted().toArray();
            long startSequence = log.getEndSequence();
            appendUpdates(log, updated);

            log.findUpdates(startSequence, entryCount, positions, offsets, positions.length);

            assertThat(offsets)
                    .isEqualTo(Arrays.stream(positions)
                            .map(position -> Math.max(-1, Arrays.binarySearch(updated, position)))
                            .toArray());
        }
    }

    @Test
    void hasSortedUpdatesUntilTheNextStepOrAKeyChange() {
        var publisher = new ReadViewPublisher(FORMAT);
        publisher.publishVersion(0);
        UndoLog log = publisher.prepareUndoLog(100);
        ReadView first = Objects.requireNonNull(publisher.getReadView(Long.MAX_VALUE));
        appendUpdates(log, 7);
        assertThat(log.hasOnlySortedUpdates(first.startSequence())).isTrue();

        publisher.publishVersion(1);
        ReadView second = Objects.requireNonNull(publisher.getReadView(Long.MAX_VALUE));
        appendUpdates(publisher.prepareUndoLog(100), 3, 7);
        assertThat(log.hasOnlySortedUpdates(first.startSequence())).isFalse();
        assertThat(log.hasOnlySortedUpdates(second.startSequence())).isTrue();

        log.recordKeyChange();
        assertThat(log.hasOnlySortedUpdates(second.startSequence())).isFalse();
    }

    private static void appendUpdates(UndoLog log, int... positions) {
        var rows = new long[positions.length];
        Arrays.fill(rows, RowFormat.ABSENT_ROW);
        log.appendEntries(rows, positions, positions.length);
    }
}
