package dev.tuvalu.core.runtime;

/**
 * One end of a two-way stream between nodes. Messages arrive in the order in which they were sent, without gaps, until
 * the stream closes. The transport does not wait for the receiver, so each protocol bounds its unacknowledged bytes
 * with credits. Thread-safe; both methods do nothing once the stream is closed.
 */
public interface MessageStream<M> {
    void send(M message);

    /** Closes the stream after the messages that were sent. Only the other end's listener is notified. */
    void close(String reason);
}
