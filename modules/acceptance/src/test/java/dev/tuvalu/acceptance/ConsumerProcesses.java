package dev.tuvalu.acceptance;

import static org.awaitility.Awaitility.await;

import com.google.common.io.Resources;
import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.cli.local.LocalCluster;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.core.security.SecretFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** The {@code tuvalu consume} processes of one test, whose token has the scope write. Closing it kills those that still run. */
final class ConsumerProcesses implements AutoCloseable {
    private static final String WRITE_TOKEN = "token-of-the-kafka-consumers";

    private final TestCluster cluster;
    private final KafkaBroker broker;
    private final Path directory;
    private final List<String> kafkaProperties = new ArrayList<>();
    private final List<Process> processes = new CopyOnWriteArrayList<>();

    ConsumerProcesses(TestCluster cluster, KafkaBroker broker, Path directory) throws IOException {
        this.cluster = cluster;
        this.broker = broker;
        this.directory = directory;
        Runtime.getRuntime().addShutdownHook(new Thread(() -> processes.forEach(Process::destroyForcibly)));
        SecretFiles.writePrivateFile(directory.resolve("write-token"), WRITE_TOKEN);
        grantWriteToken(cluster.getLocalCluster());
    }

    void addKafkaProperties(String... properties) {
        kafkaProperties.addAll(List.of(properties));
    }

    Process startConsumer(String topic, String group, String... options) throws IOException {
        Path configFile = Files.write(resolveFile(processes.size(), "properties"), kafkaProperties);
        ProcessBuilder builder = CommandResult.prepareTuvalu(
                "consume",
                "--url="
                        + String.join(
                                ",", cluster.getLocalCluster().getEndpoint().seedUrls()),
                "--api-token-file=" + directory.resolve("write-token"),
                "--bootstrap-servers=" + broker.getAddress(),
                "--topic=" + topic,
                "--group=" + group,
                "--kafka-config=" + configFile);
        builder.command().addAll(List.of(options));
        Process process = builder.redirectOutput(
                        resolveFile(processes.size(), "out").toFile())
                .redirectError(resolveFile(processes.size(), "err").toFile())
                .start();
        processes.add(process);
        return process;
    }

    String scrapeMetrics(Process process) throws IOException {
        String firstLine = Files.readAllLines(resolveFile(processes.indexOf(process), "out"))
                .getFirst();
        return Resources.toString(
                URI.create(firstLine.replaceAll("^Metrics are at |\\.$", "")).toURL(), StandardCharsets.UTF_8);
    }

    /** Sends SIGTERM and waits for the exit. */
    CommandResult stopConsumer(Process process) throws IOException {
        process.destroy();
        return awaitExit(process);
    }

    CommandResult awaitExit(Process process) throws IOException {
        int index = processes.indexOf(process);
        return new CommandResult(
                process.onExit().orTimeout(2, TimeUnit.MINUTES).join().exitValue(),
                Files.readString(resolveFile(index, "out")),
                Files.readString(resolveFile(index, "err")));
    }

    @Override
    public void close() {
        // For an exited process, onExit() waits for any process or thread that has reused its PID.
        processes.stream()
                .filter(Process::isAlive)
                .forEach(process -> process.destroyForcibly().onExit().join());
    }

    private static void grantWriteToken(LocalCluster cluster) throws IOException {
        ClusterEndpoint endpoint = cluster.getEndpoint();
        SecretFiles.writePrivateFile(
                cluster.getDirectory().resolve("api-token"), endpoint.apiToken() + "\n" + WRITE_TOKEN + " write");
        for (String url : endpoint.seedUrls()) {
            try (var node = NodeClient.connect(
                    url, ClientSettings.newBuilder(WRITE_TOKEN).build())) {
                await().atMost(Duration.ofMinutes(1))
                        .ignoreExceptions()
                        .until(() -> node.getTopology().join().getShardCount() > 0);
            }
        }
    }

    private Path resolveFile(int index, String extension) {
        return directory.resolve("consumer-%d.%s".formatted(index, extension));
    }
}
