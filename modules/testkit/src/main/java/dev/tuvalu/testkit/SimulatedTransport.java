package dev.tuvalu.testkit;

import com.google.protobuf.MessageLite;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.ClosedStream;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.core.runtime.PeerRequirement;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.core.runtime.StreamListener;
import dev.tuvalu.core.runtime.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The transport of one start of a process. Messages are passed by reference. A handler that fails with anything but a
 * {@link TuvaluException} fails the run.
 */
final class SimulatedTransport implements Transport {
    /** One request, from the caller's side. */
    private final class Call<Q extends MessageLite, R extends MessageLite> {
        final String target;
        final RpcMethod<Q, R> method;
        final Q request;
        final int callerMaxVersion = getMaxClusterVersion();
        final CompletableFuture<R> result = new CompletableFuture<>();

        Call(String target, RpcMethod<Q, R> method, Q request) {
            this.target = target;
            this.method = method;
            this.request = request;
        }

        void sendResponse(R response) {
            network.sendMessage(
                    target,
                    address,
                    method.name(),
                    network.measureMessage(method.name(), response),
                    () -> ioLoop.execute(() -> result.complete(response)));
        }

        void sendFailure(TuvaluException failure) {
            network.sendMessage(
                    target,
                    address,
                    method.name(),
                    0,
                    () -> ioLoop.execute(() -> result.completeExceptionally(failure)));
        }

        TuvaluException createFailure(String reason) {
            return new SimulatedFailure(reason + ": method=" + method.name() + ", address=" + target);
        }
    }

    private final SimulatedNetwork network;
    private final String address;
    private final SimulatedEventLoop ioLoop;
    private final Map<String, Function<?, ?>> handlers = new HashMap<>();
    private final Map<String, StreamAcceptor<?, ?>> acceptors = new HashMap<>();
    private final Set<SimulatedStream<?, ?>> streams = new LinkedHashSet<>();
    private final Set<Call<?, ?>> incomingCalls = new LinkedHashSet<>();
    private PeerRequirement peerRequirement = PeerRequirement.NONE;

    SimulatedTransport(SimulatedNetwork network, String address, SimulatedEventLoop ioLoop) {
        this.network = network;
        this.address = address;
        this.ioLoop = ioLoop;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            String target, RpcMethod<Q, R> method, Q request, Duration timeout) {
        var call = new Call<>(target, method, request);
        if (ioLoop.isStopped()) {
            return call.result;
        }
        EventLoop.Timer timer =
                ioLoop.schedule(timeout, () -> call.result.completeExceptionally(call.createFailure("Timeout")));
        var _ = call.result.whenComplete((_, _) -> timer.cancel());
        if (network.isRequestDropped(address, request)) {
            return call.result;
        }
        network.sendMessage(address, target, method.name(), network.measureMessage(method.name(), request), () -> {
            SimulatedProcess process = network.getProcess(target);
            if (process.isAlive()) {
                process.getTransport().acceptCall(call);
            } else {
                call.sendFailure(call.createFailure("Connection refused"));
            }
        });
        return call.result;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> void register(
            RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        if (handlers.putIfAbsent(method.name(), handler) != null) {
            throw new IllegalStateException("Duplicate handler: method=" + method.name());
        }
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> MessageStream<Q> openStream(
            String target, RpcMethod<Q, R> method, Q firstMessage, StreamListener<R> listener) {
        if (ioLoop.isStopped()) {
            return new ClosedStream<>();
        }
        var channel = new SimulatedStream.Channel(
                network, method.name(), getMaxClusterVersion(), () -> network.isRequestDropped(address, firstMessage));
        var clientEnd = new SimulatedStream<Q, R>(channel, address);
        var serverEnd = new SimulatedStream<R, Q>(channel, target);
        clientEnd.setPeer(serverEnd);
        serverEnd.setPeer(clientEnd);
        clientEnd.bindTransport(this);
        clientEnd.setListener(listener);
        clientEnd.sendOpening(network.measureMessage(method.name(), firstMessage), () -> {
            SimulatedProcess process = network.getProcess(target);
            if (process.isAlive()) {
                process.getTransport().acceptStream(method, firstMessage, serverEnd);
            } else {
                serverEnd.close("Connection refused");
            }
        });
        return clientEnd;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> void registerStream(
            RpcMethod<Q, R> method, StreamAcceptor<Q, R> acceptor) {
        if (acceptors.putIfAbsent(method.name(), acceptor) != null) {
            throw new IllegalStateException("Duplicate acceptor: method=" + method.name());
        }
    }

    @Override
    public void setPeerRequirement(PeerRequirement requirement) {
        peerRequirement = requirement;
        streams.stream()
                .filter(stream -> stream.isRefused(requirement))
                .toList()
                .forEach(stream -> stream.close(PeerRequirement.REFUSAL_MESSAGE));
    }

    private int getMaxClusterVersion() {
        return network.getProcess(address).getMaxClusterVersion();
    }

    EventLoop getIoLoop() {
        return ioLoop;
    }

    /** Returns the open ends of this process's streams, which add and remove themselves. */
    Set<SimulatedStream<?, ?>> getStreams() {
        return streams;
    }

    /** Ends the streams and fails the pending calls, as the kernel does when it closes a dead process's sockets. */
    void resetConnections() {
        incomingCalls.forEach(call -> call.sendFailure(call.createFailure("Connection reset")));
        incomingCalls.clear();
        List.copyOf(streams).forEach(stream -> stream.close("Connection reset"));
    }

    @SuppressWarnings("unchecked") // A method's name determines its message types.
    private <Q extends MessageLite, R extends MessageLite> void acceptStream(
            RpcMethod<Q, R> method, Q firstMessage, SimulatedStream<R, Q> stream) {
        stream.bindTransport(this);
        ioLoop.execute(() -> {
            if (stream.isRefused(peerRequirement)) {
                stream.close(PeerRequirement.REFUSAL_MESSAGE);
                return;
            }
            var acceptor = (StreamAcceptor<Q, R>) acceptors.get(method.name());
            stream.setListener(
                    acceptor == null
                            ? ClosedStream.refuseStream(stream, "No handler")
                            : acceptor.acceptStream(firstMessage, stream));
        });
    }

    private <Q extends MessageLite, R extends MessageLite> void acceptCall(Call<Q, R> call) {
        incomingCalls.add(call);
        ioLoop.execute(() -> ioLoop.onComplete(
                invokeHandler(call),
                response -> {
                    incomingCalls.remove(call);
                    call.sendResponse(response);
                },
                error -> {
                    if (!(error instanceof TuvaluException failure) || failure.getCode() == ErrorCode.INTERNAL) {
                        throw new IllegalStateException("Handler failed: method=" + call.method.name(), error);
                    }
                    incomingCalls.remove(call);
                    call.sendFailure(failure);
                }));
    }

    @SuppressWarnings("unchecked") // A method's name determines its message types.
    private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> invokeHandler(Call<Q, R> call) {
        if (peerRequirement.isRefused(call.callerMaxVersion, call.method.name())) {
            return CompletableFuture.failedFuture(call.createFailure(PeerRequirement.REFUSAL_MESSAGE));
        }
        var handler = (Function<Q, CompletableFuture<R>>) handlers.get(call.method.name());
        if (handler == null) {
            return CompletableFuture.failedFuture(call.createFailure("No handler"));
        }
        try {
            return handler.apply(call.request);
        } catch (TuvaluException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }
}
