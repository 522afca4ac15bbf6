package dev.tuvalu.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.collect.ObjectArrays;
import dev.tuvalu.cli.TuvaluCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFileTest {
    private ClusterDirectory directory;
    private ClusterFile file;

    @BeforeEach
    void writeFile(@TempDir Path root) throws IOException {
        long pid = ProcessHandle.current().pid();
        var node = new LocalNode(
                "replica-0",
                NodeRole.REPLICA,
                pid,
                Processes.readProcessStart(pid),
                7480,
                "http://127.0.0.1:7481",
                "http://127.0.0.1:7481",
                null,
                null);
        directory = new ClusterDirectory(root);
        file = new ClusterFile(ClusterFile.FORMAT_VERSION, root.toString(), 7400, null, "token", List.of(node));
        file.writeFile(directory);
    }

    @Test
    void usesTheDocumentedFieldNames() throws IOException {
        JsonNode json = new JsonMapper().readTree(directory.getClusterFile().toFile());

        assertThat(json.get("api_token").asText()).isEqualTo("token");
        assertThat(json.at("/nodes/0").fieldNames())
                .toIterable()
                .containsExactlyInAnyOrder("name", "role", "pid", "process_start", "port", "url", "monitoring_url");
        assertThat(ClusterFile.readFile(directory)).isEqualTo(file);
    }

    @Test
    void doesNotAttributeTheOriginalsProcessesToACopy(@TempDir Path copyRoot) throws IOException {
        var copy = new ClusterDirectory(copyRoot);
        Files.copy(directory.getClusterFile(), copy.getClusterFile());

        assertThat(ClusterFile.readFile(directory).nodes()).allMatch(LocalNode::isRunning);
        assertThat(ClusterFile.readFile(copy).nodes()).noneMatch(LocalNode::isRunning);
    }

    @ParameterizedTest
    @ValueSource(strings = {"sources", "verify", "drain replica-0", "recover"})
    void commandRefusesACopyThatWasNotStarted(String command, @TempDir Path copyRoot) throws IOException {
        Files.copy(directory.getClusterFile(), new ClusterDirectory(copyRoot).getClusterFile());
        var errorOutput = new StringWriter();

        int exitStatus = TuvaluCommand.createCommandLine()
                .setErr(new PrintWriter(errorOutput, true))
                .execute(ObjectArrays.concat(command.split(" ", -1), "--dir=" + copyRoot));

        assertThat(exitStatus).isOne();
        assertThat(errorOutput.toString()).contains("No node of " + copyRoot.toRealPath() + " is running");
    }

    @Test
    void refusesANewerOrCorruptFile() throws IOException {
        Files.writeString(directory.getClusterFile(), "{\"format_version\": 2}");
        assertThatThrownBy(() -> ClusterFile.readFile(directory))
                .hasMessageContaining("format_version 2; this release reads 1");

        Files.writeString(directory.getClusterFile(), "{\"format_version\": 1, ");
        assertThatThrownBy(() -> ClusterFile.readFile(directory)).hasMessageContaining("is corrupt");
    }
}
