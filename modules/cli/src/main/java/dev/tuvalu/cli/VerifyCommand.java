package dev.tuvalu.cli;

import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.cli.local.NodeProbe;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.loadgen.audit.DigestVerifier;
import dev.tuvalu.loadgen.audit.ShardCopies;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import dev.tuvalu.monitoring.NodeState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(name = "verify", description = "Compares the digests of every copy of every shard at equal versions.")
final class VerifyCommand extends Subcommand {
    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Mixin
    private final TimeoutOption timeout = new TimeoutOption();

    @Override
    public Integer call() throws IOException {
        DigestVerifier.Result result;
        try (GrpcConnection connection = cluster.resolveEndpoint().openConnection()) {
            result = new DigestVerifier(connection).verifyCopies(timeout.getTimeout(), List.of());
        }
        var omissions = new TreeMap<>(result.omissions());
        addInactiveNodes(result.checkedNodes(), omissions);
        omissions.forEach((node, reason) -> getOutput().printf("Not verified: %s (%s)%n", node, reason));
        result.differences().forEach(getOutput()::println);
        if (!result.differences().isEmpty()) {
            return ExitCode.SOFTWARE;
        }
        getOutput().printf("%d copies of %d shards agree.%n", result.copyCount(), result.shardCount());
        if (!omissions.isEmpty()) {
            throw new IOException(
                    "The copies on %s were not verified".formatted(String.join(", ", omissions.keySet())));
        }
        return ExitCode.OK;
    }

    /** The topology lists live nodes only. The verdict also lists the missing ones, except those that were drained or removed. */
    private void addInactiveNodes(Set<String> checkedNodes, Map<String, String> omissions) throws IOException {
        ClusterEndpoint endpoint = cluster.resolveEndpoint();
        for (ClusterHealth.Node node : NodeProbe.fetchHealth(endpoint.seedUrls(), endpoint.createCommandSettings())
                .getNodesList()) {
            NodeState state = EnumNames.parseName(NodeState.class, node.getState());
            if (!ShardCopies.ROLES_WITH_SHARDS.contains(node.getRole())
                    || state == NodeState.DRAINING
                    || state == NodeState.STOPPING) {
                continue;
            }
            if (state == NodeState.MISSING) {
                omissions.putIfAbsent(node.getName(), "missing");
            } else if (!checkedNodes.contains(node.getName())) {
                omissions.putIfAbsent(node.getName(), "absent or starting during the comparison");
            }
        }
    }
}
