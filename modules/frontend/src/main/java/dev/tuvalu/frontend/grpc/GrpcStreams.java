package dev.tuvalu.frontend.grpc;

import static dev.tuvalu.frontend.grpc.GrpcResponder.GRPC_CONTENT_TYPE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.frontend.admission.Admission;
import dev.tuvalu.frontend.admission.ConnectionGuard;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AsciiString;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Receives the streams of one gRPC connection. It serves the calls of operations from their HTTP/2 frames, because grpc-java buffers a
 * message where no limit can see it, and passes on health checks, reflection and malformed calls. Confined to the I/O thread.
 */
public final class GrpcStreams extends Http2FrameListenerDecorator {

    /** Above the Java client's limit, so that it never queues a call. */
    public static final int MAX_STREAMS = 5000;

    /** The heap of an open stream, apart from its messages. */
    public static final int STREAM_BYTES = 4 << 10;

    /** All requests of one health or reflection stream, which need no token. */
    public static final int MAX_SERVICE_REQUEST_BYTES = 16 << 10;

    private static final AsciiString GRPC_ENCODING = AsciiString.cached("grpc-encoding");

    /** A started stream without a call belongs to the health or reflection service. */
    private static final class Stream {
        @Nullable
        GrpcCall<?, ?> call;

        boolean isStarted;
        /** 0 once the call has left the backlog. */
        int backlogWeight;

        int serviceBytes;
    }

    private final Http2ConnectionHandler handler;
    private final ConnectionGuard guard;
    private final Admission admission;
    private final Map<String, GrpcCall.Method<?, ?>> methodsByPath;
    private final ConnectionBacklog backlog = new ConnectionBacklog(System.nanoTime());
    private final IntObjectHashMap<Stream> streams = new IntObjectHashMap<>();

    /** Created with the first stream, when the handler has joined the pipeline. */
    private @Nullable StreamShedder shedder;

    private @Nullable GrpcResponder responder;

    /** The handler flushes after each read, so a response that is written during one needs no task for that. */
    private boolean isReadingBody;

    /** Installs itself in front of the frame listener of {@code handler}. */
    public GrpcStreams(
            Http2ConnectionHandler handler,
            Channel channel,
            ConnectionGuard guard,
            Admission admission,
            Map<String, GrpcCall.Method<?, ?>> methodsByPath) {
        super(handler.decoder().frameListener());
        this.handler = handler;
        this.guard = guard;
        this.admission = admission;
        this.methodsByPath = methodsByPath;
        handler.decoder().frameListener(this);
        // Otherwise the buffer of partly received frames grows by 16 reads, and is copied each time that it does.
        handler.setDiscardAfterReads(1);
        handler.connection().addListener(new Http2ConnectionAdapter() {
            @Override
            public void onStreamHalfClosed(Http2Stream stream) {
                if (shedder != null && stream.state() == Http2Stream.State.HALF_CLOSED_LOCAL) {
                    shedder.resetFinishedStream(stream);
                }
            }

            @Override
            public void onStreamClosed(Http2Stream stream) {
                closeStream(stream.id());
            }
        });
        long intervalNanos = admission.transferTimeout.toNanos() / 4;
        Future<?> timer = channel.eventLoop()
                .scheduleWithFixedDelay(this::enforceTransferTimeout, intervalNanos, intervalNanos, NANOSECONDS);
        var _ = channel.closeFuture().addListener(_ -> timer.cancel(false));
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext context,
            int streamId,
            Http2Headers headers,
            int dependency,
            short weight,
            boolean isExclusive,
            int padding,
            boolean isLast)
            throws Http2Exception {
        if (shedder == null) {
            responder = new GrpcResponder(handler.encoder(), context, this::scheduleFlush);
            shedder = new StreamShedder(handler, context, responder, admission, backlog);
        }
        if (!streams.containsKey(streamId)) {
            var stream = new Stream();
            streams.put(streamId, stream);
            admission.streamCount.incrementAndGet();
            GrpcCall.Method<?, ?> method = findMethod(headers);
            StreamShedder.Starter starter = () -> {
                if (method != null) {
                    startCall(stream, streamId, method, headers);
                } else {
                    stream.isStarted = true;
                    super.onHeadersRead(context, streamId, headers, dependency, weight, isExclusive, padding, false);
                }
            };
            boolean isSheddable =
                    !guard.isAnonymous() && method != null && method.operation().isSheddable();
            if (shedder.isOverloaded() && method != null && isSheddable) {
                shedder.shedStream(streamId, method.operation(), starter);
            } else if (method != null && isSheddable && shedder.isScoringQueueFull(method.operation())) {
                shedder.shedScoringStream(streamId, method.operation());
            } else {
                shedder.admitStream(streamId, starter);
            }
            // The stream's request is charged in advance, in case it belongs to a service that keeps it.
            guard.chargeIfAnonymous(STREAM_BYTES + MAX_SERVICE_REQUEST_BYTES);
        }
        if (isLast) {
            onDataRead(context, streamId, Unpooled.EMPTY_BUFFER, 0, true);
        }
    }

    @Override
    public int onDataRead(ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean isLast)
            throws Http2Exception {
        Stream stream = streams.get(streamId);
        int sizeBytes = data.readableBytes();
        if (stream == null || !stream.isStarted) {
            if (sizeBytes > 0 || isLast) {
                Objects.requireNonNull(shedder).refuseIfParked(streamId);
            }
            // The stream's window is not refilled; the connection's is.
            return 0;
        }
        if (stream.call == null) {
            stream.serviceBytes += sizeBytes;
            if (stream.serviceBytes > MAX_SERVICE_REQUEST_BYTES) {
                throw Http2Exception.streamError(
                        streamId,
                        Http2Error.ENHANCE_YOUR_CALM,
                        "The requests of a health or reflection call exceed %d bytes",
                        MAX_SERVICE_REQUEST_BYTES);
            }
            return super.onDataRead(
                    context, streamId, Unpooled.wrappedBuffer(ByteBufUtil.getBytes(data)), padding, isLast);
        }
        if (isLast) {
            leaveBacklog(stream, true);
        }
        isReadingBody = true;
        try {
            stream.call.appendBody(data, isLast);
        } finally {
            isReadingBody = false;
        }
        return sizeBytes + padding;
    }

    /** Returns null unless the headers begin a well-formed call of an operation. */
    private GrpcCall.@Nullable Method<?, ?> findMethod(Http2Headers headers) {
        CharSequence contentType = headers.get(HttpHeaderNames.CONTENT_TYPE);
        CharSequence encoding = headers.get(GRPC_ENCODING);
        boolean isWellFormed = HttpMethod.POST.asciiName().contentEquals(headers.method())
                && AsciiString.regionMatches(contentType, true, 0, GRPC_CONTENT_TYPE, 0, GRPC_CONTENT_TYPE.length())
                && (encoding == null
                        || HttpHeaderValues.IDENTITY.contentEquals(encoding)
                        || HttpHeaderValues.GZIP.contentEquals(encoding));
        return isWellFormed ? methodsByPath.get(String.valueOf(headers.path())) : null;
    }

    /** Authenticates a call. Its stream stays unstarted if that fails. */
    private void startCall(Stream stream, int streamId, GrpcCall.Method<?, ?> method, Http2Headers headers) {
        GrpcResponder callResponder = Objects.requireNonNull(responder);
        try {
            admission.access.checkScope(
                    method.operation().getScope(), Objects.toString(headers.get(HttpHeaderNames.AUTHORIZATION), null));
        } catch (TuvaluException error) {
            callResponder.sendError(streamId, method.operation().recordFailure(error));
            return;
        }
        guard.markAuthenticated();
        stream.isStarted = true;
        stream.call = new GrpcCall<>(method, callResponder, streamId, admission, guard);
        stream.backlogWeight = method.isScoreBatch() ? Limits.SCORE_BATCH_WEIGHT : 1;
        backlog.addCall(stream.backlogWeight);
    }

    private void scheduleFlush() {
        if (!isReadingBody) {
            Objects.requireNonNull(shedder).scheduleFlush();
        }
    }

    private void leaveBacklog(Stream stream, boolean hasMessage) {
        if (stream.backlogWeight > 0) {
            backlog.removeCall(stream.backlogWeight, hasMessage);
            stream.backlogWeight = 0;
            Objects.requireNonNull(shedder).handleBacklogDecrease();
        }
    }

    private void closeStream(int streamId) {
        Stream stream = streams.remove(streamId);
        if (stream != null) {
            admission.streamCount.decrementAndGet();
            guard.chargeIfAnonymous(-(STREAM_BYTES + MAX_SERVICE_REQUEST_BYTES));
            Objects.requireNonNull(shedder).removeStream(streamId);
            leaveBacklog(stream, false);
            if (stream.call != null) {
                stream.call.closeCall();
            }
        }
    }

    private void enforceTransferTimeout() {
        long expiredNanos = System.nanoTime() - admission.transferTimeout.toNanos();
        for (Stream stream : new ArrayList<>(streams.values())) {
            GrpcCall<?, ?> call = stream.call;
            if (call != null && call.hasResponseBefore(expiredNanos)) {
                guard.closeConnection();
            } else if (call != null && stream.backlogWeight > 0 && call.getStartNanos() - expiredNanos < 0) {
                call.refuseUpload(new TuvaluException(
                        ErrorCode.UNAVAILABLE,
                        "The request was not received within frontend.transfer_timeout (%d ms)"
                                .formatted(admission.transferTimeout.toMillis())));
            }
        }
    }
}
