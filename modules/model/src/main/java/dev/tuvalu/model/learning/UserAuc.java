package dev.tuvalu.model.learning;

import dev.tuvalu.core.data.EventLabels;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** Measures how well one objective's predictions order each user's own events. It stores every event. Not thread-safe. */
public final class UserAuc {
    private record Sample(float prediction, float label, float weight) {}

    private final int objective;
    private final Map<Long, List<Sample>> samplesByUser = new HashMap<>();

    public UserAuc(int objective) {
        this.objective = objective;
    }

    /** Ignores an event that is late or has no label for the objective. */
    public void addEvent(long user, float prediction, EventLabels labels, int event) {
        if (labels.hasLabel(event, objective) && !labels.isLate(event)) {
            samplesByUser
                    .computeIfAbsent(user, _ -> new ArrayList<>(2))
                    .add(new Sample(prediction, labels.getLabel(event, objective), labels.getWeight(event, objective)));
        }
    }

    /** Returns the mean {@link Quality#auc} of the users who have different labels, each counted once; or NaN if none has. */
    public double computeMean() {
        return samplesByUser.values().stream()
                .mapToDouble(samples ->
                        sortSamples(samples, Sample::prediction).computeAuc(sortSamples(samples, Sample::label)))
                .filter(auc -> !Double.isNaN(auc))
                .average()
                .orElse(Double.NaN);
    }

    private static PairOrder sortSamples(List<Sample> samples, ToDoubleFunction<Sample> getKey) {
        samples.sort(Comparator.comparingDouble(getKey));
        var order = new PairOrder();
        for (int index = 0; index < samples.size(); ) {
            double key = getKey.applyAsDouble(samples.get(index));
            double negatives = 0;
            double positives = 0;
            do {
                Sample sample = samples.get(index++);
                negatives += sample.weight * (1.0 - sample.label);
                positives += (double) sample.weight * sample.label;
            } while (index < samples.size() && getKey.applyAsDouble(samples.get(index)) == key);
            order.addGroup(negatives, positives);
        }
        return order;
    }
}
