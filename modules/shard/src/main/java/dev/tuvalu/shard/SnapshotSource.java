package dev.tuvalu.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigRenderOptions;
import com.typesafe.config.ConfigUtil;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DenseModel;
import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.ShardLifecycle;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.KeyRanges;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.model.row.TableKeys;
import dev.tuvalu.table.RangeReader;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.eviction.RowLimit;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Serves a trainer's copy of a shard as the row operations that restore it. Each part is read between two steps, and has
 * about a megabyte, so training does not pause.
 */
public final class SnapshotSource {
    private static final Duration TOKEN_TIMEOUT = Duration.ofSeconds(1);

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
        Predicate<ShardReadView> reflectsToken = readView -> token.isCoveredBy(readView.watermarks());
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
                                            throw new TuvaluException(
                                                    ErrorCode.UNAVAILABLE,
                                                    "The copy of shard %d on %s does not reflect min_token yet"
                                                            .formatted(copy.getShard(), context.name()));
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
        return SnapshotPart.newBuilder().setLifecycle(lifecycle).build();
    }

    private static CompletableFuture<SnapshotPart> buildPart(
            NodeContext context, ShardCopy copy, SnapshotPartRequest request) {
        return switch (copy.getState()) {
            case DenseState dense -> completedFuture(buildDensePart(context.config(), dense));
            case SparseState sparse ->
                buildSparsePart(
                        sparse.getTable(),
                        context.schema().shardCount(),
                        copy.getLastStep().getClockMillis(),
                        request);
        };
    }

    private static CompletableFuture<SnapshotPart> buildSparsePart(
            ShardTable table, int shardCount, long clockMillis, SnapshotPartRequest request) {
        int segmentCount = table.getLayout().segmentCount();
        if (request.getFirstSegment() >= segmentCount) {
            throw ErrorMessages.createInvalidArgument(
                    "first_segment", "%d is not below %d".formatted(request.getFirstSegment(), segmentCount));
        }
        boolean continuesSegment = request.getMinHash() != 0;
        if (continuesSegment && KeyBatch.selectShard(request.getMinHash(), shardCount) != request.getShard()) {
            throw ErrorMessages.createInvalidArgument("min_hash", "is not in shard " + request.getShard());
        }
        KeyRange remainder = KeyRange.newBuilder()
                .setMinHash(
                        continuesSegment
                                ? request.getMinHash()
                                : KeyRanges.computeMinHash(request.getShard(), shardCount))
                .setMaxHash(KeyRanges.computeMaxHash(request.getShard(), shardCount))
                .setSegmentCount(segmentCount)
                .setFirstSegment(request.getFirstSegment())
                .setEndSegment(continuesSegment ? request.getFirstSegment() + 1 : segmentCount)
                .build();
        KeyRange range = RangeReader.selectPrefix(
                table,
                remainder,
                RowOperations.computeTargetRowCount(table.getLayout().dimension() + 1));
        var part = SnapshotPart.newBuilder();
        if (range.getMaxHash() != remainder.getMaxHash()) {
            part.setNextRequest(request.toBuilder().setMinHash(range.getMaxHash() + 1));
        } else if (range.getEndSegment() < segmentCount) {
            part.setNextRequest(
                    request.toBuilder().setFirstSegment(range.getEndSegment()).clearMinHash());
        }
        return RangeReader.readRange(table, range, clockMillis)
                .thenApply(operation -> part.setOperation(operation).build());
    }

    private static SnapshotPart buildDensePart(Config config, DenseState state) {
        var model = DenseModel.newBuilder()
                .setNetwork(state.getEncodedNetwork())
                .setOptimizerState(state.getTrainingState().getOptimizerState())
                .setEventCount(state.getTrainingState().getEventCount());
        return SnapshotPart.newBuilder()
                .setOperation(RowOperation.newBuilder().setDenseModel(model))
                .setModelConfig(renderModelConfig(config))
                .build();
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
