package dev.tuvalu.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import com.google.protobuf.MessageLite;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.runtime.ClosedStream;
import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.core.runtime.PeerRequirement;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.RpcMethod.TrafficClass;
import dev.tuvalu.core.runtime.StreamListener;
import dev.tuvalu.core.runtime.Transport;
import dev.tuvalu.core.security.AnonymousMemory;
import dev.tuvalu.core.security.SecuritySettings;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Calls and streams between nodes over authenticated TCP connections, one per peer, traffic class and calling {@link
 * ThreadEventLoop}, each opened on first use. Such a loop reads and writes its own connections. All other connections,
 * and therefore all handlers, run on the I/O threads.
 *
 * <p>A message is serialized after {@link #call} returns, and a call to this node's own address passes the message
 * itself. An array that a message wraps must therefore never be modified.
 */
public final class NettyTransport implements Transport, MeterBinder, AutoCloseable {
    private static final String CLOSED_REASON = "the transport is closed";

    /** A connection's read buffer and TLS state. About 1,000 handshakes can be in progress. */
    private static final int HANDSHAKE_BYTES = 64 << 10;

    private record Route(
            String address,
            TrafficClass trafficClass,
            @Nullable EventLoop callerLoop) {}

    private final Sockets sockets;
    private final HashFunction hmac;
    private final String ownAddress;
    private final MethodRegistry methods = new MethodRegistry();
    private final Map<Route, ClientConnection> connections = new ConcurrentHashMap<>();
    private final Map<TrafficClass, TrafficCounters> counters =
            Maps.toMap(EnumSet.allOf(TrafficClass.class), _ -> new TrafficCounters());
    private final AnonymousMemory anonymousMemory = new AnonymousMemory();
    private final Set<ServerConnection> acceptedConnections = ConcurrentHashMap.newKeySet();
    private final int maxClusterVersion;
    private volatile PeerRequirement peerRequirement = PeerRequirement.NONE;
    private volatile boolean closed;

    NettyTransport(
            String listenHost,
            String host,
            int port,
            SecuritySettings security,
            int ioThreadCount,
            int maxClusterVersion)
            throws IOException {
        this.maxClusterVersion = maxClusterVersion;
        hmac = Hashing.hmacSha256(security.readClusterSecret().getBytes(UTF_8));
        sockets = new Sockets(security.tls(), ioThreadCount);
        try {
            int boundPort = sockets.bindListener(listenHost, port, this::acceptChannel);
            ownAddress = HostAndPort.fromParts(host, boundPort).toString();
        } catch (IOException e) {
            sockets.close();
            throw e;
        }
    }

    /** Listens on {@code host} and {@code port}; port 0 selects a free port. */
    public static NettyTransport start(String host, int port, SecuritySettings security, int ioThreadCount) {
        return start(host, host, port, security, ioThreadCount);
    }

    /** Listens on {@code listenHost}, while other nodes call {@code host}. */
    public static NettyTransport start(
            String listenHost, String host, int port, SecuritySettings security, int ioThreadCount) {
        try {
            return new NettyTransport(listenHost, host, port, security, ioThreadCount, ClusterVersions.MAX_VERSION);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    /** Returns the {@code host:port} under which other nodes call this one. */
    public String getAddress() {
        return ownAddress;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        var call = new PendingCall<>(address, method, timeout);
        if (address.equals(ownAddress)) {
            callLocally(call, methods.invokeLocal(method, request));
        } else {
            callRemotely(call, request);
        }
        return call.getFuture();
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> void register(
            RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        methods.registerHandler(method, handler);
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> MessageStream<Q> openStream(
            String address, RpcMethod<Q, R> method, Q firstMessage, StreamListener<R> listener) {
        if (address.equals(ownAddress)) {
            return methods.openLocalStream(method, firstMessage, listener);
        }
        try {
            ClientConnection connection = getConnection(address, method);
            var stream = new RemoteStream<Q, R>(connection, method.responseParser());
            connection.loop.execute(() -> connection.startStream(stream, method.name(), firstMessage, listener));
            return stream;
        } catch (RejectedExecutionException | IllegalArgumentException error) {
            return ClosedStream.failOpening(
                    listener, "Cannot connect to %s: %s".formatted(address, error.getMessage()));
        }
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> void registerStream(
            RpcMethod<Q, R> method, StreamAcceptor<Q, R> acceptor) {
        methods.registerAcceptor(method, acceptor);
    }

    @Override
    public void setPeerRequirement(PeerRequirement requirement) {
        peerRequirement = requirement;
        acceptedConnections.forEach(ServerConnection::closeIfRefused);
    }

    /** Registers the counters {@code tuvalu.transport.sent}, {@code received} and {@code rejected}. */
    @Override
    public void bindTo(MeterRegistry registry) {
        counters.forEach((trafficClass, classCounters) -> classCounters.registerMeters(registry, trafficClass));
    }

    /** Closes every connection, which fails the pending calls to other nodes. */
    @Override
    public void close() {
        closed = true;
        sockets.close();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The dependent stage only completes the call.
    private <R extends MessageLite> void callLocally(PendingCall<R> call, CompletableFuture<R> outcome) {
        if (!outcome.isDone()) {
            try {
                call.startTimer(sockets.selectLoop(), () -> {});
            } catch (RejectedExecutionException _) {
                call.failAsUnavailable(CLOSED_REASON);
            }
        }
        outcome.whenComplete((response, error) -> {
            if (error == null) {
                call.completeCall(response);
            } else {
                call.failCall(MethodRegistry.toFailure(call.getMethod().name(), error));
            }
        });
    }

    private void callRemotely(PendingCall<?> call, MessageLite request) {

        try {
            ClientConnection connection = getConnection(call.getAddress(), call.getMethod());
            connection.loop.execute(() -> {
                if (connection.isClosed()) {
                    callRemotely(call, request);
                } else {
                    connection.startCall(call, request);
                }
            });
        } catch (RejectedExecutionException _) {
            call.failAsUnavailable(CLOSED_REASON);
        } catch (IllegalArgumentException _) {
            call.failAsUnavailable("expected an address of the form host:port");
        }
    }

    private ClientConnection getConnection(String address, RpcMethod<?, ?> method) {
        if (closed) {
            throw new RejectedExecutionException(CLOSED_REASON);
        }
        var route = new Route(address, method.trafficClass(), ThreadEventLoop.findCurrentExecutor());
        return connections.computeIfAbsent(route, this::openConnection);
    }

    private ClientConnection openConnection(Route route) {
        HostAndPort peer = HostAndPort.fromString(route.address());
        if (!peer.hasPort()) {
            throw new IllegalArgumentException(route.address());
        }
        var connection = new ClientConnection(
                Objects.requireNonNullElseGet(route.callerLoop(), sockets::selectLoop),
                getCounters(route.trafficClass()));
        Consumer<String> closeListener = reason -> {
            connections.remove(route, connection);
            connection.markClosed(reason);
        };
        sockets.connectChannel(
                connection.loop,
                peer,
                channel -> channel.pipeline()
                        .addLast(Handshake.createForClient(hmac, route.trafficClass(), maxClusterVersion, connection))
                        .addLast(new CloseHandler(closeListener)),
                error -> closeListener.accept(CloseHandler.describeError(error)));
        return connection;
    }

    private void acceptChannel(Channel channel) {
        AnonymousMemory.Account account = anonymousMemory.openAccount(() -> {
            var _ = channel.close();
        });
        channel.pipeline()
                .addLast(Handshake.createForServer(hmac, (trafficClass, peerMaxVersion) -> {
                    account.close();
                    var connection = new ServerConnection(
                            channel, getCounters(trafficClass), methods, peerMaxVersion, () -> peerRequirement);
                    acceptedConnections.add(connection);
                    var _ = channel.closeFuture().addListener(_ -> acceptedConnections.remove(connection));
                    return connection;
                }))
                .addLast(new CloseHandler(_ -> account.close()));
        account.addBytes(HANDSHAKE_BYTES);
    }

    private TrafficCounters getCounters(TrafficClass trafficClass) {
        return Objects.requireNonNull(counters.get(trafficClass));
    }
}
