package dev.tuvalu.shard;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.ExportShardRequest;
import dev.tuvalu.api.v1.ExportShardResponse;
import dev.tuvalu.api.v1.ExportShardResponse.DormantPart;
import dev.tuvalu.core.proto.DormantChanges;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.shard.ShardCopy.TimedStep;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.dormant.DormantSegment;
import dev.tuvalu.table.dormant.DormantTier;
import dev.tuvalu.table.dormant.StoredRows;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Serves a sparse shard in parts to a caller outside the cluster. A part is taken between two steps, and has the next
 * segments together with the steps since the previous part. The caller's segments are therefore always at one version,
 * while this node neither pauses the shard nor keeps anything for the caller.
 */
public final class ShardExport {
    /** A caller falls behind only if the shard produces more than this during one call. */
    private static final int MAX_STEP_BYTES = 8 << 20;

    /** A part ends with the segment at which its dormant rows reach this size. */
    private static final int DORMANT_BYTES = 1 << 20;

    private ShardExport() {}

    public static CompletableFuture<ExportShardResponse> exportPart(ShardStore store, ExportShardRequest request) {
        return store.runOnCopy(request.getShard(), (copy, result) -> {
            try {
                copy.getLoop().onComplete(buildPart(copy, request), result::complete, result::completeExceptionally);
            } catch (TuvaluException error) {
                result.completeExceptionally(error);
            }
        });
    }

    private static CompletableFuture<ExportShardResponse> buildPart(ShardCopy copy, ExportShardRequest request) {
        if (!copy.coversRows(ShardTable.ALL_ROWS)) {
            throw new TuvaluException(ErrorCode.UNAVAILABLE, "No complete copy: shard=" + copy.getShard());
        }
        int segmentCount = copy.getState().getSegmentCount();
        if (request.getFirstSegment() >= segmentCount) {
            throw ErrorMessages.createInvalidArgument(
                    "first_segment", "%d is not below %d".formatted(request.getFirstSegment(), segmentCount));
        }
        long callerVersion = request.getFirstSegment() == 0 ? copy.getVersion() : request.getVersion();
        long oldestVersion = copy.getWindow().getStartOffset();
        if (callerVersion < oldestVersion || callerVersion > copy.getVersion()) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "version is %d, but this copy of shard %d continues only from versions %d to %d"
                            .formatted(callerVersion, copy.getShard(), oldestVersion, copy.getVersion()));
        }
        List<TimedStep> steps = copy.getWindow().readEntries(callerVersion, MAX_STEP_BYTES).stream()
                .limit(copy.getVersion() - callerVersion)
                .toList();
        var part = ExportShardResponse.newBuilder()
                .setVersion(callerVersion + steps.size())
                .setSegmentCount(segmentCount);
        steps.forEach(timed -> part.addSteps(timed.step().getRows()));
        int firstSegment = request.getFirstSegment();
        if (part.getVersion() == copy.getVersion()) {
            int endSegment =
                    new DormantChunks(copy).findEndSegment(firstSegment, segmentCount, Set.of(), DORMANT_BYTES);
            part.addAllSegments(
                    copy.exportChunk(firstSegment, endSegment, false).getSegmentsList());
        }
        DormantTier tier = copy.getDormantTier();
        if (tier == null) {
            return CompletableFuture.completedFuture(part.build());
        }
        steps.stream()
                .filter(timed -> timed.step().hasDormant())
                .forEach(
                        timed -> part.addDormantParts(selectChanges(timed.step().getDormant(), tier, firstSegment)));
        return readDormantRows(tier, firstSegment, firstSegment + part.getSegmentsCount())
                .thenApply(rows -> part.addAllDormantParts(rows).build());
    }

    /** Omits the rows that a step adds from {@code endSegment} on, which the caller receives with their segments. */
    private static DormantPart selectChanges(DormantChanges changes, DormantTier tier, int endSegment) {
        var rows = new StoredRows(
                tier.getShape().withOptimizerState(true), changes.getAddedRows().toByteArray());
        int rowCount = 0;
        while (rowCount < rows.getCount() && tier.selectSegment(rows.getHash(rowCount)) < endSegment) {
            rowCount++;
        }
        return encodeRows(rows.copyRange(0, rowCount), tier)
                .setRemovedKeys(changes.getRemovedKeys())
                .build();
    }

    private static CompletableFuture<List<DormantPart>> readDormantRows(
            DormantTier tier, int firstSegment, int endSegment) {
        return LoopFutures.collectValues(IntStream.range(firstSegment, endSegment)
                .filter(segment -> tier.getSegment(segment).getRowCount() > 0)
                .mapToObj(segment -> tier.scanRows(
                        segment,
                        0,
                        DormantSegment.MAX_HASH,
                        rows -> encodeRows(rows, tier).build()))
                .toList());
    }

    private static DormantPart.Builder encodeRows(StoredRows rows, DormantTier tier) {
        return DormantPart.newBuilder()
                .setAddedRows(rows.convertRows(tier.getShape().withOptimizerState(false))
                        .toByteString());
    }
}
