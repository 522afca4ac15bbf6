package dev.tuvalu.shard.replication;

import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.proto.AwaitVersionRequest;
import dev.tuvalu.shard.proto.Step;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Polls a second source for the steps that an open stream is late with, so that the copy need not wait until the {@link SourceProber}
 * has decided whether to leave that stream. It ends once the stream has caught up, or after a short time, because it
 * doubles what a replica receives. Only committed steps are ever sent, so either source's are valid. Confined to the stream's scope.
 */
final class StepHedge {
    private static final Duration MAX_DURATION = Duration.ofMillis(150);

    private final Cluster cluster;
    private final ShardCopy copy;
    private final EventLoop scope;
    private final Consumer<List<Step>> addSteps;
    private long streamVersion;
    private long endNanos;
    private boolean isPolling;

    StepHedge(Cluster cluster, ShardCopy copy, EventLoop scope, Consumer<List<Step>> addSteps) {
        this.cluster = cluster;
        this.copy = copy;
        this.scope = scope;
        this.addSteps = addSteps;
        this.streamVersion = copy.getReceivedVersion();
    }

    /** Returns the version up to which the stream itself has delivered. The copy may be ahead of it. */
    long getStreamVersion() {
        return streamVersion;
    }

    void setStreamVersion(long version) {
        streamVersion = version;
    }

    /** Starts polling {@code node}, which is ahead of the stream, unless another one is being polled. */
    void startPolling(String node) {
        if (!isPolling) {
            isPolling = true;
            endNanos = scope.getNanos() + MAX_DURATION.toNanos();
            pollSteps(node);
        }
    }

    private void pollSteps(String node) {
        var request = AwaitVersionRequest.newBuilder()
                .setShard(copy.getShard())
                .setMinVersion(copy.getReceivedVersion() + 1)
                .setWithSteps(true)
                .build();
        scope.onComplete(
                cluster.call(node, ShardMethods.AWAIT_VERSION, request, MAX_DURATION),
                response -> {
                    // This can end the scope, and with it the next poll.
                    addSteps.accept(response.getStepsList());
                    isPolling = response.getStepsCount() > 0
                            && streamVersion < copy.getReceivedVersion()
                            && scope.getNanos() - endNanos < 0;
                    if (isPolling) {
                        pollSteps(node);
                    }
                },
                _ -> isPolling = false);
    }
}
