package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import com.typesafe.config.Config;
import dev.tuvalu.cli.evaluate.Evaluation;
import dev.tuvalu.cli.evaluate.ObjectiveResult;
import dev.tuvalu.cli.evaluate.PredictionWriter;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.InputFiles;
import dev.tuvalu.dataset.sort.SortedEvents;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.learning.Evaluator;
import dev.tuvalu.node.MemoryLimit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "evaluate",
        description =
                "Measures predict-then-learn quality on event files, or on standard input for -, without a cluster.")
final class EvaluateCommand extends Subcommand {
    private static final int DEFAULT_EVENT_RATE = 1_000;

    @Mixin
    private final EventFileOptions input = new EventFileOptions();

    @Mixin
    private final ConfigOptions configOptions = new ConfigOptions();

    @Option(
            names = "--event-rate",
            paramLabel = "N",
            description =
                    "Events per second. Default: from the timestamps, or " + DEFAULT_EVENT_RATE + " without them.")
    private @Nullable Double eventRate;

    @Option(
            names = "--holdout",
            paramLabel = "FRACTION",
            description =
                    "Stops learning before this last part of the events, and reports on that part, also per user.")
    private @Nullable Double holdout;

    @Option(names = "--predictions", paramLabel = "FILE", description = "Writes each prediction, as CSV.")
    private @Nullable Path predictionsFile;

    @Option(names = "--json", description = "Prints the result as JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        checkArgument(eventRate == null || eventRate > 0, "--event-rate is %s; expected a positive number", eventRate);
        checkArgument(
                holdout == null || (holdout > 0 && holdout < 1),
                "--holdout is %s; expected a number above 0 and below 1",
                holdout);
        Config config = MemoryLimit.resolveMemoryLimit(configOptions.loadConfig());
        Schema schema = Schema.fromConfig(config);
        EventSchema eventSchema =
                EventSchema.fromTopology(schema.buildTopology().build());
        List<Path> files = input.listFiles();
        checkPredictionsFile(files);
        List<ObjectiveResult> results;
        SortedEvents.Summary summary;
        long eventCount;
        Duration tick = config.getDuration("trainer.batch_interval");
        // Invalid settings are reported before the input is read.
        new Evaluator(schema, config, tick).close();
        try (SortedEvents history = input.loadEvents(files, eventSchema);
                PredictionWriter predictions =
                        predictionsFile == null ? null : new PredictionWriter(predictionsFile, schema)) {
            summary = history.getSummary();
            var settings = new Evaluation.Settings(
                    selectEventRate(summary), countHoldoutEvents(summary), findUserFeature(schema, config));
            double meanRate = Objects.requireNonNullElseGet(settings.eventRate(), history::computeEventRate);
            try (var evaluator = Evaluator.createForRate(config, tick, meanRate)) {
                var evaluation = new Evaluation(schema, settings, evaluator, history, predictions);
                results = evaluation.evaluateEvents();
                eventCount = evaluation.getMeasuredEventCount();
                evaluation.listNotices().forEach(input::printNotice);
            }
        }
        printResults(schema.objectives(), results, eventCount, summary);
        return ExitCode.OK;
    }

    private void checkPredictionsFile(List<Path> inputFiles) throws IOException {
        if (predictionsFile != null && Files.isRegularFile(predictionsFile)) {
            for (Path file : inputFiles) {
                checkArgument(
                        !InputFiles.isRegularFile(file) || !Files.isSameFile(file, predictionsFile),
                        "--predictions is %s, which would overwrite an input file",
                        predictionsFile);
            }
        }
    }

    /** Returns null if the timestamps apply. */
    private @Nullable Double selectEventRate(SortedEvents.Summary summary) {
        if (eventRate != null || summary.timestampUnit() != null || summary.eventCount() == 0) {
            return eventRate;
        }
        input.printNotice(
                "without timestamps or --event-rate, the events arrive at %d per second".formatted(DEFAULT_EVENT_RATE));
        return (double) DEFAULT_EVENT_RATE;
    }

    private long countHoldoutEvents(SortedEvents.Summary summary) {
        return holdout == null
                ? 0
                : Math.min(summary.eventCount(), Math.max(1, Math.round(holdout * summary.eventCount())));
    }

    /** Returns the user of the reaction to skips, or else the first request-side feature that is not a list, or -1. */
    private static int findUserFeature(Schema schema, Config config) {
        int user = ModelSettings.fromConfig(config).findResponsiveFeature(schema, Schema.Side.REQUEST);
        return user >= 0
                ? user
                : Iterables.indexOf(
                        schema.features(), feature -> feature.side() == Schema.Side.REQUEST && !feature.isList());
    }

    private void printResults(
            List<String> objectives, List<ObjectiveResult> results, long eventCount, SortedEvents.Summary summary) {
        boolean reportsSkipped = input.skipsInvalidRows() || summary.skippedCount() > 0;
        if (json) {
            ObjectNode report = results.getFirst().formatJson(eventCount);
            for (int objective = 0; objective < objectives.size(); objective++) {
                ObjectiveResult result = results.get(objective);
                report.withObjectProperty("objectives")
                        .set(
                                objectives.get(objective),
                                result.formatJson(result.quality().eventCount()));
            }
            getOutput().println(reportsSkipped ? report.put("skipped", summary.skippedCount()) : report);
            return;
        }
        String skipped = reportsSkipped ? ", %d skipped".formatted(summary.skippedCount()) : "";
        getOutput()
                .printf(
                        "%d events%s: %s%n",
                        eventCount, skipped, results.getFirst().formatText());
        for (int objective = 0; objective < objectives.size(); objective++) {
            ObjectiveResult result = results.get(objective);
            getOutput()
                    .printf(
                            "  %s, %d events: %s%n",
                            objectives.get(objective), result.quality().eventCount(), result.formatText());
        }
    }
}
