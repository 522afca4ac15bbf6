package dev.tuvalu.request;

import static dev.tuvalu.api.ErrorMessages.createInvalidArgument;
import static dev.tuvalu.api.ErrorMessages.createTooLarge;
import static dev.tuvalu.api.ErrorMessages.quoteValue;

import dev.tuvalu.api.Limits;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.core.data.Rankings;
import dev.tuvalu.core.data.Schema;
import java.util.Map;

/** Checks the objective_weights, top_k and explain of a scoring request. */
final class RankingValidator {
    static final String WEIGHT_RANGE = "a number from -%1$d to %1$d".formatted(Limits.MAX_WEIGHT);

    private RankingValidator() {}

    static void validateRanking(Schema schema, ScoreRequest request, int candidateCount) {
        if (request.getObjectiveWeightsCount() > 0) {
            validateWeights(schema, request.getObjectiveWeightsMap());
        }
        if (request.hasTopK() && request.getTopK() == 0) {
            throw createInvalidArgument("top_k", "is 0; expected at least 1");
        }
        int resultCount = Rankings.countResults(request, candidateCount);
        if (request.getExplain() && (long) resultCount * Rankings.countTerms(schema) > Limits.MAX_EXPLAINED_TERMS) {
            throw createTooLarge(
                    "explain",
                    "applies to %d candidates; the limit for this schema is %d, so send fewer or set top_k"
                            .formatted(resultCount, Limits.MAX_EXPLAINED_TERMS / Rankings.countTerms(schema)));
        }
    }

    private static void validateWeights(Schema schema, Map<String, Float> weights) {
        boolean hasWeight = false;
        for (Map.Entry<String, Float> entry : weights.entrySet()) {
            if (!schema.objectives().contains(entry.getKey())) {
                throw createInvalidArgument(
                        "objective_weights",
                        quoteValue(entry.getKey()) + " is not one of model.objectives, which is "
                                + schema.objectives());
            }
            if (!(Math.abs(entry.getValue()) <= Limits.MAX_WEIGHT)) {
                throw createInvalidArgument(
                        "objective_weights." + entry.getKey(),
                        "is %s; expected %s".formatted(entry.getValue(), WEIGHT_RANGE));
            }
            hasWeight |= entry.getValue() != 0;
        }
        if (!hasWeight) {
            throw createInvalidArgument("objective_weights", "has only zeros; expected a weight other than 0");
        }
    }
}
