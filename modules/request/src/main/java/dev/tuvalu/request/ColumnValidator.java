package dev.tuvalu.request;

import static dev.tuvalu.api.ErrorMessages.createInvalidArgument;
import static dev.tuvalu.api.ErrorMessages.quoteValue;

import com.google.common.collect.Lists;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.StringIds;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.core.data.Schema;
import java.util.List;
import java.util.Optional;

/** Checks the IDs of a request against the definitions of their features. Thread-safe. */
record ColumnValidator(Schema schema) {
    /** Returns the columns by feature ID, with an empty one for an omitted optional feature. */
    Column[] sortColumns(List<Column> columns) {
        var sorted = new Column[schema.getFeatureCount()];
        for (Column column : columns) {
            int feature = resolveFeature(column.getFeature(), "columns");
            if (sorted[feature] != null) {
                throw createColumnError(schema.getFeature(feature), "is repeated");
            }
            validatePackedIds(schema.getFeature(feature), column);
            validateNumbers(schema.getFeature(feature), column);
            validateStringIds(feature, column.getIdsCount(), column.getStringIdsList());
            sorted[feature] = column;
        }
        for (int feature = 0; feature < sorted.length; feature++) {
            if (sorted[feature] == null) {
                if (!schema.getFeature(feature).optional()) {
                    throw createColumnError(schema.getFeature(feature), "is missing");
                }
                sorted[feature] = Column.getDefaultInstance();
            }
        }
        return sorted;
    }

    /** Checks the fields {@code feature}, {@code ids} and {@code string_ids} of a request that names rows. */
    void validateRowIds(String featureName, int integerCount, List<String> stringIds, int limit) {
        validateStringIds(resolveFeature(featureName, "feature"), integerCount, stringIds);
        RequestValidator.validateCount("ids", integerCount + stringIds.size(), limit);
    }

    /** Checks that a column has one value per element, such as an "event" or a "candidate". */
    static void validateValues(Schema.Feature feature, Column column, int elementCount, String elementName) {
        int valueCount = IdColumns.countValues(column);
        if (valueCount != elementCount && !(valueCount == 0 && feature.optional())) {
            throw createColumnError(
                    feature,
                    "has %d %s; expected %d, one per %s"
                            .formatted(
                                    valueCount,
                                    column.getIdCountsCount() > 0 ? "id_counts" : describeUnit(feature),
                                    elementCount,
                                    elementName));
        }
        validateIdCounts(feature, column);
    }

    /** Checks the only value of a request-side feature. */
    static void validateRequestValue(Schema.Feature feature, Column column) {
        if (!isValidIdCount(feature, IdColumns.countIds(column))) {
            throw createColumnError(
                    feature,
                    "has %d %s; expected %s, as it is a request-side feature"
                            .formatted(IdColumns.countIds(column), describeUnit(feature), describeIdCounts(feature)));
        }
        if (column.getIdCountsCount() > 0) {
            validateValues(feature, column, 1, "request");
        }
    }

    private static void validateIdCounts(Schema.Feature feature, Column column) {
        int sum = 0;
        for (int index = 0; index < column.getIdCountsCount(); index++) {
            int count = column.getIdCounts(index);
            if (!isValidIdCount(feature, count)) {
                throw createColumnError(
                        feature,
                        "has id_counts[%d] = %s; expected %s"
                                .formatted(index, Integer.toUnsignedString(count), describeIdCounts(feature)));
            }
            sum += count;
        }
        if (column.getIdCountsCount() > 0 && sum != IdColumns.countIds(column)) {
            throw createColumnError(
                    feature,
                    "has %d %s; expected %d, the sum of id_counts"
                            .formatted(IdColumns.countIds(column), describeUnit(feature), sum));
        }
    }

    private static void validatePackedIds(Schema.Feature feature, Column column) {
        int sizeBytes = column.getPackedIds().size();
        if (sizeBytes % Long.BYTES != 0) {
            throw createColumnError(
                    feature, "has packed_ids of %d bytes; expected a multiple of 8".formatted(sizeBytes));
        }
        if (sizeBytes > 0 && column.getIdsCount() + column.getStringIdsCount() > 0) {
            throw createColumnError(feature, "has packed_ids and other IDs; expected one field");
        }
    }

    private static void validateNumbers(Schema.Feature feature, Column column) {
        if (column.getNumbersCount() != (feature.isNumeric() ? IdColumns.countIds(column) : 0)) {
            throw createColumnError(
                    feature,
                    feature.isNumeric()
                            ? "has type = number; expected numbers instead of IDs"
                            : "has type = id; expected IDs instead of numbers");
        }
        for (int index = 0; index < column.getNumbersCount(); index++) {
            if (!Double.isFinite(column.getNumbers(index))) {
                throw createInvalidArgument(
                        "%s.numbers[%d]".formatted(feature.name(), index),
                        "is %s; expected a finite number".formatted(column.getNumbers(index)));
            }
        }
    }

    private void validateStringIds(int featureId, int integerCount, List<String> stringIds) {
        Schema.Feature feature = schema.getFeature(featureId);
        if (!stringIds.isEmpty() && (!feature.hasStringIds() || integerCount > 0)) {
            throw createInvalidArgument(
                    "string_ids",
                    "feature %s has %s"
                            .formatted(
                                    quoteValue(feature.name()),
                                    feature.hasStringIds()
                                            ? "ids too; expected one of the two fields"
                                            : "id_type = integer; expected ids"));
        }
        for (int index = 0; index < stringIds.size(); index++) {
            Optional<String> problem = StringIds.findProblem(stringIds.get(index));
            if (problem.isPresent()) {
                throw createInvalidArgument("%s.string_ids[%d]".formatted(feature.name(), index), problem.get());
            }
        }
    }

    private int resolveFeature(String name, String fieldName) {
        int feature = schema.findFeature(name);
        if (feature < 0) {
            throw createInvalidArgument(
                    fieldName,
                    quoteValue(name) + " is not one of " + Lists.transform(schema.features(), Schema.Feature::name));
        }
        return feature;
    }

    private static boolean isValidIdCount(Schema.Feature feature, int count) {
        return count >= (feature.hasVariableIdCount() ? 0 : 1) && count <= feature.getMaxIdCount();
    }

    private static String describeUnit(Schema.Feature feature) {
        return feature.isNumeric() ? "numbers" : "IDs";
    }

    private static String describeIdCounts(Schema.Feature feature) {
        return feature.hasVariableIdCount() ? "0 to " + feature.getMaxIdCount() : "1";
    }

    private static TuvaluException createColumnError(Schema.Feature feature, String problem) {
        return createInvalidArgument("columns", "feature " + quoteValue(feature.name()) + " " + problem);
    }
}
