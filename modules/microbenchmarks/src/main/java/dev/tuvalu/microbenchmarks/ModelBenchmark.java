package dev.tuvalu.microbenchmarks;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.Scorer;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.learning.TrainingBatch;
import dev.tuvalu.model.row.RowIndexes;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;
import org.openjdk.jmh.infra.Blackhole;

/** The model's arithmetic without table lookups: one scoring request, and a worker's part of one batch. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(3)
public class ModelBenchmark {
    private static final int CANDIDATE_COUNT = 200;
    private static final int BATCH_EVENTS = 1000;

    private final Config config = ConfigFactory.load();
    private final Schema schema = Schema.fromConfig(config);
    private final ModelSettings settings = ModelSettings.fromConfig(config);
    private final DenseNetwork network = DenseNetwork.createInitial(schema, settings);
    private final Scorer scorer = new Scorer(schema, settings);
    private final KeyBatch candidateKeys = new KeyBatch();
    private final RowBatch candidateRows = new RowBatch(schema);
    private final RowIndexes rowIndexes = new RowIndexes(schema.getFeatureCount(), 0);
    private final EventBatch events = new EventBatch(schema);
    private final TrainingBatch batch = new TrainingBatch(schema, settings);

    public ModelBenchmark() {

        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            int idCount = schema.getFeature(feature).getMaxIdCount();
            int[] starts = IntStream.rangeClosed(0, CANDIDATE_COUNT)
                    .map(candidate -> candidate * idCount)
                    .toArray();
            rowIndexes.addFeature(
                    feature,
                    CANDIDATE_COUNT * idCount,
                    schema.getFeature(feature).hasVariableIdCount() ? starts : null);
        }
        candidateRows.reserveRows(rowIndexes.getSize());
        fillRows(candidateRows);
        IntStream.range(0, rowIndexes.getSize()).forEach(id -> candidateKeys.add(0, id));
        Arrays.setAll(rowIndexes.getIndexes(), index -> index);
        var source = new SyntheticEvents(200_000_000, BATCH_EVENTS * schema.getMaxIdsPerEvent());
        for (int event = 0; event < BATCH_EVENTS; event++) {
            source.addEvent(schema, event, events);
        }
        batch.prepareEvents(events);
        fillRows(batch.getRows());
    }

    @Benchmark
    public float[][] score200Candidates() {
        return scorer.scoreCandidates(network, candidateKeys, candidateRows, rowIndexes, CANDIDATE_COUNT);
    }

    @Benchmark
    public void computeGradientsOf1000Events(Blackhole blackhole) {
        batch.prepareEvents(events);
        batch.computeGradients(network);
        for (int shard = 0; shard < schema.shardCount(); shard++) {
            blackhole.consume(batch.encodeGradients(shard));
        }
        blackhole.consume(batch.encodeDenseGradient());
    }

    private static void fillRows(RowBatch rows) {
        var random = new SplittableRandom(3);
        for (int index = 0; index < rows.getWeights().length; index++) {
            rows.getWeights()[index] = (short) random.nextInt(-1000, 1000);
        }
        Arrays.fill(rows.getPresence(), true);
    }
}
