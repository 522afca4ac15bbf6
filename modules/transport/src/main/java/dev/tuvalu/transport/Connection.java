package dev.tuvalu.transport;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.util.collection.LongObjectHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Sends and receives frames at either end of a connection. It joins the pipeline once the handshake has succeeded, and
 * queues frames until then.
 *
 * <p>A queued frame refers to its message, and is serialized only when the socket can take it. A peer that does not
 * read therefore pins at most {@link #MAX_QUEUED_BYTES} of messages, or one larger message, and one socket write
 * buffer.
 */
abstract class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    static final int MAX_QUEUED_BYTES = 64 << 20;
    static final int MAX_QUEUED_FRAMES = 1 << 16;

    final EventLoop loop;
    final LongObjectHashMap<RemoteStream<?, ?>> streams = new LongObjectHashMap<>();
    private final TrafficCounters counters;
    private final FrameDecoder decoder = new FrameDecoder(this::dispatchFrame);
    private final Queue<Frame> sendQueue = new ArrayDeque<>();
    private long queuedBytes;
    private boolean drainScheduled;
    private @Nullable Channel channel;

    Connection(EventLoop loop, TrafficCounters counters) {
        this.loop = loop;
        this.counters = counters;
    }

    /** Handles a frame that belongs to no open stream. */
    abstract void handleFrame(Frame.Received frame);

    /** Returns false when nobody waits any longer for the outcome of a queued frame. */
    abstract boolean isAwaited(Frame frame);

    /**
     * Queues a request or a response.
     *
     * @throws TuvaluException {@code TOO_LARGE}, or {@code queueFullCode} when the queue is full
     */
    final void sendMessage(Frame frame, ErrorCode queueFullCode) {
        int messageBytes = frame.message().getSerializedSize();
        if (messageBytes > Frame.MAX_MESSAGE_BYTES) {
            throw new TuvaluException(
                    ErrorCode.TOO_LARGE,
                    "The message has %d bytes; the limit is %d".formatted(messageBytes, Frame.MAX_MESSAGE_BYTES));
        }
        boolean exceedsByteLimit = !sendQueue.isEmpty() && queuedBytes + messageBytes > MAX_QUEUED_BYTES;
        if (exceedsByteLimit || !offerFrame(frame)) {
            counters.rejectedFrames().increment();
            throw new TuvaluException(
                    queueFullCode,
                    "The send queue is full: %d frames of %d bytes are waiting; the limits are %d and %d"
                            .formatted(sendQueue.size(), queuedBytes, MAX_QUEUED_FRAMES, MAX_QUEUED_BYTES));
        }
    }

    /** Queues a small frame regardless of the byte limit, and closes the connection at the frame limit. */
    final void sendOrClose(Frame frame) {
        if (!offerFrame(frame) && channel != null) {
            var _ = channel.close();
        }
    }

    /** Ends the streams of a connection that has closed. */
    void markClosed(String reason) {
        List.copyOf(streams.values()).forEach(stream -> stream.handleClose(reason));
    }

    private void dispatchFrame(Frame.Received frame) {
        RemoteStream<?, ?> stream = streams.get(frame.callId());
        if (stream != null) {
            stream.handleFrame(frame);
        } else if (!frame.label().equals(Frame.STREAM_MESSAGE_LABEL)
                && !frame.label().equals(Frame.STREAM_CLOSE_LABEL)) {
            handleFrame(frame);
        }
    }

    private boolean offerFrame(Frame frame) {
        if (sendQueue.size() == MAX_QUEUED_FRAMES) {
            return false;
        }
        sendQueue.add(frame);
        queuedBytes += frame.getSizeBytes();
        scheduleDrain();
        return true;
    }

    @Override
    public final void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
        scheduleDrain();
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext context) {
        scheduleDrain();
    }

    @Override
    protected final void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        counters.receivedBytes().add(input.readableBytes());
        decoder.decodeBytes(input);
    }

    /** Drains after the tasks that are already queued on the loop, so that their frames share one system call. */
    private void scheduleDrain() {
        if (!drainScheduled && !sendQueue.isEmpty()) {
            drainScheduled = true;
            loop.execute(this::drainQueue);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The void promise reports a failed write to the pipeline.
    private void drainQueue() {
        drainScheduled = false;
        if (channel == null) {
            return;
        }
        try {
            while (channel.isWritable() && !sendQueue.isEmpty()) {
                Frame frame = sendQueue.remove();
                queuedBytes -= frame.getSizeBytes();
                if (isAwaited(frame)) {
                    counters.sentBytes().add(frame.getSizeBytes());
                    channel.write(frame.encodeFrame(channel.alloc()), channel.voidPromise());
                }
            }
            channel.flush();
        } catch (RuntimeException | Error error) {
            channel.pipeline().fireExceptionCaught(error);
        }
    }
}
