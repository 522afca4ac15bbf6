package dev.tuvalu.trainer;

import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.shard.ShardReadView;
import dev.tuvalu.shard.ShardStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Finds the standbys that are behind their owners, whose takeover would start with a replay. Confined to the control loop. */
final class StandbyLagMonitor {
    private static final Duration MAX_LAG = Duration.ofMillis(100);

    private final EventLoop loop;
    private final ShardStore store;

    /** For each shard, a version that its owner confirmed at least {@link #MAX_LAG} ago. */
    private final Map<Integer, Long> dueVersions = new HashMap<>();

    StandbyLagMonitor(EventLoop loop, ShardStore store) {
        this.loop = loop;
        this.store = store;
    }

    void expectVersion(int shard, long head) {
        if (isBehind(shard, head)) {
            loop.schedule(MAX_LAG, () -> dueVersions.put(shard, head));
        } else {
            dueVersions.remove(shard);
        }
    }

    boolean isLagging(int shard) {
        return isBehind(shard, dueVersions.getOrDefault(shard, 0L));
    }

    private boolean isBehind(int shard, long version) {
        ShardReadView readView = store.findReadView(shard);
        return readView != null && readView.version() < version;
    }
}
