package dev.tuvalu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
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
        assertThat(output.toString()).isEqualToIgnoringWhitespace("{\"events\":0,\"auc\":null,\"log_loss\":null}");
    }

    @Test
    void evaluateReportsRoundedIdInOneLine() throws IOException {
        assertThat(runCommand("evaluate", writeFile(HEADER + "1,1.23E+18,1,1,like\n")))
                .isEqualTo(1);
        assertThat(errorOutput.toString()).hasLineCount(1).contains("line 2, column 2 (clip)");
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
