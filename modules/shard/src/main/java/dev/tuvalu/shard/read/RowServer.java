package dev.tuvalu.shard.read;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.protobuf.ByteString;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.proto.ReadBatchRequest;
import dev.tuvalu.shard.proto.ReadBatchResponse;
import dev.tuvalu.shard.proto.ReadRowsRequest;
import dev.tuvalu.shard.proto.ReadRowsResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves other nodes' reads from this node's copies, for each shard that has a suitable one. */
public final class RowServer {
    private final NodeContext context;
    private final LocalRowReader reader;
    private final EventLoop loop;
    private final RowReadPool pool;

    /** By the identity of the encoded network, so each one is hashed once. */
    private final LoadingCache<ByteString, ByteString> networkDigests =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(FetchedNetworkCache::computeDigest));

    private RowServer(NodeContext context, LocalRowReader reader, EventLoop loop) {
        this.context = context;
        this.reader = reader;
        this.loop = loop;
        this.pool = new RowReadPool(context.schema());
    }

    /** Registers the handlers. Reads that had to wait continue on {@code loop}. */
    public static void registerHandler(NodeContext context, LocalRowReader reader, EventLoop loop) {
        var server = new RowServer(context, reader, loop);
        context.transport().register(ShardMethods.READ_ROWS, server::readRows);
        context.transport().register(ShardMethods.READ_BATCH, server::readBatch);
        context.transport().register(ShardMethods.READ_KEYS, new KeyServer(context, reader.getStore())::readKeys);
    }

    private CompletableFuture<ReadBatchResponse> readBatch(ReadBatchRequest request) {
        List<CompletableFuture<ReadRowsResponse>> reads =
                request.getReadsList().stream().map(this::readRows).toList();
        return LoopFutures.collectValues(reads)
                .thenApply(responses ->
                        ReadBatchResponse.newBuilder().addAllReads(responses).build());
    }

    private CompletableFuture<ReadRowsResponse> readRows(ReadRowsRequest request) {
        int denseShard = context.schema().getDenseShard();
        RowRead read = pool.acquireRead();
        ReadRowsCodec.decodeRequest(request, read, denseShard, context.getNanos());
        var result = new CompletableFuture<ReadRowsResponse>();
        Runnable respond = () -> {
            boolean hasLaggingCopy = read.getPendingShards().stream().anyMatch(reader::hasLaggingCopy);
            result.complete(ReadRowsCodec.omitHeldNetwork(
                            request, ReadRowsCodec.encodeResponse(read, denseShard), networkDigests::getUnchecked)
                    .setHasLaggingCopy(hasLaggingCopy)
                    .build());
            pool.releaseRead(read);
        };
        Runnable readShards = () -> {
            DiskReads diskReads = reader.readShards(read, request.getAllowStale());
            if (diskReads == null) {
                respond.run();
            } else if (!diskReads.tryStartReads(() -> {
                diskReads.resolveShards();
                respond.run();
            })) {
                result.completeExceptionally(DiskReads.createRefusal(context.name()));
            }
        };
        reader.awaitCopies(
                read,
                loop,
                request.getAllowStale()
                        ? () -> reader.awaitFallbackCopies(read, /* allowLag= */ true, loop, readShards)
                        : readShards);
        return result;
    }
}
