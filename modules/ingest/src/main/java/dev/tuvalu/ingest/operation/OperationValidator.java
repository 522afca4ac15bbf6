package dev.tuvalu.ingest.operation;

import com.typesafe.config.Config;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DeletionRecord;
import dev.tuvalu.api.v1.DenseModel;
import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.api.v1.RestoreRowsRequest;
import dev.tuvalu.api.v1.RowKeys;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowValues;
import dev.tuvalu.api.v1.UndoneRange;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.data.UndoneRanges;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.dense.DenseModels;

/** Refuses each operation that an owner could not apply, because a logged one would block its partition forever. */
public final class OperationValidator {
    /** Keeps a later event count or a difference of clock values from overflowing. */
    private static final long MAX_COUNTER_VALUE = 1L << 56;

    /** Every later step of the dense shard repeats the origin. */
    private static final int MAX_ORIGIN_BYTES = 4096;

    private OperationValidator() {}

    /** Validates an operation for an event log. */
    public static void validateOperation(Schema schema, Config config, RowOperation operation) {
        validateMaximum("restore_sequence", operation.getRestoreSequence(), 0);
        if (operation.getFinalSequencesCount() > 0) {
            validateSize(
                    "final_sequences",
                    operation.getFinalSequencesCount(),
                    operation.getRestorePhase() == RowOperation.RestorePhase.RESTORE_PHASE_FINISH
                            ? schema.shardCount()
                            : 0);
        }
        validateUndoneRanges(schema, operation);
        validateSparseParts(schema, operation);
        if (operation.hasDenseModel()) {
            validateDenseModel(schema, ModelSettings.fromConfig(config), operation.getDenseModel());
        }
    }

    /** Validates an operation that goes directly to a shard's owner. */
    public static void validateRestoredRows(Schema schema, RestoreRowsRequest request) {
        if (Integer.compareUnsigned(request.getShard(), schema.shardCount()) >= 0) {
            throw ErrorMessages.createInvalidArgument(
                    "shard",
                    "is %s; expected 0 to %d"
                            .formatted(Integer.toUnsignedString(request.getShard()), schema.shardCount() - 1));
        }
        RowOperation operation = request.getOperation();
        RowOperation remainder = operation.toBuilder()
                .clearReplacedRange()
                .clearWrittenRows()
                .clearAllowEviction()
                .clearRestoreId()
                .clearRestoreSequence()
                .build();
        if (operation.getRestoreId() == 0 || operation.getRestoreSequence() == 0 || remainder.getSerializedSize() > 0) {
            throw ErrorMessages.createInvalidArgument(
                    "operation",
                    "must have restore_id and restore_sequence, and may otherwise have only replaced_range, written_rows and allow_eviction");
        }
        validateSparseParts(schema, operation);
        if (!RowOperations.hasOnlyKeysOfShard(
                operation.getWrittenRows().getKeys(), request.getShard(), schema.shardCount())) {
            throw createError("written_rows.keys", "has a key of another shard than " + request.getShard());
        }
    }

    private static void validateSparseParts(Schema schema, RowOperation operation) {
        int rowBytes = operation.toBuilder().clearDenseModel().build().getSerializedSize();
        if (rowBytes > Limits.MAX_OPERATION_BYTES) {
            throw ErrorMessages.createTooLarge(
                    "operation",
                    "has %d bytes of rows; the limit is %d".formatted(rowBytes, Limits.MAX_OPERATION_BYTES));
        }
        if (operation.getSerializedSize() == 0) {
            throw ErrorMessages.createInvalidArgument("operation", "is empty");
        }
        if (operation.hasReplacedRange()) {
            validateRange(operation.getReplacedRange());
        }
        validateRestore(operation);
        validateKeys("deleted_keys", schema, operation.getDeletedKeys());
        validateKeys("announced_keys", schema, operation.getAnnouncedKeys());
        validateRows(schema, operation.getWrittenRows());
    }

    private static void validateRestore(RowOperation operation) {
        validateMaximum(
                "restore_phase",
                Integer.toUnsignedLong(operation.getRestorePhaseValue()),
                RowOperation.RestorePhase.RESTORE_PHASE_FINISH_VALUE);
        if (operation.getRestoreId() == 0
                && (operation.getRestorePhaseValue() != 0 || operation.hasCarriedDeletions())) {
            throw createError("restore_id", "is 0; expected an ID with restore_phase or carried_deletions");
        }
        if (operation.getRestoreId() == 0 && (operation.hasReplacedRange() || operation.hasDenseModel())) {
            throw createError(
                    "restore_id",
                    "is 0; expected an ID with replaced_range or dense_model. Use the restore command of the cluster's"
                            + " release, which leaves out deleted rows");
        }
        validateMaximum(
                "snapshot_origin",
                operation.getSnapshotOrigin().getSerializedSize(),
                operation.getRestorePhase() == RowOperation.RestorePhase.RESTORE_PHASE_FINISH ? MAX_ORIGIN_BYTES : 0);
        DeletionRecord record = operation.getCarriedDeletions();
        validateSize("carried_deletions.timestamps", record.getTimestampsCount(), record.getDigestsCount());
        validateMaximum("carried_deletions.latest_timestamp", record.getLatestTimestamp(), MAX_COUNTER_VALUE);
        validateMaximum(
                "carried_deletions.truncated_timestamp", record.getTruncatedTimestamp(), record.getLatestTimestamp());
        if (record.getTimestampLeadsCount() > 0) {
            validateSize(
                    "carried_deletions.timestamp_leads", record.getTimestampLeadsCount(), record.getDigestsCount());
        }
        for (int index = 0; index < record.getTimestampLeadsCount(); index++) {
            validateMaximum(
                    "carried_deletions.timestamp_leads", record.getTimestampLeads(index), record.getTimestamps(index));
        }
        for (int index = 0; index < record.getDigestsCount(); index++) {
            validateMaximum("carried_deletions.timestamps", record.getTimestamps(index), record.getLatestTimestamp());
            if (index > 0 && record.getDigests(index) <= record.getDigests(index - 1)) {
                throw createError("carried_deletions.digests", "is not ascending at index " + index);
            }
        }
    }

    private static void validateUndoneRanges(Schema schema, RowOperation operation) {
        validateMaximum(
                "undone_ranges",
                operation.getUndoneRangesCount(),
                operation.getRestorePhaseValue() == 0 ? 0 : UndoneRanges.MAX_COUNT);
        for (UndoneRange range : operation.getUndoneRangesList()) {
            validateSize("undone_ranges.start_offsets", range.getStartOffsetsCount(), schema.partitionCount());
            validateSize("undone_ranges.end_offsets", range.getEndOffsetsCount(), schema.partitionCount());
        }
    }

    private static void validateRange(KeyRange range) {
        if (range.getSegmentCount() < 0 || Integer.bitCount(range.getSegmentCount()) != 1) {
            throw createError(
                    "replaced_range.segment_count",
                    "is %s; expected a power of two below 2^31"
                            .formatted(Integer.toUnsignedString(range.getSegmentCount())));
        }
        validateMaximum(
                "replaced_range.end_segment", Integer.toUnsignedLong(range.getEndSegment()), range.getSegmentCount());
        validateMaximum(
                "replaced_range.first_segment", Integer.toUnsignedLong(range.getFirstSegment()), range.getEndSegment());
        validateMaximum("replaced_range.min_hash", range.getMinHash(), range.getMaxHash());
    }

    private static void validateKeys(String fieldName, Schema schema, RowKeys keys) {
        String featuresName = fieldName + ".features";
        validateSize(featuresName, keys.getFeatures().size(), keys.getIdsCount());
        for (int index = 0; index < keys.getIdsCount(); index++) {
            validateMaximum(
                    featuresName, Byte.toUnsignedInt(keys.getFeatures().byteAt(index)), schema.getFeatureCount() - 1);
        }
    }

    private static void validateRows(Schema schema, RowValues rows) {
        validateKeys("written_rows.keys", schema, rows.getKeys());
        int rowCount = rows.getKeys().getIdsCount();
        validateSize(
                "written_rows.weights",
                rows.getWeights().size(),
                (long) rowCount * (schema.getTableDimension() + 1) * Short.BYTES);
        validateSize("written_rows.optimizer_states", rows.getOptimizerStatesCount(), rowCount);
        validateSize("written_rows.event_counts", rows.getEventCountsCount(), rowCount);
        validateSize("written_rows.idle_millis", rows.getIdleMillisCount(), rowCount);
        for (int index : rows.getSkipHistoriesMap().keySet()) {
            validateMaximum("written_rows.skip_histories", Integer.toUnsignedLong(index) + 1, rowCount);
        }
        for (int index = 0; index < rowCount; index++) {
            validateMaximum("written_rows.event_counts", rows.getEventCounts(index), MAX_COUNTER_VALUE);
            validateMaximum("written_rows.idle_millis", rows.getIdleMillis(index), MAX_COUNTER_VALUE);
        }
    }

    private static void validateDenseModel(Schema schema, ModelSettings settings, DenseModel model) {
        validateMaximum("dense_model.event_count", model.getEventCount(), MAX_COUNTER_VALUE);
        try {
            DenseModels.validateModel(schema, settings, model);
        } catch (IllegalArgumentException error) {
            throw createError("dense_model", String.valueOf(error.getMessage()));
        }
    }

    private static void validateSize(String fieldName, int size, long expectedSize) {
        if (size != expectedSize) {
            throw createError(fieldName, "has the length %d; expected %d".formatted(size, expectedSize));
        }
    }

    private static void validateMaximum(String fieldName, long unsignedValue, long unsignedMaximum) {
        if (Long.compareUnsigned(unsignedValue, unsignedMaximum) > 0) {
            throw createError(
                    fieldName,
                    "is %s; expected 0 to %s"
                            .formatted(Long.toUnsignedString(unsignedValue), Long.toUnsignedString(unsignedMaximum)));
        }
    }

    private static TuvaluException createError(String fieldName, String problem) {
        return ErrorMessages.createInvalidArgument("operation." + fieldName, problem);
    }
}
