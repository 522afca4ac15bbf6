package dev.tuvalu.model.dense;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The framing that the dense formats share: an int32 format version, then a little-endian body of known size. */
final class BinaryFormat {
    static final int FORMAT_VERSION = 5;

    private BinaryFormat() {}

    static ByteBuffer startMessage(int bodyBytes) {
        return startMessage(FORMAT_VERSION, bodyBytes);
    }

    static ByteBuffer startMessage(int version, int bodyBytes) {
        return ByteBuffer.allocate(Integer.BYTES + bodyBytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(version);
    }

    /** Appends {@code values} as the last field and returns the message. */
    static ByteString finishMessage(ByteBuffer message, float[] values) {
        message.asFloatBuffer().put(values);
        return UnsafeByteOperations.unsafeWrap(message.rewind());
    }

    /** Returns a message's version, or throws IllegalArgumentException when this release cannot read it. */
    static int readVersion(String name, ByteString encoded) {
        return readVersion(name, encoded, FORMAT_VERSION);
    }

    static int readVersion(String name, ByteString encoded, int maxVersion) {
        ByteBuffer message = encoded.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        int version = message.remaining() >= Integer.BYTES ? message.getInt() : FORMAT_VERSION;
        if (version < 1 || version > maxVersion) {
            throw new IllegalArgumentException(
                    "%s has format version %d; expected 1 to %d".formatted(name, version, maxVersion));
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
        return encoded.substring(Integer.BYTES).asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    }
}
