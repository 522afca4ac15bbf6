package dev.tuvalu.cli;

import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.dataset.snapshot.RestorePlan;
import dev.tuvalu.dataset.snapshot.Snapshot;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Replaces the model of a running cluster with a snapshot.")
final class RestoreCommand extends Subcommand {
    private static final int OPERATIONS_PER_ROUND = 16;

    @Parameters(paramLabel = "DIRECTORY", description = "The output of \"tuvalu snapshot\".")
    private Path directory = Path.of("");

    @Option(
            names = "--allow-eviction",
            description = "Restores more rows than the cluster holds; idle ones are evicted.")
    private boolean allowEviction;

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private final TimeoutOption timeout = new TimeoutOption();

    @Override
    public Integer call() throws IOException {
        Snapshot snapshot = Snapshot.openSnapshot(directory);
        try (GrpcConnection connection = cluster.resolveEndpoint().openConnection()) {
            var model = new ModelReader(connection, timeout.getTimeout());
            var plan = new RestorePlan(snapshot.getModelConfig(), model.readModelConfig());
            if (!allowEviction) {
                model.checkRowCapacity(snapshot.getRowCount());
            }
            RowOperation denseOperation = plan.convertDenseModel(snapshot.getDenseModel());
            var sender = new OperationSender(connection, timeout.getTimeout(), OPERATIONS_PER_ROUND);
            for (UnaryOperator<RowOperation> pass : plan.listPasses()) {
                snapshot.readOperations(operation -> sender.sendOperation(pass.apply(operation)));
                sender.waitUntilVisible();
            }
            sender.sendOperation(denseOperation);
            sender.waitUntilVisible();
            getOutput()
                    .printf(
                            "%d rows and the dense network are restored, and visible on every ready replica.%n",
                            snapshot.getRowCount());
        }
        return ExitCode.OK;
    }
}
