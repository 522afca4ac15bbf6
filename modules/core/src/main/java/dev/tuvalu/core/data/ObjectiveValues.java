package dev.tuvalu.core.data;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.Limits;
import dev.tuvalu.core.proto.ObjectiveColumn;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/** An optional float for each event and objective. It uses no memory or time for an objective without any. */
final class ObjectiveValues {
    /** By objective and event. NaN, or an index from the objective's size on, is an absent value. */
    private final float[][] values = new float[Limits.MAX_OBJECTIVES][0];

    private final int[] sizes = new int[Limits.MAX_OBJECTIVES];
    /** The objectives whose size is not 0. */
    private int objectiveMask;

    static void copyFloats(ByteString source, int fromIndex, float[] target, int targetIndex, int count) {
        source.asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .asFloatBuffer()
                .get(fromIndex, target, targetIndex, count);
    }

    /** Returns a bit for each objective that may have a value. */
    int getObjectiveMask() {
        return objectiveMask;
    }

    float getValue(int event, int objective, float defaultValue) {
        return event >= sizes[objective] || Float.isNaN(values[objective][event])
                ? defaultValue
                : values[objective][event];
    }

    void setValue(int event, int objective, float value) {
        growColumn(objective, event + 1)[event] = value;
    }

    /** Sets {@code count} events from {@code firstEvent} to the stored values from {@code fromIndex}. */
    void setRange(int firstEvent, List<ObjectiveColumn> columns, int fromIndex, int count) {
        for (ObjectiveColumn column : columns) {
            copyFloats(
                    column.getValues(),
                    fromIndex,
                    growColumn(column.getObjective(), firstEvent + count),
                    firstEvent,
                    count);
        }
    }

    void copyFrom(ObjectiveValues source) {
        clear();
        for (int objective = 0; source.objectiveMask >> objective != 0; objective++) {
            int size = source.sizes[objective];
            System.arraycopy(source.values[objective], 0, growColumn(objective, size), 0, size);
        }
    }

    void clear() {
        Arrays.fill(sizes, 0);
        objectiveMask = 0;
    }

    private float[] growColumn(int objective, int size) {
        if (size > values[objective].length) {
            values[objective] = Arrays.copyOf(values[objective], Math.max(size, 2 * values[objective].length));
        }
        if (size > sizes[objective]) {
            Arrays.fill(values[objective], sizes[objective], size, Float.NaN);
            sizes[objective] = size;
            objectiveMask |= 1 << objective;
        }
        return values[objective];
    }
}
