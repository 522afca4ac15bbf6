package dev.tuvalu.acceptance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The {@code tuvalu consume} processes of one test. Closing it kills those that still run. */
final class ConsumerProcesses implements AutoCloseable {
    private final TestCluster cluster;
    private final KafkaBroker broker;
    private final Path directory;
    private final List<Process> processes = new CopyOnWriteArrayList<>();

    ConsumerProcesses(TestCluster cluster, KafkaBroker broker, Path directory) {
        this.cluster = cluster;
        this.broker = broker;
        this.directory = directory;
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    Process startConsumer(String topic, String group, String... kafkaProperties) throws IOException {
        Path configFile = Files.write(resolveFile(processes.size(), "properties"), List.of(kafkaProperties));
        Process process = CommandResult.prepareTuvalu(
                        "consume",
                        "--dir=" + cluster.getLocalCluster().getDirectory(),
                        "--bootstrap-servers=" + broker.getAddress(),
                        "--topic=" + topic,
                        "--group=" + group,
                        "--kafka-config=" + configFile)
                .redirectOutput(resolveFile(processes.size(), "out").toFile())
                .redirectError(resolveFile(processes.size(), "err").toFile())
                .start();
        processes.add(process);
        return process;
    }

    /** Sends SIGTERM and waits for the exit. */
    CommandResult stopConsumer(Process process) throws IOException {
        process.destroy();
        return awaitExit(process);
    }

    CommandResult awaitExit(Process process) throws IOException {
        int index = processes.indexOf(process);
        return new CommandResult(
                process.onExit().join().exitValue(),
                Files.readString(resolveFile(index, "out")),
                Files.readString(resolveFile(index, "err")));
    }

    @Override
    public void close() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }

    private Path resolveFile(int index, String extension) {
        return directory.resolve("consumer-%d.%s".formatted(index, extension));
    }
}
