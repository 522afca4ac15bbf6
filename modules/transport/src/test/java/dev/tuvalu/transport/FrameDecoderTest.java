package dev.tuvalu.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.StringValue;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
    @Test
    void failureWithTheCodeOfANewerReleaseIsUnavailableAndKeepsItsMessage() {
        List<Frame.Received> received = new ArrayList<>();
        new FrameDecoder(received::add)
                .decodeBytes(
                        Unpooled.wrappedBuffer(encodeFrame(new Frame(1, "NEW_CODE", StringValue.of("the reason")))));

        assertThatThrownBy(() -> received.getFirst().parseResponse(BytesValue.parser()))
                .hasMessage("NEW_CODE: the reason")
                .isInstanceOfSatisfying(
                        TuvaluException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    @Property(tries = 200, seed = "1")
    void decodesFramesThatAreSplitAtAnyByte(
            @ForAll @Size(max = 10) List<byte[]> payloads, @ForAll @IntRange(min = 1, max = 100) int chunkBytes) {
        List<Frame> sent = new ArrayList<>();
        ByteBuf stream = Unpooled.buffer();
        for (byte[] payload : payloads) {
            var frame = new Frame(sent.size(), "Echo", BytesValue.of(ByteString.copyFrom(payload)));
            sent.add(frame);
            stream.writeBytes(encodeFrame(frame));
        }
        List<Frame> received = new ArrayList<>();
        var decoder = new FrameDecoder(frame ->
                received.add(new Frame(frame.callId(), frame.label(), frame.parseMessage(BytesValue.parser()))));

        while (stream.isReadable()) {
            decoder.decodeBytes(stream.readSlice(Math.min(chunkBytes, stream.readableBytes())));
        }

        assertThat(received).isEqualTo(sent);
    }

    @Test
    void parsesBytesFieldsWithoutCopyingThem() {
        byte[] encoded = encodeFrame(new Frame(1, "Echo", BytesValue.of(ByteString.copyFromUtf8("abc"))));
        byte[] fields = Arrays.copyOfRange(encoded, Frame.LENGTH_BYTES, encoded.length);

        BytesValue message = Frame.Received.decodeFrame(fields).parseMessage(BytesValue.parser());
        fields[fields.length - 1] = 'x';

        assertThat(message.getValue().toStringUtf8()).isEqualTo("abx");
    }

    @Test
    void refusesALengthOverTheLimitBeforeAllocating() {
        var decoder = new FrameDecoder(_ -> {});

        assertThatThrownBy(() -> decoder.decodeBytes(Unpooled.copyInt(Frame.MAX_LENGTH + 1)))
                .hasMessageContaining("Frame length is " + (Frame.MAX_LENGTH + 1));
    }

    private static byte[] encodeFrame(Frame frame) {
        ByteBuf buffer = frame.encodeFrame(UnpooledByteBufAllocator.DEFAULT);
        byte[] bytes = ByteBufUtil.getBytes(buffer);
        buffer.release();
        return bytes;
    }
}
