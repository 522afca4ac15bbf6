package dev.tuvalu.controller;

import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.core.proto.ClusterRecord;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.WriterState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Finds the partitions, or the shards, that have no active writer. It times each log and not each writer, because a log
 * whose recovery is stuck keeps moving between nodes. Confined to the control loop.
 */
final class OutageTracker {
    private final Role writerRole;
    private final Duration failoverAllowance;

    /** A log that this controller has never seen active gets no allowance. */
    private final Map<Integer, Long> activeAtNanos = new HashMap<>();

    OutageTracker(Role writerRole, Duration failoverAllowance) {
        this.writerRole = writerRole;
        this.failoverAllowance = failoverAllowance;
    }

    /** Returns the outages among the logs whose assigned writers are {@code writerNames}. */
    List<ClusterRecord.Outage> updateOutages(
            List<ClusterRecord.Outage> previous, List<String> writerNames, List<LiveNode> nodes, long nowNanos) {
        Map<Integer, String> errors = new HashMap<>();
        previous.forEach(outage -> errors.put(outage.getIndex(), outage.getError()));
        for (LiveNode node : nodes) {
            for (WriterState writer : node.getReport().getWritersList()) {
                if (node.getMember().getRole() != writerRole
                        || !writerNames.get(writer.getIndex()).equals(node.getName())) {
                    continue;
                }
                if (writer.getActive()) {
                    activeAtNanos.put(writer.getIndex(), nowNanos);
                } else if (!writer.getError().isEmpty()) {
                    errors.put(writer.getIndex(), writer.getError());
                }
            }
        }
        return IntStream.range(0, writerNames.size())
                .filter(index -> !activeAtNanos.containsKey(index)
                        || nowNanos - activeAtNanos.get(index) > failoverAllowance.toNanos())
                .mapToObj(index -> ClusterRecord.Outage.newBuilder()
                        .setIndex(index)
                        .setError(errors.getOrDefault(index, ""))
                        .build())
                .toList();
    }
}
