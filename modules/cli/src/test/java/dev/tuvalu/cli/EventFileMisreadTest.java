package dev.tuvalu.cli;

import static dev.tuvalu.cli.EvaluateRun.runEvaluate;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No line is dropped, and no order or unit of time is assumed, without a message. */
class EventFileMisreadTest {
    private static final String HEADER = "timestamp_ms,user,clip,author,category,action";
    private static final int EVENT_COUNT = 60;
    private static final long FIRST_SECOND = 1_650_000_000;

    private final List<String> rows = createRows(second -> second + "000");
    private String expectedOutput;

    @TempDir
    Path directory;

    @BeforeEach
    void evaluateSortedFile() throws IOException {
        EvaluateRun run = evaluateLines(HEADER, rows);
        assertThat(run.errorOutput()).isEmpty();
        assertThat(run.output()).startsWith("{\"events\":60,\"auc\":0.9");
        expectedOutput = run.output();
    }

    @Test
    void sortsNewestFirstFile() throws IOException {
        assertExpectedOutput(evaluateLines(HEADER, rows.reversed()), "sorted the events by time");
    }

    @Test
    void sortsShuffledFileAtFixedEventRate() throws IOException {
        Collections.shuffle(rows, new Random(1));

        assertExpectedOutput(evaluateLines(HEADER, rows, "--event-rate=1"), "sorted the events by time");
    }

    @Test
    void sortsFutureTimestampToEnd() throws IOException {
        rows.removeLast();
        rows.addFirst(createRow("2000000000000", EVENT_COUNT - 1));

        assertExpectedOutput(evaluateLines(HEADER, rows), "sorted the events by time");
    }

    @ParameterizedTest
    @CsvSource({"'', seconds", ".25, seconds", "000000, microseconds", "000000000, nanoseconds"})
    void derivesAndReportsTimestampUnit(String suffix, String unitName) throws IOException {
        assertExpectedOutput(evaluateLines(HEADER, createRows(second -> second + suffix)), "read as " + unitName);
    }

    @Test
    void reportsTimestampsOfUnknownUnit() throws IOException {
        List<String> relativeRows = createRows(second -> Long.toString(second - FIRST_SECOND));

        assertThat(evaluateLines(HEADER, relativeRows).errorOutput())
                .contains("line 2, column 1", "read as milliseconds", "--timestamp-unit");
        assertThat(evaluateLines(HEADER, relativeRows, "--timestamp-unit=s"))
                .isEqualTo(new EvaluateRun(0, expectedOutput, ""));
    }

    @Test
    void refusesMixedTimestampUnits() throws IOException {
        rows.set(7, createRow(Long.toString(FIRST_SECOND + 7), 7));

        assertRefusal(evaluateLines(HEADER, rows), "different units", "line 9, column 1", "is in seconds");
    }

    @Test
    void readsColumnNamedTimestamp() throws IOException {
        assertThat(evaluateLines(HEADER.replace("_ms", ""), rows).output()).isEqualTo(expectedOutput);
    }

    @Test
    void reportsAssumedOrderAndRateWithoutTimestampColumn() throws IOException {
        String header = HEADER.replace("timestamp_ms", "created_at");

        assertThat(evaluateLines(header, rows).errorOutput())
                .contains("input order", "\"created_at\"", "--column timestamp_ms=NAME", "1000 per second");
        assertThat(evaluateLines(header, rows, "--column=timestamp_ms=created_at"))
                .isEqualTo(new EvaluateRun(0, expectedOutput, ""));
    }

    @Test
    void refusesJsonInWhichOnlySomeEventsHaveTimestamps() throws IOException {
        String fields = "\"user\":1,\"clip\":2,\"author\":3,\"category\":4,\"action\":\"skip\"}";

        assertRefusal(
                evaluateLines("{\"timestamp_ms\":1650000000000," + fields, List.of("{" + fields)),
                "line 2",
                "the timestamp is missing");
    }

    @Test
    void reportsEqualTimestamps() throws IOException {
        assertThat(evaluateLines(HEADER, createRows(_ -> "1650000000000")).errorOutput())
                .contains("all timestamps are equal");
    }

    @Test
    void refusesEventAboveHeader() throws IOException {
        String firstRow = rows.removeFirst();
        rows.add(30, HEADER);

        assertRefusal(evaluateLines(firstRow, rows), "line 1 is an event", "line 32");
    }

    @Test
    void reportsTitleLines() throws IOException {
        rows.addAll(0, List.of(",,,,,", "Clips, April", HEADER));

        assertExpectedOutput(
                evaluateLines("Weekly export,,,,,", rows), "lines above the header: 2", "line 1: \"Weekly export");
    }

    @ParameterizedTest
    @CsvSource({"',', 4, 5", "'\t', 4, 40"})
    void refusesStrayQuotesThatEncloseEvents(String delimiter, int openingLine, int closingLine) throws IOException {
        String header = (HEADER + ",title").replace(",", delimiter);
        rows.replaceAll(row -> (row + ",untitled").replace(",", delimiter));
        rows.set(openingLine - 2, rows.get(openingLine - 2).replace("untitled", "\"Quick noodles"));
        rows.set(closingLine - 2, rows.get(closingLine - 2).replace("untitled", "Screen of 27\""));

        assertRefusal(evaluateLines(header, rows), "lines %d to %d".formatted(openingLine, closingLine));
        assertThat(evaluateLines(header, rows, "--no-quoting")).isEqualTo(new EvaluateRun(0, expectedOutput, ""));
    }

    @Test
    void reportsQuotedValueThatSpansLines() throws IOException {
        rows.replaceAll(row -> "untitled," + row);
        rows.set(2, rows.get(2).replace("untitled", "\"Salt, oil, rice, egg,\npeas, ham, soy, leek, chili, lime\""));

        assertExpectedOutput(evaluateLines("title," + HEADER, rows), "spans several lines: 1", "lines 4 to 5");
    }

    @Test
    void reportsRecordWithFewerValuesThanHeader() throws IOException {
        rows.replaceAll(row -> row + ",7");
        rows.set(5, createRow((FIRST_SECOND + 5) + "000", 5));

        assertExpectedOutput(evaluateLines(HEADER + ",position", rows), "fewer values", "line 7");
    }

    private void assertExpectedOutput(EvaluateRun run, String... expectedNotices) {
        assertThat(run.output()).isEqualTo(expectedOutput);
        assertThat(run.errorOutput()).contains(expectedNotices);
    }

    private static void assertRefusal(EvaluateRun run, String... expectedMessages) {
        assertThat(run.exitStatus()).isEqualTo(1);
        assertThat(run.errorOutput()).hasLineCount(1).contains(expectedMessages);
    }

    private EvaluateRun evaluateLines(String firstLine, List<String> lines, String... options) throws IOException {
        Path file = Files.writeString(directory.resolve("events"), firstLine + "\n" + String.join("\n", lines));
        return runEvaluate(Stream.concat(Stream.of(file), Stream.of(options)).toArray());
    }

    /** One event per second, whose label depends on the category. */
    private static List<String> createRows(LongFunction<String> timestampFormatter) {
        return new ArrayList<>(IntStream.range(0, EVENT_COUNT)
                .mapToObj(index -> createRow(timestampFormatter.apply(FIRST_SECOND + index), index))
                .toList());
    }

    private static String createRow(String timestamp, int index) {
        return "%s,%d,%d,%d,%d,%s"
                .formatted(timestamp, index % 7, index % 11, index % 5, index % 3, index % 3 == 0 ? "skip" : "view");
    }
}
