package dev.tuvalu.model.ranking;

import com.google.common.base.Suppliers;
import dev.tuvalu.api.v1.ObjectiveScores;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.core.data.Rankings;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.Scorer;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.dense.Explainer;
import dev.tuvalu.model.skip.SkipReaction;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Scores a request's candidates, combines the objectives, applies the reaction to skips and selects the best. A candidate's values depend on no
 * other candidate.
 */
public final class Ranker {
    private final Schema schema;
    private final float[] maxValues;
    /** By objective, its factor in the latest request's predictions. */
    private final float[] factors;

    private final Scorer scorer;
    private final Supplier<Explainer> explainer;
    private final TopSelector selector = new TopSelector();
    private final PackedFloats floats = new PackedFloats();

    // By candidate.
    private int[] depths = new int[0];
    private float[] predictions = new float[0];
    private float[] demotedScores = new float[0];
    private float[] objectiveValues = new float[0];
    /** The candidate of each result. */
    private int[] indexes = new int[0];

    public Ranker(Schema schema, ModelSettings settings) {
        this.schema = schema;
        maxValues = new float[schema.getObjectiveCount()];
        for (int objective = 0; objective < maxValues.length; objective++) {
            maxValues[objective] = schema.getMaxValue(objective);
        }
        factors = new float[maxValues.length];
        scorer = new Scorer(schema, settings);
        explainer = Suppliers.memoize(() -> new Explainer(schema, settings));
    }

    /** Returns a response that has only the per-candidate fields, for a valid request whose keys {@code reaction} holds. */
    public ScoreResponse.Builder rankCandidates(
            ScoreRequest request,
            int candidateCount,
            DenseNetwork network,
            RowBatch rows,
            SkipReaction reaction,
            int clusterVersion) {
        float[][] probabilities =
                scorer.scoreCandidates(network, reaction.keys(), rows, reaction.rowIndexes(), candidateCount);
        reserveCandidates(candidateCount);
        // Each call of a getter allocates an empty map for a request without weights.
        Map<String, Float> weights =
                request.getObjectiveWeightsCount() > 0 ? request.getObjectiveWeightsMap() : Map.of();
        combineObjectives(weights, probabilities, candidateCount);
        int maxDepth = reaction.isActive(rows) ? reaction.demotions().length : 0;
        float[] scores = maxDepth == 0 ? predictions : demotedScores;
        if (maxDepth > 0) {
            reaction.computeDepths(candidateCount, depths);
            SumDemoter demoter = weights.isEmpty() ? null : new SumDemoter(factors, maxDepth, clusterVersion);
            for (int candidate = 0; candidate < candidateCount; candidate++) {
                scores[candidate] = demoter != null
                        ? demoter.demoteSum(predictions[candidate], depths[candidate])
                        : SkipReaction.demoteProbability(probabilities[0][candidate], depths[candidate], maxDepth)
                                * maxValues[0];
            }
        }
        var response = ScoreResponse.newBuilder();
        int resultCount = selectResults(request, scores, candidateCount, response);
        floats.addValues(response, ScoreResponse.SCORES_FIELD_NUMBER, scores, indexes, resultCount);
        if (request.getIncludePredictions()) {
            floats.addValues(response, ScoreResponse.PREDICTIONS_FIELD_NUMBER, predictions, indexes, resultCount);
        }
        for (int objective = 0; objective < schema.objectives().size(); objective++) {
            response.addObjectiveScores(buildObjective(objective, probabilities[objective], resultCount, maxDepth));
            if (request.getIncludePredictions()) {
                response.addObjectivePredictions(buildObjective(objective, probabilities[objective], resultCount, 0));
            }
        }
        if (request.getExplain()) {
            response.addAllTermNames(explainer.get().getTermNames());
            for (int rank = 0; rank < resultCount; rank++) {
                response.addExplanations(explainer
                        .get()
                        .explainCandidate(network, rows, reaction.rowIndexes(), indexes[rank])
                        .setDemoted(maxDepth > 0 && depths[indexes[rank]] > 0));
            }
        }
        return response;
    }

    private void reserveCandidates(int count) {
        if (depths.length < count) {
            depths = new int[count];
            predictions = new float[count];
            demotedScores = new float[count];
            objectiveValues = new float[count];
            indexes = new int[count];
        }
    }

    /** Writes {@link #predictions} and {@link #factors}. The sum runs in the schema's order. */
    private void combineObjectives(Map<String, Float> weights, float[][] probabilities, int count) {
        float[] sums = predictions;
        Arrays.fill(sums, 0, count, 0);
        for (int objective = 0; objective < (weights.isEmpty() ? 1 : maxValues.length); objective++) {
            float factor = maxValues[objective]
                    * (weights.isEmpty()
                            ? 1
                            : weights.getOrDefault(schema.objectives().get(objective), 0f));
            float[] values = probabilities[objective];
            for (int candidate = 0; candidate < count; candidate++) {
                sums[candidate] += factor * values[candidate];
            }
            factors[objective] = factor;
        }
    }

    /** Writes {@link #indexes}, and returns their number. */
    private int selectResults(
            ScoreRequest request, float[] scores, int candidateCount, ScoreResponse.Builder response) {
        int resultCount = Rankings.countResults(request, candidateCount);
        if (request.hasTopK()) {
            selector.selectTop(scores, predictions, candidateCount, resultCount, indexes);
            for (int rank = 0; rank < resultCount; rank++) {
                response.addIndexes(indexes[rank]);
            }
        } else {
            for (int candidate = 0; candidate < candidateCount; candidate++) {
                indexes[candidate] = candidate;
            }
        }
        return resultCount;
    }

    /** A {@code maxDepth} of 0 omits the reaction to skips. */
    private ObjectiveScores buildObjective(int objective, float[] probabilities, int resultCount, int maxDepth) {
        var message =
                ObjectiveScores.newBuilder().setObjective(schema.objectives().get(objective));
        for (int rank = 0; rank < resultCount; rank++) {
            int candidate = indexes[rank];
            objectiveValues[candidate] = SkipReaction.demoteProbability(
                            probabilities[candidate], maxDepth == 0 ? 0 : depths[candidate], maxDepth)
                    * maxValues[objective];
        }
        floats.addValues(message, ObjectiveScores.SCORES_FIELD_NUMBER, objectiveValues, indexes, resultCount);
        return message.build();
    }
}
