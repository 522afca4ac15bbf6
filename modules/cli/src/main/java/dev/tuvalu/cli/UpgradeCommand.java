package dev.tuvalu.cli;

import static dev.tuvalu.core.data.NameLists.joinNames;

import com.google.common.collect.Lists;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.UpgradeStatus;
import dev.tuvalu.cli.local.Polling;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.cluster.UpgradeStatuses;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "upgrade", description = "Shows the cluster's version and each node's release.")
final class UpgradeCommand extends Subcommand {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Option(
            names = "--finalize",
            description = "Raises the version to that of the newest release, or names the nodes that do not support it."
                    + " Afterwards no node can return to an earlier release.")
    private boolean finalizes;

    @Override
    public Integer call() throws IOException {
        try (NodeClient client = clusterOptions.resolveEndpoint().connectCurrentNode()) {
            UpgradeStatus status = client.getUpgradeStatus().join();
            int newestVersion = status.getNodesList().stream()
                    .mapToInt(node -> node.getRelease().getMaxClusterVersion())
                    .reduce(ClusterVersions.MAX_VERSION, Math::max);
            if (finalizes) {
                finalizeVersion(client, newestVersion);
                getOutput().printf("The cluster has version %d.%n", newestVersion);
            } else {
                printStatus(status, newestVersion);
            }
        }
        return ExitCode.OK;
    }

    private static void finalizeVersion(NodeClient client, int version) {
        if (!Polling.waitUntil(() -> client.finalizeUpgrade(version).join().getClusterVersion() >= version, TIMEOUT)) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    ("Version %d is not active after %d s. It needs an acting controller, and every running storage node"
                                    + " must record it on its disk; see \"tuvalu status\", and run this command again")
                            .formatted(version, TIMEOUT.toSeconds()));
        }
    }

    private void printStatus(UpgradeStatus status, int newestVersion) {
        int nameWidth = status.getNodesList().stream()
                .mapToInt(node -> node.getName().length())
                .reduce("NODE".length(), Math::max);
        String rowFormat = "%-" + nameWidth + "s  %-11s  %-10s  %s%n";
        getOutput().printf("The cluster has version %d.%n%n", status.getClusterVersion());
        getOutput().printf(rowFormat, "NODE", "ROLE", "RELEASE", "SUPPORTS");
        for (UpgradeStatus.Node node : status.getNodesList()) {
            getOutput()
                    .printf(
                            rowFormat,
                            node.getName(),
                            node.getRole(),
                            node.getRelease().getName().isEmpty()
                                    ? "unknown"
                                    : node.getRelease().getName(),
                            ClusterVersions.formatRange(node.getRelease()) + (node.getMissing() ? " (missing)" : ""));
        }
        getOutput().printf("%n%s%n", describeNextStep(status, newestVersion));
    }

    private static String describeNextStep(UpgradeStatus status, int newestVersion) {
        if (status.getFinalizedVersion() > status.getClusterVersion()) {
            return "Version %d is finalized, and becomes active once every running node has recorded it."
                    .formatted(status.getFinalizedVersion());
        }
        if (newestVersion <= status.getClusterVersion()) {
            return "No upgrade is in progress.";
        }
        List<UpgradeStatus.Node> blockingNodes = UpgradeStatuses.listBlockingNodes(status, newestVersion);
        return blockingNodes.isEmpty()
                ? "Every node supports version %d. They can be rolled back until \"tuvalu upgrade --finalize\"."
                        .formatted(newestVersion)
                : "Version %d needs an upgrade of: %s"
                        .formatted(
                                newestVersion, joinNames(Lists.transform(blockingNodes, UpgradeStatus.Node::getName)));
    }
}
