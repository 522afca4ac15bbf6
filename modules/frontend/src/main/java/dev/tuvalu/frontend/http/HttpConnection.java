package dev.tuvalu.frontend.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tuvalu.frontend.admission.ConnectionGuard;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.PromiseNotifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the exchanges of one HTTP/1.1 connection, one at a time, on its I/O thread.
 *
 * <p>An exchange ends when its request has been read and its response written, in either order: a refusal is written at
 * once, but the body is still read and discarded, because closing with unread input resets the connection before a
 * simple client has seen the response. Reading is suspended between the end of a request and the end of its exchange.
 * A timeout runs at all times, except while the service is computing the response. A client that shuts down its output
 * still gets the responses to its complete requests.
 */
public final class HttpConnection extends ChannelDuplexHandler {
    public static final long IDLE_NANOS = MINUTES.toNanos(10);

    private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    /** The heap of a decoded request head or chunk, apart from its content. */
    private static final int MESSAGE_OVERHEAD_BYTES = 512;

    private final HttpDispatcher dispatcher;
    private final ConnectionGuard guard;
    private final DisconnectProbe probe = new DisconnectProbe();
    private final long transferTimeoutNanos;
    private @Nullable HttpExchange exchange;
    private @Nullable Future<?> timer;
    private boolean keepAlive;
    private boolean requestRead;
    private boolean responseStarted;
    private boolean responseWritten;
    private boolean inputClosed;
    private long queuedBytes;

    private HttpConnection(HttpDispatcher dispatcher, ConnectionGuard guard, Duration transferTimeout) {
        this.dispatcher = dispatcher;
        this.guard = guard;
        transferTimeoutNanos = transferTimeout.toNanos();
    }

    public static void initializePipeline(
            ChannelPipeline pipeline, ConnectionGuard guard, HttpDispatcher dispatcher, Duration transferTimeout) {
        pipeline.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        var connection = new HttpConnection(dispatcher, guard, transferTimeout);
        pipeline.addLast(
                connection.probe,
                new HttpServerCodec(new HttpDecoderConfig().setMaxChunkSize(MAX_CHUNK_BYTES)),
                connection.new PipelinedRequests(),
                connection);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        setTimer(context, IDLE_NANOS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        queuedBytes -= computeMessageBytes(message);
        try {
            if (!context.channel().isActive()) {
                return;
            }
            if (message instanceof HttpObject object && object.decoderResult().isFailure()) {
                refuseMalformedRequest(context);
                return;
            }
            if (message instanceof HttpRequest request) {
                startExchange(context, request);
            }
            if (message instanceof LastHttpContent content && exchange != null) {
                endRequest(context, exchange, content.content());
            } else if (message instanceof HttpContent content && exchange != null) {
                exchange.appendBody(content.content(), false);
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    /** The server closes its connections when it stops; a request in progress gets its response first. */
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        if (exchange == null) {
            var _ = context.close(promise);
        } else {
            keepAlive = false;
            var _ = PromiseNotifier.cascade(context.channel().closeFuture(), promise);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputClosed = true;
            closeIfInputEnded(context);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        cancelTimer();
        releaseExchange();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        // Netty's epoll transport throws this when reading resumes on a socket whose input has ended.
        boolean isReadAfterEnd = inputClosed && error instanceof UncheckedIOException;
        if (!(isReadAfterEnd || error instanceof IOException || error instanceof DecoderException)) {
            LOGGER.warn("Closing the HTTP connection from {}", context.channel().remoteAddress(), error);
        }
        closeConnection(context);
    }

    private void startExchange(ChannelHandlerContext context, HttpRequest request) {
        HttpExchange started = dispatcher.startExchange(request, guard);
        exchange = started;
        keepAlive = HttpUtil.isKeepAlive(request);
        requestRead = false;
        responseStarted = false;
        responseWritten = false;
        setTimer(context, transferTimeoutNanos);
        if (HttpUtil.is100ContinueExpected(request)) {
            if (started.getResponse().isDone()) {
                // The client may or may not send the body now, so the next request's start cannot be located.
                keepAlive = false;
            } else {
                var _ = context.writeAndFlush(
                        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            }
        }
        HttpVersion version = request.protocolVersion();
        var _ = started.getResponse().thenAccept(response -> {
            if (context.executor().inEventLoop()) {
                writeResponse(context, response, version);
            } else {
                context.executor().execute(() -> writeResponse(context, response, version));
            }
        });
    }

    private void endRequest(ChannelHandlerContext context, HttpExchange current, ByteBuf lastContent) {
        current.appendBody(lastContent, true);
        if (!responseStarted) {
            scheduleProbe(context, true);
        }
        requestRead = true;
        if (responseWritten) {
            endExchange(context);
        } else {
            context.channel().config().setAutoRead(false);
        }
    }

    private void writeResponse(ChannelHandlerContext context, FullHttpResponse response, HttpVersion requestVersion) {
        if (exchange == null) {
            return;
        }
        responseStarted = true;
        setTimer(context, transferTimeoutNanos);
        HttpUtil.setKeepAlive(response.headers(), requestVersion, keepAlive);
        var _ = context.writeAndFlush(response).addListener(write -> {
            responseWritten = true;
            if (!write.isSuccess()) {
                closeConnection(context);
            } else if (requestRead) {
                endExchange(context);
            }
        });
    }

    private void endExchange(ChannelHandlerContext context) {
        releaseExchange();
        if (keepAlive) {
            setTimer(context, IDLE_NANOS);
            context.channel().config().setAutoRead(true);
            closeIfInputEnded(context);
        } else {
            closeConnection(context);
        }
    }

    /** Closes a half-closed connection once its complete requests have their responses. */
    private void closeIfInputEnded(ChannelHandlerContext context) {
        if (inputClosed) {
            // Pipelined requests that are already decoded start before this task.
            context.executor().execute(() -> {
                if (exchange == null || !requestRead) {
                    closeConnection(context);
                }
            });
        }
    }

    /** Watches for a disconnect while the service computes a response, so that an abandoned wait ends. */
    private void scheduleProbe(ChannelHandlerContext context, boolean isFirst) {
        cancelTimer();
        timer = context.executor()
                .schedule(
                        () -> {
                            scheduleProbe(context, false);
                            if (inputClosed) {
                                probe.sendProbe(context.pipeline());
                            } else if (isFirst) {
                                // Without epoll, only a pending read sees the end of the input.
                                context.pipeline().context(probe).read();
                            }
                        },
                        PROBE_INTERVAL_NANOS,
                        NANOSECONDS);
    }

    private void refuseMalformedRequest(ChannelHandlerContext context) {
        boolean hasResponse = exchange != null && responseStarted;
        releaseExchange();
        if (hasResponse) {
            closeConnection(context);
            return;
        }
        FullHttpResponse response = HttpResponses.createErrorResponse(
                HttpResponseStatus.BAD_REQUEST, "INVALID_ARGUMENT", "request: not a valid HTTP/1.1 request");
        HttpUtil.setKeepAlive(response, false);
        var _ = context.writeAndFlush(response).addListener(_ -> closeConnection(context));
    }

    /** Bypasses {@link #close}, so it does not wait for the current exchange. */
    public static void closeConnection(ChannelHandlerContext context) {
        var _ = context.close();
    }

    private void releaseExchange() {
        if (exchange != null) {
            exchange.closeCall();
            exchange = null;
        }
    }

    private void setTimer(ChannelHandlerContext context, long timeoutNanos) {
        cancelTimer();
        timer = context.executor().schedule(() -> closeConnection(context), timeoutNanos, NANOSECONDS);
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
        }
    }

    private static int computeMessageBytes(Object message) {
        return MESSAGE_OVERHEAD_BYTES
                + (message instanceof HttpContent content ? content.content().readableBytes() : 0);
    }

    /** Holds the requests behind the current one. After a FIN the socket is read to its end, even while suspended. */
    private final class PipelinedRequests extends FlowControlHandler {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
            queuedBytes += computeMessageBytes(message);
            if (guard.isAnonymous() && queuedBytes > ConnectionGuard.MAX_BUFFER_BYTES) {
                ReferenceCountUtil.release(message);
                guard.closeConnection();
            } else {
                super.channelRead(context, message);
            }
        }
    }
}
