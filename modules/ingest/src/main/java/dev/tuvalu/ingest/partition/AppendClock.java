package dev.tuvalu.ingest.partition;

import dev.tuvalu.core.cluster.ClusterClock;
import dev.tuvalu.core.cluster.SwipeTime;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.clock.LeaderClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Gives the batches of one partition their {@code append_time}. Not thread-safe. */
final class AppendClock {
    /** In cluster version 1, a smaller decrease corrects the clock's estimate, and must not reorder the log. A larger one is another controller's clock. */
    private static final long MAX_CORRECTION = SwipeTime.convertDuration(Duration.ofSeconds(1));

    private final ClusterClock clock;
    private final LeaderClock leaderClock;
    private long latestTime = Long.MIN_VALUE;

    AppendClock(ClusterClock clock, LeaderClock leaderClock) {
        this.clock = clock;
        this.leaderClock = leaderClock;
    }

    List<StoredBatch> setAppendTimes(List<StoredBatch> batches, long localNanos) {
        long time = leaderClock.hasExactTimes() ? leaderClock.readExactTime() : SwipeTime.readTime(clock, localNanos);
        if (time > latestTime || time < latestTime - MAX_CORRECTION) {
            latestTime = time;
        }
        var timed = new ArrayList<StoredBatch>(batches.size());
        for (StoredBatch batch : batches) {
            timed.add(
                    batch.getLabels().isEmpty()
                            ? batch
                            : batch.toBuilder().setAppendTime(latestTime).build());
        }
        return timed;
    }
}
