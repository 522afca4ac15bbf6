package dev.tuvalu.controller.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.core.cluster.Zones;
import java.util.Comparator;

/** The number of partitions, shards or copies on each node and in each zone. Balance among nodes precedes that among zones. */
final class WorkCounts {
    private final Multiset<String> countsByNode = HashMultiset.create();
    private final Multiset<String> countsByZone = HashMultiset.create();

    void addWork(LiveNode node) {
        addWork(node, 1);
    }

    void addWork(LiveNode node, int count) {
        countsByNode.add(node.getName(), count);
        if (!node.getZone().isEmpty()) {
            countsByZone.add(node.getZone(), count);
        }
    }

    int getNodeCount(LiveNode node) {
        return countsByNode.count(node.getName());
    }

    Comparator<LiveNode> compareByWork() {
        return Comparator.comparingInt(this::getNodeCount).thenComparingInt(this::getZoneCount);
    }

    /** Returns whether moving one unit evens out the nodes, or evens out their zones and only exchanges the nodes' counts. */
    boolean improvesBalance(LiveNode source, LiveNode target) {
        int difference = getNodeCount(source) - getNodeCount(target);
        return difference > 1
                || (difference == 1
                        && Zones.isOtherZone(source.getZone(), target.getZone())
                        && getZoneCount(source) - getZoneCount(target) > 1);
    }

    private int getZoneCount(LiveNode node) {
        return countsByZone.count(node.getZone());
    }
}
