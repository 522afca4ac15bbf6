package dev.tuvalu.cli;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "stop", description = "Stops one node of a local cluster with SIGTERM, and returns when it has exited.")
final class StopCommand extends Subcommand {
    @Mixin
    private final DirectoryOption directory = new DirectoryOption();

    @Parameters(paramLabel = "NODE", description = "The node's name, such as replica-0.")
    private String name = "";

    @Override
    public Integer call() throws IOException {
        directory.openCluster().stopNode(name).checkNoneKilled();
        getOutput().printf("%s has stopped.%n", name);
        return ExitCode.OK;
    }
}
