package dev.tuvalu.model.ranking;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Fills a repeated float field through its wire format. Only the parser allocates the field's list at its final size; a builder grows
 * it eight times for 200 values. Not thread-safe.
 */
final class PackedFloats {
    /** A tag and a length. */
    private static final int MAX_HEADER_BYTES = 10;

    private byte[] bytes = new byte[0];

    /** Adds {@code values[indexes[rank]]} for each rank below {@code count}. */
    void addValues(MessageLite.Builder message, int fieldNumber, float[] values, int[] indexes, int count) {
        int sizeBytes = count * Float.BYTES;
        if (bytes.length < MAX_HEADER_BYTES + sizeBytes) {
            bytes = new byte[MAX_HEADER_BYTES + sizeBytes];
        }
        try {
            CodedOutputStream output = CodedOutputStream.newInstance(bytes);
            output.writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
            output.writeUInt32NoTag(sizeBytes);
            for (int rank = 0; rank < count; rank++) {
                output.writeFloatNoTag(values[indexes[rank]]);
            }
            message.mergeFrom(bytes, 0, output.getTotalBytesWritten());
        } catch (IOException error) {
            throw new UncheckedIOException("Cannot encode %d floats in memory".formatted(count), error);
        }
    }
}
