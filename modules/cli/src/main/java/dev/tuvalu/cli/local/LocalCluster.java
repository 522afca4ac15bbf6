package dev.tuvalu.cli.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A cluster whose nodes are detached processes on this machine. */
@SuppressWarnings("DoNotCallSuggester")
public final class LocalCluster {
    private final Path directory;

    private LocalCluster(Path directory) {
        this.directory = directory;
    }

    /** Creates the cluster if necessary, starts each node that is not running, and returns when all are ready. */
    public static LocalCluster startCluster(Path directory, ClusterSpec spec) throws IOException {
        throw new UnsupportedOperationException();
    }

    /** Starts a cluster on free ports in a temporary directory; closing it stops the nodes and deletes their data. */
    public static TemporaryCluster startTemporaryCluster(ClusterSpec spec) throws IOException {
        throw new UnsupportedOperationException();
    }

    public static LocalCluster open(Path directory) throws IOException {
        return new LocalCluster(directory);
    }

    public Path getDirectory() {
        return directory;
    }

    public ClusterEndpoint getEndpoint() throws IOException {
        throw new UnsupportedOperationException();
    }

    public List<LocalNode> listNodes() throws IOException {
        throw new UnsupportedOperationException();
    }

    /** Starts a stopped node, without waiting for it to be ready. */
    public void startNode(String name) throws IOException {
        throw new UnsupportedOperationException();
    }

    /** Stops every node and keeps the data. */
    public void stopCluster() throws IOException {
        throw new UnsupportedOperationException();
    }
}
