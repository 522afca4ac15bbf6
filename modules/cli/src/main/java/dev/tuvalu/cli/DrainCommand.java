package dev.tuvalu.cli;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.cli.local.LocalCluster;
import dev.tuvalu.cli.local.Polling;
import dev.tuvalu.cli.status.StatusCollector;
import dev.tuvalu.client.NodeClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drain", description = "Moves a node's work to other nodes. With --dir, also stops the node.")
final class DrainCommand extends Subcommand {
    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Parameters(paramLabel = "NODE", description = "The name of an ingest node, trainer or replica.")
    private String name = "";

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds = 600;

    @Override
    public Integer call() throws IOException {
        ClusterEndpoint endpoint = clusterOptions.resolveEndpoint();
        Optional<LocalCluster> localCluster = clusterOptions.findLocalCluster();
        String url = localCluster.isPresent() ? localCluster.get().getNode(name).url() : findUrl(endpoint);
        if (url == null || url.isEmpty()) {
            throw new IllegalArgumentException(name + " is not an ingest node, trainer or replica");
        }
        try (NodeClient client =
                NodeClient.connect(url, endpoint.createSettingsBuilder().build())) {
            awaitDrained(client);
        }
        if (localCluster.isPresent()) {
            localCluster.get().stopNode(name);
        }
        getOutput().printf("%s is drained and %s.%n", name, localCluster.isPresent() ? "stopped" : "can be stopped");
        return ExitCode.OK;
    }

    private String findUrl(ClusterEndpoint endpoint) {
        return StatusCollector.fetchTopology(endpoint).getNodesList().stream()
                .filter(node -> node.getName().equals(name))
                .map(Topology.Node::getUrl)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("The cluster has no live node named " + name));
    }

    private void awaitDrained(NodeClient client) {
        if (!Polling.waitUntil(() -> client.drainNode().join().getDrained(), Duration.ofSeconds(timeoutSeconds))) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "%s still has work after --timeout=%d s; check that another node of its role can take it"
                            .formatted(name, timeoutSeconds));
        }
    }
}
