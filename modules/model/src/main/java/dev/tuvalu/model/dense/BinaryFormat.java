package dev.tuvalu.model.dense;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.Limits;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelShape;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.IntUnaryOperator;

/** The framing that the dense formats share: an int32 format version, then a little-endian body of known size. */
final class BinaryFormat {
    static final int FORMAT_VERSION = 5;

    static final int SHAPE_BYTES = 5 * Integer.BYTES;

    private BinaryFormat() {}

    /** Writes the int32 feature count, dimension, hidden unit count, objective count and request-side feature count. */
    static ByteBuffer putShape(ByteBuffer message, ModelShape shape) {
        return message.putInt(shape.featureCount())
                .putInt(shape.dimension())
                .putInt(shape.hiddenUnitCount())
                .putInt(shape.objectiveCount())
                .putInt(shape.requestFeatureCount());
    }

    /**
     * Returns the shape that follows a message's version. It may be that of an earlier or a later schema than {@code expected}.
     *
     * @param fieldCount the number of leading fields of {@link #putShape} that the version has
     * @param countRequestFeatures gives the last field, from the first, if the version lacks it
     */
    static ModelShape readShape(
            String name,
            ByteString encoded,
            int fieldCount,
            IntUnaryOperator countRequestFeatures,
            ModelShape expected) {
        checkArgument(
                encoded.size() >= (1 + fieldCount) * Integer.BYTES,
                "%s has %s bytes; expected a whole header",
                name,
                encoded.size());
        ByteBuffer header =
                encoded.substring(Integer.BYTES).asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        int featureCount = header.getInt();
        var shape = new ModelShape(
                featureCount,
                header.getInt(),
                header.getInt(),
                fieldCount > 3 ? header.getInt() : 1,
                fieldCount > 4 ? header.getInt() : countRequestFeatures.applyAsInt(featureCount));
        checkArgument(
                shape.requestFeatureCount() >= 0
                        && featureCount > shape.requestFeatureCount()
                        && featureCount <= Schema.MAX_FEATURE_COUNT
                        && shape.objectiveCount() > 0
                        && shape.objectiveCount() <= Limits.MAX_OBJECTIVES
                        && (expected.contains(shape) || shape.contains(expected)),
                "%s has %s; expected %s",
                name,
                shape,
                expected);
        return shape;
    }

    static ByteBuffer startMessage(int bodyBytes) {
        return ByteBuffer.allocate(Integer.BYTES + bodyBytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(FORMAT_VERSION);
    }

    /** Appends {@code values} as the last field and returns the message. */
    static ByteString finishMessage(ByteBuffer message, float[] values) {
        message.asFloatBuffer().put(values);
        return UnsafeByteOperations.unsafeWrap(message.rewind());
    }

    /** Returns a message's version, or throws IllegalArgumentException when this release cannot read it. */
    static int readVersion(String name, ByteString encoded) {
        ByteBuffer message = encoded.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        int version = message.remaining() >= Integer.BYTES ? message.getInt() : FORMAT_VERSION;
        if (version < 1 || version > FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "%s has format version %d; expected 1 to %d".formatted(name, version, FORMAT_VERSION));
        }
        return version;
    }

    /** Returns the body of a message, or throws IllegalArgumentException when its size is wrong. */
    static ByteBuffer openMessage(String name, ByteString encoded, int bodyBytes) {
        if (encoded.size() != Integer.BYTES + bodyBytes) {
            throw new IllegalArgumentException(("%s has %d bytes; expected %d for model.features, model.objectives,"
                            + " model.dimension and model.hidden_units")
                    .formatted(name, encoded.size(), Integer.BYTES + bodyBytes));
        }
        return encoded.substring(Integer.BYTES).asReadOnlyByteBuffer().slice().order(ByteOrder.LITTLE_ENDIAN);
    }
}
