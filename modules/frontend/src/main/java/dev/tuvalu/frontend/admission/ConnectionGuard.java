package dev.tuvalu.frontend.admission;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tuvalu.core.security.AnonymousMemory;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.concurrent.EventExecutor;

/**
 * The first handler of every connection. It records the progress of the input and, until a call has presented the API
 * token, charges the connection's buffers to {@link AnonymousMemory}. It closes a {@link StaleConnections stale} connection
 * instead of reading from it. Confined to the I/O thread, except for {@link #isStalled} and {@link #isStale}.
 */
public final class ConnectionGuard extends ChannelDuplexHandler {
    /** The buffers of a connection hold no more than its traffic, and no more than this. */
    public static final int MAX_BUFFER_BYTES = 256 << 10;

    private static final int CONNECTION_BYTES = 16 << 10;
    private static final int TLS_BYTES = 48 << 10;

    /** A connection is stalled once it has taken {@link #STALL_NANOS} to deliver this much. */
    private static final int PROGRESS_BYTES = 4 << 10;

    private static final long STALL_NANOS = SECONDS.toNanos(1);

    private final Channel channel;
    private final AnonymousMemory.Account account;
    private final StaleConnections staleConnections;
    private final long acceptedNanos = System.nanoTime();
    private boolean isAnonymous = true;
    private long bufferBytes;
    private long bytesSinceProgress;
    private volatile long progressNanos = System.nanoTime();

    public ConnectionGuard(
            Channel channel, AnonymousMemory memory, StaleConnections staleConnections, boolean usesTls) {
        this.staleConnections = staleConnections;
        this.channel = channel;
        staleConnections.configureKeepAlive(channel);
        account = memory.openAccount(() -> getLoop().execute(this::closeConnection));
        var _ = channel.closeFuture().addListener(_ -> account.close());
        account.addBytes(CONNECTION_BYTES + (usesTls ? TLS_BYTES : 0));
    }

    public EventExecutor getLoop() {
        return channel.eventLoop();
    }

    public boolean isAnonymous() {
        return isAnonymous;
    }

    public void markAuthenticated() {
        if (isAnonymous) {
            isAnonymous = false;
            account.close();
        }
    }

    /** Charges memory apart from the buffers, or refunds it if negative. */
    public void chargeIfAnonymous(long byteCount) {
        if (isAnonymous) {
            account.addBytes(byteCount);
        }
    }

    /** Restarts the measurement for a request on a connection that may have been idle. */
    public void recordProgress() {
        bytesSinceProgress = 0;
        progressNanos = System.nanoTime();
    }

    public boolean isStalled(long nowNanos) {
        return nowNanos - progressNanos >= STALL_NANOS;
    }

    public boolean isStale() {
        return staleConnections.isStale(acceptedNanos);
    }

    /** Closes the socket at once, bypassing the graceful shutdown of the handlers behind this one. */
    public void closeConnection() {
        ChannelHandlerContext context = channel.pipeline().context(this);
        if (context != null) {
            var _ = context.close();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (isStale()) {
            ((ByteBuf) message).release();
            closeConnection();
            return;
        }
        int sizeBytes = ((ByteBuf) message).readableBytes();
        bytesSinceProgress += sizeBytes;
        if (bytesSinceProgress >= PROGRESS_BYTES) {
            recordProgress();
        }
        context.fireChannelRead(message);
        chargeTraffic(sizeBytes);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (isAnonymous && message instanceof ByteBuf buffer) {
            chargeTraffic(buffer.readableBytes());
        }
        var _ = context.write(message, promise);
    }

    /** An anonymous peer that sends more while it does not read the earlier output would grow that output's queue. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        context.fireChannelReadComplete();
        if (isAnonymous && channel.bytesBeforeWritable() > 4L * MAX_BUFFER_BYTES) {
            closeConnection();
        }
    }

    private void chargeTraffic(int sizeBytes) {
        if (isAnonymous && bufferBytes < MAX_BUFFER_BYTES) {
            bufferBytes += sizeBytes;
            account.addBytes(2L * sizeBytes);
        }
    }
}
