package dev.tuvalu.shard;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * Selects the node from which one copy fetches steps, and the time after which that node counts as stalled.
 *
 * <p>A source that is left is penalized, so that the next one of the route takes over. Under overload every source is
 * late, and each change repeats a large request, so both the stall timeout and the interval between changes grow while
 * changing does not help. Confined to the copy's loop.
 */
final class SourceSelector {
    static final Duration MAX_STALL_TIMEOUT = Duration.ofSeconds(8);

    private static final Duration MIN_STALL_TIMEOUT = StepServer.MAX_WAIT.plusMillis(150);
    private static final Duration PENALTY_DURATION = Duration.ofSeconds(3);
    private static final Duration MIN_SLOW_BACKOFF = Duration.ofSeconds(1);
    private static final Duration MAX_SLOW_BACKOFF = Duration.ofSeconds(8);

    private final LongSupplier clockNanos;
    private final PeerPenalties penalties;
    private FollowRoute route = FollowRoute.NONE;
    private String source = "";
    private Duration stallTimeout = MIN_STALL_TIMEOUT;
    private Duration slowBackoff = MIN_SLOW_BACKOFF;
    private long slowChangeNanos;

    SourceSelector(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        this.penalties = new PeerPenalties(clockNanos, PENALTY_DURATION);
        this.slowChangeNanos = clockNanos.getAsLong() - MAX_SLOW_BACKOFF.toNanos();
    }

    FollowRoute getRoute() {
        return route;
    }

    /** Returns the selected source, or the empty string when the route has none. */
    String getSource() {
        return source;
    }

    Duration getStallTimeout() {
        return stallTimeout;
    }

    boolean isOwnerSelected() {
        return source.equals(route.owner());
    }

    boolean isPreferredSourceSelected() {
        return route.sources().indexOf(source) == 0;
    }

    /** Replaces the route, and returns whether it calls for another source. */
    boolean updateRoute(FollowRoute newRoute) {
        route = newRoute;
        return !source.equals(penalties.selectPeer(route.sources()));
    }

    void selectSource() {
        source = Objects.requireNonNullElse(penalties.selectPeer(route.sources()), "");
    }

    /** Penalizes the selected source, and returns whether the route has a source without a penalty. */
    boolean penalizeSource() {
        penalties.penalizePeer(source);
        return route.sources().stream().anyMatch(node -> !penalties.isPenalized(node));
    }

    void clearPenalty() {
        penalties.clearPenalty(source);
    }

    /** Doubles the stall timeout, and returns whether it was already above its minimum. */
    boolean recordStall() {
        boolean isRepeated = stallTimeout.compareTo(MIN_STALL_TIMEOUT) > 0;
        stallTimeout = Comparators.min(stallTimeout.multipliedBy(2), MAX_STALL_TIMEOUT);
        return isRepeated;
    }

    void recordResponse(long latencyNanos) {
        if (latencyNanos < MIN_STALL_TIMEOUT.toNanos()) {
            stallTimeout = Comparators.max(stallTimeout.multipliedBy(7).dividedBy(8), MIN_STALL_TIMEOUT);
        }
    }

    /** Records that the source delivers steps late, and returns whether to leave it. The owner is never left. */
    boolean recordSlowSource() {
        long sinceChangeNanos = clockNanos.getAsLong() - slowChangeNanos;
        if (isOwnerSelected() || sinceChangeNanos < slowBackoff.toNanos()) {
            return false;
        }
        boolean isRecurring = sinceChangeNanos
                < slowBackoff.plus(MIN_SLOW_BACKOFF.multipliedBy(2)).toNanos();
        slowBackoff = isRecurring ? Comparators.min(slowBackoff.multipliedBy(2), MAX_SLOW_BACKOFF) : MIN_SLOW_BACKOFF;
        slowChangeNanos = clockNanos.getAsLong();
        return true;
    }
}
