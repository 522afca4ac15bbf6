package dev.tuvalu.api;

import dev.tuvalu.api.v1.Topology;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * The largest batch that a cluster accepts. A sender that counts IDs exceeds the topology's {@code max_events}, which assumes full lists.
 *
 * @param maxIds of all features of all events
 * @param maxEventIds those of one event whose lists are full
 */
public record BatchLimits(int maxEvents, int maxIds, int maxEventIds) {
    /** Returns limits that do not depend on the IDs. */
    public static BatchLimits ofEvents(int maxEvents) {
        return new BatchLimits(maxEvents, Integer.MAX_VALUE, 0);
    }

    public static BatchLimits fromTopology(Topology topology) {
        if (topology.getMaxRequestIds() == 0) {
            return ofEvents(topology.getMaxEvents());
        }
        int minEventRows = 0;
        int maxEventIds = 0;
        for (Topology.Feature feature : topology.getFeaturesList()) {
            if (!feature.getOptional()) {
                minEventRows += feature.getNumeric() ? 2 : 1;
            }
            maxEventIds += Math.max(1, feature.getMaxIds());
        }
        int maxIds = topology.getMaxRequestIds();
        return new BatchLimits(Math.min(Limits.MAX_EVENTS, maxIds / Math.max(1, minEventRows)), maxIds, maxEventIds);
    }

    /** Returns whether a batch of this size may be unable to take another event. */
    public boolean isFull(int eventCount, int idCount) {
        return eventCount >= maxEvents || idCount > maxIds - maxEventIds;
    }

    /** Returns the number of leading {@code events} that form one batch. {@code countIds} may overestimate. */
    public <E> int countBatchEvents(List<E> events, ToIntFunction<E> countIds) {
        int eventCount = 0;
        for (int idCount = 0; eventCount < events.size() && !isFull(eventCount, idCount); eventCount++) {
            idCount += Math.min(maxEventIds, countIds.applyAsInt(events.get(eventCount)));
        }
        return eventCount;
    }
}
