package dev.tuvalu.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.Limits;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One event with an action or with labels.
 *
 * @param action empty if the event has labels
 * @param labels by objective: from 0 to 1, or an amount if the objective has a {@code max_value}; an omitted one is not trained
 * @param weights by objective, a factor of {@code weight}
 * @param skip whether the event counts toward three skips; null if its action or labels decide
 * @param late whether the labels are added to the zeros of an earlier event with the same values and weights
 */
public record LabeledEvent(
        FeatureValues values,
        String action,
        Map<String, Float> labels,
        float weight,
        Map<String, Float> weights,
        @Nullable Boolean skip,
        boolean late) {
    public LabeledEvent {
        checkArgument(
                action.isEmpty() != labels.isEmpty(),
                "action is \"%s\" and labels is %s; expected exactly one of them",
                action,
                labels);
        checkArgument(!late || action.isEmpty(), "late is true and action is \"%s\"; expected labels", action);
        checkArgument(Limits.isValidWeight(weight), "weight is %s; expected %s", weight, Limits.WEIGHT_RANGE);
        labels.forEach((objective, label) -> checkArgument(
                Limits.isValidLabel(label, /* isAmount= */ true),
                "labels.%s is %s; expected a finite number of at least 0",
                objective,
                label));
        weights.forEach((objective, factor) -> checkArgument(
                Limits.isValidWeight(factor), "weights.%s is %s; expected %s", objective, factor, Limits.WEIGHT_RANGE));
        weights.forEach((objective, factor) -> Limits.findWeightProductProblem(weight, factor)
                .ifPresent(problem -> {
                    throw new IllegalArgumentException("weights." + objective + " " + problem);
                }));
        labels = ImmutableMap.copyOf(labels);
        weights = ImmutableMap.copyOf(weights);
    }

    /** Each value of {@code labels} is a {@link Boolean} or a {@link Number}. */
    public LabeledEvent(FeatureValues values, String action, Map<String, ?> labels, float weight) {
        this(values, action, convertValues(labels), weight, Map.of(), null, false);
    }

    public LabeledEvent(FeatureValues values, String action) {
        this(values, action, Map.of(), 1);
    }

    /** Each value of {@code labels} is a {@link Boolean} or a {@link Number}. */
    public LabeledEvent(FeatureValues values, Map<String, ?> labels) {
        this(values, EventOutcomes.NO_ACTION, labels, 1);
    }

    public LabeledEvent withWeight(float newWeight) {
        return new LabeledEvent(values, action, labels, newWeight, weights, skip, late);
    }

    /** Replaces {@link #weights}. */
    public LabeledEvent withWeights(Map<String, ? extends Number> newWeights) {
        return new LabeledEvent(values, action, labels, weight, convertValues(newWeights), skip, late);
    }

    public LabeledEvent withSkip(boolean newSkip) {
        return new LabeledEvent(values, action, labels, weight, weights, newSkip, late);
    }

    public LabeledEvent withLate(boolean newLate) {
        return new LabeledEvent(values, action, labels, weight, weights, skip, newLate);
    }

    private static Map<String, Float> convertValues(Map<String, ?> values) {
        return Maps.toMap(values.keySet(), objective -> convertValue(objective, values.get(objective)));
    }

    private static float convertValue(String objective, @Nullable Object value) {
        if (value instanceof Number number) {
            return number.floatValue();
        }
        checkArgument(
                value instanceof Boolean, "The value of %s is %s; expected a Boolean or a Number", objective, value);
        return Boolean.TRUE.equals(value) ? 1 : 0;
    }
}
