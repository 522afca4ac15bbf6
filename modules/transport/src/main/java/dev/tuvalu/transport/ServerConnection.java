package dev.tuvalu.transport;

import com.google.protobuf.MessageLite;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.PeerRequirement;
import io.netty.channel.Channel;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The serving end of a connection. */
@SuppressWarnings("FutureReturnValueIgnored") // The dependent stages only enqueue tasks.
final class ServerConnection extends Connection {

    private final MethodRegistry methods;
    private final Channel acceptedChannel;
    private final int peerMaxVersion;
    private final Supplier<PeerRequirement> requirement;
    private final Set<String> streamMethodNames = ConcurrentHashMap.newKeySet();

    ServerConnection(
            Channel channel,
            TrafficCounters counters,
            MethodRegistry methods,
            int peerMaxVersion,
            Supplier<PeerRequirement> requirement) {
        super(channel.eventLoop(), counters);
        channel.closeFuture().addListener(_ -> markClosed("the connection was closed"));
        this.methods = methods;
        this.acceptedChannel = channel;
        this.peerMaxVersion = peerMaxVersion;
        this.requirement = requirement;
    }

    /** Closes the connection if it has carried a stream that the requirement refuses. Thread-safe. */
    void closeIfRefused() {
        if (streamMethodNames.stream().anyMatch(this::isRefused)) {
            acceptedChannel.close();
        }
    }

    @Override
    void handleFrame(Frame.Received frame) {
        if (isRefused(frame.label())) {
            sendFailure(frame.callId(), new TuvaluException(ErrorCode.UNAVAILABLE, PeerRequirement.REFUSAL_MESSAGE));
            return;
        }
        if (methods.acceptRemoteStream(this, frame)) {
            streamMethodNames.add(frame.label());
            // The requirement may have changed meanwhile.
            closeIfRefused();
            return;
        }
        long callId = frame.callId();
        String methodName = frame.label();
        CompletableFuture<? extends MessageLite> outcome = methods.invokeRemote(frame);
        outcome.whenComplete((response, error) -> loop.execute(() -> {
            if (error == null) {
                sendResponse(callId, response);
            } else {
                sendFailure(callId, MethodRegistry.toFailure(methodName, error));
            }
        }));
    }

    @Override
    boolean isAwaited(Frame frame) {
        return true;
    }

    private boolean isRefused(String methodName) {
        return requirement.get().isRefused(peerMaxVersion, methodName);
    }

    private void sendResponse(long callId, MessageLite response) {
        try {
            // OVERLOADED would tell the caller that the handler has not run.
            sendMessage(Frame.createResponse(callId, response), ErrorCode.UNAVAILABLE);
        } catch (TuvaluException rejection) {
            sendFailure(callId, rejection);
        }
    }

    private void sendFailure(long callId, TuvaluException failure) {
        sendOrClose(Frame.createFailure(callId, failure));
    }
}
