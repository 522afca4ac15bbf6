package dev.tuvalu.cli;

import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import java.io.Closeable;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * A lease that keeps the cluster's sources from advancing. No failure of its calls is an error: a cluster that refuses them for a
 * full disk or backlog must still allow a snapshot, and the snapshot compares the offsets around its rows in any case.
 */
final class SourceHold implements Closeable {
    static final Duration RENEWAL_INTERVAL = SourceNames.HOLD_TIMEOUT.dividedBy(5);

    private static final int MAX_ACQUISITION_ATTEMPTS = 5;

    private final Function<UpdateSourcesRequest, CompletableFuture<TokenResponse>> updateSources;
    private final long renewalIntervalMillis;
    private final String name = SourceNames.formatHold(UUID.randomUUID().toString());
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("source-hold").factory());

    private SourceHold(
            Function<UpdateSourcesRequest, CompletableFuture<TokenResponse>> updateSources, Duration renewalInterval) {
        this.updateSources = updateSources;
        this.renewalIntervalMillis = renewalInterval.toMillis();
    }

    /** {@code waitForLeaders} returns once every partition has a leader. */
    static SourceHold acquireHold(
            Function<UpdateSourcesRequest, CompletableFuture<TokenResponse>> updateSources,
            Runnable waitForLeaders,
            Duration renewalInterval) {
        var hold = new SourceHold(updateSources, renewalInterval);
        for (int attempt = 1; !hold.renewHold().join() && attempt < MAX_ACQUISITION_ATTEMPTS; attempt++) {
            waitForLeaders.run();
        }
        // No renewal waits for the previous one, because a partition without a leader must not end the hold of the
        // others.
        var _ = hold.timer.scheduleWithFixedDelay(
                () -> {
                    var _ = hold.renewHold();
                },
                hold.renewalIntervalMillis,
                hold.renewalIntervalMillis,
                TimeUnit.MILLISECONDS);
        return hold;
    }

    /** Idempotent and thread-safe, for a shutdown hook. */
    @Override
    public synchronized void close() {
        if (timer.isShutdown()) {
            return;
        }
        timer.close();
        sendUpdate(UpdateSourcesRequest.newBuilder().addRemovedNames(name)).join();
    }

    private CompletableFuture<Boolean> renewHold() {
        return sendUpdate(
                UpdateSourcesRequest.newBuilder().addSources(Source.newBuilder().setName(name)));
    }

    /** Returns whether every partition has applied the update within the renewal interval. */
    private CompletableFuture<Boolean> sendUpdate(UpdateSourcesRequest.Builder update) {
        return updateSources
                .apply(update.setBatchId(UUID.randomUUID().toString()).build())
                .handle((_, error) -> error == null)
                .completeOnTimeout(false, renewalIntervalMillis, TimeUnit.MILLISECONDS);
    }
}
