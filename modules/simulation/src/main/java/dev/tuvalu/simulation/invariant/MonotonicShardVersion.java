package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import dev.tuvalu.simulation.history.History;
import dev.tuvalu.simulation.history.Timeline;
import java.util.HashMap;
import java.util.Map;

/**
 * A response reports only committed versions, and none below what its node reported
 * before the request, in any of its starts and from any copy.
 */
final class MonotonicShardVersion implements Invariant {
    private record ReplicaShard(String replica, int shard) {}

    private final History history;
    private final Map<ReplicaShard, Timeline> reportedVersions = new HashMap<>();

    MonotonicShardVersion(History history) {
        this.history = history;
    }

    @Override
    public void checkRead(ObservedRead read) {
        read.versions().forEach((shard, version) -> {
            Timeline reported =
                    reportedVersions.computeIfAbsent(new ReplicaShard(read.node(), shard), _ -> new Timeline());
            long minVersion = reported.getMaxBefore(read.requestNanos());
            long head = history.getShard(shard).getHead();
            verify(
                    minVersion <= version && version <= head,
                    "%s reported shard=%s at version=%s; expected %s to %s",
                    read.node(),
                    shard,
                    version,
                    minVersion,
                    head);
            reported.recordValue(history.getNanos(), version);
        });
    }
}
