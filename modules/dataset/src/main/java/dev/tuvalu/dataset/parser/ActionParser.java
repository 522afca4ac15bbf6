package dev.tuvalu.dataset.parser;

import com.google.common.hash.Hashing;
import dev.tuvalu.core.data.ActionMasks;
import dev.tuvalu.dataset.Event;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.Notices;
import dev.tuvalu.dataset.reader.Columns;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** Converts the text of an action to its labels. */
final class ActionParser {
    private final EventSchema schema;
    private final Notices notices;
    /** By exact and by normalized name. */
    private final Map<String, Integer> actionIndexes = new HashMap<>();
    /** By exact name. */
    private final Map<String, Event.Outcome> outcomesByActionName = new HashMap<>();

    ActionParser(EventSchema schema, Notices notices) {
        this.schema = schema;
        this.notices = notices;
        List<String> actionNames = schema.getActionNames();
        for (int index = 0; index < actionNames.size(); index++) {
            actionIndexes.put(actionNames.get(index), index);
            actionIndexes.putIfAbsent(Columns.normalizeName(actionNames.get(index)), index);
            outcomesByActionName.put(actionNames.get(index), createOutcome(actionNames.get(index), index));
        }
    }

    /** Returns an outcome with the weight 1 and without flags. */
    Event.Outcome parseAction(String text, Supplier<String> describeLocation) {
        Event.Outcome outcome = outcomesByActionName.get(text);
        if (outcome != null) {
            return outcome;
        }
        if (!actionIndexes.containsKey(Columns.normalizeName(text)) && LabelsParser.findLabel(text) != null) {
            notices.recordOccurrence("actions that are read as labels, with 1 or true as positive", describeLocation);
        }
        return createOutcome(text, findAction(text));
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
    int findAction(String text) {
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
                schema.objectives(),
                schema.maxValues().keySet());
    }
}
