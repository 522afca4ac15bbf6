package dev.tuvalu.node.warmup;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.typesafe.config.Config;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.learning.LocalModel;
import dev.tuvalu.model.learning.Quality;
import dev.tuvalu.model.learning.QualityMonitor;
import dev.tuvalu.model.learning.TrainingBatch;
import dev.tuvalu.shard.read.LoopbackPeer;
import dev.tuvalu.shard.read.ReadOptions;
import dev.tuvalu.shard.read.RowRead;
import dev.tuvalu.table.TableSettings;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A trainer's work on a private model: pulling rows, computing gradients and committing steps. The input varies, because
 * a branch that the warm-up never took deoptimizes the compiled method. Not thread-safe.
 */
final class TrainerWorkload implements AutoCloseable {
    private static final int MAX_SMALL_BATCH_EVENTS = 64;
    private static final int MAX_MEDIUM_BATCH_EVENTS = 400;
    private static final int MAX_LARGE_BATCH_EVENTS = 4_000;
    private static final int SMALL_BATCHES_PER_ROUND = 16;
    static final int ROUNDS_PER_WORKER = 8;
    private static final int QUALITY_WINDOW_EVENTS = 2_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Schema schema;
    private final ModelSettings settings;
    private final LocalModel model;
    private final QualityMonitor quality;
    private Worker worker;
    private int roundCount;

    TrainerWorkload(Schema schema, Config config) {
        this.schema = schema;
        settings = ModelSettings.fromConfig(config);
        model = new LocalModel(schema, settings, TableSettings.fromConfig(config));
        quality = new QualityMonitor(schema.getObjectiveCount(), QUALITY_WINDOW_EVENTS);
        worker = new Worker();
    }

    void trainMediumBatch() {
        worker.trainStep(random.nextInt(1, MAX_MEDIUM_BATCH_EVENTS));
    }

    /**
     * Most batches are small, because a method without loops reaches C2 only by its invocation count. The large ones start
     * with empty buffers, which grow as those of a new worker do.
     */
    void trainVariedBatches() {
        if (++roundCount % ROUNDS_PER_WORKER == 0) {
            worker = new Worker();
            worker.trainStep(random.nextInt(MAX_MEDIUM_BATCH_EVENTS, MAX_LARGE_BATCH_EVENTS));
        }
        for (int index = 0; index < SMALL_BATCHES_PER_ROUND; index++) {
            worker.trainStep(random.nextInt(1, MAX_SMALL_BATCH_EVENTS));
        }
    }

    Quality getQuality() {
        return quality.getQuality(0);
    }

    @Override
    public void close() {
        model.close();
    }

    private final class Worker {
        final EventBatch events = new EventBatch(schema);
        final TrainingBatch batch = new TrainingBatch(schema, settings);
        final RowRead read = new RowRead(schema, batch.getKeys(), batch.getRows());
        final LoopbackPeer peer = new LoopbackPeer(schema, model);

        void trainStep(int eventCount) {
            drawEvents(eventCount);
            batch.prepareEvents(events);
            read.begin(ReadOptions.QUANTIZED, true, 0);
            peer.pullRows(read);
            batch.computeGradients(read.getNetwork(settings));
            batch.recordPredictions(quality);
            commitGradients();
            if (random.nextInt(8) == 0) {
                // The rows have changed since the pull, as they have for a delayed push.
                commitGradients();
            }
        }

        private void commitGradients() {
            for (int shard = 0; shard < schema.shardCount(); shard++) {
                model.commitRowStep(shard, drawPushes(batch.encodeGradients(shard)));
            }
            model.commitDenseStep(drawPushes(batch.encodeDenseGradient()));
        }

        /** Skewed IDs give new, resident and repeated rows, and repeated events give demotions. */
        private void drawEvents(int eventCount) {
            events.clear();
            var ids = new long[schema.getFeatureCount()];
            for (int event = 0; event < eventCount; event++) {
                if (random.nextInt(4) > 0) {
                    Arrays.setAll(ids, _ -> random.nextLong(1L << random.nextInt(20)));
                }
                events.add(ids, random.nextInt(3) == 0);
            }
        }

        /** Returns the push of a remote worker, and sometimes that of a local one. */
        private List<ByteString> drawPushes(ByteString gradients) {
            ByteString received = LoopbackPeer.copyAsReceived(BytesValue.of(gradients), BytesValue.parser())
                    .getValue();
            return random.nextInt(4) == 0 ? List.of(received, gradients) : List.of(received);
        }
    }
}
