package dev.tuvalu.core.cluster;

import com.google.common.collect.ImmutableSet;
import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Finds the {@link SlowPeers} among equal servers, from the delays that one caller measures. Not thread-safe.
 *
 * <ul>
 *   <li>A peer's delay is the median, over the last 1.5 s, of its mean delay per 150 ms. A single stall therefore does
 *       not count, and lasting slowness counts after about 1 s.
 *   <li>A peer is an outlier if its delay exceeds both three times the median of the others, and that median plus
 *       {@code minExcessDelay}. The others count with their upper quartiles, so none is an outlier when all become
 *       slow together. Slow peers have no work, so they count only if there is no other, with twice the limit.
 * </ul>
 */
public final class PeerHealth<K> {
    private static final long BUCKET_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
    private static final int BUCKET_COUNT = 10;
    private static final int MIN_BUCKET_COUNT = 3;
    private static final int MIN_DELAY_RATIO = 3;
    private static final int IDLE_PEER_LIMIT_FACTOR = 2;

    private record Delay<K>(K peer, double medianNanos, double upperQuartileNanos) {}

    private final double minExcessNanos;
    private final Map<K, TreeMap<Long, LongSummaryStatistics>> bucketsByPeer = new HashMap<>();
    private final SlowPeers<K> probations = new SlowPeers<>();
    private Set<K> slowPeers = Set.of();

    public PeerHealth(Duration minExcessDelay) {
        this.minExcessNanos = (double) minExcessDelay.toNanos();
    }

    /** Records one delay, or the age of an operation that is still pending. */
    public void recordDelay(K peer, long delayNanos, long nowNanos) {
        getRecentBuckets(peer, nowNanos)
                .computeIfAbsent(Math.floorDiv(nowNanos, BUCKET_NANOS), _ -> new LongSummaryStatistics())
                .accept(delayNanos);
    }

    /** Evaluates the current {@code group}, and returns its slow peers. Call it a few times per second. */
    public Set<K> updateSlowPeers(List<K> group, long nowNanos) {
        bucketsByPeer.keySet().retainAll(group);
        List<Delay<K>> delays =
                group.stream().flatMap(peer -> computeDelay(peer, nowNanos)).toList();
        List<K> outliers = delays.stream()
                .filter(delay -> isOutlier(delay, delays))
                .sorted(Comparator.comparingDouble(delay -> -delay.medianNanos()))
                .map(Delay::peer)
                .toList();
        slowPeers = probations.updatePeers(ImmutableSet.copyOf(group), outliers, Set.of(), nowNanos);
        return slowPeers;
    }

    private Map<Long, LongSummaryStatistics> getRecentBuckets(K peer, long nowNanos) {
        var buckets = bucketsByPeer.computeIfAbsent(peer, _ -> new TreeMap<>());
        buckets.headMap(Math.floorDiv(nowNanos, BUCKET_NANOS) - BUCKET_COUNT + 1)
                .clear();
        return buckets;
    }

    private Stream<Delay<K>> computeDelay(K peer, long nowNanos) {
        double[] means = getRecentBuckets(peer, nowNanos).values().stream()
                .mapToDouble(LongSummaryStatistics::getAverage)
                .sorted()
                .toArray();
        return means.length < MIN_BUCKET_COUNT
                ? Stream.empty()
                : Stream.of(new Delay<>(peer, means[(means.length - 1) / 2], means[3 * means.length / 4]));
    }

    private boolean isOutlier(Delay<K> delay, List<Delay<K>> delays) {
        List<Delay<K>> others =
                delays.stream().filter(other -> !other.equals(delay)).toList();
        List<Delay<K>> working = others.stream()
                .filter(other -> !slowPeers.contains(other.peer()))
                .toList();
        if (others.isEmpty()) {
            return false;
        }
        double medianNanos = Quantiles.median()
                .compute((working.isEmpty() ? others : working)
                        .stream().map(Delay::upperQuartileNanos).toList());
        return delay.medianNanos()
                > (working.isEmpty() ? IDLE_PEER_LIMIT_FACTOR : 1)
                        * Math.max(MIN_DELAY_RATIO * medianNanos, medianNanos + minExcessNanos);
    }
}
