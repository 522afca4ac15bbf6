package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.typesafe.config.Config;
import dev.tuvalu.core.data.ActionKind;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.InputFiles;
import dev.tuvalu.dataset.sort.SortedEvents;
import dev.tuvalu.model.learning.Evaluator;
import dev.tuvalu.model.learning.Quality;
import dev.tuvalu.node.MemoryLimit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.stream.LongStream;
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

    @Option(names = "--predictions", paramLabel = "FILE", description = "Writes each prediction, as CSV.")
    private @Nullable Path predictionsFile;

    @Option(names = "--json", description = "Prints the result as JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        checkArgument(eventRate == null || eventRate > 0, "--event-rate is %s; expected a positive number", eventRate);
        Config config = MemoryLimit.resolveMemoryLimit(configOptions.loadConfig());
        Schema schema = Schema.fromConfig(config);
        EventSchema eventSchema =
                EventSchema.fromTopology(schema.buildTopology().build());
        List<Path> files = input.listFiles();
        checkPredictionsFile(files);
        List<ActionKind> actionKinds = eventSchema.getActionNames().stream()
                .map(name -> ActionKind.fromAction(name, schema.objectives()))
                .toList();
        List<Quality> qualities;
        SortedEvents.Summary summary;
        try (var evaluator = new Evaluator(schema, config, config.getDuration("trainer.batch_interval"));
                SortedEvents history = input.loadEvents(files, eventSchema);
                PredictionWriter predictions = predictionsFile == null
                        ? null
                        : new PredictionWriter(predictionsFile, schema.objectives(), evaluator::computeScores)) {
            var quantities = new QuantityDetector(schema);
            qualities = evaluateEvents(evaluator, history, predictions, actionKinds, quantities);
            quantities.listNotices().forEach(input::printNotice);
            summary = history.getSummary();
        }
        printResult(schema.objectives(), qualities, summary);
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

    private List<Quality> evaluateEvents(
            Evaluator evaluator,
            SortedEvents history,
            @Nullable PredictionWriter predictions,
            List<ActionKind> actionKinds,
            QuantityDetector quantities)
            throws IOException {
        if (predictions != null) {
            evaluator.setRecorder(predictions);
        }
        boolean hasTimestamps = history.getSummary().timestampUnit() != null;
        if (eventRate == null && !hasTimestamps && history.getSummary().eventCount() > 0) {
            input.printNotice("without timestamps or --event-rate, the events arrive at %d per second"
                    .formatted(DEFAULT_EVENT_RATE));
        }
        double fixedRate = eventRate == null ? DEFAULT_EVENT_RATE : eventRate;
        PrimitiveIterator.OfLong indexes = LongStream.range(0, Long.MAX_VALUE).iterator();
        history.forEachEvent("Evaluating", event -> {
            long timestampMillis = eventRate == null && hasTimestamps
                    ? history.getTimestampMillis(event)
                    : (long) (1000 * indexes.nextLong() / fixedRate);
            if (predictions != null) {
                predictions.addRowNumber(event.getRowNumber());
            }
            EventBatch batch = evaluator.startEvent(timestampMillis);
            event.addToBatch(batch);
            quantities.addLastEvent(batch);
            int actionIndex = event.getOutcome().actionIndex();
            if (actionIndex >= 0) {
                batch.getEventLabels().setActionKind(batch.getSize() - 1, actionKinds.get(actionIndex));
            }
        });
        return evaluator.finish();
    }

    private void printResult(List<String> objectives, List<Quality> qualities, SortedEvents.Summary summary) {
        if (json) {
            ObjectNode result = formatJson(summary.eventCount(), qualities.getFirst());
            for (int objective = 0; objective < objectives.size(); objective++) {
                Quality quality = qualities.get(objective);
                result.withObjectProperty("objectives")
                        .set(objectives.get(objective), formatJson(quality.eventCount(), quality));
            }
            getOutput()
                    .println(
                            (input.skipsInvalidRows() || summary.skippedCount() > 0)
                                    ? result.put("skipped", summary.skippedCount())
                                    : result);
            return;
        }
        String skipped = (input.skipsInvalidRows() || summary.skippedCount() > 0)
                ? ", %d skipped".formatted(summary.skippedCount())
                : "";
        printLine(summary.eventCount() + " events" + skipped, qualities.getFirst());
        for (int objective = 0; objective < objectives.size(); objective++) {
            Quality quality = qualities.get(objective);
            printLine("  %s, %d events".formatted(objectives.get(objective), quality.eventCount()), quality);
        }
    }

    private void printLine(String subject, Quality quality) {
        getOutput()
                .printf(
                        "%s: AUC %.4f, log loss %.4f, mean label %.4g, mean prediction %.4g%n",
                        subject, quality.auc(), quality.logLoss(), quality.positiveRate(), quality.meanPrediction());
    }

    private static ObjectNode formatJson(long eventCount, Quality quality) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("events", eventCount)
                .put("auc", replaceNanByNull(quality.auc()))
                .put("log_loss", replaceNanByNull(quality.logLoss()))
                .put("mean_label", replaceNanByNull(quality.positiveRate()))
                .put("mean_prediction", replaceNanByNull(quality.meanPrediction()));
    }

    private static @Nullable Double replaceNanByNull(double value) {
        return Double.isNaN(value) ? null : value;
    }
}
