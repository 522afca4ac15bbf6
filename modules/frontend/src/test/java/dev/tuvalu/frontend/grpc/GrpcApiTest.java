package dev.tuvalu.frontend.grpc;

import static dev.tuvalu.frontend.ServerFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.DigestRequest;
import dev.tuvalu.api.v1.IngestGrpc;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.ScoreBatchRequest;
import dev.tuvalu.api.v1.ScoreBatchResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.client.ScoreRequestBuilder;
import dev.tuvalu.frontend.FakeNode;
import dev.tuvalu.frontend.ServerFixture;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.stub.MetadataUtils;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GrpcApiTest {
    private static final SendEventsRequest BATCH = createBatch(2);
    private static final ScoreRequest SCORE_REQUEST = new ScoreRequestBuilder(List.of("clip", "author", "category"))
            .addRequestId("user", 1)
            .addCandidate(2, 3, 4)
            .build();

    private ServerFixture fixture;
    private ManagedChannel channel;

    @BeforeEach
    void startServer(@TempDir Path directory) {
        fixture = new ServerFixture(directory, Map.of("frontend.max_in_flight_size", "64M"));
        channel = NettyChannelBuilder.forAddress("127.0.0.1", fixture.server.getPort())
                .usePlaintext()
                .build();
    }

    @AfterEach
    void verifyReservationsAreReleased() {
        try {
            await().atMost(TIMEOUT).until(() -> fixture.getInFlightBytes() == 0);
        } finally {
            channel.shutdownNow();
            fixture.close();
        }
    }

    @Test
    void servesEveryCall() {
        NodeClient client = fixture.grpc;
        assertThat(client.sendEvents(BATCH).join().getToken()).isEqualTo(FakeNode.TOKEN);
        assertThat(client.createBarrier().join().getToken()).isEqualTo(FakeNode.TOKEN);
        assertThat(client.scoreCandidates(SCORE_REQUEST).join().getScoresList()).containsExactly(0.41f);
        var rowsRequest = RowsRequest.newBuilder().setFeature("clip").addIds(-1).build();
        assertThat(client.getRows(rowsRequest).join().getPresentList()).containsExactly(true);
        assertThat(fixture.node.requests).containsExactly(BATCH, "barrier", SCORE_REQUEST, rowsRequest);
        assertThat(client.getStatus().join()).isEqualTo(fixture.node.getStatus());
        assertThat(client.getTopology().join()).isEqualTo(fixture.node.getTopology());
        assertThat(client.getDigest(DigestRequest.getDefaultInstance()).join().getRowDigest())
                .isEqualTo(-1);
        assertThat(client.drainNode().join().getDrained()).isTrue();
    }

    @Test
    void refusesInconsistentBatch() {
        assertInvalid(BATCH.toBuilder().clearBatchId(), "batch_id: has 0 characters");
        assertInvalid(BATCH.toBuilder().setBatchId("x".repeat(257)), "batch_id: has 257 characters");
        assertInvalid(BATCH.toBuilder().removeColumns(0), "columns: feature \"category\" is missing");
        assertInvalid(BATCH.toBuilder().addColumns(BATCH.getColumns(0)), "columns: feature \"category\" is repeated");
        assertInvalid(BATCH.toBuilder().addColumns(Column.newBuilder().setFeature("genre")), "columns: \"genre\"");
        assertInvalid(
                BATCH.toBuilder().setColumns(0, BATCH.getColumns(0).toBuilder().addIds(1)),
                "columns: feature \"category\" has 3 IDs; expected 2");
        var secondAction = BATCH.toBuilder().setActions(ByteString.copyFrom(new byte[] {0, 1}));
        assertInvalid(secondAction, "events[1].action: 1 is not an index");
        assertInvalid(secondAction.addActionNames(""), "events[1].action: is empty");
        assertInvalid(BATCH.toBuilder().addActionNames(""), "action_names[1]: is empty");
        assertThat(fixture.node.requests).isEmpty();
    }

    @Test
    void refusesInconsistentScoreRequest() {
        for (int column = 0; column < SCORE_REQUEST.getColumnsCount(); column++) {
            var request = SCORE_REQUEST.toBuilder();
            request.getColumnsBuilder(column).addIds(9);
            assertFailure(fixture.grpc.scoreCandidates(request.build()), ErrorCode.INVALID_ARGUMENT, "columns:");
        }
        assertFailure(
                fixture.grpc.scoreCandidates(
                        SCORE_REQUEST.toBuilder().setMaxWaitMs(-1).build()),
                ErrorCode.INVALID_ARGUMENT,
                "max_wait_ms: is 4294967295");
    }

    @Test
    void acceptsPackedIdsUnlessTheyAreTruncatedOrMixedWithOthers() {
        Column column = SCORE_REQUEST.getColumns(1);
        Column packed = IdColumns.createPackedColumn(column.getFeature(), Longs.toArray(column.getIdsList()));
        Function<Column.Builder, CompletableFuture<ScoreResponse>> score = replacement -> fixture.grpc.scoreCandidates(
                SCORE_REQUEST.toBuilder().setColumns(1, replacement).build());

        assertThat(IdColumns.convertToIds(packed)).isEqualTo(column);
        assertThat(score.apply(packed.toBuilder())).succeedsWithin(TIMEOUT);
        String prefix = "columns: feature \"%s\" has packed_ids ".formatted(column.getFeature());
        assertFailure(
                score.apply(
                        packed.toBuilder().setPackedIds(packed.getPackedIds().substring(1))),
                ErrorCode.INVALID_ARGUMENT,
                prefix + "of");
        assertFailure(score.apply(packed.toBuilder().addIds(1)), ErrorCode.INVALID_ARGUMENT, prefix + "and other IDs");
        assertInvalid(
                BATCH.toBuilder()
                        .setColumns(
                                0,
                                IdColumns.createPackedColumn(BATCH.getColumns(0).getFeature(), new long[2])),
                "packed_ids: is only for scoring");
    }

    @Test
    void keepsThePackedIdsOfPendingBatchesWhileLaterOnesArrive() {
        fixture.node.precondition = new CompletableFuture<>();
        var requests = new ArrayList<ScoreRequest>();
        var responses = new ArrayList<CompletableFuture<ScoreBatchResponse>>();
        for (long user = 0; user < 10; user++) {
            Column users = IdColumns.createPackedColumn("user", new long[] {user});
            ScoreRequest.Builder request =
                    SCORE_REQUEST.toBuilder().clearColumns().addColumns(users);
            SCORE_REQUEST.getColumnsList().stream()
                    .filter(column -> !column.getFeature().equals("user"))
                    .forEach(request::addColumns);
            requests.add(request.build());
            responses.add(fixture.grpc.scoreBatch(
                    ScoreBatchRequest.newBuilder().addRequests(request).build()));
        }

        await().atMost(TIMEOUT).until(() -> fixture.node.requests.size() == requests.size());
        assertThat(fixture.node.requests).containsExactlyInAnyOrderElementsOf(requests);
        fixture.node.precondition.complete(null);
        assertThat(responses).allSatisfy(response -> assertThat(response).succeedsWithin(TIMEOUT));
    }

    @Test
    void preservesAnErrorMessageWithAnyCharacters() {
        fixture.node.precondition =
                CompletableFuture.failedFuture(new TuvaluException(ErrorCode.STALE, "%41 + \"å\"\n\ud83d~"));

        assertFailure(fixture.grpc.scoreCandidates(SCORE_REQUEST), ErrorCode.STALE, "%41 + \"å\"\n?~");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "å", "😀"})
    void preservesTheCodeAndTheStartOfAnErrorAboveTheHeaderLimit(String character) {
        fixture.node.precondition =
                CompletableFuture.failedFuture(new TuvaluException(ErrorCode.STALE, character.repeat(10_000)));

        assertThat(fixture.grpc.scoreCandidates(SCORE_REQUEST))
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .havingCause()
                .hasFieldOrPropertyWithValue("code", ErrorCode.STALE)
                .withMessageMatching(character + "{500,}\\.\\.\\.");
    }

    @Test
    void acceptsBatchAtTheLimitAndRefusesOneMoreEvent() {
        assertThat(fixture.grpc.sendEvents(createBatch(Limits.MAX_EVENTS))).succeedsWithin(TIMEOUT);
        assertFailure(fixture.grpc.sendEvents(createBatch(Limits.MAX_EVENTS + 1)), ErrorCode.TOO_LARGE, "events:");
    }

    @Test
    void decodesCompressedMessagesAndBoundsWhatASmallOneExpandsTo() {
        var headers = new Metadata();
        headers.put(
                Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
                "Bearer " + ServerFixture.API_TOKEN);
        var ingest = IngestGrpc.newBlockingStub(channel)
                .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
                .withCompression("gzip");

        assertThat(ingest.sendEvents(BATCH).getToken()).isEqualTo(FakeNode.TOKEN);
        assertThatThrownBy(() -> ingest.sendEvents(createBatch(200_000))).hasMessageContaining("when decompressed");
        SendEventsRequest emptyColumns = BATCH.toBuilder()
                .addAllColumns(Collections.nCopies(1_000_000, Column.getDefaultInstance()))
                .build();
        assertThatThrownBy(() -> ingest.sendEvents(emptyColumns)).hasMessageContaining("too many columns");
        assertThat(fixture.node.requests).containsExactly(BATCH);
    }

    @Test
    void preservesTheServiceErrorCode() {
        for (ErrorCode code : ErrorCode.values()) {
            fixture.node.precondition = CompletableFuture.failedFuture(new TuvaluException(code, "shard 3"));
            assertFailure(fixture.grpc.scoreCandidates(SCORE_REQUEST), code, "shard 3");
        }
    }

    @Test
    void refusesWrongApiToken() {
        try (var client = NodeClient.connect(
                fixture.getUrl(),
                ClientSettings.newBuilder("wrong").setReadTimeout(TIMEOUT).build())) {
            assertFailure(client.sendEvents(BATCH), ErrorCode.UNAUTHENTICATED, "authorization:");
            assertFailure(client.drainNode(), ErrorCode.UNAUTHENTICATED, "authorization:");
        }
        assertThat(fixture.node.requests).isEmpty();
    }

    @Test
    void refusesCallsBeyondTheBudgetButStillReportsStatus() {
        fixture.node.precondition = new CompletableFuture<>();
        int capacity = (64 << 20) / (16 << 10);
        var calls = new ArrayList<CompletableFuture<TokenResponse>>();
        while (calls.size() < capacity) {
            // A connection sheds a larger backlog that lasts for a second, whatever the budget.
            for (int index = 0; index < ConnectionBacklog.MIN_SIZE; index++) {
                calls.add(fixture.grpc.createBarrier());
            }
            await().pollInSameThread()
                    .pollInterval(Duration.ofMillis(1))
                    .atMost(TIMEOUT)
                    .until(() -> fixture.node.requests.size() == calls.size());
        }
        assertFailure(fixture.grpc.createBarrier(), ErrorCode.OVERLOADED, (64 << 20) + " bytes are in flight");
        assertThat(fixture.grpc.getStatus()).succeedsWithin(TIMEOUT);
        fixture.node.precondition.complete(null);
        assertThat(calls).allSatisfy(call -> assertThat(call).succeedsWithin(TIMEOUT));
    }

    @Test
    void holdsTheReservationOfCancelledCallUntilTheServiceResponds() {
        fixture.node.precondition = new CompletableFuture<>();
        var call = fixture.grpc.sendEvents(BATCH);
        await().atMost(TIMEOUT).until(() -> !fixture.node.requests.isEmpty());
        fixture.grpc.close();
        assertFailure(call, ErrorCode.UNAVAILABLE, fixture.getUrl());
        assertThat(fixture.getInFlightBytes()).isPositive();
        fixture.node.precondition.complete(null);
    }

    @Test
    void reportsReadinessThroughTheHealthServiceWithoutToken() {
        var health = HealthGrpc.newBlockingStub(channel);
        var request = HealthCheckRequest.getDefaultInstance();
        await().atMost(TIMEOUT).until(() -> health.check(request).getStatus() == ServingStatus.SERVING);
        fixture.node.ready = false;
        await().atMost(TIMEOUT).until(() -> health.check(request).getStatus() == ServingStatus.NOT_SERVING);
    }

    @Test
    void describesServicesThroughReflection() throws Exception {
        var call = ServerReflectionGrpc.newBlockingV2Stub(channel).serverReflectionInfo();
        call.write(ServerReflectionRequest.newBuilder()
                .setFileContainingSymbol("tuvalu.v1.Scoring")
                .build());
        assertThat(call.read().getFileDescriptorResponse().getFileDescriptorProtoCount())
                .isPositive();
        call.halfClose();
    }

    private static SendEventsRequest createBatch(int eventCount) {
        var batch = new EventBatchBuilder(List.of("category", "user", "clip", "author"));
        for (int event = 0; event < eventCount; event++) {
            batch.addEvent("view", 1, event, 2, 3);
        }
        return batch.build("b");
    }

    private void assertInvalid(SendEventsRequest.Builder request, String messagePrefix) {
        assertFailure(fixture.grpc.sendEvents(request.build()), ErrorCode.INVALID_ARGUMENT, messagePrefix);
    }

    private static void assertFailure(CompletableFuture<?> call, ErrorCode code, String messagePrefix) {
        assertThat(call.handle((_, error) -> error).join()).isInstanceOfSatisfying(TuvaluException.class, error -> {
            assertThat(error.getMessage()).startsWith(messagePrefix);
            assertThat(error.getCode()).isEqualTo(code);
        });
    }

    @Test
    void scoresEachRequestOfABatchIndependently() {
        var batch = ScoreBatchRequest.newBuilder()
                .addRequests(SCORE_REQUEST.toBuilder().removeColumns(0))
                .addRequests(SCORE_REQUEST);

        ScoreBatchResponse response = fixture.grpc.scoreBatch(batch.build()).join();

        assertThat(response.getResults(0).getErrorCode()).isEqualTo("INVALID_ARGUMENT");
        assertThat(response.getResults(0).getErrorMessage()).contains("is missing");
        assertThat(response.getResults(1).getResponse().getScoresList()).containsExactly(0.41f);
        batch.addRequestsBuilder().setMinToken(FakeNode.TOKEN);
        assertFailure(fixture.grpc.scoreBatch(batch.build()), ErrorCode.INVALID_ARGUMENT, "requests[2].min_token:");
        batch.addAllRequests(Collections.nCopies(62, SCORE_REQUEST));
        assertFailure(fixture.grpc.scoreBatch(batch.build()), ErrorCode.TOO_LARGE, "requests: has 65 elements");
    }
}
