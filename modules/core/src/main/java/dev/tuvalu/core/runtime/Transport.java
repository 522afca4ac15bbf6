package dev.tuvalu.core.runtime;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Calls and streams between nodes, without retries. Calls are not ordered. Thread-safe. */
public interface Transport {

    /** Accepts or refuses the streams of one method. It runs on any thread and must not block. */
    interface StreamAcceptor<Q, R> {
        /** Returns the listener of the messages that follow {@code firstMessage}. */
        StreamListener<Q> acceptStream(Q firstMessage, MessageStream<R> stream);
    }

    /**
     * Sends a request to {@code address}, which may be this node's own. The future completes on any thread. It fails
     * with a {@link dev.tuvalu.api.TuvaluException}: the handler's code and message, {@code OVERLOADED} when the send
     * queue is full, or {@code UNAVAILABLE} after a timeout or a lost connection, in which case the handler may have
     * run or may still run.
     */
    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            String address, RpcMethod<Q, R> method, Q request, Duration timeout);

    /** Registers the handler of a method. It runs on any thread and must not block. */
    <Q extends MessageLite, R extends MessageLite> void register(
            RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler);

    /** Opens a stream to {@code address}, which may be this node's own. Every failure is reported to the listener. */
    <Q extends MessageLite, R extends MessageLite> MessageStream<Q> openStream(
            String address, RpcMethod<Q, R> method, Q firstMessage, StreamListener<R> listener);

    <Q extends MessageLite, R extends MessageLite> void registerStream(
            RpcMethod<Q, R> method, StreamAcceptor<Q, R> acceptor);

    /** Closes the streams that {@code requirement} refuses, and from now on fails such calls with {@code UNAVAILABLE}. */
    void setPeerRequirement(PeerRequirement requirement);
}
