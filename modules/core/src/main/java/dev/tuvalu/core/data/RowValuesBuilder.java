package dev.tuvalu.core.data;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.RowValues;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Collects whole rows into the columns of a {@link RowValues}. Not thread-safe. */
public final class RowValuesBuilder {
    private final int weightBytes;
    private final KeyBatch keys = new KeyBatch();
    private final RowValues.Builder columns = RowValues.newBuilder();
    private ByteBuffer weights = ByteBuffer.allocate(0);

    /** Creates a builder for rows of {@code rowLength} weights, biases included. */
    public RowValuesBuilder(int rowLength) {
        this.weightBytes = rowLength * Short.BYTES;
    }

    public int getRowCount() {
        return keys.getSize();
    }

    public void addRow(int feature, long id, short[] rowWeights, int optimizerState, long eventCount, long idleMillis) {
        startRow(feature, id, optimizerState, eventCount, idleMillis);
        for (short weight : rowWeights) {
            weights.putShort(weight);
        }
    }

    /** Adds the row at {@code index} of {@code source} as a row of {@code feature}. */
    public void copyRow(RowValues source, int index, int feature) {
        startRow(
                feature,
                source.getKeys().getIds(index),
                source.getOptimizerStates(index),
                source.getEventCounts(index),
                source.getIdleMillis(index));
        source.getWeights()
                .substring(index * weightBytes, (index + 1) * weightBytes)
                .copyTo(weights);
        setSkipHistory(source.getSkipHistoriesOrDefault(index, ByteString.EMPTY));
    }

    /** Attaches {@code history} to the latest row, unless it is empty. */
    public void setSkipHistory(ByteString history) {
        if (!history.isEmpty()) {
            columns.putSkipHistories(getRowCount() - 1, history);
        }
    }

    /** Returns the rows and empties the builder. */
    public RowValues takeRows() {
        RowValues rows = columns.setKeys(RowOperations.encodeKeys(keys))
                .setWeights(ByteString.copyFrom(weights.flip()))
                .build();
        keys.clear();
        columns.clear();
        weights.clear();
        return rows;
    }

    private void startRow(int feature, long id, int optimizerState, long eventCount, long idleMillis) {
        keys.add(feature, id);
        columns.addOptimizerStates(optimizerState).addEventCounts(eventCount).addIdleMillis(idleMillis);
        if (weights.remaining() < weightBytes) {
            weights = ByteBuffer.allocate(2 * keys.getSize() * weightBytes)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .put(weights.flip());
        }
    }
}
