package dev.tuvalu.frontend;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tuvalu.api.ByteBudget;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.service.IngestService;
import dev.tuvalu.core.service.ScoringService;
import dev.tuvalu.frontend.admission.AccessControl;
import dev.tuvalu.frontend.admission.Admission;
import dev.tuvalu.frontend.admission.BulkExecutor;
import dev.tuvalu.frontend.admission.RequestMemory;
import dev.tuvalu.frontend.grpc.GrpcServices;
import dev.tuvalu.frontend.grpc.GrpcStreams;
import dev.tuvalu.frontend.grpc.StreamShedder;
import dev.tuvalu.frontend.http.HttpDispatcher;
import dev.tuvalu.frontend.http.HttpRoutes;
import dev.tuvalu.frontend.operation.Operations;
import dev.tuvalu.frontend.operation.TokenWaits;
import dev.tuvalu.request.JsonRequests;
import dev.tuvalu.request.RequestValidator;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.InternalNettyServerCredentials;
import io.grpc.netty.NettyServerBuilder;
import io.micrometer.core.instrument.Gauge;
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
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;

/** The public listener of an ingest node, a trainer or a replica. */
public final class PublicServer implements AutoCloseable {
    private static final int HEALTH_INTERVAL_MILLIS = 100;
    private static final int SHUTDOWN_GRACE_SECONDS = 1;
    private static final int KEEPALIVE_SECONDS = 60;
    private static final int MIN_CLIENT_KEEPALIVE_SECONDS = 5;

    private final EventLoopGroup ioThreads;

    /** Netty accepts one connection per round of a thread, so a busy I/O thread would leave new ones in the kernel for seconds. */
    private final EventLoopGroup acceptorThread = createThreads(1, "tuvalu-api-acceptor");

    private final BulkExecutor bulkExecutor;

    /** Reads the token file and continues long waits, neither of which may delay an I/O thread. */
    private final ScheduledExecutorService timer = new ScheduledThreadPoolExecutor(
            1, new DefaultThreadFactory("tuvalu-api-timer", true), new ThreadPoolExecutor.DiscardPolicy());

    private final Server server;

    private PublicServer(
            FrontendSettings settings, Schema schema, PrometheusMeterRegistry metrics, NodeServices services) {
        var address = new InetSocketAddress(settings.host(), settings.port());
        var access = new AccessControl(
                settings.security(),
                !address.isUnresolved() && address.getAddress().isLoopbackAddress());
        bulkExecutor = new BulkExecutor(Math.ceilDiv(settings.ioThreadCount(), 2));
        ScoringService scoring = services.scoring();
        var admission =
                new Admission(settings, access, bulkExecutor, scoring == null ? _ -> {} : scoring::recordQueueWait);
        var dataBudget = new ByteBudget("frontend.max_in_flight_size", settings.maxInFlightBytes());
        Gauge.builder("tuvalu.api.in.flight", () -> dataBudget.getUsedBytes() + admission.uploads.getUsedBytes())
                .description("The memory of running requests and of partly received bodies")
                .baseUnit("bytes")
                .register(metrics);
        Gauge.builder("tuvalu.api.token.file.invalid", () -> access.isFileInvalid() ? 1 : 0)
                .description("1 while the API token file is missing or invalid, otherwise 0")
                .register(metrics);
        IngestService ingest = services.ingest();
        var validator = new RequestValidator(schema);
        var memory = new RequestMemory(schema);
        var operations = new Operations(
                services, validator, memory, new TokenWaits(settings.maxInFlightBytes(), timer), dataBudget, metrics);
        var routes = new HttpRoutes(operations, new JsonRequests(schema, validator), services.admin(), metrics);
        var grpcServices = new GrpcServices(operations, access, memory.computeMaxMessageBytes());
        List<ServerServiceDefinition> definitions = grpcServices.createDefinitions();
        var negotiator = new SharedPortNegotiator(
                settings.security().tls(),
                new HttpDispatcher(routes, admission),
                admission,
                grpcServices.getMethodsByPath());
        ioThreads = createThreads(settings.ioThreadCount(), "tuvalu-api");
        if (ingest != null) {
            admission.staleConnections.detectPauses(ioThreads, ingest);
        }
        Runnable refreshHealth =
                () -> grpcServices.updateHealth(services.admin().passesReadinessProbe());
        server = configureTransport(
                        NettyServerBuilder.forAddress(address, InternalNettyServerCredentials.create(negotiator)))
                .addServices(definitions.stream()
                        .map(definition -> refreshBeforeHealthCalls(definition, refreshHealth))
                        .toList())
                .build();
        grpcServices.updateHealth(false);
        var _ = ioThreads.scheduleWithFixedDelay(refreshHealth, 0, HEALTH_INTERVAL_MILLIS, MILLISECONDS);
        var _ = timer.scheduleWithFixedDelay(
                access::pollFile, AccessControl.POLL_SECONDS, AccessControl.POLL_SECONDS, SECONDS);
    }

    /** The periodic update serves only the health service's watchers, so that a check agrees with {@code /readyz}. */
    private static ServerServiceDefinition refreshBeforeHealthCalls(
            ServerServiceDefinition service, Runnable refreshHealth) {
        if (!service.getServiceDescriptor().getName().equals(HealthGrpc.SERVICE_NAME)) {
            return service;
        }
        return ServerInterceptors.intercept(service, new ServerInterceptor() {
            @Override
            public <Q, R> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                refreshHealth.run();
                return next.startCall(call, headers);
            }
        });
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

    private static EventLoopGroup createThreads(int threadCount, String name) {
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory(name, true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    private NettyServerBuilder configureTransport(NettyServerBuilder builder) {
        return builder.channelType(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .bossEventLoopGroup(acceptorThread)
                .workerEventLoopGroup(ioThreads)
                .withOption(ChannelOption.SO_REUSEADDR, true)
                .directExecutor()
                .flowControlWindow(StreamShedder.WINDOW_BYTES)
                .maxConcurrentCallsPerConnection(GrpcStreams.MAX_STREAMS)
                // HTTP/1.1 connections never complete the gRPC handshake.
                .handshakeTimeout(Long.MAX_VALUE, MILLISECONDS)
                // Only health and reflection requests reach gRPC's own decoder, which applies this after decompression.
                .maxInboundMessageSize(GrpcStreams.MAX_SERVICE_REQUEST_BYTES)
                .keepAliveTime(KEEPALIVE_SECONDS, SECONDS)
                .permitKeepAliveTime(MIN_CLIENT_KEEPALIVE_SECONDS, SECONDS)
                .permitKeepAliveWithoutCalls(true);
    }

    private void stopThreads() {
        bulkExecutor.close();
        timer.shutdownNow();
        acceptorThread.shutdownGracefully(0, SHUTDOWN_GRACE_SECONDS, SECONDS).awaitUninterruptibly();
        ioThreads.shutdownGracefully(0, SHUTDOWN_GRACE_SECONDS, SECONDS).awaitUninterruptibly();
    }
}
