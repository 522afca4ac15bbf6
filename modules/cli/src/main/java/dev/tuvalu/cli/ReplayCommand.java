package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.hash.HashCode;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.InputFiles;
import dev.tuvalu.dataset.sort.SortedEvents;
import dev.tuvalu.loadgen.audit.Visibility;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import dev.tuvalu.replay.FileReplayer;
import dev.tuvalu.replay.ReplayActions;
import dev.tuvalu.replay.ReplayOrder;
import dev.tuvalu.replay.ReplayProgress;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
            names = "--resume-legacy",
            description = "Continues a replay of this input that release 0.2.0 or earlier began.")
    private boolean resumesLegacyReplay;

    @Option(
            names = "--trust-progress",
            description = "Skips the events that were acknowledged before a restart or a repair of the cluster.")
    private boolean trustsProgress;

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
            replayFiles(InputFiles.hashFiles(files), connection);
        }
        return ExitCode.OK;
    }

    private void replayFiles(Map<Path, HashCode> contentHashes, GrpcConnection connection) throws IOException {
        ReplayProgress.Settings initialSettings = createProgressSettings(connection.getTopology());
        var order = new ReplayOrder(initialSettings, replayId, contentHashes);
        var actions = new ReplayActions(initialSettings, replayId, contentHashes.values());
        EventSchema schema = actions.selectSchema(EventSchema.fromTopology(connection.getTopology()));
        try (SortedEvents history = input.loadEvents(order.getFiles(), schema)) {
            checkArgument(
                    resumesLegacyReplay
                            || history.getSummary().timestampUnit() == null
                            || connection.getTopology().getRetryHorizonMs() != 0,
                    "The cluster runs release 0.2.0 or earlier, and cannot tell whether that release has replayed this input. Pass --resume-legacy for its batch IDs, which ignore timestamps");
            // Release 0.2.0, which publishes no horizon, cannot skip an action.
            Set<String> skippedActions = input.skipsInvalidRows()
                            && connection.getTopology().getRetryHorizonMs() != 0
                    ? ReplayActions.findRemovedActions(schema, EventSchema.fromTopology(connection.getTopology()))
                    : Set.of();
            FileReplayer.Result result = new FileReplayer(
                            history,
                            skippedActions,
                            batch -> ReplaySender.sendBatch(listener -> connection.sendBatch(batch, listener)))
                    .replayEvents(
                            replayId,
                            resumesLegacyReplay,
                            eventRate,
                            createProgressSettings(connection.getTopology()),
                            acknowledgedEventCount -> {
                                actions.prepareSending(
                                        history,
                                        acknowledgedEventCount,
                                        EventSchema.fromTopology(connection.getTopology()),
                                        skippedActions);
                                order.recordOrder();
                            });
            new Visibility(connection).waitForAcknowledgedEvents(VISIBILITY_TIMEOUT);
            SortedEvents.Summary summary = history.getSummary();
            getOutput()
                    .printf(
                            "%d events are saved, and visible on every ready replica.%n",
                            summary.eventCount() - result.duplicateCount() - result.skippedCount());
            if (result.resentCount() > 0) {
                getOutput()
                        .printf(
                                "%d of them were resent, and were already saved by an earlier attempt or replay; they count once.%n",
                                result.resentCount());
            }
            if (result.duplicateCount() > 0) {
                getOutput()
                        .printf(
                                "%d events are duplicates: an earlier replay had saved them, so they were not trained again."
                                        + " If a restore has undone them, pass a new --replay-id.%n",
                                result.duplicateCount());
            }
            if (input.skipsInvalidRows()) {
                getOutput().printf("%d invalid rows were skipped.%n", summary.skippedCount() + result.skippedCount());
            }
        }
    }

    private ReplayProgress.Settings createProgressSettings(Topology topology) {
        String stateHome = Strings.nullToEmpty(System.getenv("XDG_STATE_HOME"));
        Path stateDirectory =
                stateHome.isEmpty() ? Path.of(System.getProperty("user.home"), ".local", "state") : Path.of(stateHome);
        return new ReplayProgress.Settings(
                stateDirectory.resolve(
                        "tuvalu", "replays", URLEncoder.encode("cluster-" + topology.getClusterId(), UTF_8)),
                topology.getIncarnation(),
                trustsProgress,
                Duration.ofMillis(topology.getRetryHorizonMs()),
                InstantSource.system(),
                note -> getErrorOutput().println("note: " + note));
    }
}
