package dev.tuvalu.dataset;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tuvalu.api.ErrorMessages.quoteValue;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Selects the columns of an event, and converts their text to values. Every format's values are parsed here. */
final class EventParser {
    static final String ACTION = "action";
    static final String TIMESTAMP = "timestamp_ms";
    static final String IGNORE_TIMESTAMPS_REMEDY = "--column timestamp_ms= ignores all timestamps";

    private static final String TIMESTAMP_ALIAS = "timestamp";
    private static final ImmutableMap<String, Boolean> BINARY_LABELS =
            ImmutableMap.of("0", false, "0.0", false, "false", false, "1", true, "1.0", true, "true", true);

    private final EventSchema schema;
    private final TimestampParser timestamps;
    private final Notices notices;
    private final Columns columns = new Columns();
    private final int[] featureColumns;
    private final int actionColumn;
    /** The first of these that a record has is its timestamp. */
    private final int[] timestampColumns;

    private final boolean timestampRequired;
    /** By exact and by normalized name. */
    private final Map<String, Integer> actionIndexes = new HashMap<>();

    EventParser(EventSchema schema, Map<String, String> columnNames, TimestampParser timestamps, Notices notices) {
        this.schema = schema;
        this.timestamps = timestamps;
        this.notices = notices;
        checkColumnNames(schema, columnNames);
        featureColumns = schema.features().stream()
                .mapToInt(feature -> columns.addRequiredColumn(feature, columnNames.getOrDefault(feature, feature)))
                .toArray();
        actionColumn = columns.addRequiredColumn(ACTION, columnNames.getOrDefault(ACTION, ACTION));
        String timestampName = columnNames.get(TIMESTAMP);
        timestampRequired = timestampName != null && !timestampName.isEmpty();
        timestampColumns = addTimestampColumns(timestampName);
        List<String> actionNames = schema.getActionNames();
        for (int index = 0; index < actionNames.size(); index++) {
            actionIndexes.put(actionNames.get(index), index);
            actionIndexes.putIfAbsent(Columns.normalizeName(actionNames.get(index)), index);
        }
    }

    Columns getColumns() {
        return columns;
    }

    boolean readsTimestamps() {
        return timestampColumns.length > 0;
    }

    Event parseEvent(RecordReader record, long rowNumber) throws InvalidRowException {
        // The column that is being parsed, for the error message.
        int column = 0;
        try {
            long[] ids = new long[featureColumns.length];
            for (int feature = 0; feature < ids.length; feature++) {
                column = featureColumns[feature];
                ids[feature] = parseId(record.getValue(column));
            }
            column = actionColumn;
            int actionIndex = parseAction(record);
            column = findTimestampColumn(record);
            double timestamp = column < 0 ? Event.NO_TIMESTAMP : parseTimestamp(record, column);
            return new Event(rowNumber, timestamp, ids, actionIndex);
        } catch (IllegalArgumentException error) {
            throw new InvalidRowException(describeError(record, column, error));
        }
    }

    /** Tests whether text that a reader would pass over has the IDs and the action of an event. */
    boolean isEvent(IntFunction<@Nullable String> values) {
        try {
            findAction(getRequiredText(values.apply(actionColumn)));
            for (int column : featureColumns) {
                parseId(values.apply(column));
            }
            return true;
        } catch (IllegalArgumentException error) {
            return false;
        }
    }

    /** Returns the location of the current record's timestamp, or of the record if it has no such column. */
    String describeTimestampLocation(RecordReader record) {
        return record.describeLocation(timestampColumns[0]);
    }

    private static void checkColumnNames(EventSchema schema, Map<String, String> columnNames) {
        List<String> fields = ImmutableList.<String>builder()
                .addAll(schema.features())
                .add(ACTION, TIMESTAMP)
                .build();
        columnNames.forEach((field, name) -> {
            checkArgument(fields.contains(field), "--column names %s; expected one of %s", quoteValue(field), fields);
            checkArgument(field.equals(TIMESTAMP) || !name.isBlank(), "--column %s= lacks the column's name", field);
        });
    }

    private int[] addTimestampColumns(@Nullable String name) {
        if (name != null) {
            return name.isEmpty() ? new int[0] : new int[] {columns.addRequiredColumn(TIMESTAMP, name)};
        }
        return columns.findColumn(TIMESTAMP_ALIAS) >= 0
                ? new int[] {columns.addOptionalColumn(TIMESTAMP)}
                : new int[] {columns.addOptionalColumn(TIMESTAMP), columns.addOptionalColumn(TIMESTAMP_ALIAS)};
    }

    private static long parseId(@Nullable String value) {
        return DecimalNumbers.parseId(getRequiredText(value));
    }

    private int parseAction(RecordReader record) {
        String text = getRequiredText(record.getValue(actionColumn));
        Integer exactIndex = actionIndexes.get(text);
        if (exactIndex != null) {
            return exactIndex;
        }
        if (!actionIndexes.containsKey(Columns.normalizeName(text))
                && BINARY_LABELS.containsKey(Columns.normalizeName(text))) {
            notices.recordOccurrence(
                    "actions that are read as labels, with 1 or true as positive",
                    () -> record.describeLocation(actionColumn));
        }
        return findAction(text);
    }

    /** A binary label that is not the name of an action stands for the first action with that label. */
    private int findAction(String text) {
        String name = Columns.normalizeName(text);
        int index = actionIndexes.getOrDefault(
                name, schema.actionLabels().values().asList().indexOf(BINARY_LABELS.get(name)));
        if (index < 0) {
            throw new IllegalArgumentException("is not one of " + schema.getActionNames());
        }
        return index;
    }

    private int findTimestampColumn(RecordReader record) {
        for (int column : timestampColumns) {
            if (timestampRequired || record.getValue(column) != null) {
                return column;
            }
        }
        return -1;
    }

    private double parseTimestamp(RecordReader record, int column) {
        String value = record.getValue(column);
        return isMissing(value) && !timestampRequired
                ? Event.NO_TIMESTAMP
                : timestamps.parseTimestamp(getRequiredText(value), () -> record.describeLocation(column));
    }

    private String describeError(RecordReader record, int column, IllegalArgumentException error) {
        String value = record.getValue(column);
        String problem = value == null || value.isBlank()
                ? "the value is missing"
                : quoteValue(value.strip()) + " " + error.getMessage();
        if (value == null && !columns.findMissingNames(record.getColumnNames()).isEmpty()) {
            problem += "; the record " + columns.describeMissingColumns(record.getColumnNames());
        }
        return record.describeLocation(column) + " (" + columns.getName(column) + "): " + problem;
    }

    private static String getRequiredText(@Nullable String value) {
        if (value == null || value.isBlank()) {
            throw new IllegalArgumentException("is missing");
        }
        return value.strip();
    }

    private static boolean isMissing(@Nullable String value) {
        return value == null || value.isBlank();
    }
}
