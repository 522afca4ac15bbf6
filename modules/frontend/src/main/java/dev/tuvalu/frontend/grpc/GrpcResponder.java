package dev.tuvalu.frontend.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import dev.tuvalu.api.GrpcErrors;
import dev.tuvalu.api.TuvaluException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;

/**
 * Writes the responses of one connection's unary gRPC calls as HTTP/2 frames, and drops those whose stream has been closed. Thread-safe,
 * except as noted. journal/scoring-cost.md has the cost of passing them through grpc-java instead.
 */
final class GrpcResponder {
    static final AsciiString GRPC_CONTENT_TYPE = AsciiString.cached("application/grpc");

    private static final Http2Headers RESPONSE_HEADERS = ReadOnlyHttp2Headers.serverHeaders(
            true,
            AsciiString.cached("200"),
            AsciiString.cached("content-type"),
            GRPC_CONTENT_TYPE,
            AsciiString.cached("grpc-accept-encoding"),
            AsciiString.cached("gzip"));
    private static final Http2Headers OK_TRAILERS =
            ReadOnlyHttp2Headers.trailers(true, AsciiString.cached("grpc-status"), AsciiString.cached("0"));

    /** The value of grpc-message is percent-encoded UTF-8. */
    private static final Escaper MESSAGE_ESCAPER = new PercentEscaper(" !\"#$&'()*+,-./:;<=>?@[\\]^_`{|}", false);

    /** Leaves 1 KiB for the other headers. A gRPC client discards all of them, with the error's code, above 8 KiB. */
    private static final int MAX_ESCAPED_MESSAGE_BYTES = 7 << 10;

    private final Http2ConnectionEncoder encoder;
    private final ChannelHandlerContext context;
    private final Runnable scheduleFlush;

    /** {@code scheduleFlush} runs on the I/O thread after each write. */
    GrpcResponder(Http2ConnectionEncoder encoder, ChannelHandlerContext context, Runnable scheduleFlush) {
        this.encoder = encoder;
        this.context = context;
        this.scheduleFlush = scheduleFlush;
    }

    /** Returns the only frame of a failed call's response. */
    static Http2Headers createErrorHeaders(TuvaluException error) {
        // A message may quote an unpaired surrogate, which the escaper refuses.
        var message =
                new String(Objects.toString(error.getMessage(), "").strip().getBytes(UTF_8), UTF_8);
        return new DefaultHttp2Headers()
                .status("200")
                .set("content-type", GRPC_CONTENT_TYPE)
                .setInt("grpc-status", GrpcErrors.toStatus(error).getCode().value())
                .set("grpc-message", escapeMessage(message))
                .set(GrpcErrors.ERROR_CODE_KEY.name(), error.getCode().name());
    }

    /** Truncates a long {@code message} between two code points. */
    private static String escapeMessage(String message) {
        String escaped = MESSAGE_ESCAPER.escape(message);
        if (escaped.length() <= MAX_ESCAPED_MESSAGE_BYTES) {
            return escaped;
        }
        var prefix = new StringBuilder();
        for (var codePoints = message.codePoints().iterator(); prefix.length() < MAX_ESCAPED_MESSAGE_BYTES; ) {
            prefix.append(MESSAGE_ESCAPER.escape(Character.toString(codePoints.nextInt())));
        }
        return prefix + "...";
    }

    /** Serializes {@code message} on the calling thread. */
    void sendMessage(int streamId, Message message) {
        ByteBuf data = encodeMessage(message);
        boolean isAccepted = tryRunOnLoop(() -> {
            if (!isWritable(streamId)) {
                data.release();
                return;
            }
            var _ = encoder.writeHeaders(context, streamId, RESPONSE_HEADERS, 0, false, context.newPromise());
            var _ = encoder.writeData(context, streamId, data, 0, false, context.newPromise());
            endStream(streamId, OK_TRAILERS);
        });
        if (!isAccepted) {
            data.release();
        }
    }

    void sendError(int streamId, TuvaluException error) {
        Http2Headers headers = createErrorHeaders(error);
        var _ = tryRunOnLoop(() -> endStream(streamId, headers));
    }

    /** Runs on the I/O thread. */
    void endStream(int streamId, Http2Headers lastHeaders) {
        if (isWritable(streamId)) {
            var _ = encoder.writeHeaders(context, streamId, lastHeaders, 0, true, context.newPromise());
            scheduleFlush.run();
        }
    }

    private ByteBuf encodeMessage(Message message) {
        int sizeBytes = message.getSerializedSize();
        ByteBuf data = context.alloc().ioBuffer(GrpcCall.PREFIX_BYTES + sizeBytes);
        data.writeByte(0).writeInt(sizeBytes);
        try {
            var output = CodedOutputStream.newInstance(data.internalNioBuffer(GrpcCall.PREFIX_BYTES, sizeBytes));
            message.writeTo(output);
            output.flush();
            return data.writerIndex(GrpcCall.PREFIX_BYTES + sizeBytes);
        } catch (IOException error) {
            data.release();
            throw new UncheckedIOException("Cannot encode a response in memory", error);
        }
    }

    private boolean isWritable(int streamId) {
        Http2Stream stream = encoder.connection().stream(streamId);
        return stream != null && stream.state().localSideOpen() && !stream.isResetSent();
    }

    /** Returns false if the server has stopped. */
    private boolean tryRunOnLoop(Runnable task) {
        if (context.executor().inEventLoop()) {
            task.run();
            return true;
        }
        try {
            context.executor().execute(task);
            return true;
        } catch (RejectedExecutionException _) {
            return false;
        }
    }
}
