package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import com.typesafe.config.Config;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.cli.local.LocalCluster;
import dev.tuvalu.cli.local.LocalNode;
import dev.tuvalu.cli.local.NodeProbe;
import dev.tuvalu.cli.local.NodeRole;
import dev.tuvalu.cli.local.Polling;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.monitoring.NodeState;
import dev.tuvalu.storage.StorageClient;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drain", description = "Moves a node's work to other nodes. With --dir, also stops the node.")
final class DrainCommand extends Subcommand {
    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Mixin
    private final ConfigOptions configOptions = new ConfigOptions();

    @Parameters(
            paramLabel = "NODE",
            description = "A node's name. With --config, which replaces --dir and --url, a storage node's HOST:PORT.")
    private String name = "";

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds = 600;

    @Override
    public Integer call() throws Exception {
        if (!clusterOptions.isSpecified() && configOptions.getFile() != null) {
            checkArgument(
                    name.matches(".+:\\d+"),
                    "NODE is \"%s\"; with --config, expected a storage node's HOST:PORT",
                    name);
            drainStorageNode(configOptions.loadConfig(), HostAndPort.fromString(name));
        } else if (clusterOptions.findLocalCluster().isPresent()) {
            drainLocalNode(clusterOptions.findLocalCluster().orElseThrow());
            getOutput().printf("%s is drained and stopped.%n", name);
            return ExitCode.OK;
        } else {
            ClusterEndpoint endpoint = clusterOptions.resolveEndpoint();
            drainByUrl(endpoint, findUrl(endpoint));
        }
        getOutput().printf("%s is drained and can be stopped.%n", name);
        return ExitCode.OK;
    }

    private void drainLocalNode(LocalCluster cluster) throws Exception {
        LocalNode node = cluster.getNode(name);
        cluster.checkIsRunning();
        if (node.hasRole(NodeRole.STORAGE)) {
            drainStorageNode(cluster.loadConfig(), node.toAddress());
        } else {
            checkAlive(node.isRunning());
            drainByUrl(cluster.getEndpoint(), Strings.nullToEmpty(node.url()));
        }
        cluster.stopNode(name);
    }

    private void drainStorageNode(Config config, HostAndPort address) throws Exception {
        try (StorageClient client = StorageClient.connect(config)) {
            client.drainStorageNode(address, Duration.ofSeconds(timeoutSeconds));
        }
    }

    private void drainByUrl(ClusterEndpoint endpoint, String url) {
        checkArgument(!url.isEmpty(), "%s is a coordinator, which needs no drain; stop one at a time", name);
        try (NodeClient client =
                NodeClient.connect(url, endpoint.createSettingsBuilder().build())) {
            awaitDrained(client);
        }
    }

    private String findUrl(ClusterEndpoint endpoint) {
        ClusterHealth.Node node =
                NodeProbe.fetchHealth(endpoint.seedUrls(), endpoint.createCommandSettings()).getNodesList().stream()
                        .filter(candidate -> candidate.getName().equals(name))
                        .filter(candidate ->
                                EnumNames.parseName(NodeRole.class, candidate.getRole()) != NodeRole.STORAGE)
                        .findFirst()
                        .orElseThrow(() -> new IllegalArgumentException(
                                "The cluster has no live node named %s; a storage node is drained with --config"
                                        .formatted(name)));
        checkAlive(EnumNames.parseName(NodeState.class, node.getState()) != NodeState.MISSING);
        return node.getUrl();
    }

    private void checkAlive(boolean isAlive) {
        checkArgument(isAlive, "%s is not running; \"tuvalu remove\" makes the cluster forget it", name);
    }

    private void awaitDrained(NodeClient client) {
        if (!Polling.waitUntil(() -> client.drainNode().join().getDrained(), Duration.ofSeconds(timeoutSeconds))) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    ("%s still has work after --timeout=%d s; check that another node of its role can take it."
                                    + " If its state is \"draining\", the drain continues until the node restarts")
                            .formatted(name, timeoutSeconds));
        }
    }
}
