package dev.tuvalu.frontend;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tuvalu.api.Limits;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.service.IngestService;
import io.grpc.Server;
import io.grpc.netty.InternalNettyServerCredentials;
import io.grpc.netty.NettyServerBuilder;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;

/** The public listener of an ingest node, a trainer or a replica. */
public final class PublicServer implements AutoCloseable {
    private static final int HEALTH_INTERVAL_MILLIS = 100;
    private static final int SHUTDOWN_GRACE_SECONDS = 1;
    private static final int KEEPALIVE_SECONDS = 60;
    private static final int MIN_CLIENT_KEEPALIVE_SECONDS = 5;

    /** Fixed, because requests inside the window queue in socket buffers, where no limit sees them. */
    private static final int FLOW_CONTROL_WINDOW_BYTES = 512 << 10;

    private final EventLoopGroup ioThreads;
    private final BulkExecutor bulkExecutor;
    private final Server server;

    private PublicServer(
            FrontendSettings settings, Schema schema, PrometheusMeterRegistry metrics, NodeServices services) {
        var address = new InetSocketAddress(settings.host(), settings.port());
        var access = new AccessControl(
                settings.security().readApiToken(),
                !address.isUnresolved() && address.getAddress().isLoopbackAddress());
        IngestService ingest = services.ingest();
        var validator =
                new RequestValidator(schema, ingest == null ? schema.actionLabels()::keySet : ingest::getActionNames);
        var operations = new Operations(services, validator, settings.maxInFlightBytes(), metrics);
        bulkExecutor = new BulkExecutor(Math.ceilDiv(settings.ioThreadCount(), 2));
        var routes = new HttpRoutes(operations, new JsonRequests(schema, validator), services.admin(), metrics);
        var dispatcher = new HttpDispatcher(routes, access, bulkExecutor);
        var negotiator = new SharedPortNegotiator(
                settings.security().tls(),
                pipeline -> HttpConnection.initializePipeline(pipeline, dispatcher, settings.transferTimeout()));
        var grpcServices = new GrpcServices(operations, access, bulkExecutor);
        ioThreads = new MultiThreadIoEventLoopGroup(
                settings.ioThreadCount(),
                new DefaultThreadFactory("tuvalu-api", true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
        server = configureTransport(
                        NettyServerBuilder.forAddress(address, InternalNettyServerCredentials.create(negotiator)))
                .addServices(grpcServices.createDefinitions())
                .build();
        grpcServices.updateHealth(false);
        var _ = ioThreads.scheduleWithFixedDelay(
                () -> grpcServices.updateHealth(services.admin().isReady()), 0, HEALTH_INTERVAL_MILLIS, MILLISECONDS);
    }

    /** Binds the port and returns once it accepts connections. The services must already be callable. */
    public static PublicServer start(
            FrontendSettings settings, Schema schema, PrometheusMeterRegistry metrics, NodeServices services) {
        var publicServer = new PublicServer(settings, schema, metrics, services);
        try {
            publicServer.server.start();
            return publicServer;
        } catch (IOException error) {
            publicServer.stopThreads();
            throw new UncheckedIOException(
                    "Cannot listen for gRPC and HTTP on %s:%d".formatted(settings.host(), settings.port()), error);
        }
    }

    public int getPort() {
        return server.getPort();
    }

    /** Stops accepting requests, briefly waits for those in flight, and closes every connection. */
    @Override
    public void close() {
        try {
            server.shutdown().awaitTermination(SHUTDOWN_GRACE_SECONDS, SECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        server.shutdownNow();
        stopThreads();
    }

    private NettyServerBuilder configureTransport(NettyServerBuilder builder) {
        return builder.channelType(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .bossEventLoopGroup(ioThreads)
                .workerEventLoopGroup(ioThreads)
                .withOption(ChannelOption.SO_REUSEADDR, true)
                .directExecutor()
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .addTransportFilter(BacklogInterceptor.TRANSPORT_FILTER)
                // HTTP/1.1 connections never complete the gRPC handshake.
                .handshakeTimeout(Long.MAX_VALUE, MILLISECONDS)
                .maxInboundMessageSize(Limits.MAX_REQUEST_BYTES)
                .keepAliveTime(KEEPALIVE_SECONDS, SECONDS)
                .permitKeepAliveTime(MIN_CLIENT_KEEPALIVE_SECONDS, SECONDS)
                .permitKeepAliveWithoutCalls(true);
    }

    private void stopThreads() {
        bulkExecutor.close();
        ioThreads.shutdownGracefully(0, SHUTDOWN_GRACE_SECONDS, SECONDS).awaitUninterruptibly();
    }
}
