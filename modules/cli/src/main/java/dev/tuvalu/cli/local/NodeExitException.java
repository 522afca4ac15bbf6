package dev.tuvalu.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** A node's process ended before the node was ready. The message quotes the cause that the node logged. */
final class NodeExitException extends IOException {
    private static final long serialVersionUID = 1;

    NodeExitException(ClusterDirectory directory, String nodeName) throws IOException {
        super("%s exited before it was ready: %s (see %s)"
                .formatted(
                        nodeName,
                        findCause(directory, nodeName).orElse("it logged no error"),
                        directory.getLogDirectory().resolve(nodeName + ".*")));
    }

    private static Optional<String> findCause(ClusterDirectory directory, String nodeName) throws IOException {
        Optional<String> output = readLines(directory.getOutputFile(nodeName))
                .filter(line -> !line.isBlank() && !line.startsWith("WARNING:") && !line.startsWith("Picked up "))
                .findFirst();
        if (output.isPresent()) {
            return output.map(line -> line.replaceFirst("^tuvalu node: ", ""));
        }
        return Streams.findLast(readLines(directory.getLogFile(nodeName)).filter(line -> line.contains(" ERROR ")));
    }

    private static Stream<String> readLines(Path file) throws IOException {
        return Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8).lines() : Stream.empty();
    }
}
