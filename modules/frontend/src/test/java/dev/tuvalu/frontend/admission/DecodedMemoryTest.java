package dev.tuvalu.frontend.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.ScoreBatchRequest;
import dev.tuvalu.api.v1.ScoreBatchResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoringGrpc;
import dev.tuvalu.frontend.ServerFixture;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends small compressed bodies that are large once decompressed and parsed. */
class DecodedMemoryTest {
    private static final int TAGS_PER_CANDIDATE = 100;
    private static final int CANDIDATE_COUNT = 1000;

    private ServerFixture fixture;
    private ManagedChannel channel;

    @BeforeEach
    void startServer(@TempDir Path directory) {
        fixture = new ServerFixture(
                directory,
                Map.of(
                        "model.features",
                        List.of("user", "tags"),
                        "features.tags.max_ids",
                        TAGS_PER_CANDIDATE,
                        "features.tags.id_type",
                        "string"));
        channel = Grpc.newChannelBuilderForAddress(
                        "127.0.0.1", fixture.server.getPort(), InsecureChannelCredentials.create())
                .build();
    }

    @AfterEach
    void stopServer() {
        channel.shutdownNow();
        fixture.close();
    }

    @Test
    void chargesTheParsedStringsOfARequestThatFailsInsideARunningBatch() throws Exception {
        fixture.node.precondition = new CompletableFuture<>();
        ScoreRequest invalid =
                createRequest(CANDIDATE_COUNT).toBuilder().removeColumns(0).build();

        Future<ScoreBatchResponse> response = sendBatch(List.of(invalid, createRequest(1)));

        await().until(() -> !fixture.node.requests.isEmpty());
        // A string of one character has two objects of 24 bytes.
        assertThat(fixture.getInFlightBytes()).isGreaterThan(48L * CANDIDATE_COUNT * TAGS_PER_CANDIDATE);
        fixture.node.precondition.complete(null);
        assertThat(response.get().getResults(1).hasResponse()).isTrue();
        await().until(() -> fixture.getInFlightBytes() == 0);
    }

    @ParameterizedTest
    @CsvSource({"4, IDs together", "64, once parsed"})
    void refusesABatchOfValidRequestsThatTogetherExceedTheLimit(int requestCount, String expectedMessage) {
        Future<ScoreBatchResponse> response =
                sendBatch(Collections.nCopies(requestCount, createRequest(CANDIDATE_COUNT)));

        assertThatThrownBy(response::get).hasMessageContaining(expectedMessage);
        assertThat(fixture.node.requests).isEmpty();
    }

    private Future<ScoreBatchResponse> sendBatch(List<ScoreRequest> requests) {
        var headers = new Metadata();
        headers.put(
                Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
                "Bearer " + ServerFixture.API_TOKEN);
        return ScoringGrpc.newFutureStub(channel)
                .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
                .withCompression("gzip")
                .scoreBatch(
                        ScoreBatchRequest.newBuilder().addAllRequests(requests).build());
    }

    private static ScoreRequest createRequest(int candidateCount) {
        return ScoreRequest.newBuilder()
                .addColumns(Column.newBuilder().setFeature("user").addIds(1))
                .addColumns(Column.newBuilder()
                        .setFeature("tags")
                        .addAllIdCounts(Collections.nCopies(candidateCount, TAGS_PER_CANDIDATE))
                        .addAllStringIds(Collections.nCopies(candidateCount * TAGS_PER_CANDIDATE, "t")))
                .build();
    }
}
