package dev.tuvalu.cli;

import dev.tuvalu.cli.local.LocalCluster;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "start",
        description =
                "Starts one node of a local cluster again with this command's build, without waiting for it to be ready.")
final class StartCommand extends Subcommand {
    @Mixin
    private final DirectoryOption directory = new DirectoryOption();

    @Parameters(paramLabel = "NODE", description = "The node's name, such as replica-0.")
    private String name = "";

    @Override
    public Integer call() throws IOException {
        LocalCluster cluster = directory.openCluster();
        String outcome = cluster.startNode(name) ? "has started" : "is already running";
        getOutput()
                .printf(
                        "%s %s, with pid %d.%n",
                        name, outcome, cluster.getNode(name).pid());
        return ExitCode.OK;
    }
}
