package dev.tuvalu.transport;

import com.google.common.net.HostAndPort;
import dev.tuvalu.core.security.TlsSettings;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Owns the I/O threads, and opens TCP channels with this transport's socket options and TLS. Thread-safe. */
final class Sockets implements AutoCloseable {
    /** The kernel retransmits a SYN after 1 s and then backs off, so a new attempt reaches a healed peer sooner. */
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;

    /**
     * Closes a connection whose data stays unacknowledged. Otherwise the retransmission interval grows to 120 s during
     * a partition, and the connection transmits nothing for that long after the partition has healed.
     */
    private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 2000;

    private static final int KEEPALIVE_SECONDS = 10;
    private static final int MIN_READ_BYTES = 16 << 10;
    private static final int MAX_READ_BYTES = 256 << 10;

    /** Limits how long a bulk connection keeps the other connections of its thread waiting. */
    private static final int MAX_READS_PER_TURN = 4;

    private static final WriteBufferWaterMark WRITE_BUFFER_BYTES = new WriteBufferWaterMark(256 << 10, 512 << 10);
    private static final long CLOSE_TIMEOUT_SECONDS = 5;

    private record TlsContexts(SslContext client, SslContext server) {}

    private final Optional<TlsContexts> tls;
    private final EventLoopGroup loops;

    /** Some of these run on their callers' loops, which outlive this object. */
    private final ChannelGroup clientChannels = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);

    private final ExecutorService resolver = Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

    Sockets(Optional<TlsSettings> tlsSettings, int ioThreadCount) throws IOException {
        tls = tlsSettings.isPresent() ? Optional.of(createTlsContexts(tlsSettings.get())) : Optional.empty();
        loops = new MultiThreadIoEventLoopGroup(
                ioThreadCount, new DefaultThreadFactory("transport", true), createIoHandlerFactory());
    }

    static IoHandlerFactory createIoHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    EventLoop selectLoop() {
        return loops.next();
    }

    /** Listens on {@code host} only, and returns the port, which the system chooses when {@code port} is 0. */
    int bindListener(String host, int port, Consumer<Channel> pipelineBuilder) throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(loops)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(createInitializer(channel -> {
                    tls.ifPresent(contexts ->
                            channel.pipeline().addLast(contexts.server().newHandler(channel.alloc())));
                    pipelineBuilder.accept(channel);
                }))
                .bind(host, port)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "Cannot listen on %s:%d: %s".formatted(host, port, CloseHandler.describeError(binding.cause())),
                    binding.cause());
        }
        return ((InetSocketAddress) binding.channel().localAddress()).getPort();
    }

    /** Starts to connect. Both callbacks run on {@code loop}, and never within this call. */
    void connectChannel(
            EventLoop loop, HostAndPort peer, Consumer<Channel> pipelineBuilder, Consumer<Throwable> failureListener) {
        Bootstrap bootstrap = new Bootstrap()
                .group(loop)
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .disableResolver()
                .handler(createInitializer(channel -> {
                    clientChannels.add(channel);
                    tls.ifPresent(contexts -> channel.pipeline()
                            .addLast(contexts.client().newHandler(channel.alloc(), peer.getHost(), peer.getPort())));
                    pipelineBuilder.accept(channel);
                }));
        Consumer<InetAddress> connector = address ->
                loop.execute(() -> bootstrap.connect(address, peer.getPort()).addListener(attempt -> {
                    if (!attempt.isSuccess()) {
                        failureListener.accept(attempt.cause());
                    }
                }));
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(peer.getHost());
        if (literal != null) {
            connector.accept(literal);
            return;
        }
        resolver.execute(() -> {
            try {
                connector.accept(InetAddress.getAllByName(peer.getHost())[0]);
            } catch (UnknownHostException error) {
                loop.execute(() -> failureListener.accept(error));
            }
        });
    }

    /** Closes every channel and stops the threads. */
    @Override
    public void close() {
        resolver.shutdownNow();
        var _ = clientChannels.close();
        loops.shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .awaitUninterruptibly(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> pipelineBuilder) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                setSocketOptions(channel.config());
                pipelineBuilder.accept(channel);
            }
        };
    }

    private static void setSocketOptions(ChannelConfig config) {
        config.setAllocator(PooledByteBufAllocator.DEFAULT);
        config.setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES)
                .maxMessagesPerRead(MAX_READS_PER_TURN));
        config.setWriteBufferWaterMark(WRITE_BUFFER_BYTES);
        config.setOption(ChannelOption.TCP_NODELAY, true);
        config.setOption(ChannelOption.SO_KEEPALIVE, true);
        if (Epoll.isAvailable()) {
            config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
            config.setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_SECONDS);
            config.setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_SECONDS);
        }
    }

    private static TlsContexts createTlsContexts(TlsSettings settings) throws IOException {
        var keys = settings.createKeyManagerFactory();
        var trust = settings.createTrustManagerFactory();
        return new TlsContexts(
                SslContextBuilder.forClient()
                        .keyManager(keys)
                        .trustManager(trust)
                        .endpointIdentificationAlgorithm("HTTPS")
                        .build(),
                SslContextBuilder.forServer(keys)
                        .trustManager(trust)
                        .clientAuth(ClientAuth.REQUIRE)
                        .build());
    }
}
