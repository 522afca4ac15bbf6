package dev.tuvalu.simulation.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Lists;
import dev.tuvalu.api.v1.Explanation;
import dev.tuvalu.api.v1.ObjectiveScores;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.core.data.Schema;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Checks a response against the rules of docs/api.md, without the production code that ranks.
 *
 * @param probabilities by objective and candidate
 * @param depths by candidate: 0 unless it is demoted, and higher for a more recently skipped category
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
record ReferenceRanking(Schema schema, ScoreRequest request, float[][] probabilities, int[] depths) {
    void checkResponse(ScoreResponse response) {
        List<Integer> candidates = IntStream.range(0, depths.length).boxed().toList();
        if (request.hasTopK()) {
            candidates = candidates.stream()
                    .sorted(Comparator.<Integer>comparingInt(candidate -> depths[candidate])
                            .thenComparing(this::computePrediction, Comparator.reverseOrder()))
                    .limit(request.getTopK())
                    .toList();
        }
        verifyEqual("indexes", response.getIndexesList(), request.hasTopK() ? candidates : List.of());
        checkValues(
                "scores", candidates, this::computePrediction, response.getScoresList(), response.getPredictionsList());

        List<String> objectives = schema.objectives();
        verifyEqual(
                "objective_scores",
                Lists.transform(response.getObjectiveScoresList(), ObjectiveScores::getObjective),
                objectives);
        verifyEqual(
                "objective_predictions",
                Lists.transform(response.getObjectivePredictionsList(), ObjectiveScores::getObjective),
                request.getIncludePredictions() ? objectives : List.of());
        for (int index = 0; index < objectives.size(); index++) {
            int objective = index;
            checkValues(
                    objectives.get(objective),
                    candidates,
                    candidate -> schema.getMaxValue(objective) * probabilities[objective][candidate],
                    response.getObjectiveScores(objective).getScoresList(),
                    request.getIncludePredictions()
                            ? response.getObjectivePredictions(objective).getScoresList()
                            : List.of());
        }
        verifyEqual(
                "demoted",
                Lists.transform(response.getExplanationsList(), Explanation::getDemoted),
                request.getExplain() ? Lists.transform(candidates, candidate -> depths[candidate] > 0) : List.of());
    }

    private float computePrediction(int candidate) {
        if (request.getObjectiveWeightsCount() == 0) {
            return schema.getMaxValue(0) * probabilities[0][candidate];
        }
        float sum = 0;
        for (int objective = 0; objective < schema.objectives().size(); objective++) {
            float weight =
                    request.getObjectiveWeightsOrDefault(schema.objectives().get(objective), 0);
            sum += weight * schema.getMaxValue(objective) * probabilities[objective][candidate];
        }
        return sum;
    }

    /** A demoted score is below its prediction and every score of a lower depth. Within a depth, scores have their predictions' order. */
    private void checkValues(
            String name,
            List<Integer> candidates,
            IntFunction<Float> getPrediction,
            List<Float> scores,
            List<Float> predictions) {
        List<Float> expected = candidates.stream().map(getPrediction::apply).toList();
        verifyEqual(name + " predictions", predictions, request.getIncludePredictions() ? expected : List.of());
        verifyEqual(name + " count", scores.size(), expected.size());
        for (int rank = 0; rank < scores.size(); rank++) {
            int depth = depths[candidates.get(rank)];
            float score = scores.get(rank);
            boolean isValid = depth == 0 ? score == expected.get(rank) : score < expected.get(rank);
            for (int other = 0; other < scores.size(); other++) {
                int otherDepth = depths[candidates.get(other)];
                isValid &= otherDepth >= depth || score < scores.get(other);
                isValid &=
                        otherDepth != depth || expected.get(rank) > expected.get(other) || score <= scores.get(other);
            }
            verify(isValid, "Wrong %s=%s at rank=%s: depth=%s, predictions=%s", name, scores, rank, depth, expected);
        }
    }

    private static void verifyEqual(String name, Object actual, Object expected) {
        verify(actual.equals(expected), "Wrong %s=%s: expected=%s", name, actual, expected);
    }
}
