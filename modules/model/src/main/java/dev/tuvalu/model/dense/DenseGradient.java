package dev.tuvalu.model.dense;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.math.Bfloat16;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The dense network's gradient, and the statistics that {@link DenseOptimizer} needs, summed over events. Each group of
 * {@link ModelShape} has a total curvature, and a <i>limiting</i> curvature, which determines the length of its step: an
 * estimate of the curvature in the direction in which it moves.
 *
 * <p>Format, little-endian: int32 version (5), {@link LabelWeights}, int64 event count, a bfloat16 gradient per
 * parameter, then float32 values: each group's total curvature, each group's limiting curvature, each objective's global bias times its
 * curvature, the number of narrow events, and the sum of the events' weights. Zero events are encoded as zero bytes.
 */
public final class DenseGradient {
    private static final String NAME = "The dense gradient";

    private final ModelShape shape;
    private final int groupCount;
    private final float[] values;
    private final float[] statistics;
    private LabelWeights labelWeights;
    private long eventCount;

    public DenseGradient(Schema schema, ModelSettings settings) {
        this(new ModelShape(schema, settings));
    }

    DenseGradient(ModelShape shape) {
        this.shape = shape;
        groupCount = shape.getGroupCount();
        values = new float[shape.getParameterCount()];
        statistics = new float[2 * groupCount + shape.objectiveCount() + 2];
        labelWeights = new LabelWeights(shape.objectiveCount());
    }

    /** Returns a lower bound of the encoded size for one or more events. */
    public static long computeMinEncodedBytes(Schema schema, ModelSettings settings) {
        return (long) new ModelShape(schema, settings).getParameterCount() * Short.BYTES;
    }

    public void clear() {
        Arrays.fill(values, 0);
        Arrays.fill(statistics, 0);
        labelWeights = new LabelWeights(shape.objectiveCount());
        eventCount = 0;
    }

    public ByteString encode() {
        if (eventCount == 0) {
            return ByteString.EMPTY;
        }
        var encodedValues = new byte[values.length * Short.BYTES];
        Bfloat16.encodeValues(values, 0, encodedValues, 0, values.length);
        return BinaryFormat.finishMessage(
                labelWeights
                        .encodeTo(BinaryFormat.startMessage(getBodyBytes()))
                        .putLong(eventCount)
                        .put(encodedValues),
                statistics);
    }

    void addEncoded(ByteString encoded) {
        if (encoded.isEmpty()) {
            return;
        }
        BinaryFormat.readVersion(NAME, encoded);
        ByteBuffer body = BinaryFormat.openMessage(NAME, encoded, getBodyBytes());
        labelWeights.addEncoded(body, BinaryFormat.FORMAT_VERSION);
        eventCount += body.getLong();
        var encodedValues = new byte[values.length * Short.BYTES];
        body.get(encodedValues);
        Bfloat16.addValues(encodedValues, 0, values, 0, values.length);
        for (int index = 0; index < statistics.length; index++) {
            statistics[index] += body.getFloat();
        }
    }

    public void addEvents(int count, float weightSum) {
        eventCount += count;
        statistics[statistics.length - 1] += weightSum;
    }

    public void addCurvatures(int group, float totalCurvature, float limitingCurvature) {
        statistics[group] += totalCurvature;
        statistics[groupCount + group] += limitingCurvature;
    }

    /** Adds the curvature of a global bias, with the value at which its gradient was computed. */
    void addGlobalBiasCurvature(int objective, float curvature, float bias) {
        addCurvatures(shape.getGlobalBiasGroup(objective), curvature, curvature);
        statistics[2 * groupCount + objective] += curvature * bias;
    }

    /** Returns the backing array of each parameter's gradient. */
    public float[] getValues() {
        return values;
    }

    float getTotalCurvature(int group) {
        return statistics[group];
    }

    float getLimitingCurvature(int group) {
        return statistics[groupCount + group];
    }

    /** Returns how much higher the gradient of a global bias would be at the value {@code bias}. */
    float computeGradientDrift(int objective, float bias) {
        return getTotalCurvature(shape.getGlobalBiasGroup(objective)) * bias - statistics[2 * groupCount + objective];
    }

    void markEventsAsNarrow() {
        statistics[statistics.length - 2] = (float) eventCount;
    }

    /** Returns the number of events from batches that {@link BiasWarmup} found narrow. */
    float getNarrowEventCount() {
        return statistics[statistics.length - 2];
    }

    ModelShape getShape() {
        return shape;
    }

    LabelWeights getLabelWeights() {
        return labelWeights;
    }

    long getEventCount() {
        return eventCount;
    }

    float getWeightSum() {
        return statistics[statistics.length - 1];
    }

    private int getBodyBytes() {
        return LabelWeights.getEncodedBytes(shape.objectiveCount())
                + Long.BYTES
                + values.length * Short.BYTES
                + statistics.length * Float.BYTES;
    }
}
