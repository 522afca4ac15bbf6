package dev.tuvalu.core.data;

import dev.tuvalu.core.proto.StoredBatch;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.ShortBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A growable columnar list of labeled events. A feature's column holds the IDs of all events, one after the other. A number is its {@code NumericValues}. */
public final class EventBatch {
    private final long[][] columns;
    private final int[] columnSizes;

    /** The index of each event's first ID, then the column's size; null for a feature with one ID per event. */
    private final int[] @Nullable [] idStarts;

    private final EventLabels labels = new EventLabels();

    /** Creates a batch in which every feature has one ID per event. */
    public EventBatch(int featureCount) {
        columns = new long[featureCount][0];
        columnSizes = new int[featureCount];
        idStarts = new int[featureCount][];
    }

    public EventBatch(Schema schema) {
        this(schema.getFeatureCount());
        for (int feature = 0; feature < idStarts.length; feature++) {
            if (schema.getFeature(feature).hasVariableIdCount()) {
                idStarts[feature] = new int[1];
            }
        }
    }

    /** Adds an event of weight 1 with one ID per feature, in schema order, and the label of a single objective. */
    public void add(long[] ids, boolean positive) {
        for (int feature = 0; feature < columns.length; feature++) {
            addId(feature, ids[feature]);
        }
        finishEvent(positive ? 1 : 0, 0, 1);
    }

    /** Adds an ID to the event that the next {@link #finishEvent} completes. */
    public void addId(int feature, long id) {
        reserveIds(feature, 1)[columnSizes[feature]++] = id;
    }

    /** Completes an event that has as many IDs as the schema requires. {@link EventLabels} describes the masks. */
    public void finishEvent(int positiveMask, int omittedMask, float weight) {
        for (int feature = 0; feature < columns.length; feature++) {
            int[] starts = reserveStarts(feature, 1);
            if (starts != null) {
                starts[getSize() + 1] = columnSizes[feature];
            }
        }
        labels.add(positiveMask, omittedMask, weight);
    }

    public void addAll(StoredBatch batch) {
        addEvents(batch, 0, batch.getLabels().size());
    }

    /** Adds the events in {@code [fromIndex, toIndex)} of the concatenation of {@code batches}. */
    public void addRange(List<StoredBatch> batches, int fromIndex, int toIndex) {
        int firstIndex = 0;
        for (StoredBatch batch : batches) {
            int count = batch.getLabels().size();
            if (fromIndex < firstIndex + count && toIndex > firstIndex) {
                addEvents(batch, Math.max(0, fromIndex - firstIndex), Math.min(count, toIndex - firstIndex));
            }
            firstIndex += count;
        }
    }

    private void addEvents(StoredBatch batch, int fromIndex, int toIndex) {
        int size = getSize();
        int newSize = size + toIndex - fromIndex;
        int eventCount = batch.getLabels().size();
        LongBuffer ids = batch.getIds()
                .asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer();
        ShortBuffer idCounts = batch.getIdCounts()
                .asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .asShortBuffer();
        for (int feature = 0; feature < columns.length; feature++) {
            int idCount = toIndex - fromIndex;
            int precedingIdCount = fromIndex;
            int followingIdCount = eventCount - toIndex;
            int[] starts = reserveStarts(feature, toIndex - fromIndex);
            if (starts != null) {
                precedingIdCount = sumNextCounts(idCounts, fromIndex);
                for (int event = size; event < newSize; event++) {
                    starts[event + 1] = starts[event] + idCounts.get();
                }
                idCount = starts[newSize] - starts[size];
                followingIdCount = sumNextCounts(idCounts, eventCount - toIndex);
            }
            ids.position(ids.position() + precedingIdCount)
                    .get(reserveIds(feature, idCount), columnSizes[feature], idCount);
            ids.position(ids.position() + followingIdCount);
            columnSizes[feature] += idCount;
        }
        labels.addRange(batch, fromIndex, toIndex);
    }

    private static int sumNextCounts(ShortBuffer idCounts, int eventCount) {
        int idCount = 0;
        for (int event = 0; event < eventCount; event++) {
            idCount += idCounts.get();
        }
        return idCount;
    }

    public void clear() {
        Arrays.fill(columnSizes, 0);
        labels.clear();
    }

    public int getSize() {
        return labels.getSize();
    }

    /** Returns the number of IDs of all events and features. */
    public int countIds() {
        return Arrays.stream(columnSizes).sum();
    }

    /** Returns the backing array of one feature's IDs, valid up to {@code getIdStart(feature, getSize())}. */
    public long[] getColumn(int feature) {
        return columns[feature];
    }

    /** Returns the index of an event's first ID in the feature's column. Its IDs end at the next event's start. */
    public int getIdStart(int feature, int event) {
        int[] starts = idStarts[feature];
        return starts == null ? event : starts[event];
    }

    public EventLabels getEventLabels() {
        return labels;
    }

    /** Returns the backing array of each event's positive objectives. With one objective, 1 is positive and 0 negative. */
    public byte[] getLabels() {
        return labels.getPositiveMasks();
    }

    private long[] reserveIds(int feature, int count) {
        int required = columnSizes[feature] + count;
        if (required > columns[feature].length) {
            columns[feature] = Arrays.copyOf(columns[feature], Math.max(required, columns[feature].length * 2));
        }
        return columns[feature];
    }

    private int @Nullable [] reserveStarts(int feature, int eventCount) {
        int[] starts = idStarts[feature];
        int required = getSize() + eventCount + 1;
        if (starts != null && required > starts.length) {
            idStarts[feature] = Arrays.copyOf(starts, Math.max(required, starts.length * 2));
        }
        return idStarts[feature];
    }
}
