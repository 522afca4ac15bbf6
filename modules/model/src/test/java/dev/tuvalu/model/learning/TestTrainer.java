package dev.tuvalu.model.learning;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.Scorer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Trains the default model step by step with a fixed delay, and scores its committed state. */
final class TestTrainer implements AutoCloseable {
    static final Config CONFIG = ConfigFactory.defaultReference();
    static final Schema SCHEMA = Schema.fromConfig(CONFIG);
    static final ModelSettings SETTINGS = ModelSettings.fromConfig(CONFIG);

    private final DelayedTrainer trainer;
    private final EventBatch events = new EventBatch(SCHEMA.getFeatureCount());
    private QualityMonitor monitor = new QualityMonitor();

    TestTrainer(int delaySteps) {
        trainer = new DelayedTrainer(CONFIG, delaySteps);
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

    /** Returns the quality of the predictions since the previous call. */
    Quality takeQuality() {
        Quality quality = monitor.getQuality();
        monitor = new QualityMonitor();
        return quality;
    }

    float scoreEvent(long... ids) {
        var keys = new KeyBatch();
        for (int feature = 0; feature < ids.length; feature++) {
            keys.add(feature, ids[feature]);
        }
        var rows = new RowBatch(SCHEMA.dimension());
        rows.reserveRows(ids.length);
        trainer.getModel().readRows(keys, rows);
        int[] rowIndexes = IntStream.range(0, ids.length).toArray();
        var scores = new float[1];
        new Scorer(SCHEMA, SETTINGS).scoreCandidates(trainer.getModel().getNetwork(), rows, rowIndexes, 1, scores);
        return scores[0];
    }

    @Override
    public void close() {
        trainer.close();
    }
}
