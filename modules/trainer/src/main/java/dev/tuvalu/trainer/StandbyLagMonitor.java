package dev.tuvalu.trainer;

import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.shard.ShardSnapshot;
import dev.tuvalu.shard.ShardStore;
import java.time.Duration;

/** Finds complete copies that are behind their owners, whose takeover would have to replay the log. Confined to the control loop. */
final class StandbyLagMonitor {
    private static final Duration MAX_STEP_DELAY = Duration.ofMillis(100);

    /** Spans several reads of the heads. */
    private static final Duration MIN_TIMELY_DURATION = Timing.MAX_HEARTBEAT_INTERVAL.multipliedBy(4);

    private final EventLoop loop;
    private final ShardStore store;
    private long lateUntilNanos;

    StandbyLagMonitor(EventLoop loop, ShardStore store) {
        this.loop = loop;
        this.store = store;
        this.lateUntilNanos = loop.getNanos();
    }

    void expectVersion(int shard, long head) {
        if (isBehind(shard, head)) {
            loop.schedule(MAX_STEP_DELAY, () -> {
                if (isBehind(shard, head)) {
                    lateUntilNanos = loop.getNanos() + MIN_TIMELY_DURATION.toNanos();
                }
            });
        }
    }

    boolean hasLateCopy() {
        return lateUntilNanos - loop.getNanos() > 0;
    }

    private boolean isBehind(int shard, long head) {
        ShardSnapshot snapshot = store.findSnapshot(shard);
        return snapshot != null && snapshot.version() < head;
    }
}
