package dev.tuvalu.model.learning;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import com.typesafe.config.Config;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.row.RowQuantizer;
import dev.tuvalu.model.skip.SkipFeatures;
import dev.tuvalu.model.skip.SkipReaction;
import dev.tuvalu.table.TableSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A cluster's training loop in one thread. The events of step {@code s} are predicted from the weights of the steps
 * below {@code s - delaySteps}, and the gradients of all its batches are summed.
 */
final class DelayedTrainer implements AutoCloseable {
    private record PendingStep(
            ListMultimap<Integer, ByteString> rowGradientsByShard, List<ByteString> denseGradients) {}

    private final int shardCount;
    private final LocalModel model;
    private final TrainingBatch batch;
    private final RowQuantizer quantizer;
    private final SkipFeatures skipFeatures;
    /** A ring that holds the open step and the {@code delaySteps} uncommitted steps before it. */
    private final PendingStep[] steps;

    private int openStep;

    DelayedTrainer(Schema schema, Config config, int delaySteps) {
        shardCount = schema.shardCount();
        ModelSettings settings = ModelSettings.fromConfig(config);
        model = new LocalModel(schema, settings, TableSettings.fromConfig(config));
        batch = new TrainingBatch(schema, settings);
        quantizer = new RowQuantizer(schema);
        skipFeatures = new SkipFeatures(schema, settings);
        steps = new PendingStep[delaySteps + 1];
        Arrays.setAll(steps, step -> new PendingStep(ArrayListMultimap.create(), new ArrayList<>()));
    }

    /** Predicts a batch from the committed state, and learns nothing. */
    void predictBatch(EventBatch events, PredictionRecorder recorder) {
        batch.prepareEvents(events);
        model.readRows(batch.getKeys(), batch.getRows(), batch.needsEventCounts());
        quantizer.quantizeRows(batch.getRows(), batch.getKeys().getSize());
        batch.computeGradients(model.getNetwork());
        batch.recordPredictions(recorder);
    }

    /** Predicts a worker's batch and adds its gradients to the open step. */
    void trainBatch(EventBatch events, PredictionRecorder recorder) {
        predictBatch(events, recorder);
        for (int shard = 0; shard < shardCount; shard++) {
            ByteString gradients = batch.encodeGradients(shard);
            if (!gradients.isEmpty()) {
                steps[openStep].rowGradientsByShard().put(shard, gradients);
            }
        }
        steps[openStep].denseGradients().add(batch.encodeDenseGradient());
    }

    /** Returns the scores that a replica would give the events of the current batch. Call it from the batch's recorder. */
    float[][] computeScores(float[][] probabilities) {
        float[][] scores = Arrays.stream(probabilities).map(float[]::clone).toArray(float[][]::new);
        for (int event = 0; event < batch.getEventCount(); event++) {
            int user = skipFeatures.findUser(batch.getRowIndexes(), event);
            if (user >= 0) {
                new SkipReaction(
                                skipFeatures,
                                batch.getKeys(),
                                batch.getRowIndexes(),
                                user,
                                model.readDemotions(batch.getKeys(), user))
                        .demoteCandidate(scores, event);
            }
        }
        return scores;
    }

    /** Opens the step that is {@code stepCount} later, and commits the steps whose delay has passed by then. */
    void advanceSteps(long stepCount) {
        for (int advanced = 0; advanced < Math.min(stepCount, steps.length); advanced++) {
            openStep = (openStep + 1) % steps.length;
            PendingStep oldest = steps[openStep];
            if (!oldest.denseGradients().isEmpty()) {
                for (int shard = 0; shard < shardCount; shard++) {
                    model.commitRowStep(shard, oldest.rowGradientsByShard().get(shard));
                }
                model.commitDenseStep(oldest.denseGradients());
                oldest.rowGradientsByShard().clear();
                oldest.denseGradients().clear();
            }
        }
    }

    LocalModel getModel() {
        return model;
    }

    @Override
    public void close() {
        model.close();
    }
}
