package dev.tuvalu.cli;

import dev.tuvalu.cli.local.StopResult;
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
        StopResult result = directory.openCluster().stopCluster();
        result.checkNoneKilled();
        getOutput().printf("Stopped %d nodes.%n", result.nodeCount());
        return ExitCode.OK;
    }
}
