package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ticker;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.InputFiles;
import dev.tuvalu.dataset.sort.SortedEvents;
import dev.tuvalu.loadgen.audit.Visibility;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import dev.tuvalu.replay.FileReplayer;
import dev.tuvalu.replay.LegacyReplays;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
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

    @Option(
            names = "--allow-lost-offsets",
            description = "Starts at the first event where the cluster may have lost or removed this replay's offset,"
                    + " and sends events that may have been trained.")
    private boolean allowsLostOffsets;

    @Option(
            names = "--allow-unrecorded-deletions",
            description = "Sends events that are older than the record of deletions; deleted rows can return.")
    private boolean allowsUnrecordedDeletions;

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
        try (GrpcConnection connection = cluster.resolveEndpoint().openConnection()) {
            LegacyReplays.checkNotReplayed(
                    LegacyReplays.getStateDirectory(), connection.getTopology().getClusterId(), files, replayId);
            replayFiles(files, connection);
        }
        return ExitCode.OK;
    }

    private void replayFiles(List<Path> files, GrpcConnection connection) throws IOException {
        try (SortedEvents history = input.loadEvents(files, EventSchema.fromTopology(connection.getTopology()))) {
            var retries = new ReplayRetries(input::printNotice, Ticker.systemTicker());
            var sender = new ReplaySender(
                    connection::listSources,
                    new DeletionReader(connection, retries)::readDeletions,
                    connection::sendBatch,
                    retries);
            FileReplayer.Result result = FileReplayer.replayEvents(
                    history,
                    new FileReplayer.Options(replayId, eventRate, allowsLostOffsets, allowsUnrecordedDeletions),
                    sender);
            new Visibility(connection).waitForAcknowledgedEvents(VISIBILITY_TIMEOUT);
            printResult(result, history.getSummary());
        }
    }

    private void printResult(FileReplayer.Result result, SortedEvents.Summary summary) {
        getOutput().printf("%d events are saved, and visible on every ready replica.%n", result.savedCount());
        if (result.resentCount() > 0) {
            getOutput()
                    .printf(
                            "%d of them were resent, and were already saved by an earlier attempt or replay; they count once.%n",
                            result.resentCount());
        }
        if (result.droppedCount() > 0) {
            getOutput()
                    .printf(
                            "%d events were dropped: they name a deleted ID, and have no timestamp after its deletion.%n",
                            result.droppedCount());
        }
        long duplicateCount = summary.eventCount() - result.savedCount() - result.droppedCount();
        if (duplicateCount > 0) {
            getOutput()
                    .printf(
                            "%d events are duplicates: an earlier replay had saved or skipped them, so they were not trained again."
                                    + " If a restore has undone them, pass a new --replay-id.%n",
                            duplicateCount);
        }
        if (input.skipsInvalidRows()) {
            getOutput().printf("%d invalid rows were skipped.%n", summary.skippedCount());
        }
    }
}
