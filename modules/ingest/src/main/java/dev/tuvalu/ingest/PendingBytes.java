package dev.tuvalu.ingest;

import dev.tuvalu.ingest.proto.AppendBatchRequest;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory of the batches that a node has accepted and not yet acknowledged or refused. Thread-safe. */
final class PendingBytes {
    /** Accounts for the futures, timers and request objects of a batch, so that tiny batches are bounded too. */
    private static final int OVERHEAD_BYTES = 1024;

    private final long limitBytes;
    private final AtomicLong reservedBytes = new AtomicLong();

    PendingBytes(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Admits the batch unless the limit has been reached, so a batch larger than the limit is not refused forever. */
    boolean tryReserve(AppendBatchRequest request) {
        long sizeBytes = computeSizeBytes(request);
        return reservedBytes.getAndUpdate(bytes -> bytes < limitBytes ? bytes + sizeBytes : bytes) < limitBytes;
    }

    boolean isEmpty() {
        return reservedBytes.get() == 0;
    }

    void release(AppendBatchRequest request) {
        reservedBytes.addAndGet(-computeSizeBytes(request));
    }

    private static long computeSizeBytes(AppendBatchRequest request) {
        return (long) request.getSerializedSize() + OVERHEAD_BYTES;
    }
}
