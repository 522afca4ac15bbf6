package dev.tuvalu.transport;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import dev.tuvalu.core.runtime.FatalErrors;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The last handler of a pipeline. It closes the channel on any exception, and reports why the channel closed. */
final class CloseHandler extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(CloseHandler.class);

    /** A misconfigured peer reconnects on each of its calls. */
    private static final RateLimiter LOG_LIMITER = RateLimiter.create(0.2);

    private final Consumer<String> closeListener;
    private @Nullable String reason;

    CloseHandler(Consumer<String> closeListener) {
        this.closeListener = closeListener;
    }

    static String describeError(Throwable error) {
        Throwable cause = Throwables.getRootCause(error);
        return cause.getMessage() == null ? cause.toString() : cause.getMessage();
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // channelInactive follows.
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        if (error instanceof Error) {
            FatalErrors.haltProcess(error);
        }
        if (reason == null) {
            reason = describeError(error);
            // Lost connections are routine, and reported to the callers; protocol and TLS errors need an operator.
            if (error instanceof DecoderException && LOG_LIMITER.tryAcquire()) {
                LOGGER.warn(
                        "Closing the connection with {}: {}", context.channel().remoteAddress(), reason);
            }
        }
        context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closeListener.accept(reason == null ? "the connection was closed" : reason);
    }
}
