package dev.tuvalu.cli;

import dev.tuvalu.cli.local.LocalCluster;
import dev.tuvalu.cli.local.LocalClusterOptions;
import dev.tuvalu.cli.local.TemporaryCluster;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import dev.tuvalu.loadgen.demo.Demo;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

@Command(name = "demo", description = "Shows how three skips change a user's ranking, on a temporary local cluster.")
final class DemoCommand extends Subcommand {
    @Override
    public Integer call() throws IOException {
        getOutput().println("Starting a temporary cluster, with each node in its own process...");
        try (TemporaryCluster temporary =
                        LocalCluster.startTemporaryCluster(new LocalClusterOptions(null, null, null, null, List.of()));
                GrpcConnection connection = temporary.cluster().getEndpoint().openConnection()) {
            new Demo(connection, getOutput()).runDemo();
        }
        getOutput().println("The cluster is stopped and its data is deleted.");
        return ExitCode.OK;
    }
}
