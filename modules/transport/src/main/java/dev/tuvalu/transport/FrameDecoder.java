package dev.tuvalu.transport;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into frames. Netty's decoders accumulate a frame in a direct buffer first; this one copies each
 * byte once, into the heap array that the parsed message aliases.
 */
final class FrameDecoder {
    private final Consumer<Frame.Received> consumer;
    private int length;
    private int lengthByteCount;
    private byte @Nullable [] fields;
    private int fieldByteCount;

    FrameDecoder(Consumer<Frame.Received> consumer) {
        this.consumer = consumer;
    }

    /** Consumes all of {@code input}, which may begin and end at any byte of a frame. */
    void decodeBytes(ByteBuf input) {
        while (input.isReadable()) {
            if (fields == null) {
                readLengthByte(input);
            } else {
                readFields(input, fields);
            }
        }
    }

    private void readLengthByte(ByteBuf input) {
        length = (length << Byte.SIZE) | input.readUnsignedByte();
        if (++lengthByteCount < Frame.LENGTH_BYTES) {
            return;
        }
        if (length < Frame.MIN_LENGTH || length > Frame.MAX_LENGTH) {
            throw new CorruptedFrameException(
                    "Frame length is %d; expected %d to %d".formatted(length, Frame.MIN_LENGTH, Frame.MAX_LENGTH));
        }
        fields = new byte[length];
        fieldByteCount = 0;
        lengthByteCount = 0;
    }

    private void readFields(ByteBuf input, byte[] target) {
        int count = Math.min(input.readableBytes(), target.length - fieldByteCount);
        input.readBytes(target, fieldByteCount, count);
        fieldByteCount += count;
        if (fieldByteCount == target.length) {
            fields = null;
            consumer.accept(Frame.Received.decodeFrame(target));
        }
    }
}
