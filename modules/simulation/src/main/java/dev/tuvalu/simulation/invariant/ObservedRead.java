package dev.tuvalu.simulation.invariant;

import static java.util.Objects.requireNonNull;

import dev.tuvalu.api.Token;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/**
 * What a client learns from a score or row response, apart from the values.
 *
 * @param versions the version of each shard that was read, the dense shard included
 * @param age present in a score response
 */
public record ObservedRead(
        String node,

        long requestNanos,
        Map<Integer, Long> versions,
        Token minToken,
        boolean tokenReflected,
        boolean allowStale,
        boolean stale,
        Optional<Duration> age) {

    public long getVersion(int shard) {
        return requireNonNull(versions.get(shard), () -> "The response omits a version: shard=" + shard);
    }
}
