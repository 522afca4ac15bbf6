package dev.tuvalu.microbenchmarks;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.microbenchmarks.SyntheticEvents.EventConsumer;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.learning.Evaluator;
import dev.tuvalu.model.learning.Quality;
import dev.tuvalu.model.learning.SequentialEvaluator;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.TrafficGenerator;
import dev.tuvalu.workload.TrafficMix;
import java.util.function.Supplier;

/**
 * Prints predict-then-learn quality for each interval of the traffic that {@code tuvalu bench} sends with seed 1.
 *
 * <p>Arguments: {@code sequential} for the fp32 reference or {@code steps} for a cluster's batching, delay and
 * encoding; {@code preloaded} or {@code empty}; the row count; the event rate; the traffic's duration in seconds; and
 * an interval's duration in seconds. System properties override configuration keys.
 */
public final class QualityBenchmark {
    private static final int BATCH_EVENTS = 1_000;

    private final Population population;
    private final TrafficGenerator generator;
    private final EventBatch events = new EventBatch(Population.FEATURES.size());
    private final boolean preloaded;
    private final long eventsPerSecond;
    private final int durationSeconds;
    private final int intervalSeconds;
    private long eventCount;

    private QualityBenchmark(String[] arguments) {
        preloaded = arguments[1].equals("preloaded");
        population = new Population(Long.parseLong(arguments[2]), 1);
        generator = new TrafficGenerator(population, TrafficMix.PEAK, 2);
        eventsPerSecond = Long.parseLong(arguments[3]);
        durationSeconds = Integer.parseInt(arguments[4]);
        intervalSeconds = Integer.parseInt(arguments[5]);
    }

    public static void main(String[] arguments) {
        var benchmark = new QualityBenchmark(arguments);
        Config config = ConfigFactory.load();
        Schema schema = Schema.fromConfig(config);
        if (arguments[0].equals("sequential")) {
            var evaluator = new SequentialEvaluator(schema, ModelSettings.fromConfig(config));
            benchmark.measureIntervals(
                    (ids, positive, _) -> evaluator.addEvent(ids, positive),
                    evaluator::resetQuality,
                    evaluator::getQuality);
        } else {
            try (var evaluator = new Evaluator(schema, config, SyntheticEvents.TICK)) {
                benchmark.measureIntervals(
                        evaluator::addEvent,
                        evaluator::resetQuality,
                        () -> evaluator.finish().getFirst());
            }
        }
    }

    private void measureIntervals(EventConsumer model, Runnable resetQuality, Supplier<Quality> getQuality) {
        long preloadCount = preloaded ? population.getPreloadEventCount() : 0;
        while (eventCount < preloadCount) {
            generator.addPreloadEvents(events, eventCount, Math.min(preloadCount, eventCount + BATCH_EVENTS));
            flushEvents(model);
        }
        for (int second = 0; second < durationSeconds; second += intervalSeconds) {
            resetQuality.run();
            long endCount = eventCount + intervalSeconds * eventsPerSecond;
            while (eventCount < endCount) {
                generator.addEvents(events, (int) Math.min(BATCH_EVENTS, endCount - eventCount));
                flushEvents(model);
            }
            Quality quality = getQuality.get();
            System.out.printf(
                    "%d-%d s: AUC %.4f, log loss %.4f%n",
                    second, second + intervalSeconds, quality.auc(), quality.logLoss());
        }
    }

    private void flushEvents(EventConsumer model) {
        SyntheticEvents.replayEvents(events, eventCount, eventsPerSecond, model);
        eventCount += events.getSize();
        events.clear();
    }
}
