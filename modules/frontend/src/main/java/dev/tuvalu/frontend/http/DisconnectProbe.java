package dev.tuvalu.frontend.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;

/**
 * Distinguishes an HTTP client that has closed its connection from one that has only shut down its output. Both send a
 * FIN, but only the first resets the connection when it receives data. The probe therefore sends the first bytes of
 * the status line early, one at a time, and removes them from the response. It sits below the HTTP encoder.
 */
final class DisconnectProbe extends ChannelOutboundHandlerAdapter {
    /** The first byte provokes the reset, which fails the write of a later one. */
    private static final String STATUS_LINE_PREFIX = "HTTP/1.1";

    private int sentCount;

    /** Sends one more byte of the next response, and closes the connection if that fails. */
    void sendProbe(ChannelPipeline pipeline) {
        if (sentCount < STATUS_LINE_PREFIX.length()) {
            ChannelHandlerContext context = pipeline.context(this);
            var _ = context.writeAndFlush(Unpooled.buffer(1).writeByte(STATUS_LINE_PREFIX.charAt(sentCount++)))
                    .addListener(write -> {
                        if (!write.isSuccess()) {
                            HttpConnection.closeConnection(context);
                        }
                    });
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        ((ByteBuf) message).skipBytes(sentCount);
        sentCount = 0;
        var _ = context.write(message, promise);
    }
}
