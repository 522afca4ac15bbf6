package dev.tuvalu.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.Config;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Cut;
import dev.tuvalu.api.v1.DeletionRecord;
import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreFingerprintsResponse;
import dev.tuvalu.api.v1.RestoreRowsRequest;
import dev.tuvalu.api.v1.RestoreRowsResponse;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.SnapshotSteps;
import dev.tuvalu.api.v1.SnapshotStepsRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.shard.ShardFormat;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.dormant.StoredRows;
import dev.tuvalu.table.memory.TableMemory;
import java.util.Collections;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * An idle cluster that serves only the calls of a snapshot. Each shard has two segments with one row each, and steps from version 1 to
 * the cut at version 2. {@code beforeRead} receives every request for a part.
 */
record ReadOnlyModel(int shardCount, DeletionRecord deletions, Consumer<SnapshotPartRequest> beforeRead)
        implements ClusterModel {
    static final int SEGMENT_COUNT = 2;
    private static final Token CUT_TOKEN = Token.of(0, 7);

    ReadOnlyModel(int shardCount) {
        this(shardCount, DeletionRecord.getDefaultInstance(), _ -> {});
    }

    @Override
    public Topology getTopology() {
        return Schema.fromConfig(readModelConfig())
                .buildTopology()
                .setClusterId("cluster")
                .addPartitionLeaders("ingest-0")
                .build();
    }

    @Override
    public String readModelConfigText() {
        return "cluster.shards = %d, table.segments = %d".formatted(shardCount, SEGMENT_COUNT);
    }

    @Override
    public String createBarrier() {
        return "token";
    }

    @Override
    public SnapshotPart readPart(SnapshotPartRequest request) {
        beforeRead.accept(request);
        var part = SnapshotPart.newBuilder().setVersion(1);
        if (request.getLifecycleOnly()) {
            assertThat(request.getMinToken()).isEqualTo("token");
            part.getLifecycleBuilder().setDeletions(deletions);
        } else if (request.getShard() == shardCount) {
            part.getDenseModelBuilder().setEventCount(9);
        } else {
            addSegment(request.getShard(), request.getFirstSegment(), part);
            if (request.getFirstSegment() + 1 < SEGMENT_COUNT) {
                part.setNextRequest(request.toBuilder().setFirstSegment(request.getFirstSegment() + 1));
            }
        }
        return part.build();
    }

    /** Returns the ID of the row, which is of the first feature. */
    long findId(int shard, int segment) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> KeyBatch.selectShard(KeyBatch.hashKey(0, id), shardCount) == shard
                        && (KeyBatch.hashKey(0, id) & (SEGMENT_COUNT - 1)) == segment)
                .findFirst()
                .orElseThrow();
    }

    private void addSegment(int shard, int segment, SnapshotPart.Builder part) {
        Config config = readModelConfig();
        TableLayout layout = TableSettings.fromConfig(config).createLayout(Schema.fromConfig(config), true);
        try (var memory = new TableMemory();
                var table = ShardTable.createEmpty(layout, memory)) {
            table.skipToVersion(1);
            part.addSegments(table.exportSegment(segment, true))
                    .addDormantRows(StoredRows.createRow(
                                    layout.getRowShape(), 0, findId(shard, segment), new short[] {3}, 4, 5, 0)
                            .toByteString());
        }
    }

    @Override
    public SnapshotSteps readSteps(SnapshotStepsRequest request) {
        var step = Step.newBuilder()
                .setFormatVersion(ShardFormat.VERSION)
                .setVersion(request.getAfterVersion() + 1)
                .addWatermarks(CUT_TOKEN.getOffset(0));
        return SnapshotSteps.newBuilder().addSteps(step.build().toByteString()).build();
    }

    @Override
    public Cut createCut(String minToken) {
        return Cut.newBuilder()
                .setToken(CUT_TOKEN.encode())
                .addAllVersions(Collections.nCopies(shardCount + 1, 2L))
                .build();
    }

    @Override
    public Optional<SourceList> listSourcesAt(String cutToken) {
        return Optional.of(SourceList.newBuilder()
                .addSources(Source.newBuilder().setName("a").setOffset(1))
                .build());
    }

    @Override
    public Optional<FingerprintPage> readFingerprints(ReadFingerprintsRequest request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public RestoreFingerprintsResponse restoreFingerprints(RestoreFingerprintsRequest request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public SourceList listSources() {
        throw new UnsupportedOperationException();
    }

    @Override
    public TokenResponse updateSources(UpdateSourcesRequest request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public RestoreRowsResponse restoreRows(RestoreRowsRequest request) {
        throw new UnsupportedOperationException();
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
