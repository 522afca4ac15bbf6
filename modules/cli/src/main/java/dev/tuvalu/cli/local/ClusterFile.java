package dev.tuvalu.cli.local;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.tuvalu.core.security.SecretFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}: this record as a JSON object with snake-case names. It lists exactly the nodes
 * that have ever been started.
 *
 * @param directory the directory in which the listed processes were started
 * @param zoneCount absent in a cluster without zones
 */
record ClusterFile(
        int formatVersion,
        String directory,
        int basePort,
        @Nullable Integer zoneCount,
        String apiToken,
        List<LocalNode> nodes) {
    static final int FORMAT_VERSION = 1;

    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
            .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
            .build();

    static ClusterFile readFile(ClusterDirectory directory) throws IOException {
        Path file = directory.getClusterFile();
        ClusterFile stored;
        try {
            JsonNode tree = JSON.readTree(Files.readAllBytes(file));
            int version = tree.path("format_version").asInt();
            if (version != FORMAT_VERSION) {
                throw new IOException(
                        "%s has format_version %d; this release reads %d".formatted(file, version, FORMAT_VERSION));
            }
            stored = JSON.treeToValue(tree, ClusterFile.class);
        } catch (JacksonException e) {
            // The parser's message could quote the API token.
            throw new IOException(file + " is corrupt: expected the JSON object that \"tuvalu up\" writes", e);
        }
        // The processes listed in a copy of a directory belong to the original. Those of a renamed one still run in it.
        String root = directory.root().toString();
        List<LocalNode> nodes = stored.nodes.stream()
                .map(node ->
                        root.equals(stored.directory) || Processes.hasWorkingDirectory(node.pid(), directory.root())
                                ? node
                                : node.withoutProcess())
                .toList();
        return new ClusterFile(
                FORMAT_VERSION, stored.directory, stored.basePort, stored.zoneCount, stored.apiToken, nodes);
    }

    /** Replaces the file atomically; it is private because it holds the API token. */
    void writeFile(ClusterDirectory target) throws IOException {
        SecretFiles.writePrivateFile(
                target.getClusterFile(), JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
    }

    Optional<LocalNode> findNode(String name) {
        return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
    }

    /** Adds the node, or replaces the one with its name. */
    ClusterFile withNode(LocalNode added) {
        List<LocalNode> updated = Stream.concat(
                        nodes.stream().filter(node -> !node.name().equals(added.name())), Stream.of(added))
                .sorted(Comparator.comparingInt(LocalNode::port))
                .toList();
        return new ClusterFile(formatVersion, directory, basePort, zoneCount, apiToken, updated);
    }

    ClusterFile withApiToken(String newApiToken) {
        return new ClusterFile(formatVersion, directory, basePort, zoneCount, newApiToken, nodes);
    }

    @Override
    public String toString() {
        return "ClusterFile[" + directory + "]";
    }
}
