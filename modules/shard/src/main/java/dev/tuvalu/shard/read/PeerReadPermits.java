package dev.tuvalu.shard.read;

import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.ModelShape;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Limits a node's public reads that wait for its peers, by their number and by the dense networks that they fetch. Thread-safe. */
final class PeerReadPermits {
    /** Beyond this, a read would only wait for the loop, and the waiting reads would exhaust the heap. */
    private static final int MAX_PEER_READS_PER_LOOP = 256;

    /** Reads that may wait for a token are open for longer without using the loop. */
    static final int MAX_WAITING_PEER_READS = 1024;

    /** A read holds the network's parameters encoded and decoded. */
    private static final int BYTES_PER_PARAMETER = 2 * Float.BYTES;

    private static final int HEAP_PER_NETWORKS = 32;
    private static final int HEAP_PER_WAITING_NETWORKS = 16;

    /** More would not arrive within the peer's timeout. */
    private static final long MAX_NETWORK_BYTES = 64 << 20;

    /** The permits of one kind of read. Both are the same semaphore unless the networks' size sets a lower limit. */
    private record Permits(Semaphore withoutNetwork, Semaphore withNetwork) {
        static Permits createPermits(int maxReadCount, long maxNetworkCount) {
            var permits = new Semaphore(maxReadCount);
            int networkCount = Math.clamp(maxNetworkCount, 1, maxReadCount);
            return new Permits(permits, networkCount == maxReadCount ? permits : new Semaphore(networkCount));
        }

        @Nullable
        Semaphore tryAcquirePermit(boolean needsNetwork) {
            Semaphore source = needsNetwork ? withNetwork : withoutNetwork;
            return source.tryAcquire() ? source : null;
        }
    }

    private final int denseShard;
    private final Permits immediatePermits;
    private final Permits waitingPermits;

    PeerReadPermits(NodeContext context, int loopCount) {
        long heapBytes = Runtime.getRuntime().maxMemory();
        var shape = new ModelShape(context.schema(), ModelSettings.fromConfig(context.config()));
        long networkBytes = (long) shape.getParameterCount() * BYTES_PER_PARAMETER;
        denseShard = context.schema().getDenseShard();
        immediatePermits = Permits.createPermits(
                MAX_PEER_READS_PER_LOOP * loopCount,
                Math.min(MAX_NETWORK_BYTES, heapBytes / HEAP_PER_NETWORKS) / networkBytes);
        waitingPermits =
                Permits.createPermits(MAX_WAITING_PEER_READS, heapBytes / HEAP_PER_WAITING_NETWORKS / networkBytes);
    }

    /** Returns the source of the permit, or null. Without a permit for a waiting read, it ends the read's wait. */
    @Nullable
    Semaphore acquirePermit(RowRead read) {
        boolean needsNetwork = read.getPendingShards().get(denseShard);
        if (read.getOptions().maxWait().isPositive()) {
            Semaphore source = waitingPermits.tryAcquirePermit(needsNetwork);
            if (source != null) {
                return source;
            }
            read.endTokenWait();
        }
        return immediatePermits.tryAcquirePermit(needsNetwork);
    }
}
