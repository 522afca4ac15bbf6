package dev.tuvalu.table.dormant;

import java.time.Duration;

/**
 * Limits the page reads that wait for one disk to those that it completes within {@link #TARGET_LATENCY}, whatever its speed and its
 * other work. A batch that was late behind others lowers the limit in proportion, and timely ones raise it. Thread-safe.
 */
final class ReadAdmission {
    /** Leaves the rest of a request's 50 ms to the variance, and to one refusal and its retry. */
    private static final Duration TARGET_LATENCY = Duration.ofMillis(10);

    /** Absorbs the bursts of a disk that is slow but not overloaded. It is 43 ms of work at 3,000 reads per second. */
    private static final int MIN_LIMIT = 128;

    /** About 10 ms of work for a solid-state disk. Only a disk that is in use earns a higher limit. */
    private static final int INITIAL_LIMIT = 512;

    private static final int MAX_LIMIT = 8192;

    /** A larger batch is no scoring request. It shares the threads with later batches, so it delays them only in part. */
    private static final int MAX_SMALL_BATCH_READS = 512;

    private static final int LARGE_BATCHES_PER_LIMIT = 4;

    /** Exceeds what the workers of one shard have in flight, so only the repetitions of their timed-out pulls reach it. */
    private static final int MAX_LARGE_BATCHES = 32;

    private static final double GROWTH_PER_READ = 1.0 / 16;

    /** One batch in the queue. {@code queuedCount} includes it. */
    record Ticket(int readCount, int queuedCount, long startNanos) {}

    private double limit = INITIAL_LIMIT;
    private int queuedCount;
    private int largeBatchCount;
    private volatile boolean isFull;

    boolean isFull() {
        return isFull;
    }

    /** Returns whether the queue has reached the bound for reads without a latency target. */
    synchronized boolean isExhausted() {
        return queuedCount >= MAX_LIMIT || largeBatchCount >= MAX_LARGE_BATCHES;
    }

    synchronized boolean isIdle() {
        return queuedCount + largeBatchCount == 0;
    }

    synchronized Ticket addBatch(int readCount, long nowNanos) {
        countBatch(readCount, 1);
        return new Ticket(readCount, queuedCount, nowNanos);
    }

    synchronized void finishBatch(Ticket ticket, long nowNanos) {
        if (ticket.readCount() <= MAX_SMALL_BATCH_READS) {
            adaptLimit(ticket, nowNanos - ticket.startNanos());
        }
        countBatch(ticket.readCount(), -1);
    }

    private void adaptLimit(Ticket ticket, long latencyNanos) {
        if (latencyNanos <= TARGET_LATENCY.toNanos()) {
            double maxLimit = Math.clamp(2L * ticket.queuedCount(), INITIAL_LIMIT, MAX_LIMIT);
            limit = Math.max(limit, Math.min(maxLimit, limit + ticket.readCount() * GROWTH_PER_READ));
        } else if (ticket.queuedCount() >= MIN_LIMIT) {
            limit = Math.clamp(
                    (double) ticket.queuedCount() * TARGET_LATENCY.toNanos() / latencyNanos, MIN_LIMIT, limit);
        }
    }

    private void countBatch(int readCount, int change) {
        if (readCount <= MAX_SMALL_BATCH_READS) {
            queuedCount += change * readCount;
        } else {
            largeBatchCount += change;
        }
        isFull = queuedCount / limit + (double) largeBatchCount / LARGE_BATCHES_PER_LIMIT >= 1;
    }
}
