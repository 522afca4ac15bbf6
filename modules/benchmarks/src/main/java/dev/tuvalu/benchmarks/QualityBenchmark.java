package dev.tuvalu.benchmarks;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.learning.Evaluator;
import dev.tuvalu.learning.Quality;
import dev.tuvalu.learning.SequentialEvaluator;
import dev.tuvalu.model.ModelSettings;
import java.util.stream.Stream;

/**
 * Compares predict-then-learn quality under each update encoding with the sequential fp32 reference, from an empty
 * model. Arguments: the row count, the event count and the event rate.
 */
public final class QualityBenchmark {
    private static final String REFERENCE = "sequential fp32";

    private QualityBenchmark() {}

    public static void main(String[] arguments) {
        var events = new SyntheticEvents(Long.parseLong(arguments[0]), Integer.parseInt(arguments[1]));
        long eventsPerSecond = Long.parseLong(arguments[2]);
        Stream.of(REFERENCE, "absolute", "int8", "int4").parallel().forEach(variant -> {
            Quality quality = variant.equals(REFERENCE)
                    ? evaluateSequentially(events)
                    : evaluateInSteps(events, eventsPerSecond, variant);
            System.out.printf("%-16s AUC %.4f, log loss %.4f%n", variant, quality.auc(), quality.logLoss());
        });
    }

    private static Quality evaluateSequentially(SyntheticEvents events) {
        Config config = ConfigFactory.load();
        var evaluator = new SequentialEvaluator(Schema.fromConfig(config), ModelSettings.fromConfig(config));
        events.replayEvents(1, (ids, positive, _) -> evaluator.addEvent(ids, positive));
        return evaluator.getQuality();
    }

    private static Quality evaluateInSteps(SyntheticEvents events, long eventsPerSecond, String encoding) {
        Config config = ConfigFactory.parseString("table.update_encoding = " + encoding);
        try (var evaluator = new Evaluator(config.withFallback(ConfigFactory.load()))) {
            events.replayEvents(eventsPerSecond, evaluator::addEvent);
            return evaluator.finish();
        }
    }
}
