package dev.tuvalu.frontend.grpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tuvalu.api.Limits;

/**
 * The calls of one gRPC connection whose headers have arrived and whose message has not. Flow control holds back
 * messages but not headers, so this is the queue in the client, whether the I/O thread or the link is the bottleneck.
 * Its limit is what the connection delivers within the queueing time of its calls. Not thread-safe.
 */
final class ConnectionBacklog {
    /** How many times a call counts, and how long it may queue. */
    enum CallKind {
        SCORE(1, 50),
        SCORE_BATCH(Limits.SCORE_BATCH_WEIGHT, 50),
        OTHER(1, 500);

        private final int weight;
        private final long queueNanos;

        CallKind(int weight, long queueMillis) {
            this.weight = weight;
            this.queueNanos = MILLISECONDS.toNanos(queueMillis);
        }
    }

    /** About 25 ms of single 200-candidate requests. */
    static final int MAX_SIZE = 128;

    static final int MIN_SIZE = 16;
    static final long WINDOW_NANOS = MILLISECONDS.toNanos(500);

    private int size;
    private long windowStartNanos;
    /** The sum of weight times queueing time over the window's messages. Divided by the window's length, it is the limit. */
    private long deliveredNanos;

    private long previousLimit;

    ConnectionBacklog(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    int getSize() {
        return size;
    }

    void addCall(CallKind kind) {
        size += kind.weight;
    }

    void removeCall(CallKind kind, boolean hasMessage) {
        size -= kind.weight;
        deliveredNanos += hasMessage ? kind.weight * kind.queueNanos : 0;
    }

    boolean isFull(long nowNanos) {
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            previousLimit = deliveredNanos / (nowNanos - windowStartNanos);
            deliveredNanos = 0;
            windowStartNanos = nowNanos;
        }
        return size >= Math.clamp(Math.max(deliveredNanos / WINDOW_NANOS, previousLimit), MIN_SIZE, MAX_SIZE);
    }
}
