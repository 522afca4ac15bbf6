package dev.tuvalu.frontend.http;

import static dev.tuvalu.frontend.ServerFixture.BATCH;
import static dev.tuvalu.frontend.ServerFixture.EVENT;
import static dev.tuvalu.frontend.ServerFixture.assertError;
import static dev.tuvalu.frontend.ServerFixture.assertJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DigestRequest;
import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.client.ScoreRequestBuilder;
import dev.tuvalu.frontend.FakeNode;
import dev.tuvalu.frontend.NodeServices;
import dev.tuvalu.frontend.ServerFixture;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpApiTest {
    private static final String CANDIDATE = "{'clip': 2, 'author': 3, 'category': 4}";
    private static final String TOKEN_RESPONSE = "{'token': '" + FakeNode.TOKEN + "'}";

    private static ServerFixture fixture;

    @BeforeAll
    static void startServer(@TempDir Path directory) {
        fixture = new ServerFixture(directory, Map.of());
    }

    @AfterAll
    static void stopServer() {
        fixture.close();
    }

    @BeforeEach
    void resetNode() {
        fixture.node.requests.clear();
        fixture.node.precondition = CompletableFuture.completedFuture(null);
        fixture.node.ready = true;
    }

    @Test
    void decodesEventsWithExactIdsInAnyFieldOrder() throws Exception {
        assertJson(fixture.postJson("/v1/events", """
                {'events': [
                  {'action': 'like', 'category': 0, 'author': '9007199254740993', 'clip': 9223372036854775808,
                   'user': 18446744073709551615}, %s],
                 'previous_token': '%s', 'batch_id': '7f3c'}""".formatted(EVENT, FakeNode.TOKEN)), TOKEN_RESPONSE);
        assertThat(fixture.node.requests)
                .containsExactly(new EventBatchBuilder(List.of("user", "clip", "author", "category"))
                        .addEvent("like", -1, Long.MIN_VALUE, 9007199254740993L, 0)
                        .addEvent("skip", 1, 2, 3, 4)
                        .setPreviousToken(FakeNode.TOKEN)
                        .build("7f3c"));
    }

    @Test
    void returnsScoresWithVersions() throws Exception {
        String body = "{'user': 1, 'candidates': [%s], 'min_token': '%s', 'max_wait_ms': 40, 'allow_stale': true}"
                .formatted(CANDIDATE, FakeNode.TOKEN);
        assertJson(fixture.postJson("/v1/score", body), """
                {'scores': [0.41], 'versions': {'5': 799}, 'dense_version': 640, 'age_ms': 180, 'stale': false,
                 'token_reflected': true, 'replica': 'replica-0'}""");
        assertThat(fixture.node.requests)
                .containsExactly(new ScoreRequestBuilder(List.of("clip", "author", "category"))
                        .addRequestId("user", 1)
                        .addCandidate(2, 3, 4)
                        .setMinToken(FakeNode.TOKEN, Duration.ofMillis(40))
                        .setAllowStale(true)
                        .build());
    }

    @Test
    void returnsRowsWithIdsAsStrings() throws Exception {
        assertJson(
                fixture.postJson(
                        "/v1/rows", "{'feature': 'user', 'ids': [1, '18446744073709551615'], 'min_token': null}"),
                """
                {'rows': [
                  {'id': '1', 'shard': 5, 'present': true, 'embedding': [0.0, 0.5], 'bias': -0.02, 'event_count': 3},
                  {'id': '18446744073709551615', 'shard': 5, 'present': false, 'embedding': [1.0, 0.5], 'bias': -0.02,
                   'event_count': 3}],
                 'versions': {'5': 799}, 'token_reflected': true, 'stale': false}""");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "{}"})
    void createsBarrierFromEmptyBody(String body) throws Exception {
        assertJson(fixture.postJson("/v1/barrier", body), TOKEN_RESPONSE);
    }

    @Test
    void servesAdministrativeCallsWithZeroFieldsAsNumbers() throws Exception {
        var shard = ServerFixture.parseJson(fixture.getPath("/v1/status?x=1").body())
                .at("/shards/0");
        assertThat(shard.toString()).contains("\"shard\":0", "\"version\":812", "\"row_count\":0", "\"lag_ms\":12");
        assertThat(fixture.getPath("/v1/topology").body()).contains("\"action_labels\":{\"skip\":false}");
        assertJson(fixture.postJson("/v1/drain", ""), "{'drained': true}");
        assertJson(
                fixture.postJson("/v1/digest", "{'shard': 16, 'start_version': 9}"),
                "{'row_digest': '18446744073709551615', 'row_count': 0}");
    }

    @Test
    void decodesTheActiveRowLimitOfADigest() throws Exception {
        var response = fixture.postJson("/v1/digest", "{'shard': 1, 'start_version': 9, 'active_row_limit': 64}");

        assertThat(response.statusCode()).isEqualTo(200);
        assertThat(fixture.node.requests)
                .last()
                .isEqualTo(DigestRequest.newBuilder()
                        .setShard(1)
                        .setStartVersion(9)
                        .setActiveRowLimit(64)
                        .build());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1.5",
                "1.0",
                "1e18",
                "-1",
                "-0",
                "18446744073709551616",
                "18446744073709551620",
                "99999999999999999999",
                "'18446744073709551616'",
                "''",
                "' 1'",
                "'+1'",
                "'0x1'",
                "'1.23E+18'",
                "null",
                "true"
            })
    void refusesInexactIdByPathAndValue(String id) throws Exception {
        String body = "{'batch_id': 'b', 'events': [%s, %s]}".formatted(EVENT, EVENT.replace("2", id));
        assertError(fixture.postJson("/v1/events", body), 400, "INVALID_ARGUMENT", "events[1].clip: is " + id + ";");
        assertThat(fixture.node.requests).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            events  | {'events': [EVENT]}                                   | batch_id: the field is required
            events  | {'batch_id': '', 'events': [EVENT]}                   | batch_id: has 0 characters
            events  | {'batch_id': 7, 'events': [EVENT]}                    | batch_id: is 7; expected a string
            events  | {'batch_id': 'b', 'batch_id': 'c'}                    | batch_id: the field is repeated
            events  | {'batch_id': 'b', 'events': []}                       | events: is empty
            events  | {'batch_id': 'b', 'events': {}}                       | events: is an object; expected an array
            events  | {'batch_id': 'b', 'events': [EVENT, [1]]}             | events[1]: is an array
            events  | {'batch_id': 'b', 'events': [EVENT, {'user': 1}]}     | events[1].clip: the field is required
            events  | {'batch_id': 'b', 'events': [{'usr': 1}]}             | events[0].usr: unknown field
            events  | {'batch_id': 'b', 'events': [{'user': 1, 'user': 1}]} | events[0].user: the field is repeated
            events  | {'events': [EVENT, {'action': ''}]}                   | events[1].action: is empty
            events  | {'batch_id': 'b', 'events': [EVENT], 'previous_token': 'x'} | previous_token: 'x' is not a token
            events  | {'batch_id': 'b', 'events': [EVENT]} {}               | body: has data after
            events  | {'batch_id': 'b', 'events': [EVENT, {'user': 1        | events[1].user: invalid JSON at line 1
            events  | {'batch_id': 'b', 'events': [{'user': NaN}]}          | events[0].user: invalid JSON
            events  | ``                                                    | body: is empty; expected an object
            events  | []                                                    | body: is an array
            events  | batch_id=b                                            | body: invalid JSON
            barrier | {'x': 1}                                              | x: unknown field
            score   | {'candidates': [CANDIDATE]}                           | user: the field is required
            score   | {'user': 1, 'candidates': []}                         | candidates: is empty
            score   | {'user': 1, 'candidates': [{'user': 1}]}              | candidates[0].user: unknown field
            score   | {'user': 1, 'max_wait_ms': 60001}                     | max_wait_ms: is 60001; expected 0 to 60000
            score   | {'user': 1, 'max_wait_ms': -1}                        | max_wait_ms: is -1; expected an integer from 0 to 60000
            score   | {'user': 1, 'allow_stale': 'yes'}                     | allow_stale: is 'yes'
            score   | {'user': 1, 'candidates': [CANDIDATE], 'min_token': 'AAAAAAAA'} | min_token: 'AAAAAAAA' is not
            rows    | {'feature': 'genre', 'ids': [1]}                      | feature: 'genre' is not one of
            rows    | {'feature': 'user', 'ids': [1, 2.5]}                  | ids[1]: is 2.5
            digest  | {'shard': 17, 'start_version': 1}                     | shard: is 17; expected 0 to 16
            """)
    void refusesInvalidBodyByFieldName(String operation, String body, String expectedMessage) throws Exception {
        String expanded = body.replace("EVENT", EVENT).replace("CANDIDATE", CANDIDATE);
        assertError(fixture.postJson("/v1/" + operation, expanded), 400, "INVALID_ARGUMENT", expectedMessage);
        assertThat(fixture.node.requests).isEmpty();
    }

    @Test
    void acceptsArraysAtTheLimitAndRefusesOneMoreElement() throws Exception {
        assertLimit("/v1/events", "{'batch_id': 'b', 'events': [%s]}", EVENT, Limits.MAX_EVENTS, "events");
        assertLimit("/v1/score", "{'user': 1, 'candidates': [%s]}", CANDIDATE, Limits.MAX_CANDIDATES, "candidates");
        assertLimit("/v1/rows", "{'feature': 'user', 'ids': [%s]}", "1", Limits.MAX_ROW_IDS, "ids");
    }

    @ParameterizedTest
    @CsvSource({"OVERLOADED, 429", "STALE, 503", "UNAVAILABLE, 503"})
    void mapsServiceErrorToStatus(ErrorCode code, int expectedStatus) throws Exception {
        fixture.node.precondition = CompletableFuture.failedFuture(new TuvaluException(code, "shard 3"));
        assertError(fixture.postJson("/v1/events", BATCH), expectedStatus, code.name(), "shard 3");
    }

    @Test
    void omitsDetailsOfUnexpectedException() throws Exception {
        fixture.node.precondition = CompletableFuture.failedFuture(new IllegalStateException("private detail"));
        assertError(fixture.postJson("/v1/events", BATCH), 500, "INTERNAL", "The events operation failed; see");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"Bearer", "Bearer 0123456789abcdef012", "Bearer 0123456789abcdef01234", "0123456789abcdef0123"})
    void refusesWrongAuthorization(String authorization) throws Exception {
        var request = fixture.createPost("/v1/events", BATCH).setHeader("Authorization", authorization);
        assertError(fixture.sendRequest(request), 401, "UNAUTHENTICATED", "authorization:");
        assertThat(fixture.node.requests).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "/healthz, 200",
        "/readyz, 200",
        "/metrics, 200",
        "/v1/status, 401",
        "/v1/topology, 401",
        "/v1/overview, 401",
        "/v1/drain, 401",
        "/unknown, 401"
    })
    void servesOnlyHealthAndLoopbackMetricsWithoutToken(String path, int expectedStatus) throws Exception {
        assertThat(fixture.sendRequest(fixture.createRequest(path)).statusCode())
                .isEqualTo(expectedStatus);
    }

    @Test
    void reportsUnreadyNodeAsHealthyButNotReady() throws Exception {
        fixture.node.ready = false;
        assertError(fixture.getPath("/readyz"), 503, "UNAVAILABLE", "The node is not ready");
        assertJson(fixture.getPath("/healthz"), "{'status': 'ok'}");
    }

    @Test
    void readinessNamesTheCausesAndOnlyHealthNamesTheNodes() throws Exception {
        assertJson(fixture.getPath("/readyz"), "{'status': 'ok', 'verdict': 'degraded', 'causes': ['node_missing']}");
        assertThat(fixture.getPath("/v1/health").body()).contains("trainer-7");
        assertThat(fixture.sendRequest(fixture.createRequest("/v1/health")).statusCode())
                .isEqualTo(401);
    }

    @Test
    void returnsJsonErrorsForUnknownPathAndMethod() throws Exception {
        assertError(fixture.getPath("/v1/event"), 404, "NOT_FOUND", "path: '/v1/event' is not one of");
        assertError(fixture.getPath("/missing.js"), 404, "NOT_FOUND", "path:");
        assertError(fixture.getPath("/v1/events"), 405, "METHOD_NOT_ALLOWED", "method: 'GET'");
    }

    @Test
    void servesStaticFileWithoutToken() throws Exception {
        var response = fixture.sendRequest(fixture.createRequest("/test-file.css"));
        assertThat(response.body()).startsWith("body");
        assertThat(response.headers().firstValue("Content-Type")).hasValue("text/css; charset=utf-8");
        assertThat(response.headers().firstValue("Content-Security-Policy"))
                .get(STRING)
                .contains("default-src 'self'");
    }

    @Test
    void exportsRequestMetrics() throws Exception {
        assertThat(fixture.getPath("/metrics").body())
                .contains(
                        "tuvalu_api_request_duration_seconds_bucket{operation=\"score\",le=\"0.01\"}",
                        "tuvalu_api_errors_total{code=\"STALE\",operation=\"score\"}",
                        "tuvalu_api_in_flight_bytes");
    }

    @Test
    void namesTheExpectedRoleWhenTheNodeLacksTheService(@TempDir Path directory) throws Exception {
        try (var replica = new ServerFixture(directory, Map.of(), node -> new NodeServices(node, null, node, node))) {
            assertError(
                    replica.postJson("/v1/events", BATCH),
                    400,
                    "INVALID_ARGUMENT",
                    "Events must be sent to an ingest node, but replica-0 has the role replica");
        }
    }

    private static void assertLimit(String path, String template, String element, int limit, String fieldName)
            throws Exception {
        String elements = String.join(",", Collections.nCopies(limit, element));
        assertThat(fixture.postJson(path, template.replace("%s", elements)).statusCode())
                .isEqualTo(200);
        assertError(
                fixture.postJson(path, template.replace("%s", elements + "," + element)),
                413,
                "TOO_LARGE",
                fieldName + ": has at least");
    }
}
