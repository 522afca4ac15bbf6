package dev.tuvalu.snapshot;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.hash.HashingOutputStream;
import com.google.common.primitives.Longs;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Cut;
import dev.tuvalu.api.v1.DenseModel;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.ShardLifecycle;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.dataset.Progress;
import dev.tuvalu.shard.DenseState;
import dev.tuvalu.shard.ShardReplay;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.snapshot.store.SnapshotStore;
import dev.tuvalu.table.TableLayout;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One shard on its way into a snapshot: parts that are read at rising versions, and every step from before the first part until the
 * cut. The methods are called in the order of their declarations, by one thread at a time.
 */
final class ShardSpool implements Closeable {
    /** A batch of segments is about as large as this many times the steps, which are parsed once for each batch. */
    private static final int BATCH_BYTES_PER_STEP_BYTE = 4;

    private static final long MIN_BATCH_BYTES = 16 << 20;

    private final ClusterModel cluster;
    private final int shard;
    private final long startVersion;
    private final ShardLifecycle.Builder lifecycle;
    private final StepSpool steps;
    private final SnapshotStore.Spool parts;
    private HashCode partsChecksum = HashCode.fromInt(0);
    private DenseModel denseModel = DenseModel.getDefaultInstance();
    private long denseVersion;
    private Step cutStep = Step.getDefaultInstance();

    /** Starts to copy the steps, from a version that reflects {@code minToken}. */
    ShardSpool(ClusterModel cluster, int shard, String minToken, SnapshotStore.Draft draft) throws IOException {
        SnapshotPart start = cluster.readPart(SnapshotPartRequest.newBuilder()
                .setShard(shard)
                .setMinToken(minToken)
                .setLifecycleOnly(true)
                .build());
        this.cluster = cluster;
        this.shard = shard;
        this.startVersion = start.getVersion();
        this.lifecycle = start.getLifecycle().toBuilder();
        this.parts = draft.createSpool();
        this.steps = StepSpool.startCopy(cluster, shard, startVersion, draft.createLocalSpool());
    }

    /** Copies a sparse shard's parts, and counts their segments in {@code progress}. */
    void copyParts(Progress progress) throws IOException {
        parts.writeContent(file -> {
            var output = new HashingOutputStream(Hashing.crc32c(), new BufferedOutputStream(file, 1 << 16));
            var part = SnapshotPart.newBuilder()
                    .setNextRequest(createFirstRequest())
                    .build();
            while (part.hasNextRequest()) {
                steps.checkNotFailed();
                part = cluster.readPart(part.getNextRequest());
                part.writeDelimitedTo(output);
                progress.addCount(part.getSegmentsCount());
            }
            output.flush();
            partsChecksum = output.hash();
        });
    }

    /** Copies the dense shard's only part. */
    void copyDenseModel() {
        SnapshotPart part = cluster.readPart(createFirstRequest());
        denseModel = part.getDenseModel();
        denseVersion = part.getVersion();
    }

    /** Ends the copy of the steps in the background. */
    void setCut(Cut cut) {
        steps.setEndVersion(cut.getVersions(shard));
    }

    /** Returns the shard's lifecycle at the cut, without its row count. From here on, the cluster is not called. */
    ShardLifecycle replayLifecycle(Cut cut) throws IOException {
        var deletions = new ArrayList<>(List.of(lifecycle.getDeletions()));
        steps.readSteps(startVersion, step -> {
            cutStep = step;
            if (step.hasDeletions()) {
                deletions.add(step.getDeletions());
            }
            if (denseVersion != 0
                    && step.getVersion() > denseVersion
                    && !step.getRows().isEmpty()) {
                denseModel = DenseState.createModel(step.getRows(), step.getOptimizer());
            }
        });
        Token token = Token.parse(cut.getToken(), "token");
        checkState(
                cutStep.getEventIndexesCount() == 0
                        && Token.ofOffsets(Longs.toArray(cutStep.getWatermarksList()))
                                .withClusterTag(token.getClusterTag())
                                .equals(token),
                "Shard %s has watermarks=%s at version %s; expected those of %s",
                shard,
                cutStep.getWatermarksList(),
                cutStep.getVersion(),
                token);
        if (deletions.size() > 1) {
            lifecycle.setDeletions(DeletionSet.fromRecords(deletions)
                    .truncateTo(DeletionSet.computeShardCapacity(cut.getVersionsCount() - 1))
                    .toRecord());
        }
        return lifecycle
                .setOperationState(cutStep.getOperationState())
                .clearRowCount()
                .build();
    }

    DenseModel getDenseModel() {
        return denseModel;
    }

    /** Passes on the operations that restore a sparse shard at the cut. {@code maxBatchBytes} bounds the off-heap memory, apart from one segment. */
    void replayRows(TableLayout layout, int shardCount, long maxBatchBytes, Consumer<RowOperation> consumer)
            throws IOException {
        long batchBytes =
                Math.min(maxBatchBytes, Math.max(MIN_BATCH_BYTES, BATCH_BYTES_PER_STEP_BYTE * steps.waitUntilCopied()));
        try (var input =
                new HashingInputStream(Hashing.crc32c(), new BufferedInputStream(parts.openContent(), 1 << 16))) {
            for (int segment = 0; segment < layout.segmentCount(); ) {
                try (var replay = new ShardReplay(layout, shard, shardCount, segment)) {
                    addParts(input, replay, batchBytes);
                    steps.readSteps(replay.getMinVersion(), replay::applyStep);
                    replay.readOperations(cutStep.getVersion(), cutStep.getClockMillis(), consumer);
                    segment = replay.getEndSegment();
                }
            }
            if (!input.hash().equals(partsChecksum)) {
                throw new IOException("The temporary copy of shard %d is damaged".formatted(shard));
            }
        }
    }

    /** Idempotent. */
    @Override
    public void close() throws IOException {
        try (parts) {
            steps.close();
        }
    }

    private SnapshotPartRequest createFirstRequest() {
        return SnapshotPartRequest.newBuilder()
                .setShard(shard)
                .setMinVersion(startVersion)
                .build();
    }

    private void addParts(InputStream input, ShardReplay replay, long batchBytes) throws IOException {
        long sizeBytes = 0;
        SnapshotPart part;
        do {
            part = SnapshotPart.parseDelimitedFrom(input);
            if (part == null) {
                throw new IOException("The temporary copy of shard %d is truncated".formatted(shard));
            }
            replay.addPart(part);
            sizeBytes += part.getSerializedSize();
        } while (part.hasNextRequest() && (sizeBytes < batchBytes || !ShardReplay.completesSegment(part)));
    }
}
