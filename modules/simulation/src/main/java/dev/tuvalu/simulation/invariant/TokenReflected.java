package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import dev.tuvalu.simulation.history.History;
import dev.tuvalu.simulation.history.ShardHistory;
import dev.tuvalu.trainer.TrainerSettings;

/**
 * When a response claims {@code token_reflected}, every shard that it read had trained the token's events. Only a dense network that
 * exceeds {@code trainer.dense_rate} per tick may have deferred them.
 */
record TokenReflected(History history, double maxUndeferredBytes) implements Invariant {
    TokenReflected(History history) {
        this(history, computeMaxUndeferredBytes(TrainerSettings.fromConfig(history.getConfig())));
    }

    @Override
    public void checkRead(ObservedRead read) {
        read.versions()
                .forEach((shard, version) -> verify(
                        !read.tokenReflected() || isTokenReflected(read, history.getShard(shard), version),
                        "shard=%s does not reflect the token: read=%s",
                        shard,
                        read));
    }

    private boolean isTokenReflected(ObservedRead read, ShardHistory shard, long version) {
        return shard.isTokenCovered(read.minToken(), version)
                || (shard.isTokenCoveredOrDeferred(read.minToken(), version)
                        && history.getEncodedNetwork(version).size() > maxUndeferredBytes);
    }

    /** No tick is shorter than {@code trainer.batch_interval}. */
    private static double computeMaxUndeferredBytes(TrainerSettings settings) {
        return settings.batchInterval().toNanos() * (settings.denseBytesPerSecond() / 1e9);
    }
}
