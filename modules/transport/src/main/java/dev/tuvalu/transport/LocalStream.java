package dev.tuvalu.transport;

import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.core.runtime.StreamListener;
import dev.tuvalu.core.runtime.Transport;
import java.util.concurrent.atomic.AtomicBoolean;

/** One direction of a stream from a node to itself, which passes each message by reference. */
final class LocalStream<M> implements MessageStream<M> {
    private final StreamListener<M> receiver;
    private final AtomicBoolean closed;

    private LocalStream(StreamListener<M> receiver, AtomicBoolean closed) {
        this.receiver = receiver;
        this.closed = closed;
    }

    static <Q, R> MessageStream<Q> openStream(
            Transport.StreamAcceptor<Q, R> acceptor, Q firstMessage, StreamListener<R> listener) {
        var closed = new AtomicBoolean();
        return new LocalStream<>(acceptor.acceptStream(firstMessage, new LocalStream<>(listener, closed)), closed);
    }

    @Override
    public void send(M message) {
        if (!closed.get()) {
            receiver.handleMessage(message);
        }
    }

    @Override
    public void close(String reason) {
        if (!closed.getAndSet(true)) {
            receiver.handleClose(reason);
        }
    }
}
