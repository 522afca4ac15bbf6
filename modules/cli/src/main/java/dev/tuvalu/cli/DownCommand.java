package dev.tuvalu.cli;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stops every node of a local cluster and keeps its data.")
final class DownCommand extends Subcommand {
    @Mixin
    private final DirectoryOption directory = new DirectoryOption();

    @Override
    public Integer call() throws IOException {
        getOutput().printf("Stopped %d nodes.%n", directory.openCluster().stopCluster());
        return ExitCode.OK;
    }
}
