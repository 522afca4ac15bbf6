package dev.tuvalu.cli;

import static dev.tuvalu.cli.EvaluateRun.runEvaluate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Learns amounts, weights per objective and late labels from files whose labels follow a known model. */
class EvaluateLabelsTest {
    private static final int EVENT_COUNT = 60_000;
    private static final String WATCH =
            "model.objectives=[watch, like], objectives.watch={max_value=300, skip_below=3}";
    private static final String FINISH = "model.objectives=[finish, like]";

    private record Impression(int index, int user, int clip, double logit) {
        String formatRow(int delayMillis, String outcome) {
            return "%d,%d,%d,%d,%d,%s"
                    .formatted(1_800_000_000_000L + index + delayMillis, user, clip, clip % 397, clip % 16, outcome);
        }
    }

    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    Path directory;

    @Test
    void predictsAnAmountInItsUnit() throws IOException {
        Path file = writeWatchTimes();

        JsonNode report = evaluateFile(file, WATCH, "--predictions", directory.resolve("predictions"));

        List<double[]> rows = readPredictions().stream()
                .sorted(Comparator.comparingDouble(row -> row[2]))
                .toList();
        double meanLabel = rows.stream().mapToDouble(row -> row[1]).average().orElseThrow();
        assertThat(report.get("mean_label").asDouble()).isCloseTo(meanLabel, within(1e-4));
        assertThat(report.get("mean_prediction").asDouble()).isCloseTo(meanLabel, withinPercentage(3));
        assertThat(report.get("rmse").asDouble())
                .isCloseTo(
                        Math.sqrt(rows.stream()
                                .mapToDouble(row -> Math.pow(row[1] - row[2], 2))
                                .average()
                                .orElseThrow()),
                        within(1e-3))
                .isLessThan(0.97
                        * Math.sqrt(rows.stream()
                                .mapToDouble(row -> Math.pow(row[1] - meanLabel, 2))
                                .average()
                                .orElseThrow()));
        // Exponential noise is the least like that of the log loss, and the lowest decile is about 10% too high.
        for (int decile = 0; decile < 10; decile++) {
            List<double[]> part = rows.subList(decile * EVENT_COUNT / 10, (decile + 1) * EVENT_COUNT / 10);
            assertThat(part.stream().mapToDouble(row -> row[2]).sum())
                    .as("decile %d", decile)
                    .isCloseTo(part.stream().mapToDouble(row -> row[1]).sum(), withinPercentage(15));
        }
    }

    @Test
    void aMaxValueFarAboveTheLabelsCostsLittle() throws IOException {
        Path file = writeWatchTimes();

        assertThat(evaluateFile(file, WATCH + ", objectives.watch.max_value=1200")
                        .get("auc")
                        .asDouble())
                .isGreaterThan(evaluateFile(file, WATCH).get("auc").asDouble() - 0.01);
    }

    @Test
    void threeShortWatchesDemoteACategoryThroughLateLabels() throws IOException {
        Path file = Files.writeString(
                directory.resolve("events"), """
                user,clip,author,category,watch,like,late
                1,1,1,3,2.5,0,
                1,2,2,3,0.4,0,
                1,3,3,3,1,0,
                """ + "1,3,3,3,,1,true\n".repeat(5) + "1,9,9,3,60,0,\n1,9,9,3,60,0,\n");

        evaluateFile(file, WATCH, "--event-rate=1", "--predictions", directory.resolve("predictions"));

        assertThat(readPredictions().stream().map(row -> row[5] < row[2]))
                .containsExactly(false, false, false, true, true, true, true, true, true, false);
    }

    @Test
    void thePredictionsFileHasEachLateLabelOnTheLineOfItsSwipe() throws IOException {
        Path file = Files.writeString(directory.resolve("events"), """
                user,clip,author,category,watch,like,late
                1,1,1,3,0,0,
                1,2,2,3,6,0,
                1,1,1,3,30,1,true
                2,9,9,3,,1,true
                """);

        JsonNode report =
                evaluateFile(file, WATCH, "--event-rate=1", "--predictions", directory.resolve("predictions"));

        assertThat(readPredictions().stream().map(row -> List.of(row[1], row[3])))
                .containsExactly(
                        List.of(30.0, 1.0),
                        List.of(6.0, 0.0),
                        List.of(Double.NaN, Double.NaN),
                        List.of(Double.NaN, Double.NaN));
        assertThat(report.get("events").asInt()).isEqualTo(2);
        assertThat(report.get("mean_label").asDouble()).isCloseTo(18, within(1e-4));
    }

    @Test
    void lateLabelsKeepTheCalibrationAndTheAuc() throws IOException {
        var immediateRows = new ArrayList<String>(List.of("timestamp_ms,user,clip,author,category,finish,like"));
        Path lateFile = writeEvents(3 * EVENT_COUNT, "finish,like,late", impression -> {
            int finish = drawLabel(impression.logit - 0.7);
            int like = drawLabel(1.5 * impression.logit - 3.5);
            immediateRows.add(impression.formatRow(0, finish + "," + like));
            return finish + like > 0 && random.nextDouble() < 0.78
                    ? Stream.of(
                            impression.formatRow(0, "0,0,0"),
                            impression.formatRow(random.nextInt(30, 60), finish + "," + like + ",1"))
                    : Stream.of(impression.formatRow(0, finish + "," + like + ",0"));
        });

        JsonNode late = evaluateFile(lateFile, FINISH).get("objectives");
        JsonNode immediate = evaluateFile(Files.write(directory.resolve("immediate"), immediateRows), FINISH)
                .get("objectives");

        for (String objective : List.of("finish", "like")) {
            JsonNode expected = immediate.get(objective);
            JsonNode actual = late.get(objective);
            assertThat(actual.get("events")).isEqualTo(expected.get("events"));
            assertThat(actual.get("mean_label")).isEqualTo(expected.get("mean_label"));
            // The first predictions of any model are 0.5, which raises the mean of a rare objective in both runs.
            assertThat(actual.get("mean_prediction").asDouble())
                    .isCloseTo(expected.get("mean_prediction").asDouble(), withinPercentage(2));
            assertThat(actual.get("auc").asDouble())
                    .as(objective)
                    .isGreaterThan(expected.get("auc").asDouble() - 0.003);
        }
    }

    @ParameterizedTest(name = "a batch of late events every {0} events")
    @ValueSource(ints = {200, 600})
    void separateBatchesOfLateEventsKeepTheCalibration(int lateInterval) throws IOException {
        assertLateBatchesKeepTheCalibration(lateInterval);
    }

    @Test
    @ExpectedToFail(value = "Predictions fall while late labels are held back", withExceptions = AssertionError.class)
    void burstsOfLateEventsKeepTheCalibration() throws IOException {
        assertLateBatchesKeepTheCalibration(10_000);
    }

    private void assertLateBatchesKeepTheCalibration(int lateInterval) throws IOException {
        Path file = writeEvents(EVENT_COUNT, "finish,late", impression -> {
            int finish = drawLabel(impression.logit - 0.7);
            int swipeDelay = -(impression.index % 200);
            int lateDelay = lateInterval - 100 - impression.index % lateInterval;
            return finish == 1 && random.nextDouble() < 0.78
                    ? Stream.of(impression.formatRow(swipeDelay, "0,0"), impression.formatRow(lateDelay, "1,1"))
                    : Stream.of(impression.formatRow(swipeDelay, finish + ",0"));
        });

        JsonNode report = evaluateFile(file, "model.objectives=[finish]");

        assertThat(report.get("mean_prediction").asDouble())
                .isCloseTo(report.get("mean_label").asDouble(), withinPercentage(3));
        assertThat(report.get("auc").asDouble()).isGreaterThan(0.62);
    }

    @Test
    void anObjectivesWeightLeavesTheOthersUnweighted() throws IOException {
        Path file = writeEvents(EVENT_COUNT, "finish,like,weight_finish", impression -> {
            int finish = drawLabel(impression.logit - 1);
            return Stream.of(impression.formatRow(
                    0, "%d,%d,%d".formatted(finish, finish * drawLabel(-1), finish == 1 ? 30 : 1)));
        });

        JsonNode objectives = evaluateFile(file, FINISH).get("objectives");

        assertThat(objectives.at("/finish/mean_prediction").asDouble()).isCloseTo(0.93, within(0.02));
        assertThat(objectives.at("/like/mean_prediction").asDouble()).isCloseTo(0.08, within(0.01));
    }

    @Test
    void aHoldoutIsMeasuredPerUserAndNotLearned() throws IOException {
        // In the holdout, user 1 contradicts the model, users 2 and 3 agree with it, and user 4 has one label.
        String training = "1,1,1,1,like\n1,2,2,2,skip\n".repeat(350);
        String holdout = "1,1,1,1,skip\n1,2,2,2,like\n".repeat(147)
                + "2,1,1,1,like\n2,2,2,2,skip\n3,1,1,1,like\n3,2,2,2,skip\n" + "4,1,1,1,skip\n".repeat(2);
        Path file = Files.writeString(
                directory.resolve("events"), "user,clip,author,category,action\n" + training + holdout);

        JsonNode report = evaluateFile(
                file, "model.objectives=[]", "--holdout=0.3", "--predictions", directory.resolve("predictions"));

        assertThat(report.get("events").asInt()).isEqualTo(300);
        assertThat(report.get("user_auc").asDouble()).isCloseTo(2 / 3.0, within(1e-9));
        List<double[]> rows = readPredictions();
        assertThat(rows).hasSize(300).first().matches(row -> row[0] == 701 && row[2] == rows.get(292)[2]);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --holdout=1                            | --holdout is 1.0; expected a number above 0 and below 1
            --holdout=NaN                          | --holdout is NaN
            --set=objectives.watch.max_value=0     | objectives.watch.max_value is 0.0
            --set=objectives.watch.skip_below=301  | objectives.watch.skip_below is 301.0
            --set=objectives.like.skip_below=3     | objectives.like.skip_below is 3.0
            --set=objectives.wacth.max_value=1     | Unknown configuration key objectives.wacth.max_value
            """)
    void refusesAnInvalidSetting(String argument, String expectedMessage) {
        assertThat(runEvaluate(directory, "--set", WATCH, argument).errorOutput())
                .contains(expectedMessage);
    }

    private Path writeWatchTimes() throws IOException {
        return writeEvents(
                EVENT_COUNT,
                "watch",
                impression -> Stream.of(impression.formatRow(0, Float.toString((float)
                        (15 * Math.exp(0.7 * impression.logit) * random.nextExponential())))));
    }

    private int drawLabel(double logit) {
        return random.nextDouble() < 1 / (1 + Math.exp(-logit)) ? 1 : 0;
    }

    /** Most users and clips have few events, as in a real log. */
    private Path writeEvents(int count, String outcomeHeader, Function<Impression, Stream<String>> formatRows)
            throws IOException {
        Stream<String> rows = IntStream.range(0, count).boxed().flatMap(index -> {
            int user = random.nextInt(1 + random.nextInt(6000));
            int clip = random.nextInt(1 + random.nextInt(2000));
            double logit =
                    0.7 * new SplittableRandom(user).nextGaussian() + 0.6 * new SplittableRandom(~clip).nextGaussian();
            return formatRows.apply(new Impression(index, user, clip, logit));
        });
        return Files.write(
                directory.resolve("events"),
                Stream.concat(Stream.of("timestamp_ms,user,clip,author,category," + outcomeHeader), rows)
                        .toList());
    }

    private static JsonNode evaluateFile(Path file, String settings, Object... arguments) throws IOException {
        EvaluateRun run = runEvaluate(Stream.concat(Stream.of(file, "--set", settings), Stream.of(arguments))
                .toArray());
        assertThat(run.exitStatus()).as(run.errorOutput()).isZero();
        return new ObjectMapper().readTree(run.output());
    }

    private List<double[]> readPredictions() throws IOException {
        return Files.readAllLines(directory.resolve("predictions")).stream()
                .skip(1)
                .map(line -> Splitter.on(',')
                        .splitToStream(line)
                        .mapToDouble(value -> value.isEmpty() ? Double.NaN : Double.parseDouble(value))
                        .toArray())
                .toList();
    }
}
