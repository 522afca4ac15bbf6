package dev.tuvalu.storage.bookkeeper;

import dev.tuvalu.storage.common.PendingHandshakes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.TooLongFrameException;

/**
 * Precedes a bookie's frame decoder until a connection is authenticated. That decoder would buffer 64 MiB for anyone,
 * and the bookie never releases the pooled buffer of an append that it refuses, so frames continue as heap copies.
 */
final class HandshakeFrameDecoder extends LengthFieldBasedFrameDecoder {
    private int frameCount;

    HandshakeFrameDecoder() {
        super(PendingHandshakes.MAX_MESSAGE_BYTES, 0, Integer.BYTES);
    }

    @Override
    protected ByteBuf extractFrame(ChannelHandlerContext context, ByteBuf buffer, int index, int length) {
        if (++frameCount > PendingHandshakes.MAX_MESSAGE_COUNT) {
            throw new TooLongFrameException("frameCount=" + frameCount + " before authentication");
        }
        return Unpooled.wrappedBuffer(ByteBufUtil.getBytes(buffer, index, length));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        var _ = context.close();
    }
}
