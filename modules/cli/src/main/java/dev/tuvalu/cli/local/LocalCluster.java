package dev.tuvalu.cli.local;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigValueFactory;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.core.security.SecuritySettings;
import dev.tuvalu.core.security.TlsSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** A cluster whose nodes are detached processes on this machine. Every method reads the directory afresh. */
public final class LocalCluster {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);

    private final ClusterDirectory directory;

    private LocalCluster(Path realPath) {
        this.directory = new ClusterDirectory(realPath);
    }

    /**
     * Creates the cluster if necessary, starts each node that is not running, and returns when all are ready. When a
     * node of a new cluster exits, the creation is undone and only the logs remain.
     */
    public static LocalCluster startCluster(Path path, LocalClusterOptions options) throws IOException {
        var cluster = new LocalCluster(ClusterDirectory.createPrivateDirectory(path));
        ClusterDirectory directory = cluster.directory;
        List<LocalNode> earlierNodes = Files.exists(directory.getClusterFile()) ? cluster.listNodes() : List.of();
        boolean created = directory.runLocked(() -> new ClusterStarter(directory).startMissingNodes(options));
        try {
            cluster.awaitReady(earlierNodes);
        } catch (NodeExitException e) {
            if (created) {
                cluster.stopCluster();
                MoreFiles.deleteRecursively(directory.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
                Files.delete(directory.getClusterFile());
            }
            throw e;
        }
        return cluster;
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
    public void stopNode(String name) throws IOException {
        Processes.stopNodes(List.of(getNode(name)));
    }

    /** Stops every node and keeps the data. Returns the number of nodes that were running. */
    public int stopCluster() throws IOException {
        return directory.runLocked(() -> {
            List<LocalNode> nodes =
                    listNodes().stream().filter(LocalNode::isRunning).toList();
            // A node stops promptly only while those that it depends on still answer.
            Processes.stopNodes(
                    nodes.stream().filter(node -> node.url() != null).toList());
            Processes.stopNodes(nodes.stream()
                    .filter(node -> node.hasRole(NodeRole.STORAGE))
                    .toList());
            Processes.stopNodes(nodes);
            return nodes.size();
        });
    }

    /** Returns when every node has been ready; fails as soon as one is not running. */
    public void awaitReady() throws IOException {
        awaitReady(List.of());
    }

    /** Restarts any of {@code earlierNodes} that exits meanwhile, because a killed process can take seconds to exit. */
    private void awaitReady(List<LocalNode> earlierNodes) throws IOException {
        ClientSettings settings =
                getEndpoint().createSettingsBuilder().setConnectionsPerNode(1).build();
        List<LocalNode> nodes = listNodes();
        long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
        for (LocalNode node : nodes) {
            boolean settled = Polling.waitUntil(
                    () -> nodes.stream().anyMatch(other -> !other.isRunning() || other.isPaused())
                            || NodeProbe.isReady(node, settings),
                    Duration.ofNanos(deadlineNanos - System.nanoTime()));
            if (restartExitedNode(nodes, earlierNodes)) {
                awaitReady(earlierNodes);
                return;
            }
            if (!settled) {
                throw new IOException("%s is not ready after %d s; the nodes keep running, and their logs are in %s"
                        .formatted(node.name(), READY_TIMEOUT.toSeconds(), directory.getLogDirectory()));
            }
        }
    }

    /**
     * Returns whether it restarted a node; fails if one is paused, or has exited and is not in {@code earlierNodes}.
     */
    private boolean restartExitedNode(List<LocalNode> nodes, List<LocalNode> earlierNodes) throws IOException {
        for (LocalNode node : nodes) {
            if (!node.isRunning()) {
                if (!earlierNodes.contains(node)) {
                    throw new NodeExitException(directory, node.name());
                }
                startNode(node.name());
                return true;
            }
            if (node.isPaused()) {
                throw new IOException("%s is paused; resume it with: kill -CONT %d".formatted(node.name(), node.pid()));
            }
        }
        return false;
    }
}
