package dev.tuvalu.trainer.owner;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells an owner to withhold gradients from its steps while over a quarter of the replicas are far behind its steps.
 *
 * <p>Trainers work off a backlog faster than the relay trees can deliver it. Without throttling, every replica would
 * leave the windows at once, pass the lag limit and refuse requests; with it, the backlog waits in the event log. One
 * slow replica among several never throttles, so it delays no other. A replica that makes no progress for seconds does
 * not count, because waiting cannot help it. Confined to the owner's loop.
 */
final class FanOutThrottle {

    private static final int MAX_TRACKED_STEPS = 1024;
    private static final long REPORT_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
    private static final long MAX_STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Report(long version, long advancedNanos, long receivedNanos, boolean isBehind) {}

    private final long limitBytes;
    private final Deque<Integer> recentStepBytes = new ArrayDeque<>();

    /** The latest report of each replica, oldest first. */
    private final LinkedHashMap<String, Report> reports = new LinkedHashMap<>();

    private long recentBytes;
    private long oldestCloseVersion;
    private int behindCount;

    /** Creates a throttle for followers that keep {@code windowBytes} of this shard's steps. */
    FanOutThrottle(long windowBytes) {
        this.limitBytes = windowBytes / 4;
    }

    void recordStep(long version, int sizeBytes) {
        recentStepBytes.add(sizeBytes);
        recentBytes += sizeBytes;
        while (recentStepBytes.size() > 1 && (recentBytes > limitBytes || recentStepBytes.size() > MAX_TRACKED_STEPS)) {
            recentBytes -= recentStepBytes.remove();
        }
        oldestCloseVersion = version - recentStepBytes.size();
    }

    void recordReport(String replica, long version, long nowNanos) {
        recordReport(replica, version, version < oldestCloseVersion, nowNanos);
    }

    /** Records a replica that counts as far behind whatever the size of its missing steps, because they have waited long. */
    void recordLongWait(String replica, long version, long nowNanos) {
        recordReport(replica, version, true, nowNanos);
    }

    private void recordReport(String replica, long version, boolean isBehind, long nowNanos) {
        Report previous = reports.remove(replica);
        long advancedNanos = previous == null || version > previous.version() ? nowNanos : previous.advancedNanos();
        boolean isAdvancing = nowNanos - advancedNanos <= MAX_STALL_NANOS;
        var report = new Report(version, advancedNanos, nowNanos, isAdvancing && isBehind);
        reports.put(replica, report);
        behindCount += countBehind(report) - countBehind(previous);
    }

    /** Only late replicas send reports, so the others of the {@code replicaCount} count as close. */
    boolean isThrottling(int replicaCount, long nowNanos) {
        while (!reports.isEmpty()
                && nowNanos - reports.firstEntry().getValue().receivedNanos() > REPORT_LIFETIME_NANOS) {
            behindCount -= countBehind(reports.pollFirstEntry().getValue());
        }
        return behindCount > Math.max(1, replicaCount / 4) || (behindCount == 1 && replicaCount == 1);
    }

    private static int countBehind(@Nullable Report report) {
        return report != null && report.isBehind() ? 1 : 0;
    }
}
