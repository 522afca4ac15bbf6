package dev.tuvalu.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.PartitionAssignment;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Keeps the readiness probe of an ingest node or trainer succeeding while partitions or shards change their nodes. Its calls
 * meanwhile wait for the takeover, or read another copy. Without a change of the assignments there is no grace. Thread-safe.
 */
final class HandoverGrace {
    /** As long as the default {@code ingest.request_timeout}, for which a batch waits. */
    private static final long GRACE_NANOS = SECONDS.toNanos(10);

    private final Member self;
    private final Cluster cluster;
    private final LongSupplier clock;
    private final BooleanSupplier readiness;
    private ClusterView view = ClusterView.EMPTY;
    private List<String> assignedNames = List.of();
    private long changeNanos;
    private long readyNanos;

    HandoverGrace(Member self, Cluster cluster, LongSupplier clock, BooleanSupplier readiness) {
        this.self = self;
        this.cluster = cluster;
        this.clock = clock;
        this.readiness = readiness;
        changeNanos = clock.getAsLong() - GRACE_NANOS;
        readyNanos = changeNanos;
    }

    /** Also records the state, so each heartbeat calls it. */
    boolean isReadyOrTakingOver() {
        return evaluateSample(readiness.getAsBoolean());
    }

    private synchronized boolean evaluateSample(boolean isReady) {
        long nowNanos = clock.getAsLong();
        ClusterView currentView = cluster.getView();
        if (!currentView.equals(view)) {
            view = currentView;
            List<String> names = listAssignedNames(view.getPlacement());
            changeNanos = names.equals(assignedNames) ? changeNanos : nowNanos;
            assignedNames = names;
        }
        readyNanos = isReady ? nowNanos : readyNanos;
        return isReady
                || (nowNanos - readyNanos < GRACE_NANOS
                        && nowNanos - changeNanos < GRACE_NANOS
                        && view.findMember(self.getName()) != null);
    }

    private List<String> listAssignedNames(Placement placement) {
        if (self.getRole() == Role.INGEST) {
            return placement.getPartitionsList().stream()
                    .map(PartitionAssignment::getLeader)
                    .toList();
        }
        return self.getRole() != Role.TRAINER
                ? List.of()
                : placement.getShardsList().stream()
                        .flatMap(shard -> Stream.concat(Stream.of(shard.getOwner()), shard.getStandbysList().stream()))
                        .toList();
    }
}
