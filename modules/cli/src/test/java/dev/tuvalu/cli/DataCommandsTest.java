package dev.tuvalu.cli;

import static dev.tuvalu.cli.EvaluateRun.runEvaluate;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataCommandsTest {
    private static final String HEADER = "user,clip,author,category,action\n";

    private final StringWriter output = new StringWriter();
    private final StringWriter errorOutput = new StringWriter();

    @TempDir
    Path directory;

    @Test
    void evaluateLearnsLabelsFromFile() throws IOException {
        String file = writeFile(HEADER + "1,1,1,1,like\n2,2,2,2,skip\n".repeat(2_000));

        assertThat(runCommand("evaluate", file, "--json")).isZero();

        JsonNode result = new ObjectMapper().readTree(output.toString());
        assertThat(result.get("events").asInt()).isEqualTo(4_000);
        assertThat(result.get("auc").asDouble()).isGreaterThan(0.95);
    }

    @Test
    void evaluatePrintsValidJsonWithoutEvents() throws IOException {
        assertThat(runCommand("evaluate", writeFile(HEADER), "--json")).isZero();
        assertThat(output.toString())
                .isEqualToIgnoringWhitespace(
                        "{\"events\":0,\"auc\":null,\"log_loss\":null,\"mean_label\":null,\"mean_prediction\":null}");
    }

    @Test
    void evaluateReportsRoundedIdInOneLine() throws IOException {
        assertThat(runCommand("evaluate", writeFile(HEADER + "1,1.23E+18,1,1,like\n")))
                .isEqualTo(1);
        assertThat(errorOutput.toString()).hasLineCount(1).contains("line 2, column 2 (clip)");
    }

    @Test
    void evaluateReadsStandardInputWithDeclaredHeaderAndCountsSkippedRows() {
        InputStream standardInput = System.in;
        System.setIn(new ByteArrayInputStream("1,2,3,4,1\n1,2,,4,1\n5,6,7,8,0\n".getBytes(UTF_8)));
        try {
            EvaluateRun run = runEvaluate(
                    "-", "--header=user,clip,author,category,label", "--column=action=label", "--skip-invalid");

            assertThat(run.output()).startsWith("{\"events\":2,").endsWith(",\"skipped\":1}");
            assertThat(run.errorOutput()).contains("standard input: line 2, column 3 (author)");
        } finally {
            System.setIn(standardInput);
        }
    }

    @Test
    void evaluateWritesEachPredictionWithItsInputRow() throws IOException {
        var text = new StringBuilder("timestamp_ms," + HEADER + "invalid\n");
        for (int row = 2; row <= 2_501; row++) {
            text.append("%d,1,1,1,%d,%s\n".formatted(-row / 4, row % 2, row % 2 == 1 ? "like" : "skip"));
        }
        Path predictions = directory.resolve("predictions.csv");

        EvaluateRun run = runEvaluate(writeFile(text.toString()), "--skip-invalid", "--predictions", predictions);

        List<String> lines = Files.readAllLines(predictions);
        assertThat(lines)
                .hasSize(2_501)
                .startsWith("row,label,prediction,score", "2500,0,0.5,0.5", "2501,1,0.5,0.5", "2496,0,0.5,0.5");
        assertThat(lines.subList(100, lines.size())).allSatisfy(line -> {
            List<String> values = Splitter.on(',').splitToList(line);
            boolean isSkippedCategory = values.get(1).equals("0");
            assertThat(Double.parseDouble(values.get(3)) < Double.parseDouble(values.get(2)))
                    .isEqualTo(isSkippedCategory);
        });
        double lossSum = 0;
        double predictionSum = 0;
        for (String line : lines.subList(1, lines.size())) {
            List<String> values = Splitter.on(',').splitToList(line);
            int label = Integer.parseInt(values.get(1));
            assertThat(label).isEqualTo(Integer.parseInt(values.get(0)) % 2);
            predictionSum += Double.parseDouble(values.get(2));
            lossSum -= Math.log(Math.abs(1 - label - Double.parseDouble(values.get(2))));
        }
        JsonNode report = new ObjectMapper().readTree(run.output());
        assertThat(report.get("log_loss").asDouble()).isCloseTo(lossSum / 2_500, within(1e-6));
        assertThat(report.get("mean_label").asDouble()).isEqualTo(0.5);
        assertThat(report.get("mean_prediction").asDouble()).isCloseTo(predictionSum / 2_500, within(1e-6));
    }

    @Test
    void evaluateRefusesToOverwriteInputWithPredictions() throws IOException {
        String file = writeFile(HEADER);

        assertThat(runEvaluate(directory, "--predictions", file).errorOutput()).contains("would overwrite");
        assertThat(Path.of(file)).hasContent(HEADER);
    }

    @Test
    void replayRefusesStandardInputBeforeConnecting() {
        assertThat(runCommand("replay", "-", "--dir", directory.toString())).isEqualTo(1);
        assertThat(errorOutput.toString()).contains("expected a regular file");
    }

    @Test
    void benchRefusesInvalidOptionBeforeStartingCluster() {
        assertThat(runCommand("bench", "--batch-size", "0")).isEqualTo(1);
        assertThat(errorOutput.toString()).hasLineCount(1).contains("--batch-size is 0; expected 1 to 50000");
    }

    @Test
    void benchRefusesNewerPartialReport() throws IOException {
        assertThat(runCommand("bench", "--merge", writeFile("{\"format_version\": 999}")))
                .isEqualTo(1);
        assertThat(errorOutput.toString()).contains("format_version is \"999\"");
    }

    private String writeFile(String text) throws IOException {
        return Files.writeString(directory.resolve("input"), text).toString();
    }

    private int runCommand(String... arguments) {
        return TuvaluCommand.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(errorOutput, true))
                .execute(arguments);
    }
}
