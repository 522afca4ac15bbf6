package dev.tuvalu.model;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.Schema;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The dense network's gradient and each layer's curvature, summed over events.
 *
 * <p>Format, little-endian: int32 version (1), int64 event count, a float32 gradient per parameter in the order of
 * {@link ModelShape}, then a float32 curvature per layer. Zero events are encoded as zero bytes.
 */
public final class DenseGradient {
    private final int parameterCount;
    private final float[] sums;
    private long eventCount;

    public DenseGradient(Schema schema, ModelSettings settings) {
        this(new ModelShape(schema, settings));
    }

    DenseGradient(ModelShape shape) {
        parameterCount = shape.getParameterCount();
        sums = new float[parameterCount + ModelShape.LAYER_COUNT];
    }

    public void clear() {
        Arrays.fill(sums, 0);
        eventCount = 0;
    }

    public ByteString encode() {
        if (eventCount == 0) {
            return ByteString.EMPTY;
        }
        return BinaryFormat.finishMessage(
                BinaryFormat.startMessage(getBodyBytes()).putLong(eventCount), sums);
    }

    void addEncoded(ByteString encoded) {
        if (encoded.isEmpty()) {
            return;
        }
        ByteBuffer body = BinaryFormat.openMessage("The dense gradient", encoded, getBodyBytes());
        boolean first = eventCount == 0;
        eventCount += body.getLong();
        float[] values = first ? sums : new float[sums.length];
        body.asFloatBuffer().get(values);
        if (!first) {
            VectorMath.addScaled(1, values, 0, sums, 0, sums.length);
        }
    }

    void addEvents(int count, float hiddenCurvature, float outputCurvature, float biasCurvature) {
        eventCount += count;
        sums[parameterCount] += hiddenCurvature;
        sums[parameterCount + 1] += outputCurvature;
        sums[parameterCount + 2] += biasCurvature;
    }

    /** Returns the backing array, which starts with one gradient per parameter. */
    float[] getValues() {
        return sums;
    }

    float getCurvature(int layer) {
        return sums[parameterCount + layer];
    }

    long getEventCount() {
        return eventCount;
    }

    private int getBodyBytes() {
        return Long.BYTES + sums.length * Float.BYTES;
    }
}
