package dev.tuvalu.model.learning;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.dense.BackwardPass;
import dev.tuvalu.model.dense.BiasWarmup;
import dev.tuvalu.model.dense.DenseGradient;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.dense.ForwardPass;
import dev.tuvalu.model.dense.InputBlock;
import dev.tuvalu.model.dense.InputGradients;
import dev.tuvalu.model.late.LateLabelLimiter;
import dev.tuvalu.model.late.TrainedRows;
import dev.tuvalu.model.row.RowGradients;
import dev.tuvalu.model.row.RowIndexes;
import dev.tuvalu.model.row.RowOptimizer;
import dev.tuvalu.model.skip.SwipeCollector;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The worker's side of training, for one batch of events at a time.
 *
 * <p>The sequence is: {@link #prepareEvents}; the caller fills the weights and presence of {@link #getRows} for
 * {@link #getKeys}; {@link #computeGradients}; then, with the rows unchanged, the encoding methods and
 * {@link #recordPredictions}. The encoded results are copies and stay valid when the batch is reused.
 */
public final class TrainingBatch {
    /**
     * A large batch trains the dense layers and the scales on every second to eighth block only, and on about this many or more
     * events. Their damping averages over dozens of steps, so more events would not make them learn faster.
     */
    private static final int MIN_DENSE_SAMPLE_EVENTS = 2 * InputBlock.BLOCK_SIZE;

    private static final int MAX_DENSE_BLOCK_STRIDE = 8;

    private final Schema schema;
    private final int featureCount;

    /** By feature; see {@link ModelSettings#getTrainedIdLimit}. */
    private final int[] trainedIdLimits;

    /** Whether one event can name a row several times, or with a share below 1. */
    private final boolean canRepeatRows;

    private final RowOptimizer optimizer;
    private final InputBlock block;
    private final ForwardPass forward;
    private final BackwardPass backward;
    private final DenseGradient denseGradient;
    private final RowGradients rowGradients;
    private final RowBatch rows;
    private final short[] initialRow;
    private final BatchKeys batchKeys;
    private final KeyBatch keys;
    private final RowIndexes rowIndexes;
    private final TrainedRows trainedRows;
    private final LateLabelLimiter limiter;
    private final SwipeCollector swipeCollector;
    private final EventLabels labels = new EventLabels();

    /** By objective and event. */
    private final float[][] probabilities;

    private int[] latestEventOfRow = new int[0];
    private boolean isWeighted;
    private int denseStride = 1;
    private ByteString embeddingSeeds = ByteString.EMPTY;

    /** Creates the only batch of a worker. */
    public TrainingBatch(Schema schema, ModelSettings settings) {
        this(schema, settings, new LateLabelLimiter(schema.getObjectiveCount()));
    }

    public TrainingBatch(Schema schema, ModelSettings settings, LateLabelLimiter limiter) {
        this.limiter = limiter;
        this.schema = schema;
        featureCount = schema.getFeatureCount();
        canRepeatRows = schema.getMaxIdsPerEvent() > featureCount
                || IntStream.range(0, featureCount).anyMatch(schema::usesOtherTable);
        optimizer = new RowOptimizer(schema, settings);
        block = new InputBlock(schema, settings);
        forward = new ForwardPass(block);
        denseGradient = new DenseGradient(schema, settings);
        backward = new BackwardPass(forward, denseGradient);
        rowGradients = new RowGradients(schema);
        rows = new RowBatch(schema);
        initialRow = new short[rows.getRowLength() + RowBatch.PADDING_WEIGHTS];
        trainedIdLimits = IntStream.range(0, featureCount)
                .map(feature -> settings.getTrainedIdLimit(schema, feature))
                .toArray();
        batchKeys = new BatchKeys(schema, trainedIdLimits);
        keys = batchKeys.getKeys();
        rowIndexes = batchKeys.getRowIndexes();
        trainedRows = new TrainedRows(keys, rows, rowIndexes, trainedIdLimits);
        swipeCollector = new SwipeCollector(schema, settings);
        probabilities = new float[schema.getObjectiveCount()][0];
    }

    /** Starts a batch, which may be empty. The caller may reuse {@code events} afterwards. */
    public void prepareEvents(EventBatch events) {
        int eventCount = events.getSize();
        if (eventCount > GradientCodec.MAX_EVENT_COUNT) {
            throw new IllegalArgumentException(
                    "The batch has %d events; the limit is %d".formatted(eventCount, GradientCodec.MAX_EVENT_COUNT));
        }
        if (eventCount > probabilities[0].length) {
            Arrays.setAll(probabilities, _ -> new float[2 * eventCount]);
        }
        labels.copyFrom(events.getEventLabels());
        batchKeys.collectKeys(events);
        swipeCollector.collectSwipes(keys, rowIndexes, labels);
        rows.reserveRows(keys.getSize());
    }

    public int getEventCount() {
        return labels.getSize();
    }

    /** Returns the batch's distinct keys, ordered by shard. */
    public KeyBatch getKeys() {
        return keys;
    }

    /** Returns the index of a shard's first key. The shard count as {@code shard} gives the number of keys. */
    public int getShardStart(int shard) {
        return batchKeys.getShardStart(shard);
    }

    /** Returns the rows of {@link #getKeys}, for the caller to fill. */
    public RowBatch getRows() {
        return rows;
    }

    /** Returns whether the caller must also fill the event counts of {@link #getRows}. */
    public boolean needsEventCounts() {
        return labels.countLateEvents() > 0;
    }

    public RowIndexes getRowIndexes() {
        return rowIndexes;
    }

    /** Predicts every event as a replica would from the same rows , and sums the gradients per row. */
    public void computeGradients(DenseNetwork network) {
        sumGradients(network, probabilities);
        BiasWarmup.markNarrowBatch(schema, keys, network, denseGradient);
        DenseNetwork anticipated = BiasWarmup.anticipateBiases(network, denseGradient);
        if (anticipated != null) {
            sumGradients(anticipated, new float[probabilities.length][labels.getSize()]);
        }
    }

    /** Replaces the gradients, and writes {@code predictions} by objective and event. */
    private void sumGradients(DenseNetwork network, float[][] predictions) {
        embeddingSeeds = network.getEmbeddingSeeds();
        optimizer.setEmbeddingSeeds(embeddingSeeds);
        denseGradient.clear();
        limiter.startBatch(trainedRows);
        isWeighted = backward.normalizeWeights(network, labels, limiter) || canRepeatRows;
        rowGradients.growTo(keys.getSize());
        for (int shard = 0; shard < schema.shardCount(); shard++) {
            rowGradients.clearRows(getShardStart(shard), batchKeys.getTrainedEnd(shard));
        }
        countEvents();
        // Late labels must be sampled at the rate of the earlier events whose gradients they correct.
        if (2 * labels.countLateEvents() <= labels.getSize()) {
            denseStride = Math.clamp(labels.getSize() / MIN_DENSE_SAMPLE_EVENTS, 1, MAX_DENSE_BLOCK_STRIDE);
        }
        // A fixed phase would bias the sample if clients order their batches, such as by label.
        int densePhase = Math.floorMod(network.computeSamplingHash(), denseStride);
        for (int first = 0; first < labels.getSize(); first += InputBlock.BLOCK_SIZE) {
            int count = Math.min(InputBlock.BLOCK_SIZE, labels.getSize() - first);
            for (int feature = 0; feature < featureCount; feature++) {
                block.setRows(feature, rows, rowIndexes, first, count);
            }
            forward.predictEvents(network, count, predictions, first);
            for (int feature = 0; feature < featureCount; feature++) {
                initializeAbsentRows(feature, first, count);
            }
            InputGradients inputGradients = backward.propagateErrors(network, predictions, labels, first, count);
            if (first / InputBlock.BLOCK_SIZE % denseStride == densePhase) {
                backward.addDenseGradient(network, count);
            }
            for (int feature = 0; feature < featureCount; feature++) {
                inputGradients.addRowGradients(feature, rowIndexes, trainedIdLimits[feature], rowGradients);
            }
        }
    }

    /** Returns the input of {@link GradientAccumulator#addGradients}; it is empty when the shard has no trained keys. */
    public ByteString encodeGradients(int shard) {
        return GradientCodec.encodeRows(
                keys,
                rows,
                rowGradients,
                swipeCollector.getSwipes(shard),
                embeddingSeeds,
                isWeighted,
                getShardStart(shard),
                batchKeys.getTrainedEnd(shard));
    }

    /** Returns an input of {@link dev.tuvalu.model.dense.DenseOptimizer}; it is empty when the batch has no events. */
    public ByteString encodeDenseGradient() {
        return denseGradient.encode();
    }

    public void recordPredictions(PredictionRecorder recorder) {
        recorder.recordPredictions(probabilities, labels);
    }

    /** Counts each event once for each distinct row that it trains. */
    private void countEvents() {
        int[] indexes = rowIndexes.getIndexes();
        if (!canRepeatRows) {
            for (int index = 0; index < rowIndexes.getSize(); index++) {
                rowGradients.countEvent(indexes[index]);
            }
            return;
        }
        if (keys.getSize() > latestEventOfRow.length) {
            latestEventOfRow = new int[2 * keys.getSize()];
        }
        Arrays.fill(latestEventOfRow, 0, keys.getSize(), -1);
        for (int event = 0; event < labels.getSize(); event++) {
            for (int feature = 0; feature < featureCount; feature++) {
                int end = rowIndexes.getStart(feature, event + 1);
                for (int index = trainedRows.getStart(feature, event); index != end; index++) {
                    if (latestEventOfRow[indexes[index]] != event) {
                        latestEventOfRow[indexes[index]] = event;
                        rowGradients.countEvent(indexes[index]);
                    }
                }
            }
        }
    }

    private void initializeAbsentRows(int feature, int first, int count) {
        int[] indexes = rowIndexes.getIndexes();
        boolean[] presence = rows.getPresence();
        for (int event = first; event < first + count; event++) {
            int end = rowIndexes.getStart(feature, event + 1);
            for (int index = trainedRows.getStart(feature, event); index != end; index++) {
                int row = indexes[index];
                if (!presence[row]) {
                    optimizer.initializeRow(keys.getFeature(row), keys.getId(row), initialRow, 0);
                    block.replaceAbsentEmbedding(
                            event - first, feature, initialRow, rowIndexes.getShare(feature, event, index));
                }
            }
        }
    }
}
