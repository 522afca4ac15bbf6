package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSet;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.cli.local.NodeProbe;
import dev.tuvalu.cli.local.NodeRole;
import dev.tuvalu.cli.local.Polling;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.monitoring.NodeState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "remove",
        description = "Makes the cluster forget nodes that are missing, or drained and stopped, and will not return.")
final class RemoveCommand extends Subcommand {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private static final ImmutableSet<NodeState> RESPONDING_STATES =
            ImmutableSet.of(NodeState.READY, NodeState.SLOW, NodeState.NOT_READY);

    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Parameters(
            paramLabel = "NODE",
            arity = "1..*",
            description = "The name of a missing or drained node other than a storage node.")
    private List<String> names = List.of();

    @Override
    public Integer call() throws IOException {
        ClusterEndpoint endpoint = clusterOptions.resolveEndpoint();
        ClientSettings settings = endpoint.createCommandSettings();
        List<ClusterHealth.Node> nodes =
                NodeProbe.fetchHealth(endpoint.seedUrls(), settings).getNodesList();
        nodes.stream().filter(node -> names.contains(node.getName())).forEach(RemoveCommand::checkRemovable);
        String url = nodes.stream()
                .filter(node -> !node.getUrl().isEmpty() && RESPONDING_STATES.contains(parseState(node)))
                .map(ClusterHealth.Node::getUrl)
                .findFirst()
                .orElse(endpoint.seedUrls().getFirst());
        try (NodeClient client = NodeClient.connect(url, settings)) {
            for (String name : names) {
                // The health omits a drained node. Only an unknown name is removed at the first request.
                checkArgument(
                        nodes.stream().anyMatch(node -> node.getName().equals(name))
                                || !client.removeNode(name).join().getRemoved(),
                        "The cluster has no node named %s",
                        name);
            }
            // Every name is requested in each attempt, so that one placement removes them all.
            BooleanSupplier areRemoved = () -> names.stream()
                    .filter(name -> !client.removeNode(name).join().getRemoved())
                    .toList()
                    .isEmpty();
            if (!Polling.waitUntil(areRemoved, TIMEOUT)) {
                throw new TuvaluException(
                        ErrorCode.UNAVAILABLE,
                        "No controller has removed the nodes within %d s".formatted(TIMEOUT.toSeconds()));
            }
        }
        getOutput().printf("Removed %s.%n", String.join(", ", names));
        return ExitCode.OK;
    }

    private static void checkRemovable(ClusterHealth.Node node) {
        String name = node.getName();
        checkArgument(
                EnumNames.parseName(NodeRole.class, node.getRole()) != NodeRole.STORAGE,
                "%s is a storage node; \"tuvalu drain\" replaces its copies and then forgets it, also when it is missing",
                name);
        checkArgument(
                parseState(node) == NodeState.MISSING,
                "%s is %s; expected missing. \"tuvalu drain\" takes a running node out of service",
                name,
                node.getState());
    }

    private static NodeState parseState(ClusterHealth.Node node) {
        return EnumNames.parseName(NodeState.class, node.getState());
    }
}
