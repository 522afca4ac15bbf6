package dev.tuvalu.cli.local;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigValueFactory;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.core.security.SecuritySettings;
import dev.tuvalu.core.security.TlsSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A cluster whose nodes are detached processes on this machine. Every method reads the directory afresh. */
public final class LocalCluster {
    public static final Duration DEFAULT_READY_TIMEOUT = Duration.ofMinutes(5);

    private final ClusterDirectory directory;

    private LocalCluster(Path realPath) {
        this.directory = new ClusterDirectory(realPath);
    }

    /**
     * Creates the cluster if necessary, starts each node that is not running, and returns its health once it works.
     * When a node of a new cluster exits, the creation is undone and only the logs remain.
     */
    public static ClusterHealth startCluster(
            Path path, LocalClusterOptions options, Duration timeout, Consumer<String> progressListener)
            throws IOException {
        var cluster = new LocalCluster(ClusterDirectory.createPrivateDirectory(path));
        ClusterDirectory directory = cluster.directory;
        List<LocalNode> earlierNodes = Files.exists(directory.getClusterFile()) ? cluster.listNodes() : List.of();
        boolean created = directory.runLocked(() -> new ClusterStarter(directory).startMissingNodes(options));
        try {
            progressListener.accept(
                    "Waiting for the nodes, whose logs are in %s.".formatted(directory.getLogDirectory()));
            ClusterHealth health =
                    new StartupWait(cluster, directory, earlierNodes).awaitReady(timeout, progressListener);
            Files.deleteIfExists(directory.getCreationMarker());
            return health;
        } catch (NodeExitException e) {
            if (created) {
                cluster.stopCluster();
                MoreFiles.deleteRecursively(directory.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
                Files.delete(directory.getClusterFile());
            }
            throw e;
        }
    }

    /** Starts a cluster on free ports in a temporary directory; closing it stops the nodes and deletes their data. */
    public static TemporaryCluster startTemporaryCluster(LocalClusterOptions options) throws IOException {
        return TemporaryCluster.startCluster(options);
    }

    public static LocalCluster openCluster(Path path) throws IOException {
        if (!Files.exists(new ClusterDirectory(path).getClusterFile())) {
            throw new IOException(
                    "%s has no cluster.json; expected a directory created by \"tuvalu up\"".formatted(path));
        }
        return new LocalCluster(path.toRealPath());
    }

    /**
     * Must precede a command's use of the ports. A copy of a directory has the same ports and credentials, so another
     * cluster would respond in place of a stopped one.
     */
    public void checkIsRunning() throws IOException {
        if (listNodes().stream().noneMatch(LocalNode::isRunning)) {
            throw new IOException(
                    "No node of %s is running; start that cluster with \"tuvalu up\"".formatted(directory.root()));
        }
    }

    public Path getDirectory() {
        return directory.root();
    }

    /** Uses the first line of the API token file, and updates {@code cluster.json} if that line has changed. */
    public ClusterEndpoint getEndpoint() throws IOException {
        ClusterFile file = ClusterFile.readFile(directory);
        var security = SecuritySettings.fromConfig(StoredConfig.loadConfig(directory));
        String apiToken = security.readApiToken();
        if (!apiToken.equals(file.apiToken())) {
            directory.runLocked(() -> {
                ClusterFile.readFile(directory).withApiToken(apiToken).writeFile(directory);
                return true;
            });
        }
        return new ClusterEndpoint(
                file.nodes().stream()
                        .map(LocalNode::url)
                        .filter(Objects::nonNull)
                        .toList(),
                apiToken,
                security.tls().map(TlsSettings::createTrustManagerFactory).orElse(null));
    }

    /** Returns the configuration that all nodes share. */
    public Config loadConfig() throws IOException {
        List<String> coordinators = NodeSlot.listCoordinatorAddresses(
                ClusterFile.readFile(directory).basePort());
        return StoredConfig.loadConfig(directory)
                .withValue("cluster.coordinators", ConfigValueFactory.fromIterable(coordinators));
    }

    public List<LocalNode> listNodes() throws IOException {
        return ClusterFile.readFile(directory).nodes();
    }

    public LocalNode getNode(String name) throws IOException {
        ClusterFile file = ClusterFile.readFile(directory);
        return file.findNode(name)
                .orElseThrow(() -> new IllegalArgumentException("The node name is \"%s\"; expected one of %s"
                        .formatted(
                                name, file.nodes().stream().map(LocalNode::name).toList())));
    }

    /** Starts a stopped node, without waiting for it to be ready. Returns false when it is already running. */
    public boolean startNode(String name) throws IOException {
        return directory.runLocked(() -> new ClusterStarter(directory).restartNode(getNode(name)));
    }

    /** Stops a node, even a paused one, and returns when its process has exited. */
    public StopResult stopNode(String name) throws IOException {
        return stopInOrder(List.of(getNode(name)));
    }

    /** Stops every node and keeps the data. */
    public StopResult stopCluster() throws IOException {
        return directory.runLocked(() -> stopInOrder(listNodes()));
    }

    /** A node stops promptly only while those that it depends on still respond. */
    private static StopResult stopInOrder(List<LocalNode> nodes) throws IOException {
        List<LocalNode> running = nodes.stream().filter(LocalNode::isRunning).toList();
        List<String> killedNames = new ArrayList<>();
        for (Predicate<LocalNode> isDue : List.<Predicate<LocalNode>>of(
                node -> node.url() != null, node -> node.hasRole(NodeRole.STORAGE), _ -> true)) {
            killedNames.addAll(
                    Processes.stopNodes(running.stream().filter(isDue).toList(), StopResult.STOP_TIMEOUT));
        }
        return new StopResult(running.size(), killedNames);
    }

    /** Returns when the cluster works with all of its nodes; fails as soon as one is not running. */
    public ClusterHealth awaitReady() throws IOException {
        return new StartupWait(this, directory, List.of()).awaitReady(DEFAULT_READY_TIMEOUT, _ -> {});
    }
}
