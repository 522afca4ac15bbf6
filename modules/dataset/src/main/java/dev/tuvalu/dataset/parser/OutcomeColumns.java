package dev.tuvalu.dataset.parser;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.reader.Columns;
import dev.tuvalu.dataset.reader.ObjectiveColumns;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** The columns of an event's action, labels, weights and flags. Each is -1 if its field is not read. */
record OutcomeColumns(int action, ObjectiveColumns labels, int weight, ObjectiveColumns weights, int skip, int late) {
    static final String ACTION = "action";
    private static final String LABELS = "labels";
    private static final String WEIGHT = "weight";
    private static final String WEIGHTS = "weights";
    private static final String SKIP = "skip";
    private static final String LATE = "late";

    /** Returns the fields that {@code --column FIELD=} ignores. A feature or an objective takes precedence over one of the same name. */
    static List<String> listIgnorableFields(EventSchema schema) {
        Stream<String> objectiveFields = schema.objectives().isEmpty()
                ? Stream.of()
                : Stream.concat(
                        Stream.of(LABELS, WEIGHTS),
                        schema.objectives().stream().map(OutcomeColumns::formatWeightField));
        return Stream.concat(Stream.of(WEIGHT, SKIP, LATE), objectiveFields)
                .filter(field -> !schema.objectives().contains(field)
                        && schema.features().stream()
                                .noneMatch(feature -> feature.getName().equals(field)))
                .toList();
    }

    static OutcomeColumns addColumns(EventSchema schema, InputOptions options, Columns columns) {
        Map<String, String> columnNames = options.columnNames();
        List<String> ignorableFields = listIgnorableFields(schema);
        // Another field's column is not also read under its own name.
        ToIntFunction<String> addIgnorableColumn = field -> ignorableFields.contains(field)
                        && (columnNames.containsKey(field)
                                ? !columnNames.get(field).isEmpty()
                                : columns.findColumn(field) < 0)
                ? columns.addColumn(field, /* optional= */ true, columnNames)
                : -1;
        ImmutableMap<String, Integer> labelColumns =
                Maps.toMap(schema.objectives(), objective -> addLabelColumn(objective, schema, options, columns));
        var result = new OutcomeColumns(
                addLabelColumn(ACTION, schema, options, columns),
                new ObjectiveColumns(
                        LABELS, addObjectColumn(LABELS, addIgnorableColumn, columnNames, columns), labelColumns),
                addIgnorableColumn.applyAsInt(WEIGHT),
                new ObjectiveColumns(
                        WEIGHTS,
                        addObjectColumn(WEIGHTS, addIgnorableColumn, columnNames, columns),
                        Maps.toMap(
                                schema.objectives(),
                                objective -> addIgnorableColumn.applyAsInt(formatWeightField(objective)))),
                addIgnorableColumn.applyAsInt(SKIP),
                addIgnorableColumn.applyAsInt(LATE));
        columns.setWeightNameFilter(name -> !schema.objectives().isEmpty()
                && name.startsWith(formatWeightField(""))
                && !columnNames.containsKey(name));
        columns.addObject(result.labels);
        columns.addObject(result.weights);
        if (result.labels.objectColumn() >= 0) {
            columns.addAlternative(result.labels.objectColumn());
        }
        Stream.concat(Stream.of(result.weight), result.weights.columnsByObjective().values().stream())
                .filter(column -> column >= 0)
                .forEach(columns::markAsNumeric);
        labelColumns.values().forEach(columns::markAsLabel);
        return result;
    }

    static String formatWeightField(String objective) {
        return WEIGHT + "_" + objective;
    }

    List<Integer> listLabelColumns() {
        return Stream.concat(labels.columnsByObjective().values().stream(), Stream.of(action, labels.objectColumn()))
                .filter(column -> column >= 0)
                .toList();
    }

    /** An object cannot share its column with another field. */
    private static int addObjectColumn(
            String field, ToIntFunction<String> addIgnorableColumn, Map<String, String> columnNames, Columns columns) {
        return columns.findColumn(columnNames.getOrDefault(field, field)) < 0
                ? addIgnorableColumn.applyAsInt(field)
                : -1;
    }

    /** Without a default action, a file needs the action or one objective. */
    private static int addLabelColumn(String field, EventSchema schema, InputOptions options, Columns columns) {
        Map<String, String> columnNames = options.columnNames();
        boolean isAnyNamed =
                columnNames.containsKey(ACTION) || schema.objectives().stream().anyMatch(columnNames::containsKey);
        int column = columns.addColumn(field, isAnyNamed || options.events().defaultAction() != null, columnNames);
        if (!isAnyNamed) {
            columns.addAlternative(column);
        }
        return column;
    }
}
