package dev.tuvalu.cli;

import dev.tuvalu.cli.local.LocalCluster;
import dev.tuvalu.cli.status.ClusterStatus;
import dev.tuvalu.cli.status.StatusCollector;
import dev.tuvalu.cli.status.StatusTable;
import java.io.IOException;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Shows a summary per role and the state of the nodes.")
final class StatusCommand extends Subcommand {
    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Option(names = "--all", description = "Lists every node, also of a large cluster.")
    private boolean listAllNodes;

    @Option(names = "--json", description = "Prints every node as JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        Optional<LocalCluster> localCluster = clusterOptions.findLocalCluster();
        ClusterStatus status = localCluster.isPresent()
                ? StatusCollector.collectLocalStatus(localCluster.get())
                : StatusCollector.collectRemoteStatus(clusterOptions.resolveEndpoint());
        getOutput().println(json ? status.toJson() : StatusTable.formatStatus(status, listAllNodes));
        return ExitCode.OK;
    }
}
