package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.typesafe.config.Config;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.dataset.EventFile;
import dev.tuvalu.dataset.EventReader;
import dev.tuvalu.model.learning.Evaluator;
import dev.tuvalu.model.learning.Quality;
import dev.tuvalu.node.MemoryLimit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "evaluate", description = "Measures predict-then-learn quality on an event file, without a cluster.")
final class EvaluateCommand extends Subcommand {
    private static final int DEFAULT_EVENT_RATE = 1_000;

    @Parameters(paramLabel = "FILE", description = "CSV, TSV or JSON Lines, optionally gzipped.")
    private Path file = Path.of("");

    @Mixin
    private final ConfigOptions configOptions = new ConfigOptions();

    @Option(
            names = "--event-rate",
            paramLabel = "N",
            description = "Events per second. Default: from the column timestamp_ms, or " + DEFAULT_EVENT_RATE
                    + " without it.")
    private @Nullable Double eventRate;

    @Option(names = "--json", description = "Prints the result as JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        checkArgument(eventRate == null || eventRate > 0, "--event-rate is %s; expected a positive number", eventRate);
        Quality quality = evaluateFile(MemoryLimit.resolveMemoryLimit(configOptions.loadConfig()));
        if (json) {
            getOutput()
                    .println(JsonNodeFactory.instance
                            .objectNode()
                            .put("events", quality.eventCount())
                            .put("auc", Double.isNaN(quality.auc()) ? null : quality.auc())
                            .put("log_loss", Double.isNaN(quality.logLoss()) ? null : quality.logLoss()));
        } else {
            getOutput()
                    .printf(
                            "%d events: AUC %.4f, log loss %.4f%n",
                            quality.eventCount(), quality.auc(), quality.logLoss());
        }
        return ExitCode.OK;
    }

    private Quality evaluateFile(Config config) throws IOException {
        Schema schema = Schema.fromConfig(config);
        List<Boolean> labels = schema.actionLabels().values().asList();
        var events = new EventFile(
                file,
                schema.features().stream().map(Schema.Feature::name).toList(),
                schema.actionLabels().keySet().asList());
        try (var evaluator = new Evaluator(config);
                EventReader reader = events.openReader("Evaluating")) {
            for (long index = 0; reader.readEvent(); index++) {
                long timestampMillis = eventRate == null
                        ? reader.parseTimestampMillis().orElse(1000 * index / DEFAULT_EVENT_RATE)
                        : (long) (1000 * index / eventRate);
                evaluator.addEvent(reader.getIds(), labels.get(reader.getActionIndex()), timestampMillis);
            }
            return evaluator.finish();
        }
    }
}
