package dev.tuvalu.model.learning;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.BackwardPass;
import dev.tuvalu.model.DenseGradient;
import dev.tuvalu.model.DenseNetwork;
import dev.tuvalu.model.ForwardPass;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.RowGradients;
import dev.tuvalu.model.RowOptimizer;
import java.util.Arrays;

/**
 * The worker's side of training, for one batch of events at a time.
 *
 * <p>The sequence is: {@link #prepareEvents}; the caller fills the weights and presence of {@link #getRows} for
 * {@link #getKeys}; {@link #computeGradients}; then, with the rows unchanged, the encoding methods and
 * {@link #recordPredictions}. The encoded results are copies and stay valid when the batch is reused.
 */
public final class TrainingBatch {
    private final int featureCount;
    private final int shardCount;
    private final RowOptimizer optimizer;
    private final ForwardPass forward;
    private final BackwardPass backward;
    private final DenseGradient denseGradient;
    private final RowGradients rowGradients;
    private final RowBatch rows;
    private final short[] initialRow;
    private final KeyIndex keyIndex = new KeyIndex();
    private final KeyBatch keys = new KeyBatch();
    private final int[] shardStarts;
    /** For each feature, each event's index in {@code keys}. */
    private final int[][] rowIndexes;

    private int[] rowOfKey = new int[0];
    private int[] keyOfRow = new int[0];
    private byte[] labels = new byte[0];
    private float[] probabilities = new float[0];
    private int eventCount;

    public TrainingBatch(Schema schema, ModelSettings settings) {
        featureCount = schema.getFeatureCount();
        shardCount = schema.shardCount();
        optimizer = new RowOptimizer(schema, settings);
        forward = new ForwardPass(schema, settings);
        denseGradient = new DenseGradient(schema, settings);
        backward = new BackwardPass(forward, denseGradient);
        rowGradients = new RowGradients(schema.dimension());
        rows = new RowBatch(schema.dimension());
        initialRow = new short[rows.getRowLength()];
        shardStarts = new int[shardCount + 1];
        rowIndexes = new int[featureCount][0];
    }

    /** Starts a batch, which may be empty. The caller may reuse {@code events} afterwards. */
    public void prepareEvents(EventBatch events) {
        reserveEvents(events.getSize());
        eventCount = events.getSize();
        System.arraycopy(events.getLabels(), 0, labels, 0, eventCount);
        keyIndex.clear();
        keyIndex.reserveKeys(eventCount * featureCount);
        for (int feature = 0; feature < featureCount; feature++) {
            long[] ids = events.getColumn(feature);
            int[] indexes = rowIndexes[feature];
            for (int event = 0; event < eventCount; event++) {
                indexes[event] = keyIndex.addKey(feature, ids[event]);
            }
        }
        sortKeysByShard(keyIndex.getKeys());
        for (int[] indexes : rowIndexes) {
            for (int event = 0; event < eventCount; event++) {
                indexes[event] = rowOfKey[indexes[event]];
            }
        }
        rows.reserveRows(keys.getSize());
    }

    public int getEventCount() {
        return eventCount;
    }

    /** Returns the batch's distinct keys, ordered by shard. */
    public KeyBatch getKeys() {
        return keys;
    }

    /** Returns the index of a shard's first key. The shard count as {@code shard} gives the number of keys. */
    public int getShardStart(int shard) {
        return shardStarts[shard];
    }

    /** Returns the rows of {@link #getKeys}, for the caller to fill. */
    public RowBatch getRows() {
        return rows;
    }

    /** Predicts every event as a replica would from the same rows, and sums the gradients per row. */
    public void computeGradients(DenseNetwork network) {
        denseGradient.clear();
        rowGradients.clear();
        rowGradients.growTo(keys.getSize());
        for (int first = 0; first < eventCount; first += ForwardPass.BLOCK_SIZE) {
            int count = Math.min(ForwardPass.BLOCK_SIZE, eventCount - first);
            for (int feature = 0; feature < featureCount; feature++) {
                forward.setRows(feature, rows, rowIndexes[feature], first, count);
            }
            forward.predictEvents(network, count);
            for (int event = 0; event < count; event++) {
                probabilities[first + event] = forward.getProbability(event);
            }
            for (int feature = 0; feature < featureCount; feature++) {
                initializeAbsentRows(feature, first, count);
            }
            backward.propagateErrors(network, probabilities, labels, first, count);
            for (int feature = 0; feature < featureCount; feature++) {
                backward.addRowGradients(feature, rowIndexes[feature], first, rowGradients);
            }
        }
    }

    /** Returns the input of {@link GradientAccumulator#addGradients}; it is empty when the shard has no keys. */
    public ByteString encodeGradients(int shard) {
        return GradientCodec.encodeRows(keys, rows, rowGradients, shardStarts[shard], shardStarts[shard + 1]);
    }

    /** Returns an input of {@link dev.tuvalu.model.DenseOptimizer}; it is empty when the batch has no events. */
    public ByteString encodeDenseGradient() {
        return denseGradient.encode();
    }

    public void recordPredictions(PredictionRecorder recorder) {
        recorder.recordPredictions(probabilities, labels, eventCount);
    }

    private void reserveEvents(int count) {
        if (count > GradientCodec.MAX_EVENT_COUNT) {
            throw new IllegalArgumentException(
                    "The batch has %d events; the limit is %d".formatted(count, GradientCodec.MAX_EVENT_COUNT));
        }
        if (count > labels.length) {
            int capacity = Math.max(count, labels.length * 2);
            labels = new byte[capacity];
            probabilities = new float[capacity];
            rowOfKey = new int[capacity * featureCount];
            keyOfRow = new int[capacity * featureCount];
            Arrays.setAll(rowIndexes, feature -> new int[capacity]);
        }
    }

    /** A counting sort, which fills each shard's range from its end so that {@code shardStarts} is its only cursor. */
    private void sortKeysByShard(KeyBatch unsorted) {
        int keyCount = unsorted.getSize();
        Arrays.fill(shardStarts, 0);
        for (int key = 0; key < keyCount; key++) {
            int shard = unsorted.getShard(key, shardCount);
            rowOfKey[key] = shard;
            shardStarts[shard]++;
        }
        for (int shard = 1; shard <= shardCount; shard++) {
            shardStarts[shard] += shardStarts[shard - 1];
        }
        for (int key = keyCount - 1; key >= 0; key--) {
            int row = --shardStarts[rowOfKey[key]];
            rowOfKey[key] = row;
            keyOfRow[row] = key;
        }
        keys.clear();
        for (int row = 0; row < keyCount; row++) {
            keys.add(unsorted.getFeature(keyOfRow[row]), unsorted.getId(keyOfRow[row]));
        }
    }

    private void initializeAbsentRows(int feature, int first, int count) {
        int[] indexes = rowIndexes[feature];
        boolean[] presence = rows.getPresence();
        for (int event = 0; event < count; event++) {
            int row = indexes[first + event];
            if (!presence[row]) {
                optimizer.initializeRow(feature, keys.getId(row), initialRow, 0);
                forward.setRow(event, feature, initialRow);
            }
        }
    }
}
