package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.cli.local.LocalCluster;
import dev.tuvalu.cli.local.LocalNode;
import dev.tuvalu.cli.local.NodeRole;
import dev.tuvalu.node.recovery.ClusterRecovery;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "recover", description = "Reports what lost disks took with them, and restores service without it.")
final class RecoverCommand extends Subcommand {
    @Option(names = "--dir", paramLabel = "D", description = "The directory of a cluster started by \"tuvalu up\".")
    private @Nullable Path directory;

    @Mixin
    private final ConfigOptions configOptions = new ConfigOptions();

    @Option(
            names = "--accept-loss",
            description = "Repairs the logs. Afterwards a disk that returns cannot bring back what was reported.")
    private boolean acceptsLoss;

    @Override
    public Integer call() throws Exception {
        checkArgument(
                (directory == null) != (configOptions.getFile() == null), "Expected exactly one of --dir and --config");
        ClusterRecovery recovery;
        if (directory == null) {
            recovery = new ClusterRecovery(configOptions.loadConfig(), acceptsLoss, () -> {}, getOutput()::println);
        } else {
            LocalCluster cluster = LocalCluster.openCluster(directory);
            cluster.checkIsRunning();
            recovery = new ClusterRecovery(
                    cluster.loadConfig(), acceptsLoss, () -> startStorageNodes(cluster), getOutput()::println);
        }
        if (recovery.recoverCluster()) {
            throw new IOException("Nothing was changed. Start the missing nodes with their newest disks;"
                    + " if those disks are gone, run this command with --accept-loss");
        }
        return ExitCode.OK;
    }

    private static void startStorageNodes(LocalCluster cluster) throws IOException {
        for (LocalNode node : cluster.listNodes()) {
            if (node.hasRole(NodeRole.STORAGE)) {
                cluster.startNode(node.name());
            }
        }
    }
}
