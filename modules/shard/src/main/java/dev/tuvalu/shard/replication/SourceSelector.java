package dev.tuvalu.shard.replication;

import dev.tuvalu.api.Backoff;
import dev.tuvalu.shard.PeerPenalties;
import java.time.Duration;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Selects the node whose steps one copy follows.
 *
 * <p>A source that is left is penalized, so that the next one of the route takes over. Under overload every source is
 * late, and each change discards the steps in transit, so the interval between changes grows while changing does not
 * help. Confined to the copy's loop.
 */
final class SourceSelector {
    private static final Duration PENALTY_DURATION = Duration.ofSeconds(3);
    private static final Duration MIN_CHANGE_INTERVAL = Duration.ofMillis(200);
    private static final Duration MAX_CHANGE_INTERVAL = Duration.ofSeconds(8);

    private final LongSupplier clockNanos;
    private final PeerPenalties penalties;
    private final Backoff changeIntervals;
    private FollowRoute route = FollowRoute.NONE;
    private String source = "";
    private long nextChangeNanos;

    SourceSelector(LongSupplier clockNanos, RandomGenerator random) {
        this.clockNanos = clockNanos;
        this.penalties = new PeerPenalties(clockNanos, PENALTY_DURATION);
        this.changeIntervals = new Backoff(MIN_CHANGE_INTERVAL, MAX_CHANGE_INTERVAL, random);
        this.nextChangeNanos = clockNanos.getAsLong();
    }

    FollowRoute getRoute() {
        return route;
    }

    /** Returns the selected source, or the empty string when the route has none. */
    String getSource() {
        return source;
    }

    boolean isOwnerSelected() {
        return source.equals(route.owner());
    }

    /** Returns whether the selected source is the owner, and this copy is not its child in the relay tree. */
    boolean isFallback() {
        return isOwnerSelected() && !route.isOwnerChild();
    }

    /** Replaces the route, and returns whether it calls for another stream. */
    boolean updateRoute(FollowRoute newRoute) {
        boolean wasFallback = isFallback();
        route = newRoute;
        return wasFallback != isFallback() || !source.equals(findBestSource());
    }

    /** Returns whether a more preferred source has served its penalty, and a change is allowed. */
    boolean hasBetterSource() {
        return isChangeAllowed() && !source.equals(findBestSource());
    }

    void selectSource() {
        source = findBestSource();
    }

    /** Penalizes the selected source, and returns whether the route has a source without a penalty. */
    boolean penalizeSource() {
        penalties.penalizePeer(source);
        return route.sources().stream().anyMatch(node -> !penalties.isPenalized(node));
    }

    void clearPenalty() {
        penalties.clearPenalty(source);
    }

    void recordTimelyStep() {
        changeIntervals.reset();
        nextChangeNanos = clockNanos.getAsLong();
    }

    /** Records that a committed step is overdue, and returns whether to leave the source. The owner is never left. */
    boolean recordLateStep() {
        if (isOwnerSelected() || !isChangeAllowed()) {
            return false;
        }
        nextChangeNanos = clockNanos.getAsLong() + changeIntervals.nextDelay().toNanos();
        return true;
    }

    private boolean isChangeAllowed() {
        return clockNanos.getAsLong() - nextChangeNanos >= 0;
    }

    private String findBestSource() {
        return Objects.requireNonNullElse(penalties.selectPeer(route.sources()), "");
    }
}
