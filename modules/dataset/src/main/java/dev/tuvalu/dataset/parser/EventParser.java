package dev.tuvalu.dataset.parser;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableLongArray;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.data.ActionMasks;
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
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects the columns of an event, and converts their text to values. Every format's values are parsed here. */
public final class EventParser implements RecordType {
    static final String ACTION = "action";
    static final String WEIGHT = "weight";
    static final String SKIP = "skip";
    static final String TIMESTAMP = "timestamp_ms";
    public static final String IGNORE_TIMESTAMPS_REMEDY = "--column timestamp_ms= ignores all timestamps";

    private static final String TIMESTAMP_ALIAS = "timestamp";

    private final EventSchema schema;
    private final TimestampParser timestamps;
    /** A skipped row must affect neither the unit of the input's timestamps nor the notices. */
    private final TimestampParser skippedTimestamps;

    private final Notices notices;
    private final Columns columns = new Columns();
    private final List<IdParser> idParsers;
    private final boolean hasVariableIdCounts;
    private final int actionColumn;

    private final Map<String, Integer> labelColumns = columns.getLabelColumns();
    private final @Nullable String defaultAction;

    /** -1 if weights are not read. */
    private final int weightColumn;
    /** -1 if skip flags are not read. */
    private final int skipColumn;
    /** The first of these that a record has is its timestamp. */
    private final int[] timestampColumns;

    private final boolean timestampRequired;
    /** By exact and by normalized name. */
    private final Map<String, Integer> actionIndexes = new HashMap<>();
    /** By exact name, with the weight 1. */
    private final Map<String, Event.Outcome> outcomesByActionName = new HashMap<>();

    /** The column that is being parsed, for the error message. */
    private int currentColumn;

    public EventParser(EventSchema schema, InputOptions options, TimestampParser timestamps, Notices notices) {
        Map<String, String> columnNames = options.columnNames();
        defaultAction = options.events().defaultAction();
        checkArgument(
                defaultAction == null || schema.getActionNames().contains(defaultAction),
                "--action is \"%s\"; expected one of %s",
                defaultAction,
                schema.getActionNames());
        this.schema = schema;
        this.timestamps = timestamps;
        this.skippedTimestamps = new TimestampParser(options.events().timestampUnit(), new Notices());
        this.notices = notices;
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
        for (String objective : schema.objectives()) {
            columns.addLabelColumn(objective, addOutcomeColumn(objective, columnNames));
        }
        actionColumn = addOutcomeColumn(ACTION, columnNames);
        weightColumn = addIgnorableColumn(WEIGHT, columnNames);
        skipColumn = schema.objectives().contains(SKIP) ? -1 : addIgnorableColumn(SKIP, columnNames);
        columns.setWeightColumn(weightColumn);
        addLabelsObjectColumn(columnNames);
        String timestampName = columnNames.get(TIMESTAMP);
        timestampRequired = timestampName != null && !timestampName.isEmpty();
        timestampColumns = addTimestampColumns(timestampName);
        List<String> actionNames = schema.getActionNames();
        for (int index = 0; index < actionNames.size(); index++) {
            actionIndexes.put(actionNames.get(index), index);
            actionIndexes.putIfAbsent(Columns.normalizeName(actionNames.get(index)), index);
            outcomesByActionName.put(actionNames.get(index), createOutcome(actionNames.get(index), index));
        }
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
            Event.Outcome outcome = parseOutcome(record).withSkip(parseSkipFlag(record));
            EventTimestamp timestamp =
                    parseTimestamp(record, outcome.hasUnknownAction() ? skippedTimestamps : timestamps);
            return new Event(rowNumber, timestamp, ids.build().toArray(), idCounts, outcome);
        } catch (IllegalArgumentException error) {
            throw columns.createRowError(record, currentColumn, error);
        }
    }

    public InvalidRowException createActionError(RecordReader record) {
        return columns.createRowError(
                record, actionColumn, new IllegalArgumentException("is not one of " + schema.getActionNames()));
    }

    @Override
    public boolean isRecord(IntFunction<@Nullable String> values) {
        if (defaultAction == null && !hasLabel(values)) {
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
        int objectColumn = columns.getLabelsObjectColumn();
        try {
            if (labelColumns.values().stream()
                            .map(values::apply)
                            .noneMatch(value -> value != null && LabelsParser.findLabel(value) != null)
                    && parseLabelsObject(objectColumn < 0 ? null : values.apply(objectColumn))
                            .isEmpty()) {
                return findAction(getRequiredText(values.apply(actionColumn))) != Event.Outcome.UNKNOWN_ACTION;
            }
            return true;
        } catch (IllegalArgumentException error) {
            return false;
        }
    }

    @Override
    public List<Integer> listLabelColumns() {
        return Stream.concat(labelColumns.values().stream(), Stream.of(actionColumn, columns.getLabelsObjectColumn()))
                .filter(column -> column >= 0)
                .toList();
    }

    @Override
    public void finishFile() throws IOException {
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
        List<String> fields = ImmutableList.<String>builder()
                .addAll(Lists.transform(schema.features(), Topology.Feature::getName))
                .addAll(schema.objectives())
                .addAll(readsLabelsObject(schema) ? List.of(Columns.LABELS) : List.of())
                .add(ACTION, TIMESTAMP, WEIGHT, SKIP)
                .build();
        var ignorableFields = new HashSet<>(Set.of(TIMESTAMP, WEIGHT));
        if (readsLabelsObject(schema)) {
            ignorableFields.add(Columns.LABELS);
        }
        if (Collections.frequency(fields, SKIP) == 1) {
            ignorableFields.add(SKIP);
        }
        Columns.checkColumnNames(columnNames, fields, ignorableFields);
    }

    private static boolean readsLabelsObject(EventSchema schema) {
        return !schema.objectives().isEmpty()
                && !schema.objectives().contains(Columns.LABELS)
                && schema.features().stream()
                        .noneMatch(feature -> feature.getName().equals(Columns.LABELS));
    }

    /** Returns -1 if {@code columnNames} ignores the field, or if its name is that of a feature or of another field's column. */
    private int addIgnorableColumn(String field, Map<String, String> columnNames) {
        boolean isRead = schema.features().stream()
                        .noneMatch(feature -> feature.getName().equals(field))
                && (columnNames.containsKey(field) ? !columnNames.get(field).isEmpty() : columns.findColumn(field) < 0);
        return isRead ? columns.addColumn(field, /* optional= */ true, columnNames) : -1;
    }

    private void addLabelsObjectColumn(Map<String, String> columnNames) {
        String name = columnNames.getOrDefault(Columns.LABELS, Columns.LABELS);
        if (readsLabelsObject(schema) && !name.isEmpty() && columns.findColumn(name) < 0) {
            int column = columns.addColumn(Columns.LABELS, /* optional= */ true, columnNames);
            columns.setLabelsObjectColumn(column);
            columns.addAlternative(column);
        }
    }

    /** Without a default action, a file needs the action or one objective. */
    private int addOutcomeColumn(String field, Map<String, String> columnNames) {
        boolean isAnyNamed =
                columnNames.containsKey(ACTION) || schema.objectives().stream().anyMatch(columnNames::containsKey);
        int column = columns.addColumn(field, isAnyNamed || defaultAction != null, columnNames);
        if (!isAnyNamed) {
            columns.addAlternative(column);
        }
        return column;
    }

    private int[] addTimestampColumns(@Nullable String name) {
        if (name != null) {
            return name.isEmpty() ? new int[0] : new int[] {columns.addRequiredColumn(TIMESTAMP, name)};
        }
        return columns.findColumn(TIMESTAMP_ALIAS) >= 0
                ? new int[] {columns.addOptionalColumn(TIMESTAMP)}
                : new int[] {columns.addOptionalColumn(TIMESTAMP), columns.addOptionalColumn(TIMESTAMP_ALIAS)};
    }

    /** The action of a row that also has labels is ignored. */
    private Event.Outcome parseOutcome(RecordReader record) throws InvalidRowException {
        currentColumn = weightColumn;
        float weight = weightColumn < 0 ? 1 : parseWeight(record);
        int allObjectives = (1 << Math.max(1, labelColumns.size())) - 1;
        int positiveMask = 0;
        int omittedMask = allObjectives;
        int objectiveBit = 1;
        currentColumn = columns.getLabelsObjectColumn();
        String objectText = getLabelsObjectText(record);
        Map<Integer, String> objectLabels = parseLabelsObject(objectText);
        for (int column : labelColumns.values()) {
            currentColumn = column;
            Boolean positive = parseLabel(record.getValue(column), objectLabels.get(column));
            if (positive != null) {
                positiveMask |= positive ? objectiveBit : 0;
                omittedMask &= ~objectiveBit;
            }
            objectiveBit <<= 1;
        }
        if (objectLabels.isEmpty() && objectText != null && !objectText.isBlank()) {
            currentColumn = columns.getLabelsObjectColumn();
            if (omittedMask == allObjectives) {
                LabelsParser.checkNoUnnamedLabels(objectText);
            }
            notices.recordOccurrence(
                    "ignored values of labels that name no objective", () -> record.describeLocation(currentColumn));
        }
        if (omittedMask != allObjectives) {
            return new Event.Outcome(Event.Outcome.NO_ACTION, 0, positiveMask, omittedMask, weight);
        }
        if (defaultAction == null && !labelColumns.isEmpty() && isMissing(record.getValue(actionColumn))) {
            throw new InvalidRowException("%s: the row has neither an action nor a label of %s"
                    .formatted(record.describeLocation(actionColumn), schema.objectives()));
        }
        currentColumn = actionColumn;
        return parseAction(record, weight);
    }

    private @Nullable String getLabelsObjectText(RecordReader record) {
        int column = columns.getLabelsObjectColumn();
        if (column < 0) {
            return null;
        }
        List<String> elements = record.getElements(column);
        return elements == null ? record.getValue(column) : String.join(",", elements);
    }

    private Map<Integer, String> parseLabelsObject(@Nullable String text) {
        return text == null ? Map.of() : LabelsParser.parseObject(text, columns);
    }

    /** Returns null if neither the objective's column nor the object has a label. */
    private static @Nullable Boolean parseLabel(@Nullable String columnText, @Nullable String objectText) {
        Boolean objectLabel = objectText == null ? null : LabelsParser.findLabel(objectText);
        if (isMissing(columnText)) {
            return objectLabel;
        }
        Boolean label = LabelsParser.findLabel(getRequiredText(columnText));
        checkArgument(label != null, "is not 0, 1, false or true");
        checkArgument(
                objectLabel == null || objectLabel.equals(label),
                "differs from its value in labels; --column labels= ignores that column");
        return label;
    }

    private @Nullable Boolean parseSkipFlag(RecordReader record) {
        currentColumn = skipColumn;
        String text = skipColumn < 0 ? null : record.getValue(skipColumn);
        if (isMissing(text)) {
            return null;
        }
        Boolean skip = LabelsParser.findLabel(getRequiredText(text));
        checkArgument(skip != null, "is not 0, 1, false or true; --column skip= ignores the column");
        return skip;
    }

    private float parseWeight(RecordReader record) {
        if (isMissing(record.getValue(weightColumn))) {
            if (record.getValue(weightColumn) != null) {
                notices.recordOccurrence(
                        "empty weights, which are read as 1", () -> record.describeLocation(weightColumn));
            }
            return 1;
        }
        String text = getRequiredText(record.getValue(weightColumn));
        float weight =
                DecimalNumbers.isNumber(text.startsWith(".") ? "0" + text : text) ? Float.parseFloat(text) : Float.NaN;
        if (weight == 0) {
            notices.recordOccurrence("skipped events with the weight 0", () -> record.describeLocation(weightColumn));
            return 0;
        }
        checkArgument(
                Limits.isValidWeight(weight), "is not %s; --column weight= ignores all weights", Limits.WEIGHT_RANGE);
        if (weight != 1) {
            notices.recordOccurrence("events with a weight other than 1", () -> record.describeLocation(weightColumn));
        }
        return weight;
    }

    private Event.Outcome parseAction(RecordReader record, float weight) {
        String value = record.getValue(actionColumn);
        String text = defaultAction != null && isMissing(value) ? defaultAction : getRequiredText(value);
        Event.Outcome outcome = outcomesByActionName.get(text);
        if (outcome == null) {
            if (!actionIndexes.containsKey(Columns.normalizeName(text)) && LabelsParser.findLabel(text) != null) {
                notices.recordOccurrence(
                        "actions that are read as labels, with 1 or true as positive",
                        () -> record.describeLocation(actionColumn));
            }
            outcome = createOutcome(text, findAction(text));
        }
        return weight == 1
                ? outcome
                : new Event.Outcome(
                        outcome.actionIndex(),
                        outcome.actionHash(),
                        outcome.positiveMask(),
                        outcome.omittedMask(),
                        weight);
    }

    private Event.Outcome createOutcome(String actionText, int actionIndex) {
        String name = Columns.normalizeName(actionText);
        int actionHash = Hashing.murmur3_32_fixed()
                .hashUnencodedChars(Objects.toString(LabelsParser.findLabel(name), name))
                .asInt();
        ActionMasks masks =
                actionIndex == Event.Outcome.UNKNOWN_ACTION ? new ActionMasks(0, 0) : convertAction(actionIndex);
        return new Event.Outcome(actionIndex, actionHash, masks.positiveMask(), masks.omittedMask(), 1);
    }

    /** A binary label that is not the name of an action stands for the first action that gives it to the first objective. */
    private int findAction(String text) {
        String name = Columns.normalizeName(text);
        Integer namedIndex = actionIndexes.get(name);
        if (namedIndex != null) {
            return namedIndex;
        }
        List<Boolean> labels = schema.actionLabels().values().asList();
        for (int index = 0; index < labels.size(); index++) {
            if (labels.get(index).equals(LabelsParser.findLabel(name))
                    && (convertAction(index).omittedMask() & 1) == 0) {
                return index;
            }
        }
        return Event.Outcome.UNKNOWN_ACTION;
    }

    private ActionMasks convertAction(int index) {
        return ActionMasks.fromAction(
                schema.getActionNames().get(index),
                schema.actionLabels().values().asList().get(index),
                schema.objectives());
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
