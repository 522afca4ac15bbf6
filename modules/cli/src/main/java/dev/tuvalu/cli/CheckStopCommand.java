package dev.tuvalu.cli;

import dev.tuvalu.api.v1.CheckStopRequest;
import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.cli.local.LocalCluster;
import dev.tuvalu.cli.local.NodeProbe;
import dev.tuvalu.client.NodeClient;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "check-stop",
        description =
                "Exits with 0 if the nodes can stop together now without an outage or a risk to data, and otherwise says why not.")
final class CheckStopCommand extends Subcommand {
    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Parameters(paramLabel = "NODE", arity = "1..*", description = "The name of a node of any role.")
    private List<String> names = List.of();

    @Override
    public Integer call() throws IOException {
        ClusterEndpoint endpoint = clusterOptions.resolveEndpoint();
        CheckStopRequest.Builder request = CheckStopRequest.newBuilder().addAllNames(names);
        Optional<LocalCluster> localCluster = clusterOptions.findLocalCluster();
        if (localCluster.isPresent()) {
            localCluster.get().listNodes().stream()
                    .filter(node -> !node.isRunning() || node.isPaused() || !NodeProbe.isListening(node))
                    .forEach(node -> request.addStoppedNames(node.name()));
        }
        List<String> risks;
        try (NodeClient client = endpoint.connectCurrentNode()) {
            risks = client.checkStop(request.build()).join().getRisksList();
        }
        getOutput()
                .printf(
                        "%s %s stop now%s%n",
                        String.join(", ", names), risks.isEmpty() ? "can" : "cannot", risks.isEmpty() ? "." : ":");
        risks.forEach(risk -> getOutput().println("  " + risk));
        return risks.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
