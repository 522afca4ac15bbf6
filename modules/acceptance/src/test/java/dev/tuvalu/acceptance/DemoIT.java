package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class DemoIT {
    @Test
    void cookingLosesTheFirstRankAndTheClusterIsRemoved(@TempDir Path temporaryDirectory) throws IOException {
        ProcessBuilder demo = CommandResult.prepareTuvalu("demo");
        demo.environment().put("TUVALU_JAVA_OPTS", "-Djava.io.tmpdir=" + temporaryDirectory);

        CommandResult result = CommandResult.runProcess(demo);

        result.assertSuccess();
        assertThat(result.output())
                .containsPattern("(?m)^  1 +cooking +[\\d.]+ <- +(?!cooking)\\w")
                .containsPattern("on all 2 replicas: \\d+ ms");
        assertThat(temporaryDirectory).isEmptyDirectory();
        assertThat(ProcessHandle.allProcesses().flatMap(process -> process.info().commandLine().stream()))
                .noneMatch(commandLine -> commandLine.contains(temporaryDirectory.toString()));
    }
}
