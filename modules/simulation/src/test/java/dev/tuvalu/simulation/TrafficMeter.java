package dev.tuvalu.simulation;

import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Counts the messages and bytes that each node sends and receives, by method, from its creation on. */
final class TrafficMeter {
    /** The totals of one node. */
    record Cost(double messages, double bytes) {
        static final Cost ZERO = new Cost(0, 0);

        Cost add(Cost other) {
            return new Cost(messages + other.messages, bytes + other.bytes);
        }

        Cost selectMax(Cost other) {
            return new Cost(Math.max(messages, other.messages), Math.max(bytes, other.bytes));
        }
    }

    private final SimulatedCluster cluster;
    private final long startNanos;
    private final Map<String, Map<String, Cost>> costsByMethodAndNode = new HashMap<>();

    TrafficMeter(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.startNanos = cluster.getSimulator().getNanos();
        cluster.getSimulator().getNetwork().setMessageListener((source, target, methodName, sizeBytes) -> {
            String nameWithoutClusterId =
                    Splitter.on('@').splitToList(methodName).getFirst();
            Map<String, Cost> costs = costsByMethodAndNode.computeIfAbsent(nameWithoutClusterId, _ -> new HashMap<>());
            costs.merge(source, new Cost(1, sizeBytes), Cost::add);
            costs.merge(target, new Cost(1, sizeBytes), Cost::add);
        });
    }

    /** Returns the highest cost per second of any node, by {@code "role method"}. */
    Map<String, Cost> computeMaxRates() {
        double seconds = (cluster.getSimulator().getNanos() - startNanos) / 1e9;
        var rates = new TreeMap<String, Cost>();
        costsByMethodAndNode.forEach((method, costs) -> costs.forEach((node, cost) -> rates.merge(
                node.substring(0, node.indexOf('-')) + " " + method,
                new Cost(cost.messages() / seconds, cost.bytes() / seconds),
                Cost::selectMax)));
        return rates;
    }
}
