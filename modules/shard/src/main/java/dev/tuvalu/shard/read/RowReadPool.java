package dev.tuvalu.shard.read;

import dev.tuvalu.core.data.Schema;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Reuses the buffers of finished reads, most recently used first so that they are still cached. Thread-safe. */
public final class RowReadPool {
    private static final int MAX_IDLE_READS = 64;

    /** A larger buffer would be held by the pool, or by a small request, outside every budget. */
    private static final int MAX_IDLE_WEIGHTS = 256 << 10;

    private static final int MAX_IDLE_ROW_INDEXES = 32 << 10;

    private final Schema schema;

    /** A read that finishes on the thread that began it stays in that core's cache. */
    @SuppressWarnings("ThreadLocalUsage") // The buffers depend on this node's schema.
    private final ThreadLocal<@Nullable RowRead[]> threadReads = ThreadLocal.withInitial(() -> new RowRead[1]);

    private final Deque<RowRead> idleReads = new ConcurrentLinkedDeque<>();
    private final AtomicInteger idleCount = new AtomicInteger();

    public RowReadPool(Schema schema) {
        this.schema = schema;
    }

    /** Returns a read without keys. */
    public RowRead acquireRead() {
        @Nullable RowRead[] threadRead = threadReads.get();
        RowRead read = threadRead[0];
        threadRead[0] = null;
        if (read == null) {
            read = idleReads.pollFirst();
            if (read == null) {
                return new RowRead(schema);
            }
            idleCount.decrementAndGet();
        }
        read.getKeys().clear();
        return read;
    }

    public void releaseRead(RowRead read) {
        if (read.getRows().getWeights().length > MAX_IDLE_WEIGHTS
                || read.getRowIndexes().getSize() > MAX_IDLE_ROW_INDEXES) {
            return;
        }
        @Nullable RowRead[] threadRead = threadReads.get();
        if (threadRead[0] == null) {
            threadRead[0] = read;
        } else if (idleCount.get() < MAX_IDLE_READS) {
            idleCount.incrementAndGet();
            idleReads.addFirst(read);
        }
    }
}
