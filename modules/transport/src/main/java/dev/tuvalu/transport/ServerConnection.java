package dev.tuvalu.transport;

import com.google.protobuf.MessageLite;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import io.netty.channel.Channel;
import java.util.concurrent.CompletableFuture;

/** The serving end of a connection. */
@SuppressWarnings("FutureReturnValueIgnored") // The dependent stages only enqueue tasks.
final class ServerConnection extends Connection {

    private final MethodRegistry methods;

    ServerConnection(Channel channel, TrafficCounters counters, MethodRegistry methods) {
        super(channel.eventLoop(), counters);
        channel.closeFuture().addListener(_ -> markClosed("the connection was closed"));
        this.methods = methods;
    }

    @Override
    void handleFrame(Frame.Received frame) {
        if (methods.acceptRemoteStream(this, frame)) {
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
