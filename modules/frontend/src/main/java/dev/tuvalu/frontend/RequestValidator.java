package dev.tuvalu.frontend;

import static dev.tuvalu.api.ErrorMessages.createActionIndexError;
import static dev.tuvalu.api.ErrorMessages.createInvalidArgument;
import static dev.tuvalu.api.ErrorMessages.createTooLarge;
import static dev.tuvalu.api.ErrorMessages.quoteValue;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.DigestRequest;
import dev.tuvalu.api.v1.ExportShardRequest;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.core.data.RequestLimits;
import dev.tuvalu.core.data.Schema;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Checks decoded requests of both protocols against the schema and the limits. Thread-safe. */
final class RequestValidator {
    private final Schema schema;
    private final RequestLimits limits;
    private final List<String> featureNames;
    private final Supplier<Set<String>> actionNames;

    RequestValidator(Schema schema, Supplier<Set<String>> actionNames) {
        this.actionNames = actionNames;
        this.schema = schema;
        limits = RequestLimits.fromSchema(schema);
        featureNames = schema.features().stream().map(Schema.Feature::name).toList();
    }

    void validateEvents(SendEventsRequest request) {
        validateBatchId(request.getBatchId());
        int eventCount = request.getActions().size();
        validateCount("events", eventCount, limits.maxEvents());
        for (Column column : sortColumns(request.getColumnsList())) {
            validateIdCount(column, eventCount, "one per event");
        }
        validateActions(request.getActionNamesList(), request.getActions());
        validateToken(request.getPreviousToken(), "previous_token");
    }

    void validateScore(ScoreRequest request) {
        Column[] columns = sortColumns(request.getColumnsList());
        int candidateCount = 0;
        for (int feature = 0; feature < columns.length; feature++) {
            if (schema.features().get(feature).side() == Schema.Side.REQUEST) {
                validateIdCount(columns[feature], 1, "as it is a request-side feature");
            } else if (candidateCount == 0) {
                candidateCount = columns[feature].getIdsCount();
                validateCount("candidates", candidateCount, limits.maxCandidates());
            } else {
                validateIdCount(columns[feature], candidateCount, "one per candidate");
            }
        }
        validateWait(request.getMinToken(), request.getMaxWaitMs());
    }

    void validateRows(RowsRequest request) {
        resolveFeature(request.getFeature(), "feature");
        validateCount("ids", request.getIdsCount(), limits.maxRowIds());
        validateWait(request.getMinToken(), request.getMaxWaitMs());
    }

    void validateDeletion(DeleteRowsRequest request) {
        validateBatchId(request.getBatchId());
        resolveFeature(request.getFeature(), "feature");
        validateCount("ids", request.getIdsCount(), limits.maxRowIds());
    }

    void validateSnapshotPart(SnapshotPartRequest request) {
        validateRange("shard", Integer.toUnsignedLong(request.getShard()), schema.getDenseShard());
        validateRange("first_segment", Integer.toUnsignedLong(request.getFirstSegment()), Integer.MAX_VALUE);
        validateToken(request.getMinToken(), "min_token");
    }

    void validateDigest(DigestRequest request) {
        validateRange("shard", Integer.toUnsignedLong(request.getShard()), schema.getDenseShard());
        validateRange("start_version", request.getStartVersion(), Long.MAX_VALUE);
    }

    void validateExport(ExportShardRequest request) {
        validateRange("shard", Integer.toUnsignedLong(request.getShard()), schema.shardCount() - 1);
        validateRange("first_segment", Integer.toUnsignedLong(request.getFirstSegment()), Integer.MAX_VALUE);
        validateRange("version", request.getVersion(), Long.MAX_VALUE);
    }

    void validateAction(String action, String fieldName) {
        if (!actionNames.get().contains(action)) {
            throw createInvalidArgument(fieldName, quoteValue(action) + " is not one of " + actionNames.get());
        }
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

    static void validateBatchId(String batchId) {
        if (batchId.isEmpty() || batchId.length() > Limits.MAX_BATCH_ID_LENGTH) {
            throw createInvalidArgument(
                    "batch_id",
                    "has %d characters; expected 1 to %d".formatted(batchId.length(), Limits.MAX_BATCH_ID_LENGTH));
        }
    }

    /** Returns the columns in schema order, having checked that each feature has exactly one. */
    private Column[] sortColumns(List<Column> columns) {
        var sorted = new Column[featureNames.size()];
        for (Column column : columns) {
            int feature = resolveFeature(column.getFeature(), "columns");
            if (sorted[feature] != null) {
                throw createInvalidArgument("columns", "feature " + quoteValue(column.getFeature()) + " is repeated");
            }
            sorted[feature] = column;
        }
        for (int feature = 0; feature < sorted.length; feature++) {
            if (sorted[feature] == null) {
                throw createInvalidArgument(
                        "columns", "feature " + quoteValue(featureNames.get(feature)) + " is missing");
            }
        }
        return sorted;
    }

    private int resolveFeature(String name, String fieldName) {
        int feature = schema.findFeature(name);
        if (feature < 0) {
            throw createInvalidArgument(fieldName, quoteValue(name) + " is not one of " + featureNames);
        }
        return feature;
    }

    private static void validateIdCount(Column column, int expectedCount, String reason) {
        if (column.getIdsCount() != expectedCount) {
            throw createInvalidArgument(
                    "columns",
                    "feature %s has %d IDs; expected %d, %s"
                            .formatted(quoteValue(column.getFeature()), column.getIdsCount(), expectedCount, reason));
        }
    }

    private void validateActions(List<String> names, ByteString actions) {
        validateCount("action_names", names.size(), Limits.MAX_ACTION_NAMES);
        var isValidated = new boolean[names.size()];
        for (int event = 0; event < actions.size(); event++) {
            int nameIndex = Byte.toUnsignedInt(actions.byteAt(event));
            if (nameIndex >= isValidated.length) {
                throw createActionIndexError(event, nameIndex, names.size());
            }
            if (!isValidated[nameIndex]) {
                validateAction(names.get(nameIndex), "events[" + event + "].action");
                isValidated[nameIndex] = true;
            }
        }
        for (int nameIndex = 0; nameIndex < isValidated.length; nameIndex++) {
            if (!isValidated[nameIndex]) {
                validateAction(names.get(nameIndex), "action_names[" + nameIndex + "]");
            }
        }
    }

    private void validateWait(String minToken, int maxWaitMillis) {
        validateToken(minToken, "min_token");
        validateRange("max_wait_ms", Integer.toUnsignedLong(maxWaitMillis), Limits.MAX_WAIT_MILLIS);
    }

    private void validateToken(String token, String fieldName) {
        Token.parse(token, fieldName).validatePartitions(schema.partitionCount(), fieldName);
    }
}
