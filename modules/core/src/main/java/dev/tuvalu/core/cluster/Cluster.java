package dev.tuvalu.core.cluster;

import com.google.protobuf.BytesValue;
import com.google.protobuf.MessageLite;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.runtime.ClosedStream;
import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.StreamListener;
import dev.tuvalu.core.runtime.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** One node's latest view of the placement, and calls to other nodes by name. Thread-safe. */
public final class Cluster {
    /** Echoed by every node at once, so a failure means that the node is unreachable. */
    public static final RpcMethod<BytesValue, BytesValue> PING =
            new RpcMethod<>("Ping", BytesValue.parser(), BytesValue.parser(), RpcMethod.TrafficClass.STREAM);

    private final Transport transport;
    private final ClusterClock clock = new ClusterClock();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final Set<String> failedPeers = new ConcurrentSkipListSet<>();
    private volatile ClusterView view = ClusterView.EMPTY;
    private volatile @Nullable TokenIssuer tokenIssuer;

    public Cluster(Transport transport) {
        this.transport = transport;
        transport.register(PING, CompletableFuture::completedFuture);
    }

    public ClusterClock getClock() {
        return clock;
    }

    public ClusterView getView() {
        return view;
    }

    /** Returns the view, or fails with {@code UNAVAILABLE} before the first placement, which has the shared settings. */
    public ClusterView requireView() {
        ClusterView current = view;
        if (current.equals(ClusterView.EMPTY)) {
            throw createNotJoinedError();
        }
        return current;
    }

    /** Fails with {@code UNAVAILABLE} until the node knows the cluster's ID. */
    public TokenIssuer requireTokenIssuer() {
        TokenIssuer issuer = tokenIssuer;
        if (issuer == null) {
            throw createNotJoinedError();
        }
        return issuer;
    }

    /** Called once, before the first view. */
    public void setTokenIssuer(TokenIssuer issuer) {
        tokenIssuer = issuer;
    }

    private static TuvaluException createNotJoinedError() {
        return new TuvaluException(ErrorCode.UNAVAILABLE, "The node has not joined the cluster yet");
    }

    /** Replaces the view and runs the listeners. Called on the control loop, with increasing placement versions. */
    public void updateView(ClusterView newView) {
        view = newView;
        listeners.forEach(Runnable::run);
    }

    /** Adds a listener that runs on the control loop after each change of the view. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Asks the failure detector to probe the link to {@code node}, on which a stream or a call has failed. */
    public void reportFailure(String node) {
        failedPeers.add(node);
    }

    /** Returns the nodes of {@link #reportFailure} since the previous call. */
    public List<String> consumeFailedPeers() {
        List<String> names = List.copyOf(failedPeers);
        names.forEach(failedPeers::remove);
        return names;
    }

    /** Calls the named node; fails with {@code UNAVAILABLE} when it is not a live member. */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            String node, RpcMethod<Q, R> method, Q request, Duration timeout) {
        Member member = view.findMember(node);
        if (member == null) {
            return CompletableFuture.failedFuture(new TuvaluException(
                    ErrorCode.UNAVAILABLE, "No live node for %s: node=\"%s\"".formatted(method.name(), node)));
        }
        return transport.call(member.getAddress(), method, request, timeout);
    }

    /** Opens a stream to the named node; it closes at once when that is not a live member. */
    public <Q extends MessageLite, R extends MessageLite> MessageStream<Q> openStream(
            String node, RpcMethod<Q, R> method, Q firstMessage, StreamListener<R> listener) {
        Member member = view.findMember(node);
        return member == null
                ? ClosedStream.failOpening(listener, "No live node for %s: node=\"%s\"".formatted(method.name(), node))
                : transport.openStream(member.getAddress(), method, firstMessage, listener);
    }
}
