package dev.tuvalu.snapshot;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ShardLifecycle;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import java.io.Closeable;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The model of a running cluster. Each method blocks, repeats failed calls, and throws {@code UNAVAILABLE} after a timeout. */
public interface ClusterModel {
    Topology getTopology();

    String createBarrier();

    /** Thread-safe. */
    SnapshotPart readPart(SnapshotPartRequest request);

    RowsResponse getRows(RowsRequest request);

    SourceList listSources();

    TokenResponse updateSources(UpdateSourcesRequest request);

    /** Makes the cluster refuse the batches of all sources until the result is closed. A long fault can end the hold earlier. */
    Closeable holdSources();

    /** May return before the acknowledgement. */
    void sendOperation(RowOperation operation);

    /** Waits until a replica is ready, and every ready one reflects every operation. */
    void waitUntilVisible();

    /** Returns whether the verdict has the cause {@code restore_incomplete}. */
    boolean reportsIncompleteRestore();

    /** Waits until {@code condition} holds, and then until no node has an earlier verdict in its cache. */
    void waitForVerdict(String description, BooleanSupplier condition);

    /** Returns the settings that define the model. */
    default Config readModelConfig() {
        var request = SnapshotPartRequest.newBuilder().setShard(getTopology().getShardCount());
        return ConfigFactory.parseString(readPart(request.build()).getModelConfig())
                .withFallback(ConfigFactory.defaultReference());
    }

    default ShardLifecycle readLifecycle(int shard, String minToken) {
        return readPart(SnapshotPartRequest.newBuilder()
                        .setShard(shard)
                        .setMinToken(minToken)
                        .setLifecycleOnly(true)
                        .build())
                .getLifecycle();
    }

    /** Reflects everything that was acknowledged before the call. */
    default ModelLifecycle readLifecycle() {
        String barrier = createBarrier();
        return new ModelLifecycle(IntStream.rangeClosed(0, getTopology().getShardCount())
                .mapToObj(shard -> readLifecycle(shard, barrier))
                .toList());
    }
}
