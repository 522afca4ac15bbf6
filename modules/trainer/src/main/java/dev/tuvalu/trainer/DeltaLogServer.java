package dev.tuvalu.trainer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.Transport;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.proto.FetchStepsRequest;
import dev.tuvalu.shard.proto.FetchStepsResponse;
import dev.tuvalu.shard.proto.GetShardHeadsRequest;
import dev.tuvalu.shard.proto.GetShardHeadsResponse;
import dev.tuvalu.trainer.proto.PushRequest;
import dev.tuvalu.trainer.proto.PushResponse;
import dev.tuvalu.trainer.proto.ShardPush;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;

/** Routes pushes, head reads and replays to the delta logs that are assigned to this node. Thread-safe. */
final class DeltaLogServer {
    private final Map<Integer, DeltaLog> logs = new ConcurrentHashMap<>();

    DeltaLogServer(Transport transport) {
        transport.register(GradientPusher.PUSH, this::acceptPushes);
        transport.register(ShardMethods.GET_HEADS, this::getHeads);
        transport.register(ShardMethods.READ_STEPS, this::readSteps);
    }

    void addLog(int shard, DeltaLog log) {
        logs.put(shard, log);
    }

    void removeLog(int shard, DeltaLog log) {
        logs.remove(shard, log);
    }

    private CompletableFuture<PushResponse> acceptPushes(PushRequest request) {
        return collectResults(request.getShardsList(), ShardPush::getShard, (log, push) -> {
                    ShardOwner owner = log.getOwner();
                    return completedFuture(
                            Optional.ofNullable(owner == null ? null : owner.acceptPush(request.getPartition(), push)));
                })
                .thenApply(progress -> {
                    var response = PushResponse.newBuilder();
                    progress.values().forEach(shardProgress -> shardProgress.ifPresent(response::addShards));
                    return response.build();
                });
    }

    private CompletableFuture<GetShardHeadsResponse> getHeads(GetShardHeadsRequest request) {
        return collectResults(request.getShardsList(), shard -> shard, (log, shard) -> {
                    ShardOwner owner = log.getOwner();
                    if (owner != null && request.containsCopyVersions(shard)) {
                        owner.recordReplicaVersion(request.getReplica(), request.getCopyVersionsOrThrow(shard));
                    }
                    return log.readHead();
                })
                .thenApply(heads ->
                        GetShardHeadsResponse.newBuilder().putAllVersions(heads).build());
    }

    private CompletableFuture<FetchStepsResponse> readSteps(FetchStepsRequest request) {
        DeltaLog log = logs.get(request.getShard());
        if (log == null) {
            return failedFuture(
                    new TuvaluException(ErrorCode.UNAVAILABLE, "Not the owner of shard " + request.getShard()));
        }
        var result = new CompletableFuture<FetchStepsResponse>();
        log.getLoop().execute(() -> log.readSteps(request, result));
        return result;
    }

    /** Runs {@code operation} on each item's loop; the result omits shards that are not assigned here or that fail. */
    private <I, R> CompletableFuture<Map<Integer, R>> collectResults(
            List<I> items, ToIntFunction<I> getShard, BiFunction<DeltaLog, I, CompletableFuture<R>> operation) {
        var results = new ConcurrentSkipListMap<Integer, R>();
        var allDone = new CompletableFuture<Map<Integer, R>>();
        var remaining = new AtomicInteger(items.size() + 1);
        Runnable countDown = () -> {
            if (remaining.decrementAndGet() == 0) {
                allDone.complete(results);
            }
        };
        var tasksByLoop = new LinkedHashMap<EventLoop, List<Runnable>>();
        for (I item : items) {
            int shard = getShard.applyAsInt(item);
            DeltaLog log = logs.get(shard);
            if (log == null) {
                countDown.run();
                continue;
            }
            BiConsumer<R, Throwable> addResult = (value, error) -> {
                if (error == null) {
                    results.put(shard, value);
                }
                countDown.run();
            };
            tasksByLoop.computeIfAbsent(log.getLoop(), _ -> new ArrayList<>()).add(() -> {
                var _ = operation.apply(log, item).whenComplete(addResult);
            });
        }
        // One task per loop, because a starting replica asks a sealing coordinator for the head of every shard.
        tasksByLoop.forEach((loop, tasks) -> loop.execute(() -> tasks.forEach(Runnable::run)));
        countDown.run();
        return allDone;
    }
}
