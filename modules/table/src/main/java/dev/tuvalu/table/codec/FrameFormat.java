package dev.tuvalu.table.codec;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.errorprone.annotations.FormatMethod;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The frame around each format: an int8 format version, the payload, and the int32 CRC32C of both. */
public enum FrameFormat {
    ROW_COLUMN("step row column", 3),
    OPTIMIZER_COLUMN("step optimizer column", 3),
    SEGMENT("table segment", 2);

    static final int OVERHEAD_BYTES = Byte.BYTES + Integer.BYTES;

    private final String description;
    /** The version that is written. Every earlier one is read. */
    private final int formatVersion;

    FrameFormat(String description, int formatVersion) {
        this.description = description;
        this.formatVersion = formatVersion;
    }

    /** Returns a buffer with capacity for a payload of {@code maxPayloadBytes}, positioned at its start. */
    public ByteBuffer startFrame(int maxPayloadBytes) {
        return ByteBuffer.allocate(maxPayloadBytes + OVERHEAD_BYTES)
                .order(LITTLE_ENDIAN)
                .put((byte) formatVersion);
    }

    /** Appends the checksum of the bytes before the buffer's position, flips the buffer and returns the checksum. */
    public static int finishFrame(ByteBuffer frame) {
        int checksum = computeChecksum(frame, frame.position());
        frame.putInt(checksum).flip();
        return checksum;
    }

    /** Verifies the frame from index 0 to the limit, narrows the buffer to its payload and returns the checksum. */
    public int openFrame(ByteBuffer frame) {
        if (frame.limit() < OVERHEAD_BYTES) {
            throw createFailure("it has %d bytes; expected at least %d", frame.limit(), OVERHEAD_BYTES);
        }
        int checksumOffset = frame.limit() - Integer.BYTES;
        int storedChecksum = frame.order(LITTLE_ENDIAN).getInt(checksumOffset);
        int checksum = computeChecksum(frame, checksumOffset);
        if (checksum != storedChecksum) {
            throw createFailure("its checksum is %08x; expected %08x", checksum, storedChecksum);
        }
        if (frame.get(0) < 1 || frame.get(0) > formatVersion) {
            throw createFailure("its format version is %d; expected 1 to %d", frame.get(0), formatVersion);
        }
        frame.limit(checksumOffset).position(Byte.BYTES);
        return checksum;
    }

    public void checkField(String name, long value, long expected) {
        if (value != expected) {
            throw createFailure("its %s is %d; expected %d", name, value, expected);
        }
    }

    public void checkRange(String name, long value, long maxValue) {
        if (value < 0 || value > maxValue) {
            throw createFailure("its %s is %d; expected 0 to %d", name, value, maxValue);
        }
    }

    @FormatMethod
    public TuvaluException createFailure(String reason, Object... arguments) {
        return new TuvaluException(ErrorCode.INTERNAL, "Invalid " + description + ": " + reason.formatted(arguments));
    }

    private static int computeChecksum(ByteBuffer frame, int length) {
        var checksum = new CRC32C();
        checksum.update(frame.slice(0, length));
        return (int) checksum.getValue();
    }
}
