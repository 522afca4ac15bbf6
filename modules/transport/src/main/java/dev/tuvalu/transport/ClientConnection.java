package dev.tuvalu.transport;

import com.google.protobuf.MessageLite;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.StreamListener;
import io.netty.channel.EventLoop;
import io.netty.util.collection.LongObjectHashMap;
import java.util.List;

/** The calling end of a connection. It is never reopened: once it is closed, a new one replaces it. */
final class ClientConnection extends Connection {
    private final LongObjectHashMap<PendingCall<?>> pendingCalls = new LongObjectHashMap<>();
    private long nextCallId;
    private boolean closed;

    ClientConnection(EventLoop loop, TrafficCounters counters) {
        super(loop, counters);
    }

    boolean isClosed() {
        return closed;
    }

    void startCall(PendingCall<?> call, MessageLite request) {
        long callId = nextCallId++;
        try {
            sendMessage(new Frame(callId, call.getMethod().name(), request), ErrorCode.OVERLOADED);
        } catch (TuvaluException rejection) {
            call.failCall(rejection);
            return;
        }
        pendingCalls.put(callId, call);
        call.startTimer(loop, () -> pendingCalls.remove(callId));
    }

    <Q extends MessageLite, R> void startStream(
            RemoteStream<Q, R> stream, String methodName, Q firstMessage, StreamListener<R> listener) {
        if (closed) {
            listener.handleClose("the connection was closed");
        } else {
            stream.start(nextCallId++, listener);
            stream.sendFrame(methodName, firstMessage);
        }
    }

    /** Also fails every pending call, without waiting for its timeout. */
    @Override
    void markClosed(String reason) {
        super.markClosed(reason);
        closed = true;
        List<PendingCall<?>> calls = List.copyOf(pendingCalls.values());
        pendingCalls.clear();
        calls.forEach(call -> call.failAsUnavailable(reason));
    }

    @Override
    void handleFrame(Frame.Received frame) {
        PendingCall<?> call = pendingCalls.remove(frame.callId());
        if (call != null) {
            call.completeFromFrame(frame);
        }
    }

    @Override
    boolean isAwaited(Frame frame) {
        return pendingCalls.containsKey(frame.callId())
                || streams.containsKey(frame.callId())
                || frame.label().equals(Frame.STREAM_MESSAGE_LABEL)
                || frame.label().equals(Frame.STREAM_CLOSE_LABEL);
    }
}
