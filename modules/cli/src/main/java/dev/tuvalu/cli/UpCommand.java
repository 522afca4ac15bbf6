package dev.tuvalu.cli;

import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.cli.local.LocalCluster;
import dev.tuvalu.cli.local.LocalClusterOptions;
import dev.tuvalu.cli.local.LocalNode;
import dev.tuvalu.cli.status.HealthSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "up", description = "Starts a local cluster, or its stopped nodes, and returns when all are ready.")
final class UpCommand extends Subcommand {
    @Mixin
    private final DirectoryOption directory = new DirectoryOption();

    @Mixin
    private final ConfigOptions config = new ConfigOptions();

    @Option(names = "--base-port", paramLabel = "N", description = "Uses ports N to N+199. Default: 7400.")
    private @Nullable Integer basePort;

    @Option(names = "--trainers", paramLabel = "N", description = "The number of trainers. Default: 2.")
    private @Nullable Integer trainerCount;

    @Option(names = "--replicas", paramLabel = "N", description = "The number of replicas. Default: 2.")
    private @Nullable Integer replicaCount;

    @Option(
            names = "--zones",
            paramLabel = "N",
            description = "Spreads the nodes over 1 to 3 zones, each with every role and at least two storage nodes.")
    private @Nullable Integer zoneCount;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
    private long timeoutSeconds = LocalCluster.DEFAULT_READY_TIMEOUT.toSeconds();

    @Override
    public Integer call() throws IOException {
        var options = new LocalClusterOptions(
                basePort, trainerCount, replicaCount, zoneCount, config.getFile(), config.getOverrides());
        ClusterHealth health = LocalCluster.startCluster(
                directory.getDirectory(), options, Duration.ofSeconds(timeoutSeconds), getOutput()::println);
        List<LocalNode> nodes = directory.openCluster().listNodes();
        getOutput().printf("%d nodes are ready.%n", nodes.size());
        for (LocalNode node : nodes) {
            if (node.url() != null) {
                getOutput().printf("  %-10s  %s%n", node.name(), node.url());
            }
        }
        getOutput().printf("The API token is in %s.%n", directory.getDirectory().resolve("api-token"));
        getOutput().println(HealthSummary.fromHealth(health).formatText());
        return ExitCode.OK;
    }
}
