package dev.tuvalu.cli;

import dev.tuvalu.cli.local.LocalCluster;
import dev.tuvalu.cli.local.LocalNode;
import dev.tuvalu.loadgen.audit.DigestVerifier;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import java.io.IOException;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(name = "verify", description = "Compares the digests of every copy of every shard at equal versions.")
final class VerifyCommand extends Subcommand {
    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() throws IOException {
        DigestVerifier.Result result;
        try (GrpcConnection connection = cluster.resolveEndpoint().openConnection()) {
            result = new DigestVerifier(connection).verifyCopies();
        }
        printInactiveNodes();
        result.omissions().forEach((node, reason) -> getOutput().printf("Not verified: %s (%s)%n", node, reason));
        result.differences().forEach(getOutput()::println);
        if (!result.differences().isEmpty()) {
            return ExitCode.SOFTWARE;
        }
        getOutput().printf("%d copies of %d shards agree.%n", result.copyCount(), result.shardCount());
        return ExitCode.OK;
    }

    /** The topology lists live nodes only, so only a local cluster's own records reveal the others. */
    private void printInactiveNodes() throws IOException {
        Optional<LocalCluster> localCluster = cluster.findLocalCluster();
        if (localCluster.isPresent()) {
            for (LocalNode node : localCluster.get().listNodes()) {
                if (!node.isRunning() || node.isPaused()) {
                    getOutput().printf("Not running: %s%n", node.name());
                }
            }
        }
    }
}
