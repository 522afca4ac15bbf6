package dev.tuvalu.core.cluster;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Decides for how long the outliers of a group of equal peers count as slow. Not thread-safe.
 *
 * <ul>
 *   <li>A peer is slow until it has not been an outlier for a probation period. A peer without work may show no symptom,
 *       so the period doubles each time, and an intermittently slow peer stays out.
 *   <li>At most a third of the peers, but one of two, are slow. At that limit an outlier replaces a peer that has been
 *       healthy for a fifth of its probation.
 *   <li>An unresponsive peer is slow whatever the limit. It may have had a single stall, so its first probation is short.
 *   <li>The peers of a group are never all slow.
 * </ul>
 */
public final class SlowPeers<K> {
    private static final long MIN_PROBATION_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long MIN_UNRESPONSIVE_PROBATION_NANOS = MIN_PROBATION_NANOS / 8;
    private static final long MAX_PROBATION_NANOS = 32 * MIN_PROBATION_NANOS;

    /** A peer that stays healthy for this many of its probation periods starts at the shortest one again. */
    private static final int PROBATIONS_UNTIL_RESET = 10;

    private static final int PROBATION_PER_REPLACEMENT_DELAY = 5;

    private static final class Probation {
        long startNanos;
        long durationNanos;
        boolean active;
    }

    private final Map<K, Probation> probations = new LinkedHashMap<>();

    /** Returns the slow peers of {@code group}. The {@code outliers} start with the worst, and include the {@code unresponsive} peers. */
    public Set<K> updatePeers(Set<K> group, Collection<K> outliers, Set<K> unresponsive, long nowNanos) {
        probations
                .values()
                .removeIf(probation ->
                        nowNanos - probation.startNanos > PROBATIONS_UNTIL_RESET * probation.durationNanos);
        probations
                .values()
                .forEach(probation -> probation.active &= nowNanos - probation.startNanos < probation.durationNanos);
        Map<K, Probation> slow =
                Maps.filterEntries(probations, entry -> entry.getValue().active && group.contains(entry.getKey()));
        outliers.stream()
                .filter(peer -> slow.containsKey(peer) || unresponsive.contains(peer))
                .forEach(peer -> startProbation(peer, unresponsive.contains(peer), nowNanos));
        int maxSlowCount = Math.max(group.size() / 3, Math.min(1, group.size() - 1));
        List<Probation> recovered = slow.values().stream()
                .filter(probation -> probation.startNanos != nowNanos)
                .sorted(Comparator.comparingDouble(
                        probation -> (double) (probation.startNanos - nowNanos) / (double) probation.durationNanos))
                .toList();
        long replaceableCount = recovered.stream()
                .filter(probation ->
                        nowNanos - probation.startNanos > probation.durationNanos / PROBATION_PER_REPLACEMENT_DELAY)
                .count();
        for (K peer : outliers) {
            if (!slow.containsKey(peer) && slow.size() < maxSlowCount + replaceableCount) {
                startProbation(peer, false, nowNanos);
            }
        }
        recovered.stream()
                .limit(Math.max(0, slow.size() - maxSlowCount))
                .forEach(probation -> probation.active = false);
        Set<K> avoided = slow.size() < group.size() ? slow.keySet() : unresponsive;
        return avoided.size() < group.size() ? ImmutableSet.copyOf(avoided) : ImmutableSet.of();
    }

    /** Ends the peer's probation, and makes its next one the shortest. */
    public void resetPeer(K peer) {
        probations.remove(peer);
    }

    private void startProbation(K peer, boolean isUnresponsive, long nowNanos) {
        Probation probation = probations.computeIfAbsent(peer, _ -> new Probation());
        probation.durationNanos = Math.clamp(
                (probation.active ? 1 : 2) * probation.durationNanos,
                isUnresponsive ? MIN_UNRESPONSIVE_PROBATION_NANOS : MIN_PROBATION_NANOS,
                MAX_PROBATION_NANOS);
        probation.startNanos = nowNanos;
        probation.active = true;
    }
}
