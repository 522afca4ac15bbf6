package dev.tuvalu.loadgen.report;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The servers' own account of the timed interval. Nodes that restarted are absent, and the bytes omit BookKeeper's and ZooKeeper's. */
public record UsageSummary(Map<String, Role> roles, Map<String, Double> stageMeanMs, List<NodeUsage> nodes) {
    /** Sums over the nodes of one role, averaged over the timed interval. */
    public record Role(int nodeCount, double busyCores, double sentMbPerSecond, double receivedMbPerSecond) {}

    static UsageSummary summarizeNodes(List<NodeUsage> nodes, int seconds) {
        Map<String, Role> roles = nodes.stream()
                .collect(groupingBy(
                        NodeUsage::role,
                        TreeMap::new,
                        collectingAndThen(toList(), members -> summarizeRole(members, seconds))));
        Map<String, Double> stageMeans = nodes.stream()
                .flatMap(node -> node.stages().entrySet().stream())
                .filter(stage -> stage.getValue().count() > 0)
                .collect(groupingBy(
                        Map.Entry::getKey,
                        TreeMap::new,
                        mapping(Map.Entry::getValue, collectingAndThen(toList(), UsageSummary::computeMeanMillis))));
        return new UsageSummary(roles, stageMeans, nodes);
    }

    private static Role summarizeRole(List<NodeUsage> nodes, int seconds) {
        return new Role(
                nodes.size(),
                nodes.stream().mapToDouble(NodeUsage::cpuSeconds).sum() / seconds,
                nodes.stream().mapToDouble(NodeUsage::sentBytes).sum() / seconds / 1e6,
                nodes.stream().mapToDouble(NodeUsage::receivedBytes).sum() / seconds / 1e6);
    }

    private static double computeMeanMillis(List<NodeUsage.Stage> timers) {
        return 1000
                * timers.stream().mapToDouble(NodeUsage.Stage::totalSeconds).sum()
                / timers.stream().mapToDouble(NodeUsage.Stage::count).sum();
    }
}
