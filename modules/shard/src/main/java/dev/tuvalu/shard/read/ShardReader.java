package dev.tuvalu.shard.read;

import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.core.service.RowService;
import dev.tuvalu.shard.ShardStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The reads of a replica or a trainer, under the same rules on both: a shard is read at or above its version floor, from a
 * copy that is proved to be within {@code serving.max_lag}. Thread-safe.
 */
public final class ShardReader implements RowService {
    /** Receives each head that an owner has just confirmed, on the control loop. */
    public interface HeadListener {
        void expectVersion(int shard, long head);
    }

    private final NodeContext context;
    private final Cluster cluster;
    private final ShardStore store;
    private final boolean withEventCounts;
    private final VersionFloors floors;
    private final FreshnessMonitor monitor;
    private final LocalRowReader localReader;
    private final RowCollector collector;
    private final LargeReadRetrier retrier;

    /** Creates a reader; {@code peersByShard} lists the other holders of a shard, the preferred one first. */
    public ShardReader(
            NodeContext context,
            Cluster cluster,
            ShardStore store,
            IntFunction<List<String>> peersByShard,
            HeadListener headListener) {
        this.context = context;
        this.cluster = cluster;
        this.store = store;
        this.withEventCounts = store.hasOptimizerState();
        this.floors = new VersionFloors(context.schema().getDenseShard() + 1);
        this.monitor = new FreshnessMonitor(context, cluster, store, floors, headListener);
        this.localReader = new LocalRowReader(
                context, store, monitor::getProof, context.liveConfig().followConfig(Timing::getMaxLag));
        this.collector = new RowCollector(context, cluster, localReader, floors, peersByShard);
        this.retrier = new LargeReadRetrier(context.getModelLoops().getLast());
    }

    /** Starts proving the copies' freshness, and serving the reads of peers. */
    public void start() {
        RowServer.registerHandler(context, localReader, context.getModelLoops().getLast());
        monitor.start();
    }

    /** Returns the options of a public request, whose {@code max_wait_ms} is null when it is not set. */
    public ReadOptions parseOptions(String minToken, @Nullable Integer maxWaitMillis, boolean allowStale) {
        return ReadOptions.parseOptions(
                cluster.requireTokenIssuer(), minToken, maxWaitMillis, allowStale, withEventCounts);
    }

    /** Performs a read that has begun, and returns the response that {@code buildResponse} makes of it. */
    public <T> CompletableFuture<T> readRows(RowRead read, Supplier<T> buildResponse) {
        return collector.readRows(read, buildResponse);
    }

    @Override
    public CompletableFuture<RowsResponse> getRows(RowsRequest request) {
        return retrier.runRead(request.getIdsCount() + request.getStringIdsCount(), () -> getRowsOnce(request));
    }

    private CompletableFuture<RowsResponse> getRowsOnce(RowsRequest request) {
        var read = new RowRead(context.schema());
        ReadOptions options = parseOptions(
                request.getMinToken(), request.hasMaxWaitMs() ? request.getMaxWaitMs() : null, request.getAllowStale());
        PublicRows.beginRead(read, request, context, options);
        return readRows(
                read,
                () -> PublicRows.buildResponse(read, context.schema())
                        .setStale(isStale(read))
                        .build());
    }

    public boolean isStale(RowRead read) {
        return collector.isStale(read);
    }

    public FreshnessProof getProof(int shard) {
        return monitor.getProof(shard);
    }

    /** Returns whether the shard's head has been read since this process started, without which no read is served. */
    public boolean hasFloor(int shard) {
        return floors.getFloor(shard) != VersionFloors.UNKNOWN;
    }

    /** Returns whether the node has a complete copy of the shard that has been proved fresh at some time. */
    public boolean hasProvedCopy(int shard) {
        return store.findReadView(shard) != null && getProof(shard).version() > 0;
    }

    /** Returns whether the node has a complete copy of the shard that is not used because of its lag. */
    public boolean hasLaggingCopy(int shard) {
        return localReader.hasLaggingCopy(shard);
    }
}
