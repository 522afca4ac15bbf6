package dev.tuvalu.frontend;

import static dev.tuvalu.frontend.ServerFixture.assertError;
import static dev.tuvalu.frontend.ServerFixture.assertJson;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.v1.Explanation;
import dev.tuvalu.api.v1.ObjectiveScores;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.client.ScoreRequestBuilder;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The fields include_predictions, objective_weights, top_k and explain, over both protocols. */
class RankingRequestsTest {
    private static final AtomicReference<ScoreRequest> lastRequest = new AtomicReference<>();
    private static final String CANDIDATES = "'user': 1, 'candidates': [{'clip': 2}, {'clip': 3}]";
    private static final String PLAIN_RESPONSE = """
            'scores': [-2.5], 'objective_scores': {'watch': [0.25], 'like': [0.125]},
            'versions': {}, 'dense_version': 0, 'age_ms': 0, 'stale': false, 'token_reflected': false, 'replica': ''""";

    @AutoClose
    private static ServerFixture fixture;

    @BeforeAll
    static void startServer(@TempDir Path directory) {
        ScoreResponse response = ScoreResponse.newBuilder()
                .addIndexes(1)
                .addScores(-2.5f)
                .addPredictions(7.5f)
                .addAllObjectiveScores(listObjectives(0.25f, 0.125f))
                .addAllObjectivePredictions(listObjectives(12.5f, 0.5f))
                .addAllTermNames(List.of("user", "user*clip"))
                .addExplanations(Explanation.newBuilder()
                        .setDemoted(true)
                        .addAllLogits(List.of(3f, 0f))
                        .addAllTerms(List.of(1f, 2f, 0.5f, -0.5f)))
                .build();
        fixture = new ServerFixture(
                directory,
                Map.of(
                        "model.features",
                        List.of("user", "clip"),
                        "model.objectives",
                        List.of("watch", "like", "a", "b", "c", "d", "e", "f")),
                node -> new NodeServices(
                        node,
                        node,
                        request -> {
                            lastRequest.set(request);
                            return completedFuture(response);
                        },
                        node));
    }

    @Test
    void returnsPredictionsOnlyOnRequest() throws Exception {
        assertJson(postScore("'include_predictions': false"), "{" + PLAIN_RESPONSE + "}");
        assertThat(lastRequest.get()).isEqualTo(createRequest().build());

        assertJson(
                postScore("'include_predictions': true"),
                "{'predictions': [7.5], 'objective_predictions': {'watch': [12.5], 'like': [0.5]}, " + PLAIN_RESPONSE
                        + "}");
        assertThat(lastRequest.get())
                .isEqualTo(createRequest().setIncludePredictions(true).build());
    }

    @Test
    void returnsIndexesAndExplanations() throws Exception {
        assertJson(
                postScore("'objective_weights': {'watch': 1, 'like': -10, 'a': null}, 'top_k': 1, 'explain': true"),
                """
                {'indexes': [1], 'explanations': [{'demoted': true, 'logit': 3.0, 'terms': {'user': 1.0, 'user*clip': 2.0}, 'objectives': {
                  'watch': {'logit': 3.0, 'terms': {'user': 1.0, 'user*clip': 2.0}},
                  'like': {'logit': 0.0, 'terms': {'user': 0.5, 'user*clip': -0.5}}}}],
                """ + PLAIN_RESPONSE + "}");

        assertThat(lastRequest.get())
                .isEqualTo(createRequest()
                        .setObjectiveWeights(Map.of("watch", 1, "like", -10.0))
                        .setTopK(1)
                        .setExplain(true)
                        .build());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'objective_weights': {'share': 1}    | objective_weights.share: unknown field
            'objective_weights': {'like': '1'}   | objective_weights.like: is '1'; expected a number from -1000000 to 1000000
            'objective_weights': {'like': 1e999} | objective_weights.like: is Infinity
            'objective_weights': {'like': 0}     | objective_weights: has only zeros
            'objective_weights': [1]             | objective_weights: is an array
            'top_k': 0                           | top_k: is 0; expected at least 1
            'top_k': -1                          | top_k: is -1
            'explain': 1                         | explain: is 1; expected true or false
            'include_predictions': 1             | include_predictions: is 1
            """)
    void refusesAnInvalidFieldByName(String field, String expectedMessage) throws Exception {
        assertError(postScore(field), 400, "INVALID_ARGUMENT", expectedMessage);
    }

    @Test
    void refusesInvalidWeightsOverGrpc() {
        assertThatThrownBy(() -> fixture.grpc
                        .scoreCandidates(createRequest()
                                .setObjectiveWeights(Map.of("like", Float.NaN))
                                .build())
                        .join())
                .hasMessageContaining("objective_weights.like: is NaN");
        assertThatThrownBy(() -> fixture.grpc
                        .scoreCandidates(createRequest()
                                .setObjectiveWeights(Map.of("share", 1))
                                .build())
                        .join())
                .hasMessageContaining("is not one of model.objectives");
    }

    @Test
    void limitsTheExplainedCandidates() throws Exception {
        String body = "{'user': 1, 'explain': true, 'candidates': ["
                + String.join(",", Collections.nCopies(6251, "{'clip': 2}")) + "]";

        assertError(
                fixture.postJson("/v1/score", body + "}"),
                413,
                "TOO_LARGE",
                "explain: applies to 6251 candidates; the limit for this schema is 6250");
        assertThat(fixture.postJson("/v1/score", body + ", 'top_k': 6250}").statusCode())
                .isEqualTo(200);
    }

    @Test
    void aFeatureKeepsTheNameOfARankingField(@TempDir Path directory) throws Exception {
        try (var other = new ServerFixture(
                directory, Map.of("model.features", List.of("top_k", "clip"), "features.top_k.side", "request"))) {
            assertThat(other.postJson("/v1/score", "{'top_k': 0, 'candidates': [{'clip': 2}]}")
                            .statusCode())
                    .isEqualTo(200);
        }
    }

    private static HttpResponse<String> postScore(String fields) throws Exception {
        return fixture.postJson("/v1/score", "{" + CANDIDATES + ", " + fields + "}");
    }

    private static ScoreRequestBuilder createRequest() {
        return new ScoreRequestBuilder(List.of("clip"))
                .addRequestId("user", 1)
                .addCandidate(2)
                .addCandidate(3);
    }

    private static List<ObjectiveScores> listObjectives(float watch, float like) {
        return List.of(
                ObjectiveScores.newBuilder()
                        .setObjective("watch")
                        .addScores(watch)
                        .build(),
                ObjectiveScores.newBuilder()
                        .setObjective("like")
                        .addScores(like)
                        .build());
    }
}
