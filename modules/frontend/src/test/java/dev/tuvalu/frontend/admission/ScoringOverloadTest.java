package dev.tuvalu.frontend.admission;

import static dev.tuvalu.frontend.ServerFixture.TIMEOUT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.client.ScoreRequestBuilder;
import dev.tuvalu.core.service.ScoringService;
import dev.tuvalu.frontend.NodeServices;
import dev.tuvalu.frontend.ServerFixture;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link ScoringQueueTest} covers the times. */
class ScoringOverloadTest {
    @TempDir
    Path directory;

    /** The larger request is scored by the {@link BulkExecutor}. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2100})
    void refusesABacklogOfSecondsAndThenServesAgain(int candidateCount) {
        var builder = new ScoreRequestBuilder(List.of("clip", "author", "category")).addRequestId("user", 1);
        IntStream.range(0, candidateCount).forEach(candidate -> builder.addCandidate(candidate, 2, 3));
        ScoreRequest request = builder.build();
        ScoringService slowService = _ -> {
            Uninterruptibles.sleepUninterruptibly(50, MILLISECONDS);
            return CompletableFuture.completedFuture(ScoreResponse.getDefaultInstance());
        };
        try (var fixture =
                new ServerFixture(directory, Map.of(), node -> new NodeServices(node, node, slowService, node))) {
            List<CompletableFuture<ScoreResponse>> calls = Stream.generate(() -> fixture.grpc.scoreCandidates(request))
                    .limit(400)
                    .toList();
            await().atMost(TIMEOUT).until(() -> calls.stream().allMatch(CompletableFuture::isDone));

            assertThat(calls).anyMatch(call -> !call.isCompletedExceptionally());
            assertThat(calls)
                    .filteredOn(CompletableFuture::isCompletedExceptionally)
                    .hasSizeGreaterThan(100)
                    .allSatisfy(call -> assertThat(call.exceptionNow()).hasMessageContaining("arrive faster"));
            assertThat(fixture.grpc.scoreCandidates(request)).succeedsWithin(TIMEOUT);
            await().atMost(TIMEOUT).until(() -> fixture.getInFlightBytes() == 0);
        }
    }
}
