package dev.tuvalu.snapshot;

import com.typesafe.config.Config;
import dev.tuvalu.api.v1.Cut;
import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreFingerprintsResponse;
import dev.tuvalu.api.v1.RestoreRowsRequest;
import dev.tuvalu.api.v1.RestoreRowsResponse;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ShardLifecycle;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.SnapshotSteps;
import dev.tuvalu.api.v1.SnapshotStepsRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** The model of a running cluster. Each method blocks, repeats failed calls, and throws {@code UNAVAILABLE} after a timeout. */
public interface ClusterModel {
    Topology getTopology();

    String createBarrier();

    /** Thread-safe. */
    SnapshotPart readPart(SnapshotPartRequest request);

    /** Thread-safe. */
    SnapshotSteps readSteps(SnapshotStepsRequest request);

    Cut createCut(String minToken);

    /** Returns nothing if a partition's leader no longer has the sources of that cut. */
    Optional<SourceList> listSourcesAt(String cutToken);

    /** Returns nothing if the partition's leader no longer has the fingerprints of that offset. Thread-safe. */
    Optional<FingerprintPage> readFingerprints(ReadFingerprintsRequest request);

    /** Thread-safe. */
    RestoreFingerprintsResponse restoreFingerprints(RestoreFingerprintsRequest request);

    /** Thread-safe. */
    RestoreRowsResponse restoreRows(RestoreRowsRequest request);

    /** Makes one attempt of {@link #restoreRows}, and may return before its response. Thread-safe. */
    default CompletableFuture<RestoreRowsResponse> startRestoreRows(RestoreRowsRequest request) {
        return CompletableFuture.completedFuture(restoreRows(request));
    }

    /** Returns the number of shards that a command copies at once. */
    default int getMaxThreadCount() {
        return ShardTasks.MAX_THREAD_COUNT;
    }

    /** Returns the pause between two reads of a shard's latest steps. */
    default Duration getStepPollInterval() {
        return Duration.ofMillis(100);
    }

    RowsResponse getRows(RowsRequest request);

    SourceList listSources();

    TokenResponse updateSources(UpdateSourcesRequest request);

    /** May return before the acknowledgement. */
    void sendOperation(RowOperation operation);

    /** Waits until a replica is ready, and every ready one reflects every operation. */
    void waitUntilVisible();

    /** Returns whether the verdict has the cause {@code restore_incomplete}. */
    boolean reportsIncompleteRestore();

    /** Waits until {@code condition} holds, and then until no node has an earlier verdict in its cache. */
    void waitForVerdict(String description, BooleanSupplier condition);

    /** Returns the settings that define the model, as a configuration file. */
    default String readModelConfigText() {
        return readPart(SnapshotPartRequest.newBuilder()
                        .setShard(getTopology().getShardCount())
                        .build())
                .getModelConfig();
    }

    default Config readModelConfig() {
        return SnapshotFormat.parseModelConfig(readModelConfigText());
    }

    default ShardLifecycle readLifecycle(int shard, String minToken, long minVersion) {
        return readPart(SnapshotPartRequest.newBuilder()
                        .setShard(shard)
                        .setMinToken(minToken)
                        .setMinVersion(minVersion)
                        .setLifecycleOnly(true)
                        .build())
                .getLifecycle();
    }

    /** Reflects everything that was acknowledged before the call. */
    default ModelLifecycle readLifecycle() {
        return readLifecycle(createBarrier());
    }

    default ModelLifecycle readLifecycle(String minToken) {
        return readLifecycle(minToken, _ -> 0);
    }

    default ModelLifecycle readLifecycle(String minToken, IntToLongFunction getMinVersion) {
        return new ModelLifecycle(IntStream.rangeClosed(0, getTopology().getShardCount())
                .mapToObj(shard -> readLifecycle(shard, minToken, getMinVersion.applyAsLong(shard)))
                .toList());
    }
}
