package dev.tuvalu.shard.read;

import dev.tuvalu.api.Limits;
import dev.tuvalu.api.Token;
import dev.tuvalu.core.cluster.TokenIssuer;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a read treats copies that are behind.
 *
 * @param maxWait how long to wait for the copies to reflect {@code minToken}
 * @param allowStale whether a lagging copy may be read when no fresh one is available
 * @param quantized whether peers send embeddings with 8 bits per weight, which suffices for computing gradients
 */
public record ReadOptions(
        Token minToken, Duration maxWait, boolean allowStale, boolean withEventCounts, boolean quantized) {
    public static final ReadOptions DEFAULT = new ReadOptions(Token.EMPTY, Duration.ZERO, false, false, false);
    public static final ReadOptions QUANTIZED = new ReadOptions(Token.EMPTY, Duration.ZERO, false, false, true);
    static final ReadOptions QUANTIZED_WITH_COUNTS = new ReadOptions(Token.EMPTY, Duration.ZERO, false, true, true);

    /** No log reaches this offset. */
    private static final Token UNREACHABLE_TOKEN = Token.of(0, Long.MAX_VALUE);

    /**
     * Returns the options of a public request, whose {@code max_wait_ms} is null when it is not set. A token of another
     * cluster is never reflected, so the read does not wait for it.
     */
    static ReadOptions parseOptions(
            TokenIssuer issuer,
            String minToken,
            @Nullable Integer maxWaitMillis,
            boolean allowStale,
            boolean withEventCounts) {
        Token token = issuer.parseToken(minToken, "min_token").orElse(null);
        if (token == null) {
            return new ReadOptions(UNREACHABLE_TOKEN, Duration.ZERO, allowStale, withEventCounts, false);
        }
        int waitMillis = token.isEmpty() ? 0 : Objects.requireNonNullElse(maxWaitMillis, Limits.DEFAULT_WAIT_MILLIS);
        return new ReadOptions(token, Duration.ofMillis(waitMillis), allowStale, withEventCounts, false);
    }

    ReadOptions withoutWait() {
        return new ReadOptions(minToken, Duration.ZERO, allowStale, withEventCounts, quantized);
    }
}
