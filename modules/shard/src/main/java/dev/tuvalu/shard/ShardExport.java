package dev.tuvalu.shard;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.ExportShardRequest;
import dev.tuvalu.api.v1.ExportShardResponse;
import dev.tuvalu.shard.ShardCopy.TimedStep;
import dev.tuvalu.table.ShardTable;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Serves a sparse shard in parts to a caller outside the cluster. A part is taken between two steps, and has the next
 * segments together with the steps since the previous part. The caller's segments are therefore always at one version,
 * while this node neither pauses the shard nor keeps anything for the caller.
 */
public final class ShardExport {
    /** A caller falls behind only if the shard produces more than this during one call. */
    private static final int MAX_STEP_BYTES = 8 << 20;

    private ShardExport() {}

    public static CompletableFuture<ExportShardResponse> exportPart(ShardStore store, ExportShardRequest request) {
        return store.runOnCopy(request.getShard(), (copy, result) -> {
            try {
                result.complete(buildPart(copy, request));
            } catch (TuvaluException error) {
                result.completeExceptionally(error);
            }
        });
    }

    private static ExportShardResponse buildPart(ShardCopy copy, ExportShardRequest request) {
        if (!copy.coversRows(ShardTable.ALL_ROWS)) {
            throw new TuvaluException(ErrorCode.UNAVAILABLE, "No complete copy: shard=" + copy.getShard());
        }
        if (copy.getState() instanceof SparseState sparse && sparse.getTable().hasUsedDisk()) {
            throw ErrorMessages.createInvalidArgument("shard", "has dormant rows, which the caller cannot receive");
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
        List<TimedStep> steps = copy.getWindow().readEntries(callerVersion, MAX_STEP_BYTES);
        var part = ExportShardResponse.newBuilder()
                .setVersion(callerVersion + steps.size())
                .setSegmentCount(segmentCount);
        steps.forEach(timed -> part.addSteps(timed.step().getRows()));
        if (part.getVersion() == copy.getVersion()) {
            part.addAllSegments(copy.exportChunk(request.getFirstSegment(), segmentCount, false)
                    .getSegmentsList());
        }
        return part.build();
    }
}
