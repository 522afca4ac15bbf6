package dev.tuvalu.dataset.sort;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.collect.Streams;
import com.google.common.primitives.ImmutableDoubleArray;
import dev.tuvalu.dataset.Event;
import dev.tuvalu.dataset.EventTimestamp;
import dev.tuvalu.dataset.OutcomeDetails;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventSorterTest {
    private static final int BUFFER_BYTES = 500;
    private static final int MERGE_FAN_IN = 3;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"0, 0, 1", "3, 0, 10", "1000, 1, 1", "1000, -1, 1", "1000, 0, 1", "1000, 0, 20", "1001, 1, 15"})
    void equalsStableSortInEveryPass(int eventCount, int timestampSlope, int timestampJitter) throws IOException {
        var random = new Random(1);
        List<Event> events = new ArrayList<>();
        try (var sorter = new EventSorter(directory, BUFFER_BYTES, MERGE_FAN_IN)) {
            for (int row = 1; row <= eventCount; row++) {
                var timestamp = EventTimestamp.fromLong((long) timestampSlope * row + random.nextInt(timestampJitter));
                events.add(new Event(
                        row,
                        timestamp,
                        random.longs(2).toArray(),
                        row % 2 == 0 ? null : new int[] {0, 2},
                        new Event.Outcome(
                                random.nextInt(256) - 1,
                                random.nextInt(),
                                129,
                                2,
                                row % 3 == 0 ? 0.5f : 1,
                                row % 5 < 3 ? null : row % 5 == 3,
                                row % 7 < 4
                                        ? OutcomeDetails.NONE
                                        : new OutcomeDetails(
                                                ImmutableDoubleArray.of(0.25, row),
                                                ImmutableDoubleArray.copyOf(new double[row % 2]),
                                                row % 7 == 4))));
                sorter.addEvent(events.getLast());
            }
            sorter.finishInput();
            List<String> expectedEvents = events.stream()
                    .sorted(Comparator.comparingDouble(
                            event -> event.getTimestamp().rounded()))
                    .map(EventSorterTest::formatEvent)
                    .toList();

            for (int pass = 0; pass < 2; pass++) {
                assertThat(Streams.stream(sorter.readEvents()).map(EventSorterTest::formatEvent))
                        .isEqualTo(expectedEvents);
            }
            assertThat(directory).isEmptyDirectory();
        }
    }

    @Test
    void namesUnusableTemporaryDirectory() throws IOException {
        try (var sorter = new EventSorter(directory.resolve("absent"), 1, MERGE_FAN_IN)) {
            sorter.addEvent(
                    new Event(1, EventTimestamp.fromLong(0), new long[1], null, new Event.Outcome(0, 0, 0, 0, 1)));

            assertThatIOException().isThrownBy(sorter::finishInput).withMessageContainingAll("absent", "TMPDIR");
        }
    }

    private static String formatEvent(Event event) {
        return "%d %s %s %d %s"
                .formatted(
                        event.getRowNumber(),
                        event.getTimestamp(),
                        Arrays.toString(event.getIds()),
                        event.getIdCount(1),
                        event.getOutcome());
    }
}
