package dev.tuvalu.loadgen.report;

import java.util.Map;

/**
 * The growth of one node's metrics over the timed interval.
 *
 * @param sentBytes over the internal transport, which carries neither client nor storage traffic
 * @param stages the node's freshness timers, by stage
 */
public record NodeUsage(
        String name, String role, double cpuSeconds, long sentBytes, long receivedBytes, Map<String, Stage> stages) {
    /** The number of a timer's samples and their sum. */
    public record Stage(long count, double totalSeconds) {}
}
