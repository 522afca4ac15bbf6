package dev.tuvalu.dataset.parser;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.dataset.Event;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.EventTimestamp;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.InvalidRowException;
import dev.tuvalu.dataset.Notices;
import dev.tuvalu.dataset.reader.Columns;
import dev.tuvalu.dataset.reader.RecordReader;
import dev.tuvalu.dataset.reader.RecordType;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Selects the columns of an event, and converts their text to values. Every format's values are parsed here. */
public final class EventParser implements RecordType {
    static final String TIMESTAMP = "timestamp_ms";
    public static final String IGNORE_TIMESTAMPS_REMEDY = "--column timestamp_ms= ignores all timestamps";

    private static final String TIMESTAMP_ALIAS = "timestamp";

    private final EventSchema schema;
    private final TimestampParser timestamps;
    /** A skipped row must affect neither the unit of the input's timestamps nor the notices. */
    private final TimestampParser skippedTimestamps;

    private final Columns columns = new Columns();
    private final List<IdParser> idParsers;
    private final boolean hasVariableIdCounts;
    private final OutcomeColumns outcomeColumns;
    private final OutcomeParser outcomes;

    /** The first of these that a record has is its timestamp. */
    private final int[] timestampColumns;

    private final boolean timestampRequired;
    /** The column that is being parsed, for the error message. */
    private int currentColumn;

    private boolean fileHasLateColumn;
    private boolean fileHasTimelyEvent;

    /** Whether each file with the column {@code late} has only late events. */
    private boolean areLateEventsSeparate = true;

    public EventParser(EventSchema schema, InputOptions options, TimestampParser timestamps, Notices notices) {
        Map<String, String> columnNames = options.columnNames();
        this.schema = schema;
        this.timestamps = timestamps;
        this.skippedTimestamps = new TimestampParser(options.events().timestampUnit(), new Notices());
        checkColumnNames(schema, columnNames);
        idParsers = schema.features().stream()
                .map(feature -> new IdParser(
                        feature,
                        columns.addColumn(feature.getName(), feature.getOptional(), columnNames),
                        options,
                        notices))
                .toList();
        idParsers.stream().filter(IdParser::isNumeric).forEach(parser -> columns.markAsNumeric(parser.getColumn()));
        hasVariableIdCounts = idParsers.stream().anyMatch(IdParser::hasVariableIdCount);
        outcomeColumns = OutcomeColumns.addColumns(schema, options, columns);
        outcomes = new OutcomeParser(schema, options, columns, outcomeColumns, notices);
        String timestampName = columnNames.get(TIMESTAMP);
        timestampRequired = timestampName != null && !timestampName.isEmpty();
        timestampColumns = addTimestampColumns(timestampName);
    }

    @Override
    public Columns getColumns() {
        return columns;
    }

    public boolean readsTimestamps() {
        return timestampColumns.length > 0;
    }

    /** Also returns a row whose only error is an unknown action, which the caller reports with {@link #createActionError}. */
    public Event parseEvent(RecordReader record, long rowNumber) throws InvalidRowException {
        try {
            var ids = ImmutableLongArray.builder(idParsers.size());
            int[] idCounts = hasVariableIdCounts ? new int[idParsers.size()] : null;
            for (int feature = 0; feature < idParsers.size(); feature++) {
                currentColumn = idParsers.get(feature).getColumn();
                int idCount = idParsers.get(feature).parseIds(record, ids);
                if (idCounts != null) {
                    idCounts[feature] = idCount;
                }
            }
            Event.Outcome outcome = outcomes.parseOutcome(record);
            fileHasLateColumn |= outcomeColumns.late() >= 0 && record.getValue(outcomeColumns.late()) != null;
            fileHasTimelyEvent |= !outcome.details().late();
            EventTimestamp timestamp =
                    parseTimestamp(record, outcome.hasUnknownAction() ? skippedTimestamps : timestamps);
            return new Event(rowNumber, timestamp, ids.build().toArray(), idCounts, outcome);
        } catch (IllegalArgumentException error) {
            throw columns.createRowError(record, currentColumn, error);
        }
    }

    public InvalidRowException createActionError(RecordReader record) {
        return columns.createRowError(
                record,
                outcomeColumns.action(),
                new IllegalArgumentException("is not one of " + schema.getActionNames()));
    }

    @Override
    public boolean isRecord(IntFunction<@Nullable String> values) {
        if (!outcomes.hasDefaultAction() && !hasLabel(values)) {
            return false;
        }
        try {
            idParsers.forEach(parser -> parser.validateIds(values.apply(parser.getColumn())));
            return true;
        } catch (IllegalArgumentException error) {
            return false;
        }
    }

    @Override
    public boolean hasLabel(IntFunction<@Nullable String> values) {
        return outcomes.hasLabel(values);
    }

    @Override
    public List<Integer> listLabelColumns() {
        return outcomeColumns.listLabelColumns();
    }

    /** A file of swipes needs no {@code late}, and a file of late events only some of the labels. */
    @Override
    public boolean isAbsenceExpected(int column, IntPredicate fileHasColumn) {
        return areLateEventsSeparate
                && outcomeColumns.late() >= 0
                && (fileHasColumn.test(outcomeColumns.late())
                        ? listLabelColumns().contains(column)
                        : column == outcomeColumns.late());
    }

    @Override
    public void finishFile() throws IOException {
        areLateEventsSeparate &= !(fileHasLateColumn && fileHasTimelyEvent);
        fileHasLateColumn = false;
        fileHasTimelyEvent = false;
        for (IdParser parser : idParsers) {
            parser.finishFile();
        }
    }

    @Override
    public void finishInput() throws IOException {
        for (IdParser parser : idParsers) {
            parser.finishInput();
        }
    }

    /** Returns the location of the current record's timestamp, or of the record if it has no such column. */
    public String describeTimestampLocation(RecordReader record) {
        return record.describeLocation(timestampColumns[0]);
    }

    private static void checkColumnNames(EventSchema schema, Map<String, String> columnNames) {
        List<String> ignorableFields = ImmutableList.<String>builder()
                .add(TIMESTAMP)
                .addAll(OutcomeColumns.listIgnorableFields(schema))
                .build();
        List<String> fields = ImmutableList.<String>builder()
                .addAll(Lists.transform(schema.features(), Topology.Feature::getName))
                .addAll(schema.objectives())
                .add(OutcomeColumns.ACTION)
                .addAll(ignorableFields)
                .build();
        Columns.checkColumnNames(columnNames, fields, Set.copyOf(ignorableFields));
    }

    private int[] addTimestampColumns(@Nullable String name) {
        if (name != null) {
            return name.isEmpty() ? new int[0] : new int[] {columns.addRequiredColumn(TIMESTAMP, name)};
        }
        return columns.findColumn(TIMESTAMP_ALIAS) >= 0
                ? new int[] {columns.addOptionalColumn(TIMESTAMP)}
                : new int[] {columns.addOptionalColumn(TIMESTAMP), columns.addOptionalColumn(TIMESTAMP_ALIAS)};
    }

    private int findTimestampColumn(RecordReader record) {
        for (int column : timestampColumns) {
            if (timestampRequired || record.getValue(column) != null) {
                return column;
            }
        }
        return -1;
    }

    private EventTimestamp parseTimestamp(RecordReader record, TimestampParser parser) {
        int column = findTimestampColumn(record);
        currentColumn = column;
        return column < 0 || (isMissing(record.getValue(column)) && !timestampRequired)
                ? EventTimestamp.NONE
                : parser.parseTimestamp(
                        getRequiredText(record.getValue(column)), () -> record.describeLocation(column));
    }

    static String getRequiredText(@Nullable String value) {
        if (value == null || value.isBlank()) {
            throw new IllegalArgumentException("is missing");
        }
        return value.strip();
    }

    static boolean isMissing(@Nullable String value) {
        return value == null || value.isBlank();
    }
}
