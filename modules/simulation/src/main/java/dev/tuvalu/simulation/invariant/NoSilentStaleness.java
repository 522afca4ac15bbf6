package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import dev.tuvalu.api.Token;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.simulation.history.History;
import java.time.Duration;

/**
 * Measured from a request's arrival at a replica or trainer, its response reflects every event acknowledged more than
 * {@code age_ms} earlier, and unless it is flagged stale, more than {@code serving.max_lag} earlier. Without
 * {@code allow_stale}, a shard that lacks such an event has at least the steps that were published by then.
 */
final class NoSilentStaleness implements Invariant {
    private final History history;
    private final Duration maxLag;

    NoSilentStaleness(History history) {
        this.history = history;
        this.maxLag = Timing.getMaxLag(history.getConfig());
    }

    @Override
    public void checkRead(ObservedRead read) {

        for (int shard : read.versions().keySet()) {
            verify(
                    read.age().isEmpty() || isWithinAge(read, shard, read.age().get()),
                    "shard=%s is older than the reported age: read=%s",
                    shard,
                    read);
            if (!isWithinAge(read, shard, maxLag)) {
                verify(read.stale(), "shard=%s is older than serving.max_lag but not flagged: read=%s", shard, read);
                // The log's last step may not have been acknowledged to its owner yet.
                long publishedHead = history.getShard(shard).getHeadBefore(read.requestNanos() - maxLag.toNanos()) - 1;
                verify(
                        read.allowStale() || read.getVersion(shard) >= publishedHead,
                        "shard=%s lags behind publishedHead=%s by over serving.max_lag: read=%s",
                        shard,
                        publishedHead,
                        read);
            }
        }
    }

    private boolean isWithinAge(ObservedRead read, int shard, Duration age) {
        Token acknowledged = history.getEvents().getAcknowledgedBefore(read.requestNanos() - age.toNanos());
        return history.getShard(shard).isTokenCovered(acknowledged, read.getVersion(shard));
    }
}
