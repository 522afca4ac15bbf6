package dev.tuvalu.node;

import static com.google.common.base.Preconditions.checkState;

import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Terminates a process that has outlived its cluster, so that its supervisor can start it in the new one. That takes
 * most coordinators, because a single one of another cluster must not stop a working cluster. Safety does not depend
 * on this class, but on {@link ClusterTransport}. Runs on the control loop.
 */
final class ClusterIdWatcher {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final NodeContext context;
    private final List<String> coordinators;
    private final String clusterId;

    /** The coordinators whose latest answer named another cluster. */
    private final Map<String, String> foreignIds = new TreeMap<>();

    ClusterIdWatcher(NodeContext context, List<String> coordinators, String clusterId) {
        this.context = context;
        this.coordinators = coordinators;
        this.clusterId = clusterId;
    }

    void start() {
        schedulePoll(0);
    }

    private void schedulePoll(int index) {
        EventLoop loop = context.controlLoop();
        String address = coordinators.get(index);
        loop.schedule(POLL_INTERVAL, () -> {
            loop.onComplete(
                    FixedSettingsGuard.fetchSettings(context, address),
                    settings -> recordAnswer(address, settings.getClusterId()),
                    _ -> foreignIds.remove(address));
            schedulePoll((index + 1) % coordinators.size());
        });
    }

    private void recordAnswer(String address, String answeredId) {
        if (answeredId.equals(clusterId)) {
            foreignIds.remove(address);
        } else {
            foreignIds.put(address, answeredId);
        }
        checkState(
                2 * foreignIds.size() <= coordinators.size(),
                "This process belongs to a cluster that was replaced: clusterId=%s, but the coordinators have %s."
                        + " Restart it to join the new cluster",
                clusterId,
                foreignIds);
    }
}
