package dev.tuvalu.loadgen.audit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DigestRequest;
import dev.tuvalu.api.v1.DigestResponse;
import dev.tuvalu.loadgen.audit.ShardCopies.Copy;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.connection.ClusterConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares the digests of all copies of each shard at equal versions, while training continues.
 *
 * <p>All copies must receive their request before they reach its start version. A shard for which one did not is
 * requested again with a larger lead over its newest copy. One that has only gained a copy meanwhile keeps its lead.
 *
 * <p>A scorer stores only the active rows. A second pass therefore compares those rows on all copies.
 */
public final class DigestVerifier {
    /** An idle shard advances 2 to 5 versions a second and a busy one up to 100. */
    private static final int[] LEADS_IN_VERSIONS = {3, 15, 60, 240};

    private static final int ALL_ROWS = 0;

    /** Each pending digest reserves a part of its node's memory for administrative calls, which fits about 400. */
    private static final int MAX_CONCURRENT_SHARDS = 128;

    private final ClusterConnection connection;

    /**
     * The outcome over all shards.
     *
     * @param differences describes each shard whose copies differ, or that has no copy to read
     * @param omissions the reason for each node with a copy that was not compared
     * @param checkedNodes the nodes that were running at the end; all their copies were compared unless they have an omission
     */
    public record Result(
            int shardCount,
            int copyCount,
            List<String> differences,
            SortedMap<String, String> omissions,
            Set<String> checkedNodes) {}

    /** The digests of one shard, and the errors of the copies without one, by node name. */
    private record ShardDigests(
            long startVersion, SortedMap<String, DigestResponse> digests, SortedMap<String, String> errors) {}

    private record PendingDigests(long startVersion, Map<Copy, CompletableFuture<DigestResponse>> calls) {}

    /** The latest copies that can take part in one comparison, and the nodes whose copies were unknown at some time. */
    private final class CopyFinder {
        final Map<String, String> omissions = new TreeMap<>();
        Set<String> startedNodes = Set.of();

        private final List<String> ignoredNodes;
        private final int activeRowLimit;
        private final Set<Integer> seenLimits;
        private Duration remainingTimeout;
        private ListMultimap<Integer, Copy> copiesByShard = ImmutableListMultimap.of();

        CopyFinder(Duration loadingTimeout, List<String> ignoredNodes, int activeRowLimit, Set<Integer> seenLimits) {
            this.remainingTimeout = loadingTimeout;
            this.ignoredNodes = ignoredNodes;
            this.activeRowLimit = activeRowLimit;
            this.seenLimits = seenLimits;
        }

        void refreshCopies() {
            Stopwatch stopwatch = Stopwatch.createStarted();
            ShardCopies copies = ShardCopies.waitForLoadedCopies(connection, remainingTimeout, ignoredNodes);
            remainingTimeout = remainingTimeout.minus(stopwatch.elapsed());
            omissions.putAll(copies.omissions());
            startedNodes = copies.startedNodes();
            copiesByShard = copies.byShard();
            copiesByShard.values().forEach(copy -> seenLimits.add(copy.status().getActiveRowLimit()));
        }

        List<Copy> listCopies(int shard) {
            return copiesByShard.get(shard).stream()
                    .filter(copy -> activeRowLimit != ALL_ROWS || copy.status().getActiveRowLimit() == ALL_ROWS)
                    .toList();
        }
    }

    public DigestVerifier(ClusterConnection connection) {
        this.connection = connection;
    }

    /** Compares the copies that are loaded now. */
    public Result verifyCopies() {
        return verifyCopies(Duration.ZERO, List.of());
    }

    /** Waits up to {@code loadingTimeout} in total for copies that are loading, except on {@code ignoredNodes}. */
    public Result verifyCopies(Duration loadingTimeout, List<String> ignoredNodes) {
        var activeRowLimits = new TreeSet<Integer>();
        Result full = compareCopies(loadingTimeout, ignoredNodes, ALL_ROWS, activeRowLimits);
        Integer activeRowLimit = activeRowLimits.higher(ALL_ROWS);
        if (activeRowLimit == null) {
            return full;
        }
        Result active = compareCopies(Duration.ZERO, ignoredNodes, activeRowLimit, activeRowLimits);
        var omissions = new TreeMap<>(full.omissions());
        omissions.putAll(active.omissions());
        return new Result(
                active.shardCount(),
                active.copyCount(),
                Stream.concat(full.differences().stream(), active.differences().stream())
                        .distinct()
                        .toList(),
                omissions,
                Sets.intersection(full.checkedNodes(), active.checkedNodes()));
    }

    /** Compares the first {@code activeRowLimit} rows of each segment, and adds the copies' own limits to {@code seenLimits}. */
    private Result compareCopies(
            Duration loadingTimeout, List<String> ignoredNodes, int activeRowLimit, Set<Integer> seenLimits) {
        var finder = new CopyFinder(loadingTimeout, ignoredNodes, activeRowLimit, seenLimits);
        int shardCount = connection.getTopology().getShardCount() + 1;
        List<Integer> remainingShards = IntStream.range(0, shardCount).boxed().toList();
        var results = new TreeMap<Integer, ShardDigests>();
        var differences = new ArrayList<String>();
        Multiset<Integer> failureCounts = HashMultiset.create();
        finder.refreshCopies();
        for (int attempt = 0; attempt < LEADS_IN_VERSIONS.length && !remainingShards.isEmpty(); attempt++) {
            for (List<Integer> shards : Lists.partition(remainingShards, MAX_CONCURRENT_SHARDS)) {
                Maps.toMap(
                                shards,
                                shard -> requestDigests(
                                        shard,
                                        finder.listCopies(shard),
                                        LEADS_IN_VERSIONS[failureCounts.count(shard)],
                                        activeRowLimit))
                        .forEach((shard, pending) -> {
                            ShardDigests result = collectDigests(pending);
                            if (!result.errors().isEmpty()) {
                                failureCounts.add(shard);
                            }
                            // An idle shard does not reach the largest lead before the calls time out.
                            results.merge(
                                    shard,
                                    result,
                                    (previous, next) -> next.digests().isEmpty() ? previous : next);
                            differences.addAll(listDifferences(shard, result));
                        });
                finder.refreshCopies();
            }
            results.forEach((shard, result) -> addUncomparedCopies(result, finder.listCopies(shard)));
            remainingShards = List.copyOf(
                    Maps.filterValues(results, result -> !result.errors().isEmpty())
                            .keySet());
        }
        var omissions = new TreeMap<>(finder.omissions);
        results.forEach((shard, result) -> {
            omissions.putAll(result.errors());
            if (result.digests().isEmpty()) {
                differences.add("Shard %d has no readable copy".formatted(shard));
            }
        });
        int copyCount = results.values().stream()
                .mapToInt(result -> result.digests().size())
                .sum();
        return new Result(shardCount, copyCount, differences, omissions, finder.startedNodes);
    }

    private static void addUncomparedCopies(ShardDigests result, List<Copy> currentCopies) {
        for (Copy copy : currentCopies) {
            if (!result.digests().containsKey(copy.node().getName())) {
                result.errors()
                        .putIfAbsent(
                                copy.node().getName(),
                                "its copy of shard %d appeared after the comparison"
                                        .formatted(copy.status().getShard()));
            }
        }
    }

    private PendingDigests requestDigests(int shard, List<Copy> copies, int lead, int activeRowLimit) {
        long newestVersion = copies.stream()
                .mapToLong(copy -> copy.status().getVersion())
                .max()
                .orElse(0);
        DigestRequest request = DigestRequest.newBuilder()
                .setShard(shard)
                .setStartVersion(newestVersion + lead)
                .setActiveRowLimit(activeRowLimit)
                .build();
        return new PendingDigests(
                request.getStartVersion(), Maps.toMap(copies, copy -> connection.getDigest(copy.node(), request)));
    }

    private static ShardDigests collectDigests(PendingDigests pending) {
        var result = new ShardDigests(pending.startVersion(), new TreeMap<>(), new TreeMap<>());
        pending.calls().forEach((copy, call) -> {
            try {
                result.digests().put(copy.node().getName(), Calls.waitForResult(call));
            } catch (TuvaluException error) {
                result.errors()
                        .put(
                                copy.node().getName(),
                                "no digest of shard %d: %s"
                                        .formatted(copy.status().getShard(), error.getMessage()));
            }
        });
        return result;
    }

    private static List<String> listDifferences(int shard, ShardDigests result) {
        Map<String, List<String>> nodesByRowDigest = groupNodes(
                result.digests(), digest -> "%016x (%d rows)".formatted(digest.getRowDigest(), digest.getRowCount()));
        Map<String, List<String>> nodesByOptimizerDigest = groupNodes(
                Maps.filterValues(result.digests(), DigestResponse::hasOptimizerDigest),
                digest -> "%016x (optimizer state)".formatted(digest.getOptimizerDigest()));
        return Stream.of(nodesByRowDigest, nodesByOptimizerDigest)
                .filter(groups -> groups.size() > 1)
                .map(groups -> "Shard %d differs from version %d: %s".formatted(shard, result.startVersion(), groups))
                .toList();
    }

    private static Map<String, List<String>> groupNodes(
            Map<String, DigestResponse> digests, Function<DigestResponse, String> formatter) {
        return digests.entrySet().stream()
                .collect(groupingBy(
                        entry -> formatter.apply(entry.getValue()),
                        TreeMap::new,
                        mapping(Map.Entry::getKey, toList())));
    }
}
