package dev.tuvalu.cli.local;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/** A local cluster that is stopped and deleted when it is closed, or when this process exits. */
public record TemporaryCluster(LocalCluster cluster) implements AutoCloseable {
    /** These ports lie below Linux's ephemeral range, from which an outgoing connection could take one at any time. */
    private static final int FIRST_PORT = 10_000;

    private static final int PORT_RANGE_COUNT = 50;

    /** Returns the first of a cluster's worth of ports that are all free. */
    public static int findFreeBasePort() throws IOException {
        // A random start keeps concurrent callers apart until their nodes listen.
        int firstRange = ThreadLocalRandom.current().nextInt(PORT_RANGE_COUNT);
        for (int attempt = 0; attempt < PORT_RANGE_COUNT; attempt++) {
            int basePort = FIRST_PORT + (firstRange + attempt) % PORT_RANGE_COUNT * NodeRole.CLUSTER_PORT_COUNT;
            if (isRangeFree(basePort)) {
                return basePort;
            }
        }
        throw new IOException(
                "No %d consecutive ports from %d are free".formatted(NodeRole.CLUSTER_PORT_COUNT, FIRST_PORT));
    }

    static TemporaryCluster startCluster(LocalClusterOptions options) throws IOException {
        int basePort = options.basePort() == null ? findFreeBasePort() : options.basePort();
        Path path = Files.createTempDirectory("tuvalu-");
        Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteCluster(path)));
        LocalCluster.startCluster(
                path,
                new LocalClusterOptions(
                        basePort,
                        options.trainerCount(),
                        options.replicaCount(),
                        options.configFile(),
                        options.overrides()),
                LocalCluster.DEFAULT_READY_TIMEOUT,
                _ -> {});
        return new TemporaryCluster(LocalCluster.openCluster(path));
    }

    @Override
    public void close() {
        deleteCluster(cluster.getDirectory());
    }

    private static synchronized void deleteCluster(Path path) {
        try {
            if (Files.exists(new ClusterDirectory(path).getClusterFile())) {
                LocalCluster.openCluster(path).stopCluster();
            }
            if (Files.exists(path)) {
                MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isRangeFree(int basePort) throws IOException {
        for (int port = basePort; port < basePort + NodeRole.CLUSTER_PORT_COUNT; port++) {
            if (!NodeLauncher.isPortFree(port)) {
                return false;
            }
        }
        return true;
    }
}
