package dev.tuvalu.frontend.grpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The calls of one gRPC connection whose headers have arrived and whose message has not. Flow control holds back
 * messages but not headers, so this is the queue in the client, whether the I/O thread or the link is the bottleneck.
 * Its limit is what the connection delivers in half a second. Not thread-safe.
 */
final class ConnectionBacklog {
    /** About 8 ms of 200-candidate requests. */
    static final int MAX_SIZE = 128;

    static final int MIN_SIZE = 16;
    static final long WINDOW_NANOS = MILLISECONDS.toNanos(500);

    private int size;
    private long windowStartNanos;
    private int messageCount;
    private int previousMessageCount;

    ConnectionBacklog(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    int getSize() {
        return size;
    }

    /** Adds a call that counts {@code weight} times. */
    void addCall(int weight) {
        size += weight;
    }

    void removeCall(int weight, boolean hasMessage) {
        size -= weight;
        messageCount += hasMessage ? weight : 0;
    }

    boolean isFull(long nowNanos) {
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            previousMessageCount = (int) (messageCount * WINDOW_NANOS / (nowNanos - windowStartNanos));
            messageCount = 0;
            windowStartNanos = nowNanos;
        }
        return size >= Math.clamp(Math.max(messageCount, previousMessageCount), MIN_SIZE, MAX_SIZE);
    }
}
