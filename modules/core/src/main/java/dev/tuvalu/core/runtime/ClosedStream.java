package dev.tuvalu.core.runtime;

/** A stream that could not be opened, and the listener of one that was refused. */
public final class ClosedStream<M> implements MessageStream<M>, StreamListener<M> {
    /** Notifies {@code listener} that its stream cannot be opened. */
    public static <M> MessageStream<M> failOpening(StreamListener<?> listener, String reason) {
        listener.handleClose(reason);
        return new ClosedStream<>();
    }

    /** Closes a stream that a peer has opened. */
    public static <M> StreamListener<M> refuseStream(MessageStream<?> stream, String reason) {
        stream.close(reason);
        return new ClosedStream<>();
    }

    @Override
    public void send(M message) {}

    @Override
    public void close(String reason) {}

    @Override
    public void handleMessage(M message) {}

    @Override
    public void handleClose(String reason) {}
}
