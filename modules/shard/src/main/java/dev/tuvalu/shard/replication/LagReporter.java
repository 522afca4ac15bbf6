package dev.tuvalu.shard.replication;

import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.proto.LagReport;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Tells a shard's owner when one copy is late, and when its replica is overloaded. Confined to the copy's loop. */
final class LagReporter {
    private static final int OVERLOAD_CLUSTER_VERSION = 2;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(8);

    /** A replica whose steps wait this long is short of CPU, even if its scoring is not. */
    private static final long MAX_APPLY_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A period counts as overloaded if one of this many of its samples does. */
    private static final int SAMPLES_PER_OVERLOAD = 4;

    private final String name;
    private final Cluster cluster;
    private final ShardCopy copy;
    private final Supplier<FollowRoute> route;
    private long periodStartNanos;
    private int sampleCount;
    private int overloadCount;
    private long applyWaitNanos;
    private boolean isOverloaded;
    private boolean wasLate;

    LagReporter(String name, Cluster cluster, ShardCopy copy, Supplier<FollowRoute> route) {
        this.name = name;
        this.cluster = cluster;
        this.copy = copy;
        this.route = route;
        this.periodStartNanos = copy.getLoop().getNanos();
    }

    /** Reports a copy that has not applied {@code head}, and once more when it has caught up. */
    void checkVersion(long head) {
        boolean isLate = copy.getVersion() < head;
        if (isLate || wasLate) {
            sendReport();
        }
        wasLate = isLate;
    }

    /** Called for each message of steps. Reports at the end of each overloaded period. */
    void sampleLoad(ApplyScheduler scheduler) {
        applyWaitNanos = scheduler.getWaitNanos();
        sampleCount++;
        if (applyWaitNanos > MAX_APPLY_WAIT_NANOS
                || scheduler.getOverloadDetector().isOverloaded()) {
            overloadCount++;
        }
        long nowNanos = copy.getLoop().getNanos();
        if (nowNanos - periodStartNanos < ShardMethods.OVERLOAD_REPORT_INTERVAL.toNanos()) {
            return;
        }
        isOverloaded = overloadCount * SAMPLES_PER_OVERLOAD >= sampleCount
                && cluster.getView().getClusterVersion() >= OVERLOAD_CLUSTER_VERSION;
        periodStartNanos = nowNanos;
        sampleCount = 0;
        overloadCount = 0;
        if (isOverloaded) {
            sendReport();
        }
    }

    private void sendReport() {
        var report = LagReport.newBuilder()
                .setShard(copy.getShard())
                .setReplica(name)
                .setVersion(copy.getVersion());
        if (isOverloaded) {
            report.setOverloadWaitMillis(TimeUnit.NANOSECONDS.toMillis(applyWaitNanos));
        }
        var _ = cluster.call(route.get().owner(), ShardMethods.REPORT_LAG, report.build(), CALL_TIMEOUT);
    }
}
