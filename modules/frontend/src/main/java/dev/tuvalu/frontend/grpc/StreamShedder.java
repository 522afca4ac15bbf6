package dev.tuvalu.frontend.grpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tuvalu.frontend.admission.Admission;
import dev.tuvalu.frontend.admission.LoadShedder;
import dev.tuvalu.frontend.admission.ThreadLoad;
import dev.tuvalu.frontend.operation.Operation;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Sheds the streams of one gRPC connection on their headers, before their messages are sent. Confined to the
 * I/O thread. The options that were measured are in journal/overload.md.
 *
 * <p>While the connection sheds, new streams start without a flow control window, so only admitted ones can send their
 * message. An excess stream is refused at once, within the thread's budget. Beyond it, callers are retrying faster than
 * they can be refused, so the stream is parked. Parked streams are admitted as the backlog drains, the newest first,
 * because the oldest are about to time out. A scoring stream is never parked, because it would be served too late: only its refusal is delayed.
 */
public final class StreamShedder {
    /** Fixed, because requests inside the window queue in socket buffers, where the backlog does not include them. */
    public static final int WINDOW_BYTES = 512 << 10;

    private static final long MAX_PARK_NANOS = SECONDS.toNanos(5);
    private static final long EXPIRY_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    /** The backlog that a connection may have while the upload pool is half full. */
    private static final int RESERVED_BACKLOG = 4;

    /** The streams that a connection may have while the node is at its limit. */
    private static final int RESERVED_STREAMS = 64;

    /** Starts the call of an admitted stream. */
    interface Starter {
        void startStream() throws Http2Exception;
    }

    private record ParkedStream(Operation<?, ?> operation, Starter starter, long parkedNanos) {}

    private final Http2ConnectionHandler handler;
    private final ChannelHandlerContext context;
    private final GrpcResponder responder;
    private final Admission admission;
    private final ThreadLoad threadLoad;
    private final ConnectionBacklog backlog;
    private final Http2Headers refusalTrailers;
    private final Http2Headers scoringRefusalTrailers;
    private final LoadShedder shedder = new LoadShedder();
    private final SequencedMap<Integer, ParkedStream> parkedStreams = new LinkedHashMap<>();
    private boolean isShedding;
    private long lastShedNanos;
    private boolean isFlushScheduled;

    StreamShedder(
            Http2ConnectionHandler handler,
            ChannelHandlerContext context,
            GrpcResponder responder,
            Admission admission,
            ConnectionBacklog backlog) {
        this.handler = handler;
        this.context = context;
        this.responder = responder;
        this.admission = admission;
        this.backlog = backlog;
        threadLoad = admission.getThreadLoad(context.executor());
        scoringRefusalTrailers = GrpcResponder.createErrorHeaders(admission.threadOverload);
        refusalTrailers = GrpcResponder.createErrorHeaders(admission.backlogOverload);
    }

    /** Records the arrival of a stream, and returns whether a sheddable one must go to {@link #shedStream}. */
    boolean isOverloaded() {
        long nowNanos = System.nanoTime();
        return shedder.shouldRefuse(backlog.isFull(nowNanos), nowNanos) || exceedsUploadLimit() || exceedsStreamLimit();
    }

    /** Returns whether a stream must go to {@link #shedScoringStream}. */
    boolean isScoringQueueFull(Operation<?, ?> operation) {
        return operation.isScoring()
                && threadLoad.getScoringScheduler().getQueue().shouldRefuseArrival(System.nanoTime());
    }

    void admitStream(int streamId, Starter starter) throws Http2Exception {
        starter.startStream();
        Http2Stream stream = handler.connection().stream(streamId);
        if (isShedding && stream != null) {
            grantWindow(stream);
        }
    }

    void shedStream(int streamId, Operation<?, ?> operation, Starter starter) throws Http2Exception {
        startShedding(streamId);
        if (exceedsStreamLimit()) {
            refuseStream(streamId, operation);
        } else if (operation.isScoring()) {
            threadLoad.getScoringRefusals().sendRefusal(() -> refuseStream(streamId, operation));
        } else if (threadLoad.getHeaderRefusals().tryAcquireAttempt()) {
            refuseStream(streamId, operation);
        } else {
            parkedStreams.put(streamId, new ParkedStream(operation, starter, lastShedNanos));
        }
    }

    /** An empty window costs each admitted call a round trip, so the connection sheds only once the refusals exceed their budget. */
    void shedScoringStream(int streamId, Operation<?, ?> operation) throws Http2Exception {
        if (threadLoad.getScoringRefusals().isDelaying()) {
            startShedding(streamId);
        }
        operation.recordFailure(admission.threadOverload);
        threadLoad.getScoringRefusals().sendRefusal(() -> responder.endStream(streamId, scoringRefusalTrailers));
    }

    /** Refuses a parked stream whose message is lost, because it was sent before the client saw the empty window. */
    void refuseIfParked(int streamId) {
        ParkedStream parked = parkedStreams.remove(streamId);
        if (parked != null) {
            refuseStream(streamId, parked.operation());
        }
    }

    void removeStream(int streamId) {
        ParkedStream parked = isShedding ? parkedStreams.remove(streamId) : null;
        if (parked != null) {
            parked.operation().recordFailure(admission.backlogOverload);
        }
    }

    void handleBacklogDecrease() {
        if (!parkedStreams.isEmpty()) {
            scheduleFlush();
        }
    }

    /**
     * Ends a stream whose response preceded the end of its request, as RFC 9113, section 8.1, allows. Otherwise
     * grpc-java's client would still send the body, and each of its retries would queue another.
     */
    void resetFinishedStream(Http2Stream stream) {
        context.executor().execute(() -> {
            if (stream.state() == Http2Stream.State.HALF_CLOSED_LOCAL) {
                var _ = handler.resetStream(context, stream.id(), Http2Error.NO_ERROR.code(), context.newPromise());
                scheduleFlush();
            }
        });
    }

    private void startShedding(int shedStreamId) throws Http2Exception {
        lastShedNanos = System.nanoTime();
        if (!isShedding) {
            handler.connection().forEachActiveStream(stream -> {
                if (stream.id() != shedStreamId) {
                    grantWindow(stream);
                }
                return true;
            });
            setShedding(true);
            scheduleExpiry();
        }
    }

    private boolean exceedsUploadLimit() {
        return backlog.getSize() >= RESERVED_BACKLOG && admission.uploads.isHalfFull();
    }

    private boolean exceedsStreamLimit() {
        return handler.connection().numActiveStreams() > RESERVED_STREAMS
                && admission.streamCount.get() > admission.maxStreamCount;
    }

    private void refuseStream(int streamId, Operation<?, ?> operation) {
        operation.recordFailure(admission.backlogOverload);
        responder.endStream(streamId, refusalTrailers);
    }

    private void grantWindow(Http2Stream stream) throws Http2Exception {
        handler.decoder().flowController().incrementWindowSize(stream, WINDOW_BYTES);
    }

    private void setShedding(boolean shedding) {
        isShedding = shedding;
        var _ = handler.encoder()
                .writeSettings(
                        context,
                        new Http2Settings().initialWindowSize(shedding ? 0 : WINDOW_BYTES),
                        context.newPromise());
    }

    /** Refuses the streams that have been parked for too long, until the shedding ends. */
    private void scheduleExpiry() {
        var _ = context.executor()
                .schedule(
                        () -> {
                            long nowNanos = System.nanoTime();
                            while (!parkedStreams.isEmpty()
                                    && nowNanos
                                                    - parkedStreams
                                                            .firstEntry()
                                                            .getValue()
                                                            .parkedNanos()
                                            >= MAX_PARK_NANOS) {
                                refuseIfParked(parkedStreams.firstEntry().getKey());
                            }
                            if (parkedStreams.isEmpty() && nowNanos - lastShedNanos >= LoadShedder.INTERVAL_NANOS) {
                                setShedding(false);
                            } else {
                                scheduleExpiry();
                            }
                            scheduleFlush();
                        },
                        EXPIRY_INTERVAL_NANOS,
                        NANOSECONDS);
    }

    /** Admits parked streams and flushes after the tasks that are already queued, so that they share one system call. */
    void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            context.executor().execute(() -> {
                isFlushScheduled = false;
                admitParkedStreams();
                context.channel().flush();
            });
        }
    }

    private void admitParkedStreams() {
        try {
            while (!parkedStreams.isEmpty() && !backlog.isFull(System.nanoTime()) && !exceedsUploadLimit()) {
                Map.Entry<Integer, ParkedStream> newest = parkedStreams.pollLastEntry();
                admitStream(newest.getKey(), newest.getValue().starter());
            }
        } catch (Http2Exception error) {
            handler.onError(context, false, error);
        }
    }
}
