package dev.tuvalu.node;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.MessageLite;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.ClosedStream;
import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.core.runtime.PeerRequirement;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.StreamListener;
import dev.tuvalu.core.runtime.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Confines calls to one cluster, by appending {@code @} and the cluster's ID to every method name. A node of another
 * cluster has no handler for such a name, even when it has the same address and secret as a former peer. Until {@link
 * #bindCluster}, calls fail and no handler is reachable. Thread-safe.
 */
final class ClusterTransport implements Transport {
    private final Transport transport;
    private final Map<String, String> qualifiedNames = new ConcurrentHashMap<>();
    private final List<Runnable> deferredRegistrations = new ArrayList<>();
    private volatile @Nullable String clusterId;
    private int requiredVersion;

    ClusterTransport(Transport transport) {
        this.transport = transport;
    }

    synchronized void bindCluster(String id) {
        clusterId = id;
        deferredRegistrations.forEach(Runnable::run);
        deferredRegistrations.clear();
    }

    /**
     * Refuses the peers whose release lacks {@code activeVersion}, such as a node that was removed while it was paused. Their
     * heartbeats do not use this transport, so they still learn that they must exit.
     */
    synchronized void requireClusterVersion(int activeVersion) {
        if (activeVersion > requiredVersion) {
            requiredVersion = activeVersion;
            setPeerRequirement(new PeerRequirement(activeVersion, name -> name.contains("@")));
        }
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        if (clusterId == null) {
            return failedFuture(new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "Cannot call %s: the node has not joined a cluster".formatted(method.name())));
        }
        return transport.call(address, qualifyMethod(method), request, timeout);
    }

    @Override
    public synchronized <Q extends MessageLite, R extends MessageLite> void register(
            RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        if (clusterId == null) {
            deferredRegistrations.add(() -> register(method, handler));
        } else {
            transport.register(qualifyMethod(method), handler);
        }
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> MessageStream<Q> openStream(
            String address, RpcMethod<Q, R> method, Q firstMessage, StreamListener<R> listener) {
        return clusterId == null
                ? ClosedStream.failOpening(listener, "The node has not joined a cluster")
                : transport.openStream(address, qualifyMethod(method), firstMessage, listener);
    }

    @Override
    public synchronized <Q extends MessageLite, R extends MessageLite> void registerStream(
            RpcMethod<Q, R> method, StreamAcceptor<Q, R> acceptor) {
        if (clusterId == null) {
            deferredRegistrations.add(() -> registerStream(method, acceptor));
        } else {
            transport.registerStream(qualifyMethod(method), acceptor);
        }
    }

    @Override
    public void setPeerRequirement(PeerRequirement requirement) {
        transport.setPeerRequirement(requirement);
    }

    private <Q extends MessageLite, R extends MessageLite> RpcMethod<Q, R> qualifyMethod(RpcMethod<Q, R> method) {
        return new RpcMethod<>(
                qualifiedNames.computeIfAbsent(method.name(), name -> name + "@" + clusterId),
                method.requestParser(),
                method.responseParser(),
                method.trafficClass());
    }
}
