package dev.tuvalu.frontend.grpc;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.Message;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.frontend.admission.Admission;
import dev.tuvalu.frontend.admission.ConnectionGuard;
import dev.tuvalu.frontend.operation.Operation;
import io.grpc.Attributes;
import io.grpc.ServerCall;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Receives the streams of one gRPC connection, and the bodies of its operations. It listens to HTTP/2 frames, because
 * grpc-java buffers a message where no limit can see it. Confined to the I/O thread, on which gRPC starts a call while
 * this listener is passing its headers on.
 */
public final class GrpcStreams extends Http2FrameListenerDecorator {
    public static final Attributes.Key<GrpcStreams> KEY = Attributes.Key.create("connection");

    /** Above the Java client's limit, so that it never queues a call. */
    public static final int MAX_STREAMS = 5000;

    /** The heap of an open stream, apart from its messages. */
    public static final int STREAM_BYTES = 4 << 10;

    /** All requests of one health or reflection stream, which need no token. */
    public static final int MAX_SERVICE_REQUEST_BYTES = 16 << 10;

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
    private final Map<String, Operation<?, ?>> sheddableOperations;
    private final ConnectionBacklog backlog = new ConnectionBacklog(System.nanoTime());
    private final IntObjectHashMap<Stream> streams = new IntObjectHashMap<>();
    private Stream startingStream = new Stream();

    /** Created with the first stream, when the handler has joined the pipeline. */
    private @Nullable StreamShedder shedder;

    /** Installs itself in front of the frame listener of {@code handler}. */
    public GrpcStreams(
            Http2ConnectionHandler handler,
            Channel channel,
            ConnectionGuard guard,
            Admission admission,
            Map<String, Operation<?, ?>> sheddableOperations) {
        super(handler.decoder().frameListener());
        this.handler = handler;
        this.guard = guard;
        this.admission = admission;
        this.sheddableOperations = sheddableOperations;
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

    /** Authenticates the call whose headers are being passed on. */
    <Q extends Message, R extends Message> void startCall(
            GrpcCall.Method<Q, R> method, ServerCall<Q, R> call, @Nullable String authorization) {
        try {
            admission.access.checkScope(method.operation().getScope(), authorization);
        } catch (TuvaluException error) {
            startingStream.isStarted = false;
            GrpcCall.closeWithError(call, method.operation().recordFailure(error));
            return;
        }
        guard.markAuthenticated();
        startingStream.call = new GrpcCall<>(method, call, admission, guard);
        startingStream.backlogWeight = method.isScoreBatch() ? Limits.SCORE_BATCH_WEIGHT : 1;
        backlog.addCall(startingStream.backlogWeight);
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
            shedder = new StreamShedder(handler, context, admission, backlog);
        }
        if (!streams.containsKey(streamId)) {
            var stream = new Stream();
            streams.put(streamId, stream);
            admission.streamCount.incrementAndGet();
            StreamShedder.Starter starter = () -> {
                stream.isStarted = true;
                startingStream = stream;
                super.onHeadersRead(context, streamId, headers, dependency, weight, isExclusive, padding, false);
            };
            Operation<?, ?> shedOperation = shedder.isOverloaded() && !guard.isAnonymous()
                    ? sheddableOperations.get(String.valueOf(headers.path()))
                    : null;
            if (shedOperation == null) {
                shedder.admitStream(streamId, starter);
            } else {
                shedder.shedStream(streamId, shedOperation, starter);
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
        stream.call.appendBody(data, isLast);
        return sizeBytes + padding;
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
