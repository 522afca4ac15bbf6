package dev.tuvalu.trainer.owner;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.Empty;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.RestoreRowsRequest;
import dev.tuvalu.api.v1.RestoreRowsResponse;
import dev.tuvalu.core.runtime.ClosedStream;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.core.runtime.StreamListener;
import dev.tuvalu.core.runtime.Transport;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.proto.GetShardHeadsRequest;
import dev.tuvalu.shard.proto.GetShardHeadsResponse;
import dev.tuvalu.shard.proto.LagReport;
import dev.tuvalu.shard.proto.ReadStepsRequest;
import dev.tuvalu.shard.proto.ReadStepsResponse;
import dev.tuvalu.trainer.TrainerContext;
import dev.tuvalu.trainer.proto.Push;
import dev.tuvalu.trainer.proto.PushProgress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;

/** Routes pushes, lag reports, head reads and replays to the delta logs that are assigned to this node. Thread-safe. */
public final class DeltaLogServer {
    private final Map<Integer, DeltaLog> logs = new ConcurrentHashMap<>();

    public DeltaLogServer(Transport transport) {
        transport.registerStream(TrainerContext.PUSH, this::acceptWorker);
        transport.register(ShardMethods.REPORT_LAG, this::recordLag);
        transport.register(ShardMethods.GET_HEADS, this::getHeads);
        transport.register(ShardMethods.READ_STEPS, this::readSteps);
        transport.register(
                CutCoordinator.ALIGN_SHARD,
                request -> callOwner(request.getShard(), owner -> owner.alignShard(request)));
    }

    /** Requires a valid request. */
    public CompletableFuture<RestoreRowsResponse> restoreRows(RestoreRowsRequest request) {
        return callOwner(request.getShard(), owner -> owner.restoreRows(request.getOperation()));
    }

    void addLog(int shard, DeltaLog log) {
        logs.put(shard, log);
    }

    void removeLog(int shard, DeltaLog log) {
        logs.remove(shard, log);
        log.getLoop().execute(log::close);
    }

    private StreamListener<Push> acceptWorker(Push first, MessageStream<PushProgress> stream) {
        DeltaLog log = logs.get(first.getShard());
        if (log == null) {
            return ClosedStream.refuseStream(stream, "the node does not own shard " + first.getShard());
        }
        var session = new PushSession(first.getPartition(), stream);
        log.getLoop().execute(() -> log.addSession(session));
        return StreamListener.runOnLoop(
                log.getLoop(), push -> log.acceptPush(session, push), _ -> log.removeSession(session));
    }

    private CompletableFuture<Empty> recordLag(LagReport report) {
        DeltaLog log = logs.get(report.getShard());
        if (log != null) {
            log.getLoop().execute(() -> log.recordLag(report));
        }
        return completedFuture(Empty.getDefaultInstance());
    }

    /** Omits the shards that are not assigned here, or whose head cannot be proved. */
    private CompletableFuture<GetShardHeadsResponse> getHeads(GetShardHeadsRequest request) {
        var logsByLoop = new LinkedHashMap<EventLoop, Map<Integer, DeltaLog>>();
        for (int shard : request.getShardsList()) {
            DeltaLog log = logs.get(shard);
            if (log != null) {
                logsByLoop
                        .computeIfAbsent(log.getLoop(), _ -> new LinkedHashMap<>())
                        .put(shard, log);
            }
        }
        var heads = new ConcurrentSkipListMap<Integer, Long>();
        var reads = new ArrayList<CompletableFuture<?>>();
        // One task per loop, because a starting replica calls a sealing coordinator for the head of every shard.
        logsByLoop.forEach((loop, loopLogs) ->
                reads.add(completedFuture(loopLogs).thenComposeAsync(selected -> readHeads(selected, heads), loop)));
        return awaitAll(reads)
                .thenApply(_ ->
                        GetShardHeadsResponse.newBuilder().putAllVersions(heads).build());
    }

    private static CompletableFuture<Void> readHeads(Map<Integer, DeltaLog> loopLogs, Map<Integer, Long> heads) {
        var reads = new ArrayList<CompletableFuture<?>>();
        loopLogs.forEach((shard, log) -> reads.add(log.readHead().thenAccept(head -> heads.put(shard, head))));
        return awaitAll(reads);
    }

    /** Completes normally once every future has completed in any way. */
    private static CompletableFuture<Void> awaitAll(List<CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .exceptionally(_ -> null);
    }

    private CompletableFuture<ReadStepsResponse> readSteps(ReadStepsRequest request) {
        DeltaLog log = logs.get(request.getShard());
        if (log == null) {
            return failedFuture(createNotOwnerError(request.getShard()));
        }
        var result = new CompletableFuture<ReadStepsResponse>();
        log.getLoop().execute(() -> log.readSteps(request, result));
        return result;
    }

    private <T> CompletableFuture<T> callOwner(int shard, Function<ShardOwner, CompletableFuture<T>> call) {
        DeltaLog log = logs.get(shard);
        if (log == null) {
            return failedFuture(createNotOwnerError(shard));
        }
        return LoopFutures.callOnLoop(
                log.getLoop(),
                () -> {
                    ShardOwner owner = log.getOwner();
                    return owner == null ? failedFuture(createNotOwnerError(shard)) : call.apply(owner);
                },
                Function.identity());
    }

    private static TuvaluException createNotOwnerError(int shard) {
        return new TuvaluException(ErrorCode.UNAVAILABLE, "Not the owner of shard " + shard);
    }
}
