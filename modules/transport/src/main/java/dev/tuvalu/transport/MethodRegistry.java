package dev.tuvalu.transport;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.CharMatcher;
import com.google.protobuf.MessageLite;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.ClosedStream;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.StreamListener;
import dev.tuvalu.core.runtime.Transport;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The handlers of one node. An invocation reports every exception through its future. Thread-safe. */
final class MethodRegistry {
    private static final Logger LOGGER = LoggerFactory.getLogger(MethodRegistry.class);

    private record Registration<Q extends MessageLite, R extends MessageLite>(
            RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        CompletableFuture<R> invokeHandler(Frame.Received request) {
            return handler.apply(request.parseMessage(method.requestParser()));
        }
    }

    private record StreamRegistration<Q extends MessageLite, R extends MessageLite>(
            RpcMethod<Q, R> method, Transport.StreamAcceptor<Q, R> acceptor) {
        void acceptStream(Connection connection, Frame.Received first) {
            var stream = new RemoteStream<R, Q>(connection, method.requestParser());
            stream.start(first.callId(), acceptor.acceptStream(first.parseMessage(method.requestParser()), stream));
        }
    }

    private final Map<String, Registration<?, ?>> registrations = new ConcurrentHashMap<>();
    private final Map<String, StreamRegistration<?, ?>> streamRegistrations = new ConcurrentHashMap<>();

    /** Returns the failure that the caller sees for a handler's exception. */
    static TuvaluException toFailure(String methodName, Throwable error) {
        Throwable cause = EventLoop.unwrapFailure(error);
        if (cause instanceof TuvaluException failure) {
            return failure;
        }
        LOGGER.error("Unexpected failure of {}", methodName, cause);
        return new TuvaluException(ErrorCode.INTERNAL, "%s failed: %s".formatted(methodName, cause), cause);
    }

    <Q extends MessageLite, R extends MessageLite> void registerHandler(
            RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        addRegistration(registrations, method.name(), new Registration<>(method, handler));
    }

    <Q extends MessageLite, R extends MessageLite> void registerAcceptor(
            RpcMethod<Q, R> method, Transport.StreamAcceptor<Q, R> acceptor) {
        addRegistration(streamRegistrations, method.name(), new StreamRegistration<>(method, acceptor));
    }

    /** Starts the stream that {@code frame} opens; returns false unless its method is a registered stream. */
    boolean acceptRemoteStream(Connection connection, Frame.Received frame) {
        StreamRegistration<?, ?> registration = streamRegistrations.get(frame.label());
        if (registration != null) {
            registration.acceptStream(connection, frame);
        }
        return registration != null;
    }

    @SuppressWarnings("unchecked") // A method's name determines its message types.
    <Q extends MessageLite, R extends MessageLite> MessageStream<Q> openLocalStream(
            RpcMethod<Q, R> method, Q firstMessage, StreamListener<R> listener) {
        var registration = (StreamRegistration<Q, R>) streamRegistrations.get(method.name());
        return registration == null
                ? ClosedStream.failOpening(listener, "The node has no handler for " + method.name())
                : LocalStream.openStream(registration.acceptor(), firstMessage, listener);
    }

    private static <T> void addRegistration(Map<String, T> registered, String name, T registration) {
        checkArgument(
                name.length() <= Frame.MAX_LABEL_BYTES && CharMatcher.ascii().matchesAllOf(name),
                "Method name is \"%s\"; expected at most %s ASCII characters",
                name,
                Frame.MAX_LABEL_BYTES);
        checkState(registered.putIfAbsent(name, registration) == null, "Method %s already has a handler", name);
    }

    CompletableFuture<? extends MessageLite> invokeRemote(Frame.Received request) {
        try {
            return getRegistration(request.label()).invokeHandler(request);
        } catch (RuntimeException error) {
            return CompletableFuture.failedFuture(error);
        }
    }

    @SuppressWarnings("unchecked") // A method's name determines its message types.
    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> invokeLocal(RpcMethod<Q, R> method, Q request) {
        try {
            return ((Registration<Q, R>) getRegistration(method.name()))
                    .handler()
                    .apply(request);
        } catch (RuntimeException error) {
            return CompletableFuture.failedFuture(error);
        }
    }

    private Registration<?, ?> getRegistration(String name) {
        Registration<?, ?> registration = registrations.get(name);
        if (registration == null) {
            // A starting node listens before it registers its handlers, so a retry may succeed.
            throw new TuvaluException(ErrorCode.UNAVAILABLE, "The node has no handler for " + name);
        }
        return registration;
    }
}
