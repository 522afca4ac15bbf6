package dev.tuvalu.frontend.admission;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Bounds the memory of request bodies that are partly received. It is separate from the budget of running requests, so
 * that unfinished bodies cannot displace complete ones. When it is full, bodies on stalled connections are evicted, and
 * otherwise the one that needs more is refused. Thread-safe.
 */
public final class UploadPool {
    /** One partly received body. */
    public interface Upload {
        boolean isStalled(long nowNanos);

        /** Refuses the request, whose bytes the pool has already released. Runs on any thread, and must not block. */
        void evictUpload();
    }

    private final long limitBytes;
    private final Map<Upload, Long> sizes = new LinkedHashMap<>();
    private volatile long usedBytes;

    UploadPool(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    public boolean isHalfFull() {
        return usedBytes > limitBytes / 2;
    }

    /** Sets the size of an upload, or throws {@code OVERLOADED}. An otherwise empty pool admits any size. */
    public synchronized void resizeUpload(Upload upload, long sizeBytes) {
        releaseUpload(upload);
        long maxOtherBytes = Math.max(0, Reservation.computeLimit(limitBytes, sizeBytes) - sizeBytes);
        long nowNanos = System.nanoTime();
        for (var entries = sizes.entrySet().iterator(); usedBytes > maxOtherBytes && entries.hasNext(); ) {
            Map.Entry<Upload, Long> entry = entries.next();
            if (entry.getKey().isStalled(nowNanos)) {
                entry.getKey().evictUpload();
                addUsedBytes(-entry.getValue());
                entries.remove();
            }
        }
        if (usedBytes > maxOtherBytes) {
            throw new TuvaluException(
                    ErrorCode.OVERLOADED,
                    "%d bytes of request bodies are being received, and %d more would exceed frontend.max_in_flight_size (%d); retry after a delay"
                            .formatted(usedBytes, sizeBytes, limitBytes));
        }
        sizes.put(upload, sizeBytes);
        addUsedBytes(sizeBytes);
    }

    public synchronized void releaseUpload(Upload upload) {
        addUsedBytes(-Objects.requireNonNullElse(sizes.remove(upload), 0L));
    }

    private synchronized void addUsedBytes(long byteCount) {
        usedBytes += byteCount;
    }
}
