package dev.tuvalu.frontend.http;

import dev.tuvalu.core.security.TlsSettings;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Responds to one HTTP request per connection. At its limit it closes the oldest connection, so that idle ones cannot block a probe. */
final class MonitoringListener implements AutoCloseable {
    private static final int MAX_CONNECTIONS = 256;
    private static final int IDLE_TIMEOUT_SECONDS = 30;

    private final EventLoopGroup loop;
    private final InetSocketAddress boundAddress;

    /** In the order of their acceptance, and confined to {@link #loop}. */
    private final SequencedSet<Channel> connections = new LinkedHashSet<>();

    /** Calls {@code responder} on a virtual thread, where it may block. */
    MonitoringListener(
            InetSocketAddress address, Optional<TlsSettings> tls, Function<HttpRequest, FullHttpResponse> responder)
            throws IOException {
        SslContext sslContext = createSslContext(tls);
        loop = new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("monitoring", /* daemon= */ true), NioIoHandler.newFactory());
        ChannelFuture binding = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        addConnection(channel);
                        channel.pipeline().addLast(new ReadTimeoutHandler(IDLE_TIMEOUT_SECONDS));
                        if (sslContext != null) {
                            channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
                        }
                        channel.pipeline().addLast(new HttpServerCodec(), new RequestHandler(responder));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            close();
            throw new IOException(binding.cause().getMessage(), binding.cause());
        }
        boundAddress = (InetSocketAddress) binding.channel().localAddress();
    }

    int getPort() {
        return boundAddress.getPort();
    }

    @Override
    public void close() {
        var _ = loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private static @Nullable SslContext createSslContext(Optional<TlsSettings> tls) throws IOException {
        return tls.isEmpty()
                ? null
                : SslContextBuilder.forServer(tls.get().createKeyManagerFactory())
                        .sslProvider(SslProvider.JDK)
                        .build();
    }

    private void addConnection(Channel channel) {
        if (connections.size() == MAX_CONNECTIONS) {
            var _ = connections.removeFirst().close();
        }
        connections.add(channel);
        var _ = channel.closeFuture().addListener(_ -> connections.remove(channel));
    }

    private static final class RequestHandler extends SimpleChannelInboundHandler<Object> {
        private final Function<HttpRequest, FullHttpResponse> responder;
        private boolean hasRequest;

        RequestHandler(Function<HttpRequest, FullHttpResponse> responder) {
            this.responder = responder;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Object message) {
            if (hasRequest || !(message instanceof HttpRequest request)) {
                return;
            }
            hasRequest = true;
            if (request.decoderResult().isFailure()) {
                var _ = context.close();
                return;
            }
            var _ = CompletableFuture.supplyAsync(() -> responder.apply(request), Thread::startVirtualThread)
                    .whenComplete((response, error) -> {
                        if (error == null) {
                            HttpUtil.setKeepAlive(response, false);
                            var _ = context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
                        } else {
                            var _ = context.close();
                        }
                    });
        }

        /** A client may end its output after the request, and still read the response. */
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof ChannelInputShutdownEvent && !hasRequest) {
                var _ = context.close();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }
}
