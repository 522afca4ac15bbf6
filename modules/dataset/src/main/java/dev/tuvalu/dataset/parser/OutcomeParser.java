package dev.tuvalu.dataset.parser;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tuvalu.dataset.parser.EventParser.getRequiredText;
import static dev.tuvalu.dataset.parser.EventParser.isMissing;

import com.google.common.primitives.ImmutableDoubleArray;
import dev.tuvalu.api.LabelColumns;
import dev.tuvalu.api.Limits;
import dev.tuvalu.dataset.Event;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.InvalidRowException;
import dev.tuvalu.dataset.Notices;
import dev.tuvalu.dataset.OutcomeDetails;
import dev.tuvalu.dataset.reader.Columns;
import dev.tuvalu.dataset.reader.ObjectiveColumns;
import dev.tuvalu.dataset.reader.RecordReader;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses the action or the labels, the weights and the flags of a row. The action of a row that also has labels is ignored. */
final class OutcomeParser {
    private final List<String> objectives;
    private final Map<String, Float> maxValues;
    private final Columns columns;
    private final OutcomeColumns fields;
    private final Notices notices;
    private final ActionParser actions;
    private final @Nullable String defaultAction;
    private final int allObjectives;
    // By objective.
    private final List<Integer> labelColumns;
    private final List<Integer> weightColumns;
    private final double[] labels;
    private final double[] weights;

    /** The column that is being parsed, for the error message. */
    private int currentColumn;

    /** A bit for each objective whose weight is 0 in the current row. */
    private int zeroWeightMask;

    OutcomeParser(EventSchema schema, InputOptions options, Columns columns, OutcomeColumns fields, Notices notices) {
        defaultAction = options.events().defaultAction();
        checkArgument(
                defaultAction == null || schema.getActionNames().contains(defaultAction),
                "--action is \"%s\"; expected one of %s",
                defaultAction,
                schema.getActionNames());
        this.columns = columns;
        this.fields = fields;
        this.notices = notices;
        objectives = schema.objectives();
        maxValues = schema.maxValues();
        actions = new ActionParser(schema, notices);
        allObjectives = (1 << Math.max(1, objectives.size())) - 1;
        labelColumns = fields.labels().columnsByObjective().values().asList();
        weightColumns = fields.weights().columnsByObjective().values().asList();
        labels = new double[objectives.size()];
        weights = new double[objectives.size()];
    }

    boolean hasDefaultAction() {
        return defaultAction != null;
    }

    /** Returns whether the values of a line, by column, have a valid label or action. */
    boolean hasLabel(IntFunction<@Nullable String> values) {
        int objectColumn = fields.labels().objectColumn();
        try {
            return IntStream.range(0, objectives.size())
                            .anyMatch(objective -> isLabel(objective, values.apply(labelColumns.get(objective))))
                    || !parseObject(fields.labels(), objectColumn < 0 ? null : values.apply(objectColumn))
                            .isEmpty()
                    || actions.findAction(getRequiredText(values.apply(fields.action())))
                            != Event.Outcome.UNKNOWN_ACTION;
        } catch (IllegalArgumentException error) {
            return false;
        }
    }

    Event.Outcome parseOutcome(RecordReader record) throws InvalidRowException {
        try {
            float weight = parseWeight(record);
            ImmutableDoubleArray objectiveWeights = parseObjectiveWeights(record, weight);
            Event.Outcome labeled = parseLabels(record);
            if (labeled != null && labeled.omittedMask() == allObjectives) {
                recordNotice("skipped events whose labels all have the weight 0", record);
                weight = 0;
            }
            Event.Outcome outcome = labeled == null ? parseAction(record) : labeled;
            Boolean skip = parseFlag(record, fields.skip(), "skip");
            boolean late = Boolean.TRUE.equals(parseFlag(record, fields.late(), "late"));
            checkArgument(
                    !late || labeled != null,
                    "requires a label of %s, which the row lacks; --column late= ignores the column",
                    objectives);
            if (weight == 1 && skip == null && !late && objectiveWeights.isEmpty()) {
                return outcome;
            }
            var details = new OutcomeDetails(outcome.details().labels(), objectiveWeights, late);
            return new Event.Outcome(
                    outcome.actionIndex(),
                    outcome.actionHash(),
                    outcome.positiveMask(),
                    outcome.omittedMask(),
                    weight,
                    skip,
                    details.isEmpty() ? OutcomeDetails.NONE : details);
        } catch (IllegalArgumentException error) {
            throw columns.createRowError(record, currentColumn, error);
        }
    }

    private boolean isLabel(int objective, @Nullable String text) {
        return text != null
                && Limits.isValidLabel(
                        LabelsParser.parseLabel(text.strip()), maxValues.containsKey(objectives.get(objective)));
    }

    /** Returns null if the row has no label. A label whose weight is 0 is omitted, and not validated. */
    private Event.@Nullable Outcome parseLabels(RecordReader record) {
        String objectText = selectObject(record, fields.labels());
        Map<Integer, String> objectValues = parseObject(fields.labels(), objectText);
        int positiveMask = 0;
        int omittedMask = allObjectives;
        boolean isBinary = true;
        boolean hasLabel = false;
        for (int objective = 0; objective < labels.length; objective++) {
            String text = selectValue(record, labelColumns.get(objective), fields.labels(), objectValues);
            hasLabel |= text != null;
            if (text != null && (zeroWeightMask >> objective & 1) != 0) {
                recordNotice("omitted labels with the weight 0", record);
                text = null;
            }
            float label = text == null ? 0 : parseLabel(record, objectives.get(objective), text);
            labels[objective] = label;
            positiveMask |= label > 0 ? 1 << objective : 0;
            omittedMask &= text == null ? -1 : ~(1 << objective);
            isBinary &= LabelColumns.isBinary(label);
        }
        if (objectValues.isEmpty() && !isMissing(objectText)) {
            currentColumn = fields.labels().objectColumn();
            if (!hasLabel) {
                LabelsParser.checkNoUnnamedLabels(getRequiredText(objectText));
            }
            recordNotice("ignored values of labels that name no objective", record);
        }
        OutcomeDetails details = isBinary
                ? OutcomeDetails.NONE
                : new OutcomeDetails(ImmutableDoubleArray.copyOf(labels), ImmutableDoubleArray.of(), false);
        return hasLabel
                ? new Event.Outcome(Event.Outcome.NO_ACTION, 0, positiveMask, omittedMask, 1, null, details)
                : null;
    }

    private float parseLabel(RecordReader record, String objective, String text) {
        float label = LabelsParser.parseLabel(text);
        Float maxValue = maxValues.get(objective);
        if (!Limits.isValidLabel(label, maxValue != null)) {
            String range = Limits.describeLabelRange(objective, maxValue != null);
            throw new IllegalArgumentException(
                    currentColumn == fields.labels().objectColumn()
                            ? "does not give %s %s; --column labels= ignores the column".formatted(objective, range)
                            : "is not " + range);
        }
        if (maxValue != null && label > maxValue) {
            recordNotice("labels of " + objective + " that are capped at its max_value", record);
        }
        return label;
    }

    private Event.Outcome parseAction(RecordReader record) throws InvalidRowException {
        currentColumn = fields.action();
        String value = record.getValue(currentColumn);
        if (defaultAction == null && !objectives.isEmpty() && isMissing(value)) {
            throw new InvalidRowException("%s: the row has neither an action nor a label of %s"
                    .formatted(record.describeLocation(currentColumn), objectives));
        }
        if (zeroWeightMask != 0) {
            int column = weightColumns.get(Integer.numberOfTrailingZeros(zeroWeightMask));
            currentColumn = column < 0 || isMissing(record.getValue(column))
                    ? fields.weights().objectColumn()
                    : column;
            throw new IllegalArgumentException("omits a label, but the row has none; an action needs weights above 0");
        }
        Event.Outcome outcome = actions.parseAction(
                defaultAction != null && isMissing(value) ? defaultAction : getRequiredText(value),
                () -> record.describeLocation(fields.action()));
        if (outcome.omittedMask() == allObjectives) {
            recordNotice("positive actions that train nothing, because their objective needs an amount", record);
        }
        return outcome;
    }

    private @Nullable Boolean parseFlag(RecordReader record, int column, String field) {
        currentColumn = column;
        String text = column < 0 ? null : record.getValue(column);
        if (isMissing(text)) {
            return null;
        }
        float flag = LabelsParser.parseLabel(getRequiredText(text));
        checkArgument(flag == 0 || flag == 1, "is not 0, 1, false or true; --column %s= ignores the column", field);
        return flag == 1;
    }

    private float parseWeight(RecordReader record) {
        currentColumn = fields.weight();
        String text = currentColumn < 0 ? null : record.getValue(currentColumn);
        if (isMissing(text)) {
            if (text != null) {
                recordNotice("empty weights, which are read as 1", record);
            }
            return 1;
        }
        float weight = LabelsParser.parseNumber(getRequiredText(text));
        checkArgument(
                weight == 0 || Limits.isValidWeight(weight),
                "is not %s; --column weight= ignores all weights",
                Limits.WEIGHT_RANGE);
        if (weight != 1) {
            recordNotice(
                    weight == 0 ? "skipped events with the weight 0" : "events with a weight other than 1", record);
        }
        return weight;
    }

    /** Returns no values if each is 1. */
    private ImmutableDoubleArray parseObjectiveWeights(RecordReader record, float eventWeight) {
        String objectText = selectObject(record, fields.weights());
        Map<Integer, String> objectValues = parseObject(fields.weights(), objectText);
        if (objectValues.isEmpty() && !isMissing(objectText)) {
            recordNotice("ignored values of weights that name no objective", record);
        }
        boolean hasWeight = false;
        zeroWeightMask = 0;
        for (int objective = 0; objective < weights.length; objective++) {
            String text = selectValue(record, weightColumns.get(objective), fields.weights(), objectValues);
            float weight = text == null ? 1 : LabelsParser.parseNumber(text);
            if (weight == 0) {
                zeroWeightMask |= 1 << objective;
                weight = 1;
            }
            if (!Limits.isValidWeight(weight)) {
                throw new IllegalArgumentException("is not %s; --column %s= ignores the column"
                        .formatted(Limits.WEIGHT_RANGE, OutcomeColumns.formatWeightField(objectives.get(objective))));
            }
            if (eventWeight != 0) {
                Limits.findWeightProductProblem(eventWeight, weight).ifPresent(problem -> {
                    throw new IllegalArgumentException(problem);
                });
            }
            weights[objective] = weight;
            hasWeight |= weight != 1;
        }
        return hasWeight ? ImmutableDoubleArray.copyOf(weights) : ImmutableDoubleArray.of();
    }

    /** Makes the object the current column, and returns its text if the reader has not divided it among the objectives' columns. */
    private @Nullable String selectObject(RecordReader record, ObjectiveColumns object) {
        currentColumn = object.objectColumn();
        if (currentColumn < 0) {
            return null;
        }
        List<String> elements = record.getElements(currentColumn);
        return elements == null ? record.getValue(currentColumn) : String.join(",", elements);
    }

    private Map<Integer, String> parseObject(ObjectiveColumns object, @Nullable String text) {
        return text == null ? Map.of() : LabelsParser.parseObject(text, object, columns);
    }

    /** Returns an objective's value from its column or else from the object, and makes that the current column; or null if it has none. */
    private @Nullable String selectValue(
            RecordReader record, int column, ObjectiveColumns object, Map<Integer, String> objectValues) {
        String objectText = objectValues.get(column);
        String columnText = column < 0 ? null : record.getValue(column);
        if (isMissing(columnText)) {
            currentColumn = object.objectColumn();
            return isMissing(objectText) ? null : objectText;
        }
        currentColumn = column;
        String text = getRequiredText(columnText);
        if (!isMissing(objectText)
                && LabelsParser.parseLabel(getRequiredText(objectText)) != LabelsParser.parseLabel(text)) {
            throw new IllegalArgumentException("differs from its value in %1$s; --column %1$s= ignores that column"
                    .formatted(object.objectName()));
        }
        return text;
    }

    private void recordNotice(String kind, RecordReader record) {
        notices.recordOccurrence(kind, () -> record.describeLocation(currentColumn));
    }
}
