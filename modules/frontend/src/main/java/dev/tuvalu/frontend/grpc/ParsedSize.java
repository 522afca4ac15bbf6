package dev.tuvalu.frontend.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import dev.tuvalu.api.ErrorMessages;
import java.io.IOException;

/** Bounds the heap of a protobuf message before it is parsed. Short strings and empty messages grow up to 40 times. */
final class ParsedSize {
    /** No valid request exceeds this multiple of its method's message limit. */
    private static final long MAX_GROWTH_FACTOR = 4;

    /** A string or a message without its contents, and the reference to it in a growing list. */
    private static final int OBJECT_BYTES = 80;

    /** While a list of numbers grows by half, both of its arrays exist. */
    private static final int INT32_ELEMENT_BYTES = 10;

    private ParsedSize() {}

    /** Throws {@code TOO_LARGE} if no valid request has that size. */
    static long estimateBytes(ByteString message, Descriptor type, int maxMessageBytes) throws IOException {
        long maxBytes = MAX_GROWTH_FACTOR * maxMessageBytes;
        long sizeBytes = sumFields(message.newCodedInput(), type);
        if (sizeBytes > maxBytes) {
            throw ErrorMessages.createTooLarge(
                    "request",
                    "has too many columns, IDs and strings: %d bytes once parsed; the limit is %d"
                            .formatted(sizeBytes, maxBytes));
        }
        return sizeBytes;
    }

    /** The depth is bounded, because no request type contains itself. */
    private static long sumFields(CodedInputStream input, Descriptor type) throws IOException {
        long sizeBytes = 0;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            if (field != null && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                sizeBytes += OBJECT_BYTES + measureDelimitedField(input, field);
            } else {
                sizeBytes += field != null && field.isRepeated() ? 2 * INT32_ELEMENT_BYTES : 0;
                input.skipField(tag);
            }
        }
        return sizeBytes;
    }

    private static long measureDelimitedField(CodedInputStream input, FieldDescriptor field) throws IOException {
        int length = input.readRawVarint32();
        if (field.getType() == FieldDescriptor.Type.MESSAGE) {
            int outerLimit = input.pushLimit(length);
            long sizeBytes = sumFields(input, field.getMessageType());
            input.popLimit(outerLimit);
            return sizeBytes;
        }
        input.skipRawBytes(length);
        // A packed varint can be a single byte.
        return (long) length
                * switch (field.getType()) {
                    case STRING, BYTES, FIXED64, FIXED32, FLOAT -> 2;
                    case UINT32 -> INT32_ELEMENT_BYTES;
                    default -> 2 * INT32_ELEMENT_BYTES;
                };
    }
}
