package dev.tuvalu.transport;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.StringValue;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.ClosedStream;
import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.core.runtime.StreamListener;
import java.util.concurrent.RejectedExecutionException;

/** One end of a stream over a connection. Apart from {@link MessageStream}'s methods, confined to that one's loop. */
final class RemoteStream<S extends MessageLite, R> implements MessageStream<S> {
    private final Connection connection;
    private final Parser<R> parser;
    private StreamListener<R> listener = new ClosedStream<>();
    private long streamId;
    private boolean open;

    RemoteStream(Connection connection, Parser<R> parser) {
        this.connection = connection;
        this.parser = parser;
    }

    void start(long id, StreamListener<R> newListener) {
        streamId = id;
        listener = newListener;
        open = true;
        connection.streams.put(id, this);
    }

    @Override
    public void send(S message) {
        runIfOpen(() -> sendFrame(Frame.STREAM_MESSAGE_LABEL, message));
    }

    @Override
    public void close(String reason) {
        runIfOpen(() -> sendClose(reason));
    }

    /** A message that does not fit into the send queue closes the stream, which must not have gaps. */
    void sendFrame(String label, S message) {
        try {
            connection.sendMessage(new Frame(streamId, label, message), ErrorCode.OVERLOADED);
        } catch (TuvaluException rejection) {
            abortStream(rejection);
        }
    }

    void handleFrame(Frame.Received frame) {
        try {
            if (frame.label().equals(Frame.STREAM_MESSAGE_LABEL)) {
                listener.handleMessage(frame.parseMessage(parser));
            } else {
                handleClose(frame.parseMessage(StringValue.parser()).getValue());
            }
        } catch (TuvaluException error) {
            abortStream(error);
        }
    }

    void handleClose(String reason) {
        removeStream();
        listener.handleClose(reason);
    }

    private void abortStream(TuvaluException cause) {
        String reason = String.valueOf(cause.getMessage());
        sendClose(reason);
        listener.handleClose(reason);
    }

    private void sendClose(String reason) {
        removeStream();
        connection.sendOrClose(new Frame(streamId, Frame.STREAM_CLOSE_LABEL, StringValue.of(reason)));
    }

    private void removeStream() {
        open = false;
        connection.streams.remove(streamId);
    }

    private void runIfOpen(Runnable task) {
        try {
            connection.loop.execute(() -> {
                if (open) {
                    task.run();
                }
            });
        } catch (RejectedExecutionException _) {
            // The transport is closed.
        }
    }
}
