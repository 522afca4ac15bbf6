package dev.tuvalu.core.data;

import dev.tuvalu.api.v1.ScoreRequest;

/** The sizes of a scoring response. */
public final class Rankings {
    private Rankings() {}

    /** Returns the number of candidates that the response has. */
    public static int countResults(ScoreRequest request, int candidateCount) {
        return request.hasTopK()
                ? (int) Math.min(Integer.toUnsignedLong(request.getTopK()), candidateCount)
                : candidateCount;
    }

    /** Returns the terms of one candidate's explanation: for each objective, the features, their pairs, the global bias and the dense network. */
    public static int countTerms(Schema schema) {
        return schema.getObjectiveCount() * (schema.getFeatureCount() * (schema.getFeatureCount() + 1) / 2 + 2);
    }
}
