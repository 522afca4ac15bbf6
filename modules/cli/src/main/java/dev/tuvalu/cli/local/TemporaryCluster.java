package dev.tuvalu.cli.local;

import java.io.IOException;

/** A local cluster that is stopped and deleted when it is closed, or when this process exits. */
public record TemporaryCluster(LocalCluster cluster) implements AutoCloseable {
    @Override
    public void close() throws IOException {
        cluster.stopCluster();
    }
}
