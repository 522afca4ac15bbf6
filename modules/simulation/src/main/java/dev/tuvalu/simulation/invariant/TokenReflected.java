package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import dev.tuvalu.simulation.history.History;

/** When a response claims {@code token_reflected}, every shard that it read had trained the token's events. Only the dense shard may have deferred them. */
record TokenReflected(History history) implements Invariant {
    @Override
    public void checkRead(ObservedRead read) {
        read.versions()
                .forEach((shard, version) -> verify(
                        !read.tokenReflected()
                                || history.getShard(shard).isTokenCoveredOrDeferred(read.minToken(), version),
                        "shard=%s does not reflect the token: read=%s",
                        shard,
                        read));
    }
}
