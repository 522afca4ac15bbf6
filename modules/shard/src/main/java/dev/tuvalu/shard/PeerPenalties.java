package dev.tuvalu.shard;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Remembers for a fixed time which peers have failed. Thread-safe. */
public final class PeerPenalties {
    private final LongSupplier clockNanos;
    private final long durationNanos;
    private final Map<String, Long> endNanos = new ConcurrentHashMap<>();

    public PeerPenalties(LongSupplier clockNanos, Duration duration) {
        this.clockNanos = clockNanos;
        this.durationNanos = duration.toNanos();
    }

    public void penalizePeer(String peer) {
        endNanos.put(peer, clockNanos.getAsLong() + durationNanos);
    }

    public void clearPenalty(String peer) {
        endNanos.remove(peer);
    }

    public boolean isPenalized(String peer) {
        return getRemainingNanos(peer) > 0;
    }

    /** Returns the first peer without a penalty, or else the one whose penalty ends first; null for an empty list. */
    public @Nullable String selectPeer(List<String> peers) {
        String selected = null;
        long shortestNanos = Long.MAX_VALUE;
        for (int index = 0; index < peers.size() && shortestNanos > 0; index++) {
            long remainingNanos = getRemainingNanos(peers.get(index));
            if (remainingNanos < shortestNanos) {
                shortestNanos = remainingNanos;
                selected = peers.get(index);
            }
        }
        return selected;
    }

    private long getRemainingNanos(String peer) {
        Long end = endNanos.get(peer);
        return end == null ? 0 : Math.max(0, end - clockNanos.getAsLong());
    }
}
