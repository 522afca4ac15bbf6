package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.FileReplayer;
import dev.tuvalu.dataset.InputFiles;
import dev.tuvalu.dataset.SortedEvents;
import dev.tuvalu.loadgen.audit.Visibility;
import dev.tuvalu.loadgen.connection.BatchSender;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "replay",
        description = "Sends event files in time order, and returns when they are visible on every replica.")
final class ReplayCommand extends Subcommand {
    private static final Duration VISIBILITY_TIMEOUT = Duration.ofMinutes(30);

    @Mixin
    private final EventFileOptions input = new EventFileOptions();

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
        List<Path> files = input.listFiles();
        for (Path file : files) {
            // A pipe whose writer fails looks complete, and the complete input would then be another replay.
            checkArgument(
                    InputFiles.isRegularFile(file),
                    "%s: expected a regular file, because a repeated replay must read the same events",
                    file);
        }
        try (GrpcConnection connection = cluster.resolveEndpoint().openConnection();
                SortedEvents history = input.loadEvents(files, EventSchema.fromTopology(connection.getTopology()))) {
            var duplicateCount = new AtomicLong();
            new FileReplayer(
                            history,
                            batch -> BatchSender.sendUntilAcknowledged(
                                            () -> connection.sendBatch(batch), BatchSender.TIMEOUT)
                                    .thenAccept(response -> duplicateCount.addAndGet(
                                            response.getDuplicate() ? EventOutcomes.countEvents(batch) : 0)))
                    .replayEvents(replayId, eventRate);
            new Visibility(connection).waitForAcknowledgedEvents(VISIBILITY_TIMEOUT);
            SortedEvents.Summary summary = history.getSummary();
            getOutput()
                    .printf(
                            "%d events are saved, and visible on every ready replica.%n",
                            summary.eventCount() - duplicateCount.get());
            if (duplicateCount.get() > 0) {
                getOutput()
                        .printf(
                                "%d events are duplicates: an earlier replay or attempt had saved them, so they were not trained again."
                                        + " If a restore has undone them, pass a new --replay-id.%n",
                                duplicateCount.get());
            }
            if (input.skipsInvalidRows()) {
                getOutput().printf("%d invalid rows were skipped.%n", summary.skippedCount());
            }
        }
        return ExitCode.OK;
    }
}
