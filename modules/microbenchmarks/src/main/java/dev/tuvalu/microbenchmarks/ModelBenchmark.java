package dev.tuvalu.microbenchmarks;

import com.google.protobuf.ByteString;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.Scorer;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.dense.DenseOptimizer;
import dev.tuvalu.model.learning.Evaluator;
import dev.tuvalu.model.learning.TrainingBatch;
import dev.tuvalu.model.row.RowIndexes;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.ProductionTraffic;
import dev.tuvalu.workload.TrafficGenerator;
import dev.tuvalu.workload.TrafficMix;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Prints the thread CPU time of the model: for a scoring request and a worker's batch without table lookups, and for all of training in one
 * process. Arguments: {@code default}, {@code production} or a feature count, and optionally the events per batch. A feature count has
 * five objectives, and single IDs that are divided evenly between the sides.
 */
public final class ModelBenchmark {
    private static final int CANDIDATE_COUNT = 200;
    private static final int ROW_COUNT = 20_000_000;
    private static final int INPUT_COUNT = 16;
    private static final int ROUND_COUNT = 15;
    private static final long ROUND_NANOS = 200_000_000;
    private static final int MIN_UNITS_PER_CLOCK_READ = 20;
    private static final int STEP_EVENTS = 5_000;

    private final SplittableRandom random = new SplittableRandom(3);
    private final Population population = new Population(ROW_COUNT, 1);
    private final TrafficGenerator generator = new TrafficGenerator(population, TrafficMix.PEAK, 2);
    private final ProductionTraffic production = new ProductionTraffic(population, 3);
    private final EventBatch baseEvents = new EventBatch(Population.FEATURES.size());
    private final boolean isProduction;
    private final Config config;
    private final Schema schema;
    private final ModelSettings settings;
    private final DenseNetwork network;
    private int callCount;

    private ModelBenchmark(String schemaName) {
        isProduction = schemaName.equals("production");
        config = ConfigFactory.parseString(formatSchema(schemaName)).withFallback(ConfigFactory.load());
        schema = Schema.fromConfig(config);
        settings = ModelSettings.fromConfig(config);
        network = DenseNetwork.createInitial(schema, settings);
    }

    public static void main(String[] arguments) {
        var benchmark = new ModelBenchmark(arguments[0]);
        benchmark.measureScoring();
        benchmark.measureGradients(arguments.length > 1 ? Integer.parseInt(arguments[1]) : 500);
        benchmark.measureTraining();
    }

    private static String formatSchema(String name) {
        if (name.equals("default") || name.equals("production")) {
            return name.equals("default") ? "" : ProductionTraffic.CONFIG;
        }
        var features = new StringBuilder(String.join(",", Population.FEATURES));
        var sides = new StringBuilder();
        for (int feature = Population.FEATURES.size(); feature < Integer.parseInt(name); feature++) {
            features.append(",f").append(feature);
            sides.append("features.f%d.side = %s\n".formatted(feature, feature % 2 == 0 ? "request" : "candidate"));
        }
        return sides + "model { features = [" + features + "], objectives = [a, b, c, d, e] }";
    }

    /** The request's side is that of a batch's first event. Requests share their rows, which a lookup would have left in the cache. */
    private void measureScoring() {
        var scorer = new Scorer(schema, settings);
        List<TrainingBatch> requests = createBatches(CANDIDATE_COUNT);
        RowBatch rows = requests.stream()
                .map(TrainingBatch::getRows)
                .max(Comparator.comparingInt(batch -> batch.getWeights().length))
                .orElseThrow();
        printTimes("Scoring, us per request", 1, index -> {
            TrainingBatch request = requests.get(index % INPUT_COUNT);
            RowIndexes rowIndexes = request.getRowIndexes();
            scorer.scoreCandidates(network, request.getKeys(), rows, rowIndexes, CANDIDATE_COUNT);
        });
    }

    private void measureGradients(int batchEvents) {
        List<TrainingBatch> batches = createBatches(batchEvents);
        DenseNetwork trained = trainNetwork(batches);
        printTimes(
                "Gradients, us per event",
                batchEvents,
                index -> batches.get(index % 2).computeGradients(trained));
    }

    /** Returns a network past its warm-up, during which a batch can take two passes. */
    private DenseNetwork trainNetwork(List<TrainingBatch> batches) {
        var result = new DenseOptimizer.Result(network, ByteString.EMPTY, 0);
        var optimizer = new DenseOptimizer(schema, settings);
        for (int step = 0; step < 200; step++) {
            TrainingBatch batch = batches.get(step % INPUT_COUNT);
            batch.computeGradients(result.network());
            result = optimizer.applyGradients(result.network(), result.state(), List.of(batch.encodeDenseGradient()));
        }
        return result.network();
    }

    private void measureTraining() {
        try (var evaluator = new Evaluator(schema, config, SyntheticEvents.TICK)) {
            printTimes("Training with its table and the generator, us per event", STEP_EVENTS, step -> {
                for (int event = 0; event < STEP_EVENTS; event++) {
                    addEvent(evaluator.startEvent(step * SyntheticEvents.TICK.toMillis()));
                }
            });
        }
    }

    private List<TrainingBatch> createBatches(int eventCount) {
        return IntStream.range(0, INPUT_COUNT)
                .mapToObj(_ -> createBatch(eventCount))
                .toList();
    }

    private TrainingBatch createBatch(int eventCount) {
        var events = new EventBatch(schema);
        IntStream.range(0, eventCount).forEach(_ -> addEvent(events));
        var batch = new TrainingBatch(schema, settings);
        batch.prepareEvents(events);
        RowBatch rows = batch.getRows();
        for (int index = 0; index < rows.getWeights().length; index++) {
            rows.getWeights()[index] = (short) random.nextInt(-1000, 1000);
        }
        Arrays.fill(rows.getPresence(), true);
        return batch;
    }

    private void addEvent(EventBatch target) {
        baseEvents.clear();
        generator.addEvents(baseEvents, 1);
        if (isProduction) {
            production.addEvent(baseEvents, 0, target);
            return;
        }
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            // Further features have from 4 to 65,536 IDs.
            target.addId(
                    feature,
                    feature < Population.FEATURES.size()
                            ? baseEvents.getColumn(feature)[0]
                            : random.nextInt(4 << (feature % 15)));
        }
        int otherLabels = random.nextInt(1 << schema.getObjectiveCount()) & ~1;
        target.finishEvent(baseEvents.getLabels()[0] | otherLabels, 0, 1);
    }

    private void printTimes(String name, int unitsPerCall, IntConsumer operation) {
        warmUp(unitsPerCall, operation);
        double[] micros = IntStream.range(0, ROUND_COUNT)
                .mapToDouble(_ -> measureRound(unitsPerCall, operation))
                .sorted()
                .toArray();
        System.out.printf(
                "%s: %.2f (%.2f to %.2f)%n", name, micros[ROUND_COUNT / 2], micros[0], micros[ROUND_COUNT - 1]);
    }

    private void warmUp(int unitsPerCall, IntConsumer operation) {
        IntStream.range(0, ROUND_COUNT).forEach(_ -> measureRound(unitsPerCall, operation));
    }

    /** Returns the microseconds per unit. */
    private double measureRound(int unitsPerCall, IntConsumer operation) {
        long startNanos = getCpuNanos();
        int firstCall = callCount;
        while (getCpuNanos() - startNanos < ROUND_NANOS) {
            for (int units = 0; units < MIN_UNITS_PER_CLOCK_READ; units += unitsPerCall) {
                operation.accept(callCount++);
            }
        }
        return (getCpuNanos() - startNanos) / 1e3 / (callCount - firstCall) / unitsPerCall;
    }

    private static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
