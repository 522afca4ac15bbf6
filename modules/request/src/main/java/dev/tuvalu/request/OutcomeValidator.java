package dev.tuvalu.request;

import static dev.tuvalu.api.ErrorMessages.createActionIndexError;
import static dev.tuvalu.api.ErrorMessages.createInvalidArgument;
import static dev.tuvalu.api.ErrorMessages.quoteValue;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.LabelColumns;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.LabelColumn;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.Schema;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntToDoubleFunction;

/**
 * Checks the actions, labels, weights and flags of a batch. Thread-safe.
 *
 * @param actionNames absent if any name passes
 */
record OutcomeValidator(Schema schema, Optional<Set<String>> actionNames) {
    private static final String OPTIONAL_CODES = "0, 1, or 2 to omit it";

    void validateOutcomes(SendEventsRequest request, int eventCount) {
        var hasLabel = new boolean[eventCount];
        var seenObjectives = new HashSet<String>();
        for (LabelColumn labels : request.getLabelsList()) {
            if (!seenObjectives.add(labels.getObjective())) {
                throw createInvalidArgument(
                        "labels", "objective " + quoteValue(labels.getObjective()) + " is repeated");
            }
            validateLabels(labels, hasLabel);
        }
        validateActions(request.getActionNamesList(), request.getActions(), hasLabel);
        validateCodes("skips", "skip", request.getSkips(), eventCount, EventOutcomes.OMITTED_LABEL, OPTIONAL_CODES);
        validateCodes("late", "late", request.getLate(), eventCount, 1, "0 or 1");
        for (int event = 0; event < request.getLate().size(); event++) {
            if (request.getLate().byteAt(event) == 1 && !hasLabel[event]) {
                throw createLateError("events[" + event + "]");
            }
        }
        validateWeights("weights", "weight", request.getWeightsCount(), request::getWeights, eventCount);
        for (LabelColumn labels : request.getLabelsList()) {
            for (int event = 0; event < Math.min(labels.getWeightsCount(), request.getWeightsCount()); event++) {
                validateWeightProduct(
                        event, labels.getObjective(), request.getWeights(event), labels.getWeights(event));
            }
        }
    }

    static void validateWeightProduct(int event, String objective, float weight, float factor) {
        Optional<String> problem = Limits.findWeightProductProblem(weight, factor);
        if (problem.isPresent()) {
            throw createInvalidArgument("events[%d].weights.%s".formatted(event, objective), problem.get());
        }
    }

    /** An action would not tell which labels its earlier event had as 0. */
    static TuvaluException createLateError(String eventPath) {
        return createInvalidArgument(
                eventPath, "is late and has no label; expected labels of model.objectives, and no action");
    }

    void validateAction(String action, String fieldName) {
        if (actionNames.isPresent() && !actionNames.get().contains(action)) {
            throw createInvalidArgument(fieldName, quoteValue(action) + " is not one of " + actionNames.get());
        }
        if (action.equals(EventOutcomes.NO_ACTION)) {
            throw createInvalidArgument(fieldName, "is empty; expected the name of an action");
        }
    }

    static void validateOutcome(int event, boolean hasAction, boolean hasLabel) {
        if (hasAction == hasLabel) {
            throw createInvalidArgument(
                    "events[" + event + "]",
                    hasAction
                            ? "has both action and labels; expected one of them"
                            : "has neither an action nor any labels");
        }
    }

    /** Marks the events that have a label of this objective in {@code hasLabel}. */
    private void validateLabels(LabelColumn labels, boolean[] hasLabel) {
        String objective = labels.getObjective();
        if (!schema.objectives().contains(objective)) {
            throw createInvalidArgument(
                    "labels",
                    quoteValue(objective) + " is not one of model.objectives, which is " + schema.objectives());
        }
        int eventCount = hasLabel.length;
        String name = "labels." + objective;
        validateLength(name, LabelColumns.countEvents(labels), eventCount);
        if (labels.getNumbersCount() == 0) {
            validateCodes(name, name, labels.getValues(), eventCount, EventOutcomes.OMITTED_LABEL, OPTIONAL_CODES);
        } else {
            validateLength(name + ".numbers", labels.getNumbersCount(), eventCount);
            validateCodes(name, name, labels.getValues(), eventCount, LabelColumns.NUMERIC_LABEL, "0 to 3");
            validateNumbers(labels);
        }
        validateWeights(
                name + ".weights", "weights." + objective, labels.getWeightsCount(), labels::getWeights, eventCount);
        for (int event = 0; event < eventCount; event++) {
            hasLabel[event] |= LabelColumns.hasLabel(labels, event);
        }
    }

    private void validateNumbers(LabelColumn labels) {
        String objective = labels.getObjective();
        boolean isAmount = schema.maxValues().containsKey(objective);
        for (int event = 0; event < labels.getNumbersCount(); event++) {
            if (LabelColumns.hasLabel(labels, event)
                    && !Limits.isValidLabel(LabelColumns.getLabel(labels, event), isAmount)) {
                throw createInvalidArgument(
                        "events[%d].labels.%s".formatted(event, objective),
                        "is %s; expected %s"
                                .formatted(labels.getNumbers(event), Limits.describeLabelRange(objective, isAmount)));
            }
        }
    }

    /** The column may be empty. */
    private static void validateWeights(
            String columnName, String fieldName, int count, IntToDoubleFunction getWeight, int eventCount) {
        if (count > 0) {
            validateLength(columnName, count, eventCount);
        }
        for (int event = 0; event < count; event++) {
            var weight = (float) getWeight.applyAsDouble(event);
            if (!Limits.isValidWeight(weight)) {
                throw createInvalidArgument(
                        "events[%d].%s".formatted(event, fieldName),
                        "is %s; expected %s".formatted(weight, Limits.WEIGHT_RANGE));
            }
        }
    }

    /** The column may be empty. */
    private static void validateCodes(
            String columnName, String fieldName, ByteString codes, int eventCount, int maxCode, String expectedCodes) {
        if (!codes.isEmpty()) {
            validateLength(columnName, codes.size(), eventCount);
        }
        for (int event = 0; event < codes.size(); event++) {
            int code = Byte.toUnsignedInt(codes.byteAt(event));
            if (code > maxCode) {
                throw createInvalidArgument(
                        "events[%d].%s".formatted(event, fieldName),
                        "is %d; expected %s".formatted(code, expectedCodes));
            }
        }
    }

    private void validateActions(List<String> names, ByteString actions, boolean[] hasLabel) {
        if (!actions.isEmpty() || !names.isEmpty()) {
            RequestValidator.validateCount("action_names", names.size(), Limits.MAX_ACTION_NAMES);
        }
        int noActionIndex = schema.objectives().isEmpty() ? -1 : names.indexOf(EventOutcomes.NO_ACTION);
        var isValidated = new boolean[names.size()];
        for (int event = 0; event < hasLabel.length; event++) {
            int nameIndex = actions.isEmpty() ? noActionIndex : Byte.toUnsignedInt(actions.byteAt(event));
            if (nameIndex >= isValidated.length) {
                throw createActionIndexError(event, nameIndex, names.size());
            }
            validateOutcome(event, nameIndex != noActionIndex, hasLabel[event]);
            if (nameIndex != noActionIndex && !isValidated[nameIndex]) {
                validateAction(names.get(nameIndex), "events[" + event + "].action");
                isValidated[nameIndex] = true;
            }
        }
        for (int nameIndex = 0; nameIndex < isValidated.length; nameIndex++) {
            if (nameIndex != noActionIndex && !isValidated[nameIndex]) {
                validateAction(names.get(nameIndex), "action_names[" + nameIndex + "]");
            }
        }
    }

    private static void validateLength(String fieldName, int length, int eventCount) {
        if (length != eventCount) {
            throw createInvalidArgument(
                    fieldName, "has %d values; expected %d, one per event".formatted(length, eventCount));
        }
    }
}
