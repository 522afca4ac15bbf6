package dev.tuvalu.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.ScoreRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Builds one columnar {@link ScoreRequest} from single candidates. */
public final class ScoreRequestBuilder {
    private final ScoreRequest.Builder request = ScoreRequest.newBuilder();
    private final ColumnsBuilder candidates;

    /** Creates a request whose candidates list their IDs in the order of {@code candidateFeatures}. */
    public ScoreRequestBuilder(List<String> candidateFeatures) {
        candidates = new ColumnsBuilder(candidateFeatures);
    }

    /** Adds the ID of a request-side feature, such as the user. */
    @CanIgnoreReturnValue
    public ScoreRequestBuilder addRequestId(String feature, long id) {
        request.addColumns(Column.newBuilder().setFeature(feature).addIds(id));
        return this;
    }

    @CanIgnoreReturnValue
    public ScoreRequestBuilder addCandidate(long... ids) {
        candidates.addRow(ids);
        return this;
    }

    @CanIgnoreReturnValue
    public ScoreRequestBuilder addCandidate(FeatureValues values) {
        candidates.addRow(values);
        return this;
    }

    /**
     * Adds one ID for every candidate, which costs the client and the replica less than single candidates do. {@code feature} is not one
     * of the constructor's, which may be none.
     */
    @CanIgnoreReturnValue
    public ScoreRequestBuilder addCandidateIds(String feature, long[] ids) {
        request.addColumns(IdColumns.createPackedColumn(feature, ids));
        return this;
    }

    /** Adds the values of request-side features. */
    @CanIgnoreReturnValue
    public ScoreRequestBuilder addRequestValues(FeatureValues values) {
        values.getFeatures().forEach(feature -> request.addColumns(values.getColumn(feature)));
        return this;
    }

    /** Makes the replica wait, for at most {@code maxWait}, until the events of {@code minToken} are reflected. */
    @CanIgnoreReturnValue
    public ScoreRequestBuilder setMinToken(String minToken, Duration maxWait) {
        request.setMinToken(minToken).setMaxWaitMs(Math.toIntExact(maxWait.toMillis()));
        return this;
    }

    /** Accepts a response marked stale in place of the error {@code STALE}. */
    @CanIgnoreReturnValue
    public ScoreRequestBuilder setAllowStale(boolean allowStale) {
        request.setAllowStale(allowStale);
        return this;
    }

    /** Adds {@code predictions} and {@code objective_predictions} to the response: the calibrated values, without the reaction to skips. */
    @CanIgnoreReturnValue
    public ScoreRequestBuilder setIncludePredictions(boolean includePredictions) {
        request.setIncludePredictions(includePredictions);
        return this;
    }

    /** Makes {@code scores} the sum of these objectives, each in its label's unit and multiplied by its weight, which may be negative. */
    @CanIgnoreReturnValue
    public ScoreRequestBuilder setObjectiveWeights(Map<String, ? extends Number> weights) {
        request.clearObjectiveWeights();
        weights.forEach((objective, weight) -> request.putObjectiveWeights(objective, weight.floatValue()));
        return this;
    }

    /** Limits the response to the {@code count} best candidates, the best first. Its {@code indexes} has their positions. */
    @CanIgnoreReturnValue
    public ScoreRequestBuilder setTopK(int count) {
        checkArgument(count > 0, "count is %s; expected at least 1", count);
        request.setTopK(count);
        return this;
    }

    /** Adds {@code explanations} and {@code term_names} to the response. */
    @CanIgnoreReturnValue
    public ScoreRequestBuilder setExplain(boolean explain) {
        request.setExplain(explain);
        return this;
    }

    public ScoreRequest build() {
        return request.clone().addAllColumns(candidates.build()).build();
    }
}
