package dev.tuvalu.snapshot;

import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import java.io.Closeable;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** A cluster that serves only the calls of a snapshot. Its barrier is "token". */
record ReadOnlyModel(int shardCount, Function<SnapshotPartRequest, SnapshotPart> createPart) implements ClusterModel {
    @Override
    public Topology getTopology() {
        return Topology.newBuilder().setShardCount(shardCount).build();
    }

    @Override
    public String createBarrier() {
        return "token";
    }

    @Override
    public SnapshotPart readPart(SnapshotPartRequest request) {
        return createPart.apply(request);
    }

    @Override
    public SourceList listSources() {
        return SourceList.newBuilder()
                .addSources(Source.newBuilder().setName("a").setOffset(1))
                .build();
    }

    @Override
    public TokenResponse updateSources(UpdateSourcesRequest request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Closeable holdSources() {
        return () -> {};
    }

    @Override
    public RowsResponse getRows(RowsRequest request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void sendOperation(RowOperation operation) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void waitUntilVisible() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean reportsIncompleteRestore() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void waitForVerdict(String description, BooleanSupplier condition) {
        throw new UnsupportedOperationException();
    }
}
