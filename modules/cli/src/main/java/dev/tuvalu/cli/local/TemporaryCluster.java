package dev.tuvalu.cli.local;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A local cluster that is stopped and deleted when it is closed, or when this process exits. */
public record TemporaryCluster(LocalCluster cluster) implements AutoCloseable {
    static TemporaryCluster startCluster(LocalClusterOptions options) throws IOException {
        int basePort = options.basePort() == null ? PortRanges.reserveBasePort() : options.basePort();
        Path path = Files.createTempDirectory("tuvalu-");
        Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteCluster(path)));
        LocalCluster.startCluster(
                path,
                new LocalClusterOptions(
                        basePort,
                        options.trainerCount(),
                        options.replicaCount(),
                        options.zoneCount(),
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
}
