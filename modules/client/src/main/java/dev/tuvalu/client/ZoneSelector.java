package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects the replica of a read's next attempt with regard to zones. Thread-safe.
 *
 * @param ownZone the zone that is preferred; empty for none
 */
record ZoneSelector(String ownZone) {
    /** Below this latency no call leaves the zone, because an unused remote replica always has the lower estimate. */
    private static final double MAX_LOCAL_LATENCY_NANOS = (double) MILLISECONDS.toNanos(20);

    /** When all replicas are that slow, as with large requests, calls still stay in the zone. */
    private static final int MIN_SPILL_COST_RATIO = 2;

    /** The parameters are those of {@link EndpointGroup#selectEndpoint}. */
    @Nullable
    Endpoint selectReplica(EndpointGroup replicas, @Nullable Endpoint previous, List<Endpoint> pendingEndpoints) {
        Predicate<Endpoint> isUntried = endpoint -> !endpoint.equals(previous) && !pendingEndpoints.contains(endpoint);
        Endpoint selected = null;
        if (hasStalledZone(pendingEndpoints)) {
            String stalledZone = pendingEndpoints.get(0).getZone();
            selected = replicas.selectPreferred(endpoint -> !endpoint.getZone().equals(stalledZone));
        } else if (!ownZone.isEmpty()) {
            selected = selectNearby(replicas, isUntried);
        }
        return selected != null ? selected : replicas.selectEndpoint(previous, pendingEndpoints);
    }

    private @Nullable Endpoint selectNearby(EndpointGroup replicas, Predicate<Endpoint> isUntried) {
        Predicate<Endpoint> isLocal = endpoint -> endpoint.getZone().equals(ownZone);
        Endpoint local = replicas.selectPreferred(isLocal.and(isUntried));
        long nowNanos = replicas.runtime().getNanos();
        if (local == null || local.estimateLatencyNanos(nowNanos) <= MAX_LOCAL_LATENCY_NANOS) {
            return local;
        }
        Endpoint remote = replicas.selectPreferred(isLocal.negate().and(isUntried));
        return remote != null && MIN_SPILL_COST_RATIO * remote.estimateCost(nowNanos) < local.estimateCost(nowNanos)
                ? remote
                : local;
    }

    /** A call has few pending attempts, and would wait for its timeout if all of them were in a zone that is lost. */
    private static boolean hasStalledZone(List<Endpoint> pendingEndpoints) {
        return pendingEndpoints.size() > 1
                && !pendingEndpoints.get(0).getZone().isEmpty()
                && pendingEndpoints.stream().map(Endpoint::getZone).distinct().count() == 1;
    }
}
