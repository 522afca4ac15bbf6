package dev.tuvalu.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigRenderOptions;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.cli.local.LocalCluster;
import dev.tuvalu.cli.local.NodeProbe;
import dev.tuvalu.cli.local.Polling;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.node.Configuration;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "schema",
        description = "Appends features and objectives to a running cluster, and disables or enables features.")
final class SchemaCommand extends Subcommand {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** The Java client checks events against a topology that it reads every 250 ms. */
    private static final Duration CLIENT_REFRESH_DELAY = Duration.ofMillis(500);

    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Option(
            names = "--apply",
            required = true,
            paramLabel = "FILE",
            description = "A configuration with the whole schema.")
    private Path file = Path.of("");

    private final Set<String> finishedNodes = new HashSet<>();

    /** By node, why it is not finished. */
    private final Map<String, String> pendingNodes = new TreeMap<>();

    @Override
    public Integer call() throws IOException {
        Config unresolved = Configuration.parseConfig(file, List.of());
        Config complete = Configuration.completeConfig(unresolved);
        Config supplied = unresolved.resolveWith(complete);
        ClusterEndpoint endpoint = clusterOptions.resolveEndpoint();
        Optional<LocalCluster> localCluster = clusterOptions.findLocalCluster();
        if (localCluster.isPresent()) {
            localCluster.get().checkSchemaFile(supplied);
        }
        String json = supplied.root().render(ConfigRenderOptions.concise());
        if (!Polling.waitUntil(() -> applyToMembers(endpoint, json), TIMEOUT)) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    ("The schema is not in effect on every node after %d s: %s. It needs an acting controller and a"
                                    + " trainer; see \"tuvalu status\", and run this command again")
                            .formatted(TIMEOUT.toSeconds(), pendingNodes));
        }
        if (localCluster.isPresent()) {
            localCluster.get().storeSchema(supplied);
        }
        Uninterruptibles.sleepUninterruptibly(CLIENT_REFRESH_DELAY);
        getOutput()
                .printf(
                        "The schema is in effect on %d nodes. A node that is down gets it when it returns.%n",
                        finishedNodes.size());
        return ExitCode.OK;
    }

    /** Calls each unfinished member of the current placement once, and returns whether all have finished. */
    private boolean applyToMembers(ClusterEndpoint endpoint, String json) {
        pendingNodes.clear();
        List<Topology.Node> members;
        try (NodeClient client = endpoint.connectCurrentNode()) {
            members = client.getTopology().join().getNodesList();
        } catch (RuntimeException error) {
            recordFailure("topology", error);
            return false;
        }
        Map<String, CompletableFuture<Boolean>> calls = new TreeMap<>();
        for (Topology.Node node : members) {
            if (!node.getUrl().isEmpty() && !finishedNodes.contains(node.getName())) {
                calls.put(
                        node.getName(),
                        NodeProbe.callNode(
                                node.getUrl(),
                                endpoint.createSettingsBuilder()
                                        .setConnectionsPerNode(1)
                                        .setReadTimeout(CALL_TIMEOUT)
                                        .build(),
                                client -> client.applySchema(json)));
            }
        }
        calls.forEach((name, call) -> {
            try {
                if (call.join()) {
                    finishedNodes.add(name);
                } else {
                    pendingNodes.put(name, "waits for the placement or the dense network");
                }
            } catch (RuntimeException error) {
                recordFailure(name, error);
            }
        });
        return pendingNodes.isEmpty() && !finishedNodes.isEmpty();
    }

    private void recordFailure(String name, RuntimeException error) {
        if (!(EventLoop.unwrapFailure(error) instanceof TuvaluException failure)
                || (failure.getCode() != ErrorCode.UNAVAILABLE && failure.getCode() != ErrorCode.OVERLOADED)) {
            throw error;
        }
        pendingNodes.put(name, String.valueOf(failure.getMessage()));
    }
}
