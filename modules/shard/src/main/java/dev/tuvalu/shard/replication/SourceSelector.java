package dev.tuvalu.shard.replication;

import com.google.common.collect.Comparators;
import dev.tuvalu.shard.PeerPenalties;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Selects the node whose steps one copy follows.
 *
 * <p>A source that is left is penalized, so that the next one of the route takes over. Under overload every source is
 * late, and each change discards the steps in transit, so the interval between changes grows while changing does not
 * help. Confined to the copy's loop.
 */
final class SourceSelector {
    private static final Duration PENALTY_DURATION = Duration.ofSeconds(3);
    private static final Duration MIN_CHANGE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MAX_CHANGE_INTERVAL = Duration.ofSeconds(8);

    private final LongSupplier clockNanos;
    private final PeerPenalties penalties;
    private Duration changeInterval = MIN_CHANGE_INTERVAL;
    private FollowRoute route = FollowRoute.NONE;
    private String source = "";
    private boolean isFallback;
    private long nextChangeNanos;

    SourceSelector(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        this.penalties = new PeerPenalties(clockNanos, PENALTY_DURATION);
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

    /** Returns whether the source was selected as a {@linkplain FollowRoute#isFallback fallback}. */
    boolean isFallback() {
        return isFallback;
    }

    void updateRoute(FollowRoute newRoute) {
        if (!newRoute.owner().equals(route.owner())) {
            penalties.clearPenalty(newRoute.owner());
        }
        route = newRoute;
    }

    /** Returns the most preferred source without a penalty, or else the one whose penalty ends first. */
    String findBestSource() {
        return Objects.requireNonNullElse(penalties.selectPeer(route.sources()), "");
    }

    boolean isSelected(String node) {
        return source.equals(node) && isFallback == route.isFallback(node);
    }

    /** Returns the source for which a working one should be left, if any. */
    Optional<String> findBetterSource() {
        String best = findBestSource();
        boolean isBetter = !isSelected(best)
                && !penalties.isPenalized(best)
                && (isOwnerSelected() || !route.isFallback(best))
                && getChangeDelay().isZero();
        return isBetter ? Optional.of(best) : Optional.empty();
    }

    void selectSource(String node) {
        source = node;
        isFallback = route.isFallback(node);
    }

    void penalizeNode(String node) {
        penalties.penalizePeer(node);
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
        changeInterval = MIN_CHANGE_INTERVAL;
        nextChangeNanos = clockNanos.getAsLong();
    }

    /** Penalizes the selected source for a late step, and starts the next interval between changes. */
    void recordLateStep() {
        penalties.penalizePeer(source);
        nextChangeNanos = clockNanos.getAsLong() + changeInterval.toNanos();
        changeInterval = Comparators.min(changeInterval.multipliedBy(2), MAX_CHANGE_INTERVAL);
    }

    /** Returns the time until a source whose stream is open may be left. */
    Duration getChangeDelay() {
        return Duration.ofNanos(Math.max(0, nextChangeNanos - clockNanos.getAsLong()));
    }
}
