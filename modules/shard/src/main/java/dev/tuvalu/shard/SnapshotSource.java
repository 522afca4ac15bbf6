package dev.tuvalu.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigRenderOptions;
import com.typesafe.config.ConfigUtil;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.ShardLifecycle;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.KeyRanges;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.model.row.TableKeys;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.dormant.DormantTier;
import dev.tuvalu.table.dormant.StoredRows;
import dev.tuvalu.table.eviction.RowLimit;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Serves a trainer's copy of a shard in parts, which {@link ShardReplay} brings to a common version. Each part is copied between
 * two steps, and has about a megabyte, so training does not pause.
 */
public final class SnapshotSource {
    private static final Duration TOKEN_TIMEOUT = Duration.ofSeconds(1);
    private static final int TARGET_DORMANT_BYTES = 1 << 20;

    /** The settings that give stored rows their meaning, and those that create a cluster of the same layout. */
    private static final List<String> MODEL_CONFIG_PATHS = List.of(
            "model",
            "features",
            "feature_defaults",
            "objectives",
            "actions",
            "cluster.shards",
            "cluster.partitions",
            "table.segments");

    private SnapshotSource() {}

    public static CompletableFuture<SnapshotPart> readPart(
            NodeContext context, Cluster cluster, ShardStore store, SnapshotPartRequest request) {
        Token token = cluster.requireTokenIssuer().parseOwnToken(request.getMinToken(), "min_token");
        Placement placement = cluster.getView().getPlacement();
        Predicate<ShardReadView> reflectsToken =
                readView -> token.isCoveredBy(readView.watermarks()) && readView.version() >= request.getMinVersion();
        return store.runOnCopy(
                request.getShard(),
                (copy, result) -> copy.getLoop()
                        .onComplete(
                                copy.awaitReadView(reflectsToken, TOKEN_TIMEOUT),
                                _ -> {
                                    try {
                                        // The copy may have been discarded since it reflected the token.
                                        ShardReadView readView = copy.getReadView();
                                        if (readView == null || !reflectsToken.test(readView)) {
                                            throw ErrorMessages.createLaggingCopyError(copy.getShard(), context.name());
                                        }
                                        copy.getLoop()
                                                .onComplete(
                                                        request.getLifecycleOnly()
                                                                ? completedFuture(
                                                                        buildLifecyclePart(context, placement, copy))
                                                                : buildPart(context, copy, request),
                                                        result::complete,
                                                        result::completeExceptionally);
                                    } catch (TuvaluException error) {
                                        result.completeExceptionally(error);
                                    }
                                },
                                result::completeExceptionally));
    }

    private static SnapshotPart buildLifecyclePart(NodeContext context, Placement placement, ShardCopy copy) {
        OperationState operationState = copy.getLastStep().getOperationState();
        var lifecycle = ShardLifecycle.newBuilder().setOperationState(operationState);
        if (copy.getState() instanceof SparseState sparse) {
            var limit = new RowLimit(
                    sparse.getRowCount(),
                    TableSettings.fromConfig(context.config())
                            .getMaxShardRows(context.schema().shardCount()),
                    CapacityReporter.getMemoryCapacity(placement, operationState));
            lifecycle
                    .setDeletions(sparse.getDeletions().toRecord())
                    .setRowCount(limit.rowCount())
                    .setRowLimit(limit.getLimit());
            if (CapacityReporter.isAtGrowthLimit(placement, placement.getShardGrowthLimit(), limit.maxRowCount())) {
                lifecycle.setGrowthLimit(placement.getShardGrowthLimit());
            }
        }
        return startPart(copy).setLifecycle(lifecycle).build();
    }

    private static CompletableFuture<SnapshotPart> buildPart(
            NodeContext context, ShardCopy copy, SnapshotPartRequest request) {
        return switch (copy.getState()) {
            case DenseState dense ->
                completedFuture(startPart(copy)
                        .setDenseModel(dense.getModel())
                        .setModelConfig(renderModelConfig(context.config()))
                        .build());
            case SparseState _ -> buildSparsePart(copy, context.schema().shardCount(), request);
        };
    }

    private static CompletableFuture<SnapshotPart> buildSparsePart(
            ShardCopy copy, int shardCount, SnapshotPartRequest request) {
        int segmentCount = copy.getState().getSegmentCount();
        validateSparseRequest(request, segmentCount, shardCount);
        int firstSegment = request.getFirstSegment();
        SnapshotPart.Builder part = startPart(copy);
        if (request.getMinHash() == 0) {
            int maxEndSegment =
                    new DormantChunks(copy).findEndSegment(firstSegment, segmentCount, Set.of(), TARGET_DORMANT_BYTES);
            // Only a part's single segment is paged, so the one that reaches the target starts the next part.
            part.addAllSegments(copy.exportChunk(firstSegment, Math.max(firstSegment + 1, maxEndSegment - 1), true)
                    .getSegmentsList());
        }
        int endSegment = firstSegment + Math.max(1, part.getSegmentsCount());
        long shardMaxHash = KeyRanges.computeMaxHash(request.getShard(), shardCount);
        long minHash = request.getMinHash() == 0
                ? KeyRanges.computeMinHash(request.getShard(), shardCount)
                : request.getMinHash();
        DormantTier tier = copy.getDormantTier();
        long maxHash = tier == null || endSegment > firstSegment + 1
                ? shardMaxHash
                : findPageEnd(tier, firstSegment, minHash, shardMaxHash);
        if (maxHash != shardMaxHash) {
            part.setNextRequest(request.toBuilder().setMinHash(maxHash + 1));
        } else if (endSegment < segmentCount) {
            part.setNextRequest(request.toBuilder().setFirstSegment(endSegment).clearMinHash());
        }
        return LoopFutures.collectValues(IntStream.range(firstSegment, endSegment)
                        .mapToObj(segment ->
                                tier == null || tier.getSegment(segment).getRowCount() == 0
                                        ? completedFuture(ByteString.EMPTY)
                                        : tier.scanRows(segment, minHash, maxHash, StoredRows::toByteString))
                        .toList())
                .thenApply(rows -> part.addAllDormantRows(rows).build());
    }

    private static void validateSparseRequest(SnapshotPartRequest request, int segmentCount, int shardCount) {
        if (request.getMinVersion() == 0) {
            throw ErrorMessages.createInvalidArgument(
                    "min_version", "is 0. Use the snapshot command of the cluster's release");
        }
        if (request.getFirstSegment() >= segmentCount) {
            throw ErrorMessages.createInvalidArgument(
                    "first_segment", "%d is not below %d".formatted(request.getFirstSegment(), segmentCount));
        }
        if (request.getMinHash() != 0 && KeyBatch.selectShard(request.getMinHash(), shardCount) != request.getShard()) {
            throw ErrorMessages.createInvalidArgument("min_hash", "is not in shard " + request.getShard());
        }
    }

    /** Returns the hash up to which the segment's dormant rows have about {@link #TARGET_DORMANT_BYTES}. */
    private static long findPageEnd(DormantTier tier, int segment, long minHash, long maxHash) {
        long sizeBytes = (long) tier.getSegment(segment).estimateRowCount(minHash, maxHash)
                * tier.getShape().getRowBytes();
        return sizeBytes <= TARGET_DORMANT_BYTES
                ? maxHash
                : minHash + Long.divideUnsigned(maxHash - minHash, Math.ceilDiv(sizeBytes, TARGET_DORMANT_BYTES));
    }

    private static SnapshotPart.Builder startPart(ShardCopy copy) {
        return SnapshotPart.newBuilder()
                .setVersion(copy.getVersion())
                .setClockMillis(copy.getLastStep().getClockMillis());
    }

    /** Omits the keys that only the cluster's shared values can have set, and that a configuration file may not have. */
    static String renderModelConfig(Config config) {
        Config modelConfig = MODEL_CONFIG_PATHS.stream()
                .map(config::withOnlyPath)
                .reduce(Config::withFallback)
                .orElseThrow();
        Schema schema = Schema.fromConfig(config);
        for (int feature = 0; feature < schema.features().size(); feature++) {
            if (schema.usesOtherTable(feature)) {
                for (String key : TableKeys.NAMES) {
                    modelConfig = modelConfig.withoutPath(ConfigUtil.joinPath(
                            "features", schema.getFeature(feature).name(), key));
                }
            }
        }
        return modelConfig
                .root()
                .render(ConfigRenderOptions.concise().setFormatted(true).setJson(false));
    }
}
