package dev.tuvalu.cli.status;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import dev.tuvalu.cli.local.NodeRole;
import dev.tuvalu.monitoring.NodeState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Formats a cluster's status for a terminal: the verdict, a line per role, then every node or, in a large cluster, the outliers. */
public final class StatusTable {
    private static final int MAX_LISTED_NODES = 20;

    /** A replica is an outlier when its lag exceeds both this floor and a multiple of the median. */
    private static final long OUTLIER_MIN_LAG_MILLIS = 1000;

    private static final int OUTLIER_LAG_FACTOR = 3;

    private StatusTable() {}

    public static String formatStatus(ClusterStatus status, boolean listAllNodes) {
        List<NodeStatus> nodes = status.nodes();
        String summary = String.format(
                Locale.ROOT,
                "%d of %d nodes are ready.%s%s\n%s\n\n%s\n\n",
                countReadyNodes(nodes),
                nodes.size(),
                formatStorage(status.storage()),
                formatModelSize(status),
                status.health().formatText(),
                formatRoles(nodes));
        if (listAllNodes || nodes.size() <= MAX_LISTED_NODES) {
            return summary + formatNodes(nodes);
        }
        List<NodeStatus> outliers = findOutliers(nodes);
        if (outliers.isEmpty()) {
            return summary + "No node is an outlier; --all lists every node.";
        }
        List<NodeStatus> listed = outliers.subList(0, Math.min(outliers.size(), MAX_LISTED_NODES));
        return summary
                + formatNodes(listed)
                + "\n\nListed %d of %d outliers; --all lists every node.".formatted(listed.size(), outliers.size());
    }

    private static List<NodeStatus> findOutliers(List<NodeStatus> nodes) {
        List<Long> lags = listSortedLags(nodes);
        long medianLagMillis = lags.isEmpty() ? 0 : lags.get(lags.size() / 2);
        long limitMillis = Math.max(OUTLIER_MIN_LAG_MILLIS, OUTLIER_LAG_FACTOR * medianLagMillis);
        ToLongFunction<NodeStatus> severity =
                node -> node.state() == NodeState.READY ? Objects.requireNonNullElse(node.lagMs(), 0L) : Long.MAX_VALUE;
        return nodes.stream()
                .filter(node -> severity.applyAsLong(node) > limitMillis)
                .sorted(Comparator.comparingLong(severity).reversed())
                .toList();
    }

    private static String formatStorage(@Nullable StorageCounts storage) {
        return storage == null
                ? ""
                : " %d of %d storage nodes are writable.".formatted(storage.writable(), storage.getTotal());
    }

    private static String formatModelSize(ClusterStatus status) {
        return status.rowCount() == null
                ? ""
                : String.format(Locale.ROOT, " The model has %,d rows.", status.rowCount());
    }

    private static String formatRoles(List<NodeStatus> nodes) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("ROLE", "READY", "ROWS HELD", "TABLES", "BACKLOG", "MEDIAN LAG", "WORST LAG"));
        for (NodeRole role : NodeRole.values()) {
            List<NodeStatus> members =
                    nodes.stream().filter(node -> node.hasRole(role)).toList();
            List<Long> lags = listSortedLags(members);
            if (!members.isEmpty()) {
                rows.add(List.of(
                        role.toString(),
                        countReadyNodes(members) + "/" + members.size(),
                        formatCount(
                                members.stream().mapToLong(NodeStatus::rowCount).sum()),
                        formatBytes(members.stream()
                                .mapToLong(NodeStatus::tableBytes)
                                .sum()),
                        formatBytes(members.stream()
                                .mapToLong(NodeStatus::backlogBytes)
                                .sum()),
                        formatMillis(lags.isEmpty() ? null : lags.get(lags.size() / 2)),
                        formatMillis(lags.isEmpty() ? null : lags.getLast())));
            }
        }
        return alignColumns(rows);
    }

    private static String formatNodes(List<NodeStatus> nodes) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("NODE", "STATE", "PID", "SHARDS", "PARTITIONS", "ROWS", "LAG", "URL", "ZONE"));
        for (NodeStatus node : nodes) {
            rows.add(List.of(
                    node.name(),
                    node.state().toString(),
                    Objects.toString(node.pid(), "-"),
                    formatCount(node.shardCount()),
                    formatCount(node.partitionCount()),
                    formatCount(node.rowCount()),
                    formatMillis(node.lagMs()),
                    Objects.toString(node.url(), "-"),
                    Objects.toString(node.zone(), "-")));
        }
        boolean hasZones = nodes.stream().anyMatch(node -> node.zone() != null);
        return alignColumns(hasZones ? rows : Lists.transform(rows, row -> row.subList(0, row.size() - 1)));
    }

    private static long countReadyNodes(List<NodeStatus> nodes) {
        return nodes.stream().filter(node -> node.state().isReady()).count();
    }

    private static List<Long> listSortedLags(List<NodeStatus> nodes) {
        return nodes.stream()
                .map(NodeStatus::lagMs)
                .filter(Objects::nonNull)
                .sorted()
                .toList();
    }

    private static String formatCount(long count) {
        return count == 0 ? "-" : String.format(Locale.ROOT, "%,d", count);
    }

    private static String formatBytes(long bytes) {
        return bytes == 0 ? "-" : String.format(Locale.ROOT, "%,.1f MB", bytes / 1e6);
    }

    private static String formatMillis(@Nullable Long millis) {
        return millis == null ? "-" : String.format(Locale.ROOT, "%,d ms", millis);
    }

    private static String alignColumns(List<List<String>> rows) {
        int[] widths = IntStream.range(0, rows.getFirst().size())
                .map(column -> rows.stream()
                        .mapToInt(row -> row.get(column).length())
                        .max()
                        .orElseThrow())
                .toArray();
        return rows.stream()
                .map(row -> IntStream.range(0, widths.length)
                        .mapToObj(column -> Strings.padEnd(row.get(column), widths[column], ' '))
                        .collect(Collectors.joining("  "))
                        .stripTrailing())
                .collect(Collectors.joining("\n"));
    }
}
