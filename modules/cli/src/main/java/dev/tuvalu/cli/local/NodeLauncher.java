package dev.tuvalu.cli.local;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.typesafe.config.Config;
import dev.tuvalu.core.security.SecuritySettings;
import dev.tuvalu.node.disk.DiskLimits;
import dev.tuvalu.node.disk.LocalDisk;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.BindException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Starts {@code bin/tuvalu node} for the nodes of one local cluster. */
final class NodeLauncher {
    /** On fewer cores, the optimizing compilers of the storage nodes would take more time than they save. */
    private static final int MIN_CORES_FOR_OPTIMIZED_STORAGE = 8;

    private final ClusterDirectory directory;
    private final int basePort;
    private final SecuritySettings security;
    private final LocalMemory memory;
    private final boolean hasTableLimit;
    private final boolean hasDiskLimit;

    NodeLauncher(ClusterDirectory directory, int basePort, Config config, LocalMemory memory) {
        this.directory = directory;
        this.basePort = basePort;
        this.security = SecuritySettings.fromConfig(config);
        this.memory = memory;
        this.hasTableLimit = config.getBytes("table.max_memory") != 0;
        this.hasDiskLimit = !config.getString(LocalDisk.MAX_DISK_KEY).equals(LocalDisk.AUTOMATIC);
    }

    static boolean isPortFree(int port) throws IOException {
        try (var socket = new ServerSocket()) {
            socket.bind(NodeSlot.toSocketAddress(port));
            return true;
        } catch (BindException _) {
            return false;
        }
    }

    String readApiToken() {
        return security.readApiToken();
    }

    void checkPorts(NodeSlot slot) throws IOException {
        int firstPort = slot.getFirstPort(basePort);
        IntStream monitoringPorts =
                slot.role().isStateful() ? IntStream.of(getMonitoringPort(slot)) : IntStream.empty();
        for (int port : IntStream.concat(
                        IntStream.range(firstPort, firstPort + slot.role().portsPerNode), monitoringPorts)
                .toArray()) {
            if (!isPortFree(port)) {
                throw new IOException(
                        "Port %d of %s is in use; stop the process that uses it or choose another --base-port"
                                .formatted(port, slot.getName()));
            }
        }
    }

    /** Starts a process in a session of its own, so that it outlives this command and its terminal. */
    LocalNode launchNode(NodeSlot slot, @Nullable String zone, boolean firstStart) throws IOException {
        String name = slot.getName();
        int port = slot.getFirstPort(basePort);
        String dataDirectory = slot.role() != NodeRole.INGEST
                ? ClusterDirectory.createPrivateDirectory(
                                directory.getDataDirectory().resolve(name))
                        .toString()
                : null;
        var builder = new ProcessBuilder(buildCommand(slot, zone, dataDirectory, firstStart))
                .directory(directory.root().toFile())
                .redirectInput(Redirect.from(Path.of("/dev/null").toFile()))
                .redirectOutput(rotateOutputFile(name).toFile())
                .redirectErrorStream(true);
        Map<String, String> environment = builder.environment();
        environment.put("JAVA_HOME", System.getProperty("java.home"));
        environment.put("TUVALU_LOG_FILE", directory.getLogFile(name).toString());
        environment.merge("TUVALU_JAVA_OPTS", getSharedMachineFlags(slot.role()), (user, local) -> local + " " + user);
        environment.merge("TUVALU_JAVA_OPTS", " -Djava.io.tmpdir=" + resetTemporaryDirectory(name), String::concat);
        long pid = builder.start().pid();
        String scheme = security.tls().isPresent() ? "https" : "http";
        boolean isStateful = slot.role().isStateful();
        String url = "%s://%s:%d".formatted(scheme, NodeSlot.HOST, isStateful ? getMonitoringPort(slot) : port + 1);
        return new LocalNode(
                name,
                slot.role(),
                pid,
                Processes.readProcessStart(pid),
                port,
                isStateful ? null : url,
                url,
                dataDirectory,
                zone);
    }

    private int getMonitoringPort(NodeSlot slot) {
        return slot.getMonitoringPort(basePort, memory.trainerCount());
    }

    private List<String> buildCommand(
            NodeSlot slot, @Nullable String zone, @Nullable String dataDirectory, boolean firstStart)
            throws IOException {
        var command = new ArrayList<>(List.of(
                "setsid",
                findExecutable().toString(),
                "node",
                "--role=" + slot.role(),
                "--name=" + slot.getName(),
                "--machine=" + slot.getName(),
                "--host=" + NodeSlot.HOST,
                "--port=" + slot.getFirstPort(basePort),
                "--coordinators=" + String.join(",", NodeSlot.listCoordinatorAddresses(basePort)),
                "--config=" + directory.getConfigFile()));
        security.secretFile().ifPresent(file -> command.add("--secret-file=" + file));
        security.apiTokenFile().ifPresent(file -> command.add("--api-token-file=" + file));
        if (!hasTableLimit && (slot.role() == NodeRole.TRAINER || slot.role() == NodeRole.REPLICA)) {
            command.add("--set=table.max_memory=" + memory.getTableBytes(slot.role()));
        }
        // A node refuses an explicit limit on a file system that cannot have dormant rows.
        if (!hasDiskLimit
                && dataDirectory != null
                && !slot.role().isStateful()
                && LocalDisk.supportsRowFiles(Path.of(dataDirectory))) {
            long limitBytes = DiskLimits.selectAutomaticLimit(
                    Path.of(dataDirectory),
                    MoreFiles.listFiles(directory.getDataDirectory()),
                    memory.trainerCount() + memory.replicaCount());
            command.add("--set=%s=%d".formatted(LocalDisk.MAX_DISK_KEY, limitBytes));
        }
        if (slot.role().isStateful()) {
            command.add("--set=node.monitoring_port=" + getMonitoringPort(slot));
        }
        if (zone != null) {
            command.add("--zone=" + zone);
        }
        if (dataDirectory != null) {
            command.add("--data-directory=" + dataDirectory);
        }
        if (firstStart && slot.role() == NodeRole.COORDINATOR) {
            command.add("--create-cluster");
        }
        return command;
    }

    /**
     * Empties the node's temporary directory, in which a killed process leaves its unpacked native libraries. Returns a
     * path relative to the node's working directory, because {@code bin/tuvalu} splits its options at spaces.
     */
    private Path resetTemporaryDirectory(String name) throws IOException {
        Path path = directory.getTemporaryDirectory(name);
        ClusterDirectory.createPrivateDirectory(path);
        MoreFiles.deleteDirectoryContents(path, RecursiveDeleteOption.ALLOW_INSECURE);
        return directory.root().relativize(path);
    }

    /** Keeps the previous run's output, which may explain why it ended. */
    private Path rotateOutputFile(String name) throws IOException {
        ClusterDirectory.createPrivateDirectory(directory.getLogDirectory());
        Path file = directory.getOutputFile(name);
        if (Files.exists(file)) {
            Files.move(file, file.resolveSibling(file.getFileName() + ".1"), StandardCopyOption.REPLACE_EXISTING);
        }
        return file;
    }

    /** The flags of {@code bin/tuvalu} assume that a node has its machine to itself. */
    private String getSharedMachineFlags(NodeRole role) {
        if (role.isStateful()) {
            int coreCount = Runtime.getRuntime().availableProcessors();
            return coreCount < MIN_CORES_FOR_OPTIMIZED_STORAGE ? "-XX:TieredStopAtLevel=1" : "";
        }
        return "-Xmx%dm".formatted(memory.getHeapBytes() >> 20);
    }

    private static Path findExecutable() throws IOException {
        String home = System.getProperty("tuvalu.home");
        if (home == null) {
            throw new IOException("The system property tuvalu.home is not set; expected the directory of bin/tuvalu");
        }
        return Path.of(home, "bin", "tuvalu").toRealPath();
    }
}
