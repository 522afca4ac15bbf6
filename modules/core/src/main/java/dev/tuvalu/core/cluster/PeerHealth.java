package dev.tuvalu.core.cluster;

import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Finds the slow members of a group of equal peers, from the delays that they cause. Not thread-safe.
 *
 * <ul>
 *   <li>A peer's delay is the median, over the last 1.5 s, of its mean delay per 150 ms. A single stall therefore does
 *       not count, and lasting slowness counts after about 1 s.
 *   <li>A peer is an outlier if its delay exceeds both three times the median of the others, and that median plus
 *       {@code minExcessDelay}. The others count with their upper quartiles, so none is an outlier when all become
 *       slow together. Quarantined peers have no work, so they count only if there is no other, with twice the limit.
 *   <li>An outlier is quarantined until it has not been one for a probation period. A peer without work may show no
 *       symptom, so the period doubles with each quarantine, and an intermittently slow peer stays out.
 *   <li>At most a third of the peers, but one of two, are quarantined. At that limit an outlier replaces a peer that
 *       has been healthy for a fifth of its probation.
 * </ul>
 */
public final class PeerHealth<K> {
    private static final long BUCKET_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
    private static final int BUCKET_COUNT = 10;
    private static final int MIN_BUCKET_COUNT = 3;
    private static final int MIN_DELAY_RATIO = 3;
    private static final long MIN_PROBATION_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long MAX_PROBATION_NANOS = TimeUnit.MINUTES.toNanos(8);

    /** A peer that stays healthy for this many of its probation periods starts at the shortest one again. */
    private static final int PROBATIONS_UNTIL_RESET = 10;

    private static final int PROBATION_PER_REPLACEMENT_DELAY = 5;
    private static final int IDLE_PEER_LIMIT_FACTOR = 2;
    private static final long UNKNOWN = -1;

    private static final class Bucket {
        long sumNanos;
        int sampleCount;
    }

    private static final class Peer {
        final TreeMap<Long, Bucket> buckets = new TreeMap<>();
        long delayNanos = UNKNOWN;
        long upperQuartileNanos = UNKNOWN;
        long outlierAtNanos;
        long probationNanos;
        boolean failed;
        boolean outlier;
        boolean quarantined;
    }

    private final long minExcessNanos;
    private final Map<K, Peer> peers = new LinkedHashMap<>();

    public PeerHealth(Duration minExcessDelay) {
        this.minExcessNanos = minExcessDelay.toNanos();
    }

    /** Records one delay, or the age of an operation that is still pending. */
    public void recordDelay(K peer, long delayNanos, long nowNanos) {
        Bucket bucket = getPeer(peer).buckets.computeIfAbsent(Math.floorDiv(nowNanos, BUCKET_NANOS), _ -> new Bucket());
        bucket.sumNanos += delayNanos;
        bucket.sampleCount++;
    }

    /** Makes the peer an outlier in the next update, whatever its delay. */
    public void recordFailure(K peer) {
        getPeer(peer).failed = true;
    }

    /** Returns the peer's delay as of the latest update, or zero if it had too few samples. */
    public Duration getDelay(K peer) {
        Peer state = peers.get(peer);
        return Duration.ofNanos(state == null ? 0 : Math.max(0, state.delayNanos));
    }

    /** Returns whether the peer was an outlier in the latest update, and not merely on probation. */
    public boolean isOutlier(K peer) {
        Peer state = peers.get(peer);
        return state != null && state.outlier;
    }

    /** Evaluates the current {@code group}, and returns its quarantined peers. Call it a few times per second. */
    public Set<K> updateQuarantines(List<K> group, long nowNanos) {
        peers.values().forEach(peer -> updatePeer(peer, nowNanos));
        List<Peer> members = group.stream().map(this::getPeer).toList();
        markOutliers(members, nowNanos);
        members.stream()
                .filter(peer -> peer.outlier && !peer.quarantined)
                .sorted(Comparator.comparingLong((Peer peer) -> peer.delayNanos).reversed())
                .forEach(peer -> quarantinePeer(peer, members, nowNanos));
        var quarantined = new LinkedHashSet<>(group);
        quarantined.removeIf(peer -> !getPeer(peer).quarantined);
        peers.values().removeIf(peer -> peer.buckets.isEmpty() && peer.probationNanos == 0);
        return quarantined;
    }

    private Peer getPeer(K peer) {
        return peers.computeIfAbsent(peer, _ -> new Peer());
    }

    private static void updatePeer(Peer peer, long nowNanos) {
        peer.buckets
                .headMap(Math.floorDiv(nowNanos, BUCKET_NANOS) - BUCKET_COUNT + 1)
                .clear();
        long[] means = peer.buckets.values().stream()
                .mapToLong(bucket -> bucket.sumNanos / bucket.sampleCount)
                .sorted()
                .toArray();
        peer.delayNanos = means.length < MIN_BUCKET_COUNT ? UNKNOWN : means[(means.length - 1) / 2];
        peer.upperQuartileNanos = means.length < MIN_BUCKET_COUNT ? UNKNOWN : means[3 * means.length / 4];
        long healthyNanos = nowNanos - peer.outlierAtNanos;
        peer.quarantined &= healthyNanos < peer.probationNanos;
        if (healthyNanos > PROBATIONS_UNTIL_RESET * peer.probationNanos) {
            peer.probationNanos = 0;
        }
    }

    private void markOutliers(List<Peer> members, long nowNanos) {
        long[] delays = listUpperQuartiles(members.stream().filter(peer -> !peer.quarantined));
        // Only a peer in the upper half can be an outlier, and for each of those the others have the same median.
        double activeLimitNanos = delays.length > 1
                ? computeLimitNanos(Arrays.copyOf(delays, delays.length - 1))
                : IDLE_PEER_LIMIT_FACTOR
                        * computeLimitNanos(listUpperQuartiles(members.stream().filter(peer -> peer.quarantined)));
        double quarantinedLimitNanos = computeLimitNanos(delays);
        for (Peer peer : members) {
            double limitNanos = peer.quarantined ? quarantinedLimitNanos : activeLimitNanos;
            peer.outlier = peer.failed || (double) peer.delayNanos > limitNanos;
            peer.failed = false;
            if (peer.outlier && peer.quarantined) {
                peer.outlierAtNanos = nowNanos;
            }
        }
    }

    private static long[] listUpperQuartiles(Stream<Peer> peers) {
        return peers.mapToLong(peer -> peer.upperQuartileNanos)
                .filter(delay -> delay != UNKNOWN)
                .sorted()
                .toArray();
    }

    private double computeLimitNanos(long[] otherDelays) {
        double medianNanos = otherDelays.length == 0
                ? Double.POSITIVE_INFINITY
                : Quantiles.median().compute(otherDelays);
        return Math.max(MIN_DELAY_RATIO * medianNanos, medianNanos + minExcessNanos);
    }

    private static void quarantinePeer(Peer peer, List<Peer> members, long nowNanos) {
        List<Peer> quarantined =
                members.stream().filter(member -> member.quarantined).toList();
        if (quarantined.size() >= Math.max(members.size() / 3, Math.min(1, members.size() - 1))) {
            Peer replaced = quarantined.stream()
                    .max(Comparator.comparingLong(member -> nowNanos - member.outlierAtNanos))
                    .filter(member ->
                            nowNanos - member.outlierAtNanos > member.probationNanos / PROBATION_PER_REPLACEMENT_DELAY)
                    .orElse(null);
            if (replaced == null) {
                return;
            }
            replaced.quarantined = false;
        }
        peer.quarantined = true;
        peer.outlierAtNanos = nowNanos;
        peer.probationNanos = Math.clamp(2 * peer.probationNanos, MIN_PROBATION_NANOS, MAX_PROBATION_NANOS);
    }
}
