package dev.tuvalu.client;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Nodes that can serve the same call.
 *
 * @param preferredEndpoints the members that the topology lists as ready, and neither draining nor slow, and, among ingest nodes, as a leader
 */
record EndpointGroup(ClientRuntime runtime, List<Endpoint> preferredEndpoints, List<Endpoint> allEndpoints) {
    /**
     * Selects the target of a call's next attempt, or null when there is none. The topology and the suspicions may be
     * outdated, so they only order the members and never exclude one.
     *
     * @param previous the target of the call's previous attempt, which is the last choice
     * @param excluded the members that must not be selected
     */
    @Nullable
    Endpoint selectEndpoint(@Nullable Endpoint previous, List<Endpoint> excluded) {
        Predicate<Endpoint> isAllowed = endpoint -> !excluded.contains(endpoint);
        Predicate<Endpoint> isAlternative = isAllowed.and(endpoint -> !endpoint.equals(previous));
        Predicate<Endpoint> isHealthy = isAlternative.and(endpoint -> !endpoint.isSuspected());
        Endpoint selected = selectLessLoaded(preferredEndpoints, isHealthy);
        if (selected == null) {
            selected = selectLessLoaded(allEndpoints, isHealthy);
        }
        if (selected == null && previous != null && !previous.isSuspected() && isAllowed.test(previous)) {
            selected = previous;
        }
        return selected != null ? selected : selectLastResponder(isAllowed);
    }

    /** Selects a preferred member that is not suspected and passes {@code filter}, or null when there is none. */
    @Nullable
    Endpoint selectPreferred(Predicate<Endpoint> filter) {
        return selectLessLoaded(preferredEndpoints, filter.and(endpoint -> !endpoint.isSuspected()));
    }

    /** Among suspected nodes, one that is waiting for a new leader still responds to probes, and a paused one does not. */
    private @Nullable Endpoint selectLastResponder(Predicate<Endpoint> filter) {
        long nowNanos = runtime.getNanos();
        return allEndpoints.stream()
                .filter(filter)
                .min(Comparator.comparingLong(endpoint -> endpoint.getNanosSinceResponse(nowNanos)))
                .orElse(null);
    }

    /**
     * Compares two random members, which balances nearly as well as a full scan and does not send all clients to one
     * node. No member gets more than twice the average load.
     */
    private @Nullable Endpoint selectLessLoaded(List<Endpoint> endpoints, Predicate<Endpoint> filter) {
        Endpoint first = selectRandom(endpoints, filter);
        Endpoint second = selectRandom(endpoints, filter);
        if (first == null || second == null) {
            return first;
        }
        long nowNanos = runtime.getNanos();
        return first.estimateCost(nowNanos) <= second.estimateCost(nowNanos) ? first : second;
    }

    private @Nullable Endpoint selectRandom(List<Endpoint> endpoints, Predicate<Endpoint> filter) {
        if (endpoints.isEmpty()) {
            return null;
        }
        Endpoint sample = endpoints.get(runtime.getRandom().nextInt(endpoints.size()));
        if (filter.test(sample)) {
            return sample;
        }
        List<Endpoint> matches = endpoints.stream().filter(filter).toList();
        return matches.isEmpty() ? null : matches.get(runtime.getRandom().nextInt(matches.size()));
    }
}
