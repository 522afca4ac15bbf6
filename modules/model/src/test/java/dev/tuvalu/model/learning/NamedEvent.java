package dev.tuvalu.model.learning;

import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.Schema;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/**
 * An event from which a schema selects its features and objectives by name.
 *
 * @param positives the objectives with a positive label; a schema without named objectives reads {@code finish}
 */
record NamedEvent(long timestampMillis, Map<String, long[]> ids, Set<String> positives) {
    /** Returns the predict-then-learn AUC of each objective. */
    static double[] computeAucs(String overrides, Iterable<NamedEvent> events) {
        return evaluateEvents(overrides, events, _ -> 1).stream()
                .mapToDouble(Quality::auc)
                .toArray();
    }

    static List<Quality> evaluateEvents(
            String overrides, Iterable<NamedEvent> events, ToDoubleFunction<NamedEvent> weights) {
        Schema schema = Schema.fromConfig(TestTrainer.parseConfig(overrides));
        try (Evaluator evaluator = TestTrainer.createEvaluator(overrides)) {
            events.forEach(event -> event.addToBatch(
                    schema, evaluator.startEvent(event.timestampMillis), (float) weights.applyAsDouble(event)));
            return evaluator.finish();
        }
    }

    static double computeAuc(String overrides, Iterable<NamedEvent> events) {
        return computeAucs(overrides, events)[0];
    }

    private void addToBatch(Schema schema, EventBatch batch, float weight) {
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            for (long id : ids.getOrDefault(schema.getFeature(feature).name(), new long[0])) {
                batch.addId(feature, id);
            }
        }
        List<String> objectives = schema.objectives().isEmpty() ? List.of("finish") : schema.objectives();
        int positiveMask = 0;
        for (int objective = 0; objective < objectives.size(); objective++) {
            positiveMask |= positives.contains(objectives.get(objective)) ? 1 << objective : 0;
        }
        batch.finishEvent(positiveMask, 0, weight);
    }
}
