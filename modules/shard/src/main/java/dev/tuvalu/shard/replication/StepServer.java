package dev.tuvalu.shard.replication;

import dev.tuvalu.core.runtime.ClosedStream;
import dev.tuvalu.core.runtime.StreamListener;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.core.runtime.Transport;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.StepPublisher;
import dev.tuvalu.shard.proto.AwaitVersionRequest;
import dev.tuvalu.shard.proto.AwaitVersionResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Connects the streams of followers to the {@link StepPublisher} of each copy. */
public final class StepServer {
    private StepServer() {}

    /** Registers the acceptor. A follower of a shard without a copy here turns to another source or to the delta log. */
    public static void registerAcceptor(Transport transport, IntFunction<@Nullable ShardCopy> findCopy) {
        transport.register(
                ShardMethods.AWAIT_VERSION, request -> awaitVersion(findCopy.apply(request.getShard()), request));
        transport.registerStream(ShardMethods.FOLLOW_STEPS, (request, stream) -> {
            ShardCopy copy = findCopy.apply(request.getShard());
            if (copy == null) {
                stream.send(StepPublisher.NOT_IN_MEMORY);
                return new ClosedStream<>();
            }
            StepPublisher publisher = copy.getPublisher();
            var subscriber = new StepPublisher.Subscriber(request, stream);
            copy.getLoop().execute(() -> publisher.addSubscriber(subscriber));
            return StreamListener.runOnLoop(
                    copy.getLoop(),
                    credit -> publisher.addCredit(subscriber, credit),
                    _ -> publisher.removeSubscriber(subscriber));
        });
    }

    private static CompletableFuture<AwaitVersionResponse> awaitVersion(
            @Nullable ShardCopy copy, AwaitVersionRequest request) {
        if (copy == null) {
            return CompletableFuture.completedFuture(AwaitVersionResponse.getDefaultInstance());
        }
        // The window is confined to the copy's loop.
        return copy.awaitReadView(_ -> copy.getReceivedVersion() >= request.getMinVersion(), Timing.MIN_STREAM_TIMEOUT)
                .thenApplyAsync(
                        _ -> {
                            return AwaitVersionResponse.newBuilder()
                                    .addAllSteps(
                                            request.getWithSteps()
                                                    ? copy.getPublisher().readSteps(request.getMinVersion() - 1)
                                                    : List.of())
                                    .setVersion(copy.isComplete() ? copy.getReceivedVersion() : 0)
                                    .addAllRelayPath(copy.getPublisher().getRelayPath())
                                    .build();
                        },
                        copy.getLoop());
    }
}
