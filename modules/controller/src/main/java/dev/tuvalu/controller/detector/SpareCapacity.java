package dev.tuvalu.controller.detector;

import dev.tuvalu.controller.membership.LiveNode;
import java.util.Collection;
import java.util.List;

/**
 * How many nodes of one role may count as slow.
 *
 * @param measuredCount the nodes whose work the others have the CPU for; 0 while the nodes report no load
 * @param maxCount that number, or a third of the role if that is more, for a node that costs more than an overload would
 * @param isBusy whether the role has so much work that a node without any may only look healthy
 */
record SpareCapacity(long measuredCount, long maxCount, boolean isBusy) {
    /** An ingest node or a trainer appends this much for about 10,000 events per second. */
    static final long MIN_BUSY_BYTE_RATE = 256 << 10;

    /** A node is spared if the others will stay below this load. It is needed again only above {@link #OVERLOAD_PERCENT}. */
    private static final int MAX_CPU_PERCENT = 85;

    private static final int OVERLOAD_PERCENT = 95;

    /**
     * @param memberCount the members of the role, including the missing ones
     * @param available those that are slow, have work or are prepared for it. The others' load has already moved to them.
     * @param working the available ones that are not slow
     */
    static SpareCapacity computeCapacity(long memberCount, Collection<LiveNode> available, List<LiveNode> working) {
        long fixedCount =
                Math.max(memberCount / 3, Math.min(1, memberCount - 1)) - Math.max(0, memberCount - available.size());
        if (working.isEmpty()
                || !working.stream().allMatch(node -> node.getReport().hasLoad())) {
            return new SpareCapacity(0, fixedCount, false);
        }
        int totalPercent =
                working.stream().mapToInt(SpareCapacity::getCpuPercent).sum();
        int requiredCount = Math.max(
                Math.min(working.size(), Math.ceilDiv(totalPercent, MAX_CPU_PERCENT)),
                Math.ceilDiv(totalPercent, OVERLOAD_PERCENT));
        // The comparisons with the peers need a majority of them.
        long measuredCount = Math.min(available.size() - requiredCount, available.size() / 2);
        long byteRate = working.stream()
                .mapToLong(node -> node.getReport().getLoad().getAppendedBytesPerSecond())
                .sum();
        return new SpareCapacity(
                measuredCount, Math.max(measuredCount, fixedCount), byteRate >= MIN_BUSY_BYTE_RATE * working.size());
    }

    static boolean isSaturated(LiveNode node) {
        return getCpuPercent(node) > MAX_CPU_PERCENT;
    }

    private static int getCpuPercent(LiveNode node) {
        return node.getReport().getLoad().getCpuPercent();
    }
}
