package dev.tuvalu.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Enums;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.StringValue;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * The unit of an authenticated connection. Integers are big-endian; the version is that of the {@link Handshake}.
 *
 * <pre>
 * int32  the length of the remaining fields
 * int64  callId, of a call or a stream, chosen by the caller and unique within the connection
 * uint8  the length of label
 * bytes  label, in ASCII: the method's name in a request, empty in a response, the error code's name in a failure;
 *        the method's name in a stream's first message, "+" in its later ones, "-" in the reason that closes it
 * bytes  a protobuf message: the request, the response, or a StringValue with the failure's message
 * </pre>
 */
record Frame(long callId, String label, MessageLite message) {
    static final int LENGTH_BYTES = Integer.BYTES;
    static final int MAX_MESSAGE_BYTES = 256 << 20;
    static final int MAX_LABEL_BYTES = 255;
    static final int MIN_LENGTH = Long.BYTES + Byte.BYTES;
    static final int MAX_LENGTH = MIN_LENGTH + MAX_LABEL_BYTES + MAX_MESSAGE_BYTES;

    static final String STREAM_MESSAGE_LABEL = "+";
    static final String STREAM_CLOSE_LABEL = "-";

    static Frame createResponse(long callId, MessageLite response) {
        return new Frame(callId, "", response);
    }

    static Frame createFailure(long callId, TuvaluException failure) {
        String message = Objects.requireNonNullElse(failure.getMessage(), "");
        return new Frame(callId, failure.getCode().name(), StringValue.of(message));
    }

    int getSizeBytes() {
        return LENGTH_BYTES + MIN_LENGTH + label.length() + message.getSerializedSize();
    }

    /** Serializes straight into a direct buffer, which the socket reads without another copy. */
    ByteBuf encodeFrame(ByteBufAllocator allocator) {
        int sizeBytes = getSizeBytes();
        ByteBuf buffer = allocator.directBuffer(sizeBytes, sizeBytes);
        buffer.writeInt(sizeBytes - LENGTH_BYTES).writeLong(callId).writeByte(label.length());
        buffer.writeCharSequence(label, US_ASCII);
        var output = CodedOutputStream.newInstance(buffer.nioBuffer(buffer.writerIndex(), buffer.writableBytes()));
        try {
            message.writeTo(output);
            output.flush();
        } catch (IOException e) {
            buffer.release();
            throw new UncheckedIOException(e);
        }
        return buffer.writerIndex(sizeBytes);
    }

    /** A frame whose message is not parsed yet. */
    record Received(long callId, String label, CodedInputStream input) {
        /** Takes ownership of the fields after the length. The message's {@code bytes} fields will alias them. */
        static Received decodeFrame(byte[] fields) {
            int labelLength = Byte.toUnsignedInt(fields[Long.BYTES]);
            int messageOffset = MIN_LENGTH + labelLength;
            if (messageOffset > fields.length) {
                throw new CorruptedFrameException(
                        "Label length %d exceeds frame length %d".formatted(labelLength, fields.length));
            }
            CodedInputStream input = UnsafeByteOperations.unsafeWrap(
                            fields, messageOffset, fields.length - messageOffset)
                    .newCodedInput();
            input.enableAliasing(true);
            return new Received(
                    ByteBuffer.wrap(fields).getLong(), new String(fields, MIN_LENGTH, labelLength, US_ASCII), input);
        }

        <M> M parseMessage(Parser<M> parser) {
            try {
                return parser.parseFrom(input);
            } catch (InvalidProtocolBufferException e) {
                throw new TuvaluException(ErrorCode.INTERNAL, "Malformed message: " + e.getMessage(), e);
            }
        }

        /** Returns the response, or throws the failure that this frame carries. */
        <R> R parseResponse(Parser<R> parser) {
            if (label.isEmpty()) {
                return parseMessage(parser);
            }
            String text = parseMessage(StringValue.parser()).getValue();
            ErrorCode code = Enums.getIfPresent(ErrorCode.class, label).orNull();
            // A newer release can send a code that this one lacks, so the outcome is unknown.
            throw code == null
                    ? new TuvaluException(ErrorCode.UNAVAILABLE, label + ": " + text)
                    : new TuvaluException(code, text);
        }
    }
}
