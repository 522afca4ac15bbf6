package dev.tuvalu.simulation;

import static com.google.common.base.Verify.verify;

import dev.tuvalu.api.Token;
import dev.tuvalu.core.proto.Member;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The liveness invariants of a cluster whose faults have just ended.
 *
 * <ul>
 *   <li>{@code NoFlapping}: once the delays of the faults have left the controllers' windows, no node becomes slow.
 *   <li>{@code BoundedRecovery}: every event that was acknowledged during the faults is trained within a fixed time.
 * </ul>
 */
final class RecoveryMonitor {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    /** Covers a probe's timeout, and then the window in which observers count that wait. */
    private static final Duration SETTLE_PERIOD = Duration.ofSeconds(5);

    /** The traffic must continue for this long, so that {@code NoFlapping} is checked under load. */
    static final Duration LOAD_PERIOD = SETTLE_PERIOD.plusSeconds(3);

    private static final Duration MAX_RECOVERY = Duration.ofSeconds(15);

    private final SimulatedCluster cluster;
    private final long startNanos;
    private final Token acknowledged;
    private Set<String> slowNames = Set.of();

    RecoveryMonitor(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.startNanos = cluster.getSimulator().getNanos();
        this.acknowledged = cluster.getHistory().getEvents().getAcknowledgedBefore(startNanos);
    }

    void checkPeriodically() {
        long elapsedNanos = cluster.getSimulator().getNanos() - startNanos;
        Set<String> previous = slowNames;
        slowNames = cluster.getView().getPlacement().getMembersList().stream()
                .filter(Member::getSlow)
                .map(Member::getName)
                .collect(Collectors.toSet());
        verify(
                elapsedNanos < SETTLE_PERIOD.toNanos() || previous.containsAll(slowNames),
                "NoFlapping: the slow nodes changed from %s to %s without a fault",
                previous,
                slowNames);
        verify(
                elapsedNanos < MAX_RECOVERY.toNanos() || cluster.getHistory().isTrained(acknowledged),
                "BoundedRecovery: token=%s is not trained %s after the last fault",
                acknowledged,
                MAX_RECOVERY);
        cluster.getSimulator().schedule(CHECK_INTERVAL, this::checkPeriodically);
    }
}
