package dev.tuvalu.cli;

import dev.tuvalu.dataset.snapshot.SnapshotWriter;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "snapshot", description = "Writes the whole model of a running cluster to a directory.")
final class SnapshotCommand extends Subcommand {
    @Parameters(paramLabel = "DIRECTORY", description = "A new or empty directory.")
    private Path directory = Path.of("");

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private final TimeoutOption timeout = new TimeoutOption();

    @Override
    public Integer call() throws IOException {
        try (GrpcConnection connection = cluster.resolveEndpoint().openConnection()) {
            String barrier = Calls.retryUntilSuccess(
                    timeout.getTimeout(), () -> Calls.waitForResult(connection.createBarrier()));
            long rowCount = SnapshotWriter.writeSnapshot(
                    directory,
                    connection.getTopology().getShardCount(),
                    barrier,
                    new ModelReader(connection, timeout.getTimeout())::readPart);
            getOutput().printf("%d rows and the dense network are in %s.%n", rowCount, directory);
        }
        return ExitCode.OK;
    }
}
