package dev.tuvalu.loadgen.load;

import com.sun.management.OperatingSystemMXBean;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.loadgen.connection.ClusterConnection;
import dev.tuvalu.loadgen.report.NodeUsage;
import dev.tuvalu.loadgen.report.TimedInterval;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads every node's metrics, and the generator's own CPU time, at the start and at the end of the timed interval. */
public final class UsageMonitor {
    private static final String CPU_NANOS = "process_cpu_time_ns_total";
    private static final String SENT_BYTES = "tuvalu_transport_sent_bytes_total";
    private static final String RECEIVED_BYTES = "tuvalu_transport_received_bytes_total";
    private static final String STAGE_COUNT = "tuvalu_freshness_stage_seconds_count";
    private static final String STAGE_SECONDS = "tuvalu_freshness_stage_seconds_sum";
    private static final Set<String> METRIC_NAMES =
            Set.of(CPU_NANOS, SENT_BYTES, RECEIVED_BYTES, STAGE_COUNT, STAGE_SECONDS);
    private static final Pattern SAMPLE = Pattern.compile(
            "^(?<name>\\w+)(\\{(.*stage=\"(?<stage>\\w+)\")?.*\\})? (?<value>\\S+)$", Pattern.MULTILINE);

    /** A metric, summed over all of its labels except the stage, which is empty for other metrics. */
    private record Series(String name, String stage) {}

    private UsageMonitor() {}

    /** Omits a node that fails either scrape, or whose counters were reset by a restart. */
    public static CompletableFuture<List<NodeUsage>> measureUsage(
            ClusterConnection connection, TimedInterval interval) {
        Topology topology = connection.getTopology();
        List<CompletableFuture<Optional<NodeUsage>>> results = Stream.concat(
                        topology.getNodesList().stream(), topology.getStatefulNodesList().stream())
                .filter(node -> !node.getUrl().isEmpty())
                // The first scrape loads classes on both sides, so a discarded one precedes the timed interval.
                .map(node -> scrapeMetrics(connection, node, System.nanoTime())
                        .thenCompose(_ -> scrapeMetrics(connection, node, interval.startNanos()))
                        .thenCombine(
                                scrapeMetrics(connection, node, interval.getEndNanos()),
                                (start, end) -> computeUsage(node, start, end))
                        .exceptionally(_ -> Optional.empty()))
                .toList();
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> results.stream()
                        .flatMap(result -> result.join().stream())
                        .toList());
    }

    /** Returns the average number of cores that this process keeps busy during the timed interval. */
    static CompletableFuture<Double> measureOwnCores(TimedInterval interval) {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return CompletableFuture.supplyAsync(system::getProcessCpuTime, createTimer(interval.startNanos()))
                .thenCombine(
                        CompletableFuture.supplyAsync(system::getProcessCpuTime, createTimer(interval.getEndNanos())),
                        (startNanos, endNanos) -> (endNanos - startNanos) / 1e9 / interval.seconds());
    }

    private static Executor createTimer(long dueNanos) {
        return CompletableFuture.delayedExecutor(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    private static CompletableFuture<Map<Series, Double>> scrapeMetrics(
            ClusterConnection connection, Topology.Node node, long dueNanos) {
        return CompletableFuture.completedFuture(node)
                .thenComposeAsync(connection::getMetrics, createTimer(dueNanos))
                .thenApply(UsageMonitor::parseMetrics);
    }

    private static Map<Series, Double> parseMetrics(String text) {
        var values = new HashMap<Series, Double>();
        Matcher sample = SAMPLE.matcher(text);
        while (sample.find()) {
            if (METRIC_NAMES.contains(sample.group("name"))) {
                String stage = Optional.ofNullable(sample.group("stage")).orElse("");
                values.merge(
                        new Series(sample.group("name"), stage), Double.valueOf(sample.group("value")), Double::sum);
            }
        }
        return values;
    }

    private static Optional<NodeUsage> computeUsage(
            Topology.Node node, Map<Series, Double> start, Map<Series, Double> end) {
        var growth = new HashMap<Series, Double>();
        end.forEach((series, value) -> growth.put(series, value - start.getOrDefault(series, 0.0)));
        if (growth.isEmpty() || growth.values().stream().anyMatch(value -> value < 0)) {
            return Optional.empty();
        }
        var stages = new TreeMap<String, NodeUsage.Stage>();
        growth.forEach((series, value) -> {
            if (series.name().equals(STAGE_COUNT)) {
                double totalSeconds = growth.getOrDefault(new Series(STAGE_SECONDS, series.stage()), 0.0);
                stages.put(series.stage(), new NodeUsage.Stage(value.longValue(), totalSeconds));
            }
        });
        return Optional.of(new NodeUsage(
                node.getName(),
                node.getRole(),
                growth.getOrDefault(new Series(CPU_NANOS, ""), 0.0) / 1e9,
                growth.getOrDefault(new Series(SENT_BYTES, ""), 0.0).longValue(),
                growth.getOrDefault(new Series(RECEIVED_BYTES, ""), 0.0).longValue(),
                stages));
    }
}
