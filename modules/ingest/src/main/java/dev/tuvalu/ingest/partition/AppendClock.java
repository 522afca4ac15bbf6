package dev.tuvalu.ingest.partition;

import dev.tuvalu.core.cluster.ClusterClock;
import dev.tuvalu.core.cluster.SwipeTime;
import dev.tuvalu.core.proto.StoredBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Gives the batches of one partition their {@code append_time}. Not thread-safe. */
final class AppendClock {
    /** A smaller decrease corrects the clock's estimate, and must not reorder the log. A larger one is another controller's clock. */
    private static final long MAX_CORRECTION = SwipeTime.convertDuration(Duration.ofSeconds(1));

    private final ClusterClock clock;
    private long latestTime = Long.MIN_VALUE;

    AppendClock(ClusterClock clock) {
        this.clock = clock;
    }

    List<StoredBatch> setAppendTimes(List<StoredBatch> batches, long localNanos) {
        long time = SwipeTime.readTime(clock, localNanos);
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
