package dev.tuvalu.model.learning;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.Scorer;
import dev.tuvalu.model.row.RowIndexes;
import dev.tuvalu.model.skip.SkipFeatures;
import dev.tuvalu.model.skip.SkipReaction;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;

/** Trains a model step by step with a fixed delay, and scores its committed state. */
final class TestTrainer implements AutoCloseable {
    static final Config CONFIG = ConfigFactory.defaultReference();
    static final Schema SCHEMA = Schema.fromConfig(CONFIG);
    static final ModelSettings SETTINGS = ModelSettings.fromConfig(CONFIG);

    private final DelayedTrainer trainer;
    private final Schema schema;
    private final Scorer scorer;
    private final SkipFeatures skipFeatures;
    private final EventBatch events;
    private QualityMonitor monitor;

    TestTrainer(int delaySteps) {
        this("", delaySteps);
    }

    TestTrainer(String overrides, int delaySteps) {
        Config config = parseConfig(overrides);
        schema = Schema.fromConfig(config);
        trainer = new DelayedTrainer(schema, config, delaySteps);
        scorer = new Scorer(schema, ModelSettings.fromConfig(config));
        skipFeatures = new SkipFeatures(schema, ModelSettings.fromConfig(config));
        events = new EventBatch(schema);
        monitor = new QualityMonitor(schema.getObjectiveCount());
    }

    static Config parseConfig(String overrides) {
        return ConfigFactory.parseString(overrides).withFallback(CONFIG);
    }

    static Evaluator createEvaluator(String overrides) {
        Config config = parseConfig(overrides);
        return new Evaluator(Schema.fromConfig(config), config, Duration.ofMillis(10));
    }

    /** Trains {@code stepCount} consecutive steps, each with the events that {@code source} adds. */
    void trainSteps(int stepCount, Consumer<EventBatch> source) {
        for (int step = 0; step < stepCount; step++) {
            events.clear();
            source.accept(events);
            trainer.trainBatch(events, monitor);
            trainer.advanceSteps(1);
        }
    }

    void commitAllSteps() {
        trainer.advanceSteps(Long.MAX_VALUE);
    }

    /** Returns the first objective's quality since the previous call. */
    Quality takeQuality() {
        Quality quality = monitor.getQuality(0);
        monitor = new QualityMonitor(schema.getObjectiveCount());
        return quality;
    }

    /** Returns the first objective's prediction for one ID per feature. */
    float scoreEvent(long... ids) {
        return scoreEvent(convertIds(ids));
    }

    /** Returns the first objective's prediction for the IDs of each feature. */
    float scoreEvent(long[][] ids) {
        return computeValue(ids, false);
    }

    /** The same with the reaction to skips. */
    float rankEvent(long... ids) {
        return rankEvent(convertIds(ids));
    }

    float rankEvent(long[][] ids) {
        return computeValue(ids, true);
    }

    private static long[][] convertIds(long[] ids) {
        return Arrays.stream(ids).mapToObj(id -> new long[] {id}).toArray(long[][]::new);
    }

    private float computeValue(long[][] ids, boolean withReaction) {
        var keys = new KeyBatch();
        var rowIndexes = new RowIndexes(ids.length, ids.length);
        for (int feature = 0; feature < ids.length; feature++) {
            int offset = rowIndexes.addFeature(feature, ids[feature].length, new int[] {0, ids[feature].length});
            for (long id : ids[feature]) {
                rowIndexes.getIndexes()[offset++] = keys.getSize();
                keys.add(schema.getFeature(feature).table(), id);
            }
        }
        var rows = new RowBatch(schema);
        rows.reserveRows(keys.getSize());
        trainer.getModel().readRows(keys, rows);
        float[][] values = scorer.scoreCandidates(trainer.getModel().getNetwork(), keys, rows, rowIndexes, 1);
        int user = skipFeatures.findUser(rowIndexes, 0);
        if (withReaction && user >= 0 && rows.getPresence()[user]) {
            new SkipReaction(
                            skipFeatures,
                            keys,
                            rowIndexes,
                            user,
                            trainer.getModel().readDemotions(keys, user))
                    .demoteCandidate(values, 0);
        }
        return values[0][0];
    }

    @Override
    public void close() {
        trainer.close();
    }
}
