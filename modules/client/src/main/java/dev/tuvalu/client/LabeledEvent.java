package dev.tuvalu.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.Limits;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One event with an action or with labels.
 *
 * @param action empty if the event has labels
 * @param labels whether each objective is positive; an omitted one is not trained
 * @param skip whether the event counts toward three skips; null if its action or labels decide
 */
public record LabeledEvent(
        FeatureValues values,
        String action,
        Map<String, Boolean> labels,
        float weight,
        @Nullable Boolean skip) {
    public LabeledEvent {
        checkArgument(
                action.isEmpty() != labels.isEmpty(),
                "action is \"%s\" and labels is %s; expected exactly one of them",
                action,
                labels);
        checkArgument(Limits.isValidWeight(weight), "weight is %s; expected %s", weight, Limits.WEIGHT_RANGE);
        labels = ImmutableMap.copyOf(labels);
    }

    public LabeledEvent(FeatureValues values, String action, Map<String, Boolean> labels, float weight) {
        this(values, action, labels, weight, null);
    }

    public LabeledEvent(FeatureValues values, String action) {
        this(values, action, Map.of(), 1);
    }

    public LabeledEvent(FeatureValues values, Map<String, Boolean> labels) {
        this(values, EventOutcomes.NO_ACTION, labels, 1);
    }

    public LabeledEvent withWeight(float newWeight) {
        return new LabeledEvent(values, action, labels, newWeight, skip);
    }

    public LabeledEvent withSkip(boolean newSkip) {
        return new LabeledEvent(values, action, labels, weight, newSkip);
    }
}
