package dev.tuvalu.request;

import static dev.tuvalu.api.ErrorMessages.createActionIndexError;
import static dev.tuvalu.api.ErrorMessages.createInvalidArgument;
import static dev.tuvalu.api.ErrorMessages.quoteValue;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.v1.LabelColumn;
import dev.tuvalu.api.v1.SendEventsRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Checks the actions, labels, weights and skip flags of a batch. Thread-safe.
 *
 * @param actionNames absent if any name passes
 */
record OutcomeValidator(List<String> objectives, Optional<Set<String>> actionNames) {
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
        if (!request.getSkips().isEmpty()) {
            validateBinaryValues("skips", "skip", request.getSkips(), eventCount);
        }
        if (request.getWeightsCount() > 0) {
            validateLength("weights", request.getWeightsCount(), eventCount);
        }
        for (int event = 0; event < request.getWeightsCount(); event++) {
            if (!Limits.isValidWeight(request.getWeights(event))) {
                throw createInvalidArgument(
                        "events[" + event + "].weight",
                        "is %s; expected %s".formatted(request.getWeights(event), Limits.WEIGHT_RANGE));
            }
        }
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
        if (!objectives.contains(objective)) {
            throw createInvalidArgument(
                    "labels", quoteValue(objective) + " is not one of model.objectives, which is " + objectives);
        }
        validateBinaryValues("labels." + objective, "labels." + objective, labels.getValues(), hasLabel.length);
        for (int event = 0; event < hasLabel.length; event++) {
            hasLabel[event] |= labels.getValues().byteAt(event) != EventOutcomes.OMITTED_LABEL;
        }
    }

    private static void validateBinaryValues(String columnName, String fieldName, ByteString values, int eventCount) {
        validateLength(columnName, values.size(), eventCount);
        for (int event = 0; event < eventCount; event++) {
            int value = Byte.toUnsignedInt(values.byteAt(event));
            if (value > EventOutcomes.OMITTED_LABEL) {
                throw createInvalidArgument(
                        "events[%d].%s".formatted(event, fieldName),
                        "is %d; expected 0, 1, or 2 to omit it".formatted(value));
            }
        }
    }

    private void validateActions(List<String> names, ByteString actions, boolean[] hasLabel) {
        if (!actions.isEmpty() || !names.isEmpty()) {
            RequestValidator.validateCount("action_names", names.size(), Limits.MAX_ACTION_NAMES);
        }
        int noActionIndex = objectives.isEmpty() ? -1 : names.indexOf(EventOutcomes.NO_ACTION);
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
