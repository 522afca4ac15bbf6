package dev.tuvalu.request;

import static dev.tuvalu.api.ErrorMessages.createInvalidArgument;
import static dev.tuvalu.api.ErrorMessages.createTooLarge;

import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.StringIds;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.DigestRequest;
import dev.tuvalu.api.v1.ExportShardRequest;
import dev.tuvalu.api.v1.RejectedRecord;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.SnapshotStepsRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.data.RequestLimits;
import dev.tuvalu.core.data.Schema;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Checks decoded requests of both protocols against the schema and the limits. Thread-safe. */
public final class RequestValidator {
    /** A sender of this former field of {@code SourceRange} relies on it, so it must not be ignored. */
    private static final int EXCLUDED_OFFSETS_FIELD_NUMBER = 6;

    private final Schema schema;
    private final RequestLimits limits;
    private final ColumnValidator columnValidator;
    private final OutcomeValidator outcomeValidator;

    /**
     * Checks nothing that can change while a cluster exists, because only a partition's leader can tell whether a batch is the
     * retry of a saved one. So any name of an action passes.
     */
    public RequestValidator(Schema schema) {
        this(schema, Optional.empty());
    }

    RequestValidator(Schema schema, Optional<Set<String>> actionNames) {
        this.schema = schema;
        limits = RequestLimits.fromSchema(schema);
        columnValidator = new ColumnValidator(schema);
        outcomeValidator = new OutcomeValidator(schema, actionNames);
    }

    public void validateEvents(SendEventsRequest request) {
        // Ignoring these fields would train events that their sender has excluded.
        if (request.getCheckOnly() || request.getSkippedActionsCount() > 0) {
            throw createInvalidArgument(
                    request.getCheckOnly() ? "check_only" : "skipped_actions",
                    "is no longer supported; use the \"tuvalu replay\" of the cluster's release");
        }
        int eventCount = EventOutcomes.countEvents(request);
        if (request.hasSource()) {
            validateSource(request.getSource(), eventCount);
            validateTokenSyntax(request.getSource().getObservedToken(), "source.observed_token");
        } else {
            validateBatchId(request.getBatchId());
        }
        if (eventCount > 0 || !request.hasSource()) {
            validateCount("events", eventCount, limits.maxEvents());
        }
        validateIdCount("events", countIds(request.getColumnsList()));
        Column[] columns = columnValidator.sortColumns(request.getColumnsList());
        for (int feature = 0; feature < columns.length; feature++) {
            // The routing hash reads only the other fields.
            if (!columns[feature].getPackedIds().isEmpty()) {
                throw createInvalidArgument("packed_ids", "is only for scoring requests; expected ids");
            }
            ColumnValidator.validateValues(schema.getFeature(feature), columns[feature], eventCount, "event");
        }
        outcomeValidator.validateOutcomes(request, eventCount);
        validateTokenSyntax(request.getPreviousToken(), "previous_token");
    }

    public void validateSourceUpdate(UpdateSourcesRequest request) {
        validateBatchId(request.getBatchId());
        validateTokenSyntax(request.getObservedToken(), "observed_token");
        validateCount(
                "sources", request.getSourcesCount() + request.getRemovedNamesCount(), Limits.MAX_UPDATED_SOURCES);
        for (Source source : request.getSourcesList()) {
            validateLength("sources.name", source.getName(), Limits.MAX_SOURCE_NAME_LENGTH);
            validateRange("sources.offset", source.getOffset(), Long.MAX_VALUE);
            validateRange("sources.state", source.getState().size(), Limits.MAX_SOURCE_STATE_BYTES);
        }
        validateRange("expected_sources", request.getExpectedSourcesCount(), Limits.MAX_UPDATED_SOURCES);
        request.getExpectedSourcesList()
                .forEach(source ->
                        validateLength("expected_sources.name", source.getName(), Limits.MAX_SOURCE_NAME_LENGTH));
        request.getRemovedNamesList()
                .forEach(name -> validateLength("removed_names", name, Limits.MAX_SOURCE_NAME_LENGTH));
    }

    public void validateScore(ScoreRequest request) {
        Column[] columns = columnValidator.sortColumns(request.getColumnsList());
        int candidateCount = schema.countCandidates(request);
        validateCount("candidates", candidateCount, limits.maxCandidates());
        validateIdCount("candidates", countIds(request.getColumnsList()));
        for (int feature = 0; feature < columns.length; feature++) {
            if (schema.getFeature(feature).side() == Schema.Side.REQUEST) {
                ColumnValidator.validateRequestValue(schema.getFeature(feature), columns[feature]);
            } else {
                ColumnValidator.validateValues(
                        schema.getFeature(feature), columns[feature], candidateCount, "candidate");
            }
        }
        RankingValidator.validateRanking(schema, request, candidateCount);
        validateWait(request.getMinToken(), request.getMaxWaitMs());
    }

    public void validateRows(RowsRequest request) {
        columnValidator.validateRowIds(
                request.getFeature(), request.getIdsCount(), request.getStringIdsList(), limits.maxRowIds());
        validateWait(request.getMinToken(), request.getMaxWaitMs());
    }

    public void validateDeletion(DeleteRowsRequest request) {
        validateBatchId(request.getBatchId());
        columnValidator.validateRowIds(
                request.getFeature(), request.getIdsCount(), request.getStringIdsList(), limits.maxRowIds());
    }

    public void validateSnapshotPart(SnapshotPartRequest request) {
        validateRange("shard", Integer.toUnsignedLong(request.getShard()), schema.getDenseShard());
        validateRange("first_segment", Integer.toUnsignedLong(request.getFirstSegment()), Integer.MAX_VALUE);
        validateTokenSyntax(request.getMinToken(), "min_token");
    }

    public void validateSnapshotSteps(SnapshotStepsRequest request) {
        validateRange("shard", Integer.toUnsignedLong(request.getShard()), schema.getDenseShard());
        validateRange("after_version", request.getAfterVersion(), Long.MAX_VALUE);
        validateRange("max_bytes", Integer.toUnsignedLong(request.getMaxBytes()), Limits.MAX_OPERATION_BYTES);
    }

    public void validateDigest(DigestRequest request) {
        validateRange("shard", Integer.toUnsignedLong(request.getShard()), schema.getDenseShard());
        validateRange("start_version", request.getStartVersion(), Long.MAX_VALUE);
    }

    public void validateExport(ExportShardRequest request) {
        validateRange("shard", Integer.toUnsignedLong(request.getShard()), schema.shardCount() - 1);
        validateRange("first_segment", Integer.toUnsignedLong(request.getFirstSegment()), Integer.MAX_VALUE);
        validateRange("version", request.getVersion(), Long.MAX_VALUE);
    }

    void validateAction(String action, String fieldName) {
        outcomeValidator.validateAction(action, fieldName);
    }

    /** {@code idCount} is that of all features of a batch or a scoring request. */
    void validateIdCount(String fieldName, long idCount) {
        if (idCount > limits.maxIds()) {
            throw createTooLarge(
                    fieldName,
                    "has at least %d IDs in all features; the limit is %d".formatted(idCount, limits.maxIds()));
        }
    }

    private static long countIds(List<Column> columns) {
        long idCount = 0;
        for (Column column : columns) {
            idCount += IdColumns.countIds(column);
        }
        return idCount;
    }

    static void validateCount(String fieldName, int count, int limit) {
        if (count == 0) {
            throw createInvalidArgument(fieldName, "is empty; expected 1 to %d elements".formatted(limit));
        }
        if (count > limit) {
            throw createTooLarge(fieldName, "has at least %d elements; the limit is %d".formatted(count, limit));
        }
    }

    static void validateRange(String fieldName, long unsignedValue, long maximum) {
        if (Long.compareUnsigned(unsignedValue, maximum) > 0) {
            throw createInvalidArgument(
                    fieldName, "is %s; expected 0 to %d".formatted(Long.toUnsignedString(unsignedValue), maximum));
        }
    }

    public static void validateBatchId(String batchId) {
        validateLength("batch_id", batchId, Limits.MAX_BATCH_ID_LENGTH);
    }

    private static void validateSource(SourceRange source, int eventCount) {
        if (source.getUnknownFields().hasField(EXCLUDED_OFFSETS_FIELD_NUMBER)) {
            throw createInvalidArgument(
                    "source.excluded_offsets", "is no longer supported; use source.rejected_records");
        }
        validateRange("source.rejected_records", source.getRejectedRecordsCount(), Limits.MAX_EVENTS);
        for (RejectedRecord record : source.getRejectedRecordsList()) {
            if (record.getOffset() < source.getStartOffset() || record.getOffset() >= source.getEndOffset()) {
                throw createInvalidArgument(
                        "source.rejected_records",
                        "has the offset %s; expected one from start_offset and below end_offset"
                                .formatted(Long.toUnsignedString(record.getOffset())));
            }
        }
        validateRange("source.state", source.getState().size(), Limits.MAX_SOURCE_STATE_BYTES);
        validateLength("source.name", source.getName(), Limits.MAX_SOURCE_NAME_LENGTH);
        if (SourceNames.isReserved(source.getName())) {
            throw createInvalidArgument(
                    "source.name",
                    "is reserved for a placeholder or a pseudo-source; expected a name that does not begin with \"#\"");
        }
        validateRange("source.end_offset", source.getEndOffset(), Long.MAX_VALUE);
        int order = Long.compareUnsigned(source.getStartOffset(), source.getEndOffset());
        if (order > 0 || (order == 0 && eventCount > 0)) {
            throw createInvalidArgument(
                    "source.start_offset",
                    "is %s; expected less than end_offset=%d"
                            .formatted(Long.toUnsignedString(source.getStartOffset()), source.getEndOffset()));
        }
    }

    private static void validateLength(String fieldName, String value, int maxLength) {
        StringIds.validateEncoding(fieldName, value);
        int length = value.codePointCount(0, value.length());
        if (length == 0 || length > maxLength) {
            throw createInvalidArgument(fieldName, "has %d characters; expected 1 to %d".formatted(length, maxLength));
        }
    }

    private void validateWait(String minToken, int maxWaitMillis) {
        validateTokenSyntax(minToken, "min_token");
        validateRange("max_wait_ms", Integer.toUnsignedLong(maxWaitMillis), Limits.MAX_WAIT_MILLIS);
    }

    /** A token of another cluster may name other partitions, so the service checks those. */
    private static void validateTokenSyntax(String token, String fieldName) {
        Token.parse(token, fieldName);
    }
}
