package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.dataset.EventFile;
import dev.tuvalu.dataset.FileReplayer;
import dev.tuvalu.loadgen.audit.Visibility;
import dev.tuvalu.loadgen.connection.BatchSender;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "replay", description = "Sends an event file, and returns when it is visible on every replica.")
final class ReplayCommand extends Subcommand {
    private static final Duration VISIBILITY_TIMEOUT = Duration.ofMinutes(30);

    @Parameters(paramLabel = "FILE", description = "CSV, TSV or JSON Lines, optionally gzipped.")
    private Path file = Path.of("");

    @Mixin
    private final ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--event-rate", paramLabel = "N", description = "Events per second. Default: unlimited.")
    private double eventRate = Double.POSITIVE_INFINITY;

    @Option(
            names = "--replay-id",
            paramLabel = "ID",
            description = "Replays of equal events and equal IDs count once. Set a new ID to train on a file again.")
    private String replayId = "";

    @Override
    public Integer call() throws IOException {
        checkArgument(eventRate > 0, "--event-rate is %s; expected a positive number", eventRate);
        try (GrpcConnection connection = cluster.resolveEndpoint().openConnection()) {
            Topology topology = connection.getTopology();
            var events = new EventFile(
                    file,
                    topology.getFeaturesList().stream()
                            .map(Topology.Feature::getName)
                            .toList(),
                    topology.getActionLabelsMap().keySet().stream().sorted().toList());
            long eventCount = new FileReplayer(events, batch -> BatchSender.sendUntilAcknowledged(connection, batch))
                    .replayEvents(replayId, eventRate);
            new Visibility(connection).waitForAcknowledgedEvents(VISIBILITY_TIMEOUT);
            getOutput().printf("%d events are saved, and visible on every ready replica.%n", eventCount);
        }
        return ExitCode.OK;
    }
}
