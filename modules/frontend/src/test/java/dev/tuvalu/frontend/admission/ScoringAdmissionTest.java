package dev.tuvalu.frontend.admission;

import static dev.tuvalu.frontend.ServerFixture.TIMEOUT;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.api.v1.ScoreBatchRequest;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.client.ScoreRequestBuilder;
import dev.tuvalu.core.runtime.ScoringQueue;
import dev.tuvalu.core.service.ScoringService;
import dev.tuvalu.frontend.NodeServices;
import dev.tuvalu.frontend.ServerFixture;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every kind of scoring call passes through a {@link ScoringQueue}. */
class ScoringAdmissionTest {
    private static final int CALLER_COUNT = 60;
    private static final String SUCCESS = "success";

    enum CallKind {
        GRPC,
        GRPC_BATCH,
        GRPC_BULK,
        HTTP
    }

    @TempDir
    Path directory;

    private final AtomicBoolean isSlow = new AtomicBoolean(true);
    private final AtomicLong maxWaitNanos = new AtomicLong();
    private final ScoringService service = new ScoringService() {
        @Override
        public CompletableFuture<ScoreResponse> scoreCandidates(ScoreRequest request) {
            Uninterruptibles.sleepUninterruptibly(isSlow.get() ? 5 : 0, MILLISECONDS);
            return completedFuture(ScoreResponse.getDefaultInstance());
        }

        @Override
        public void recordQueueWait(long waitNanos) {
            maxWaitNanos.accumulateAndGet(waitNanos, Math::max);
        }
    };

    @ParameterizedTest
    @EnumSource
    void refusesCallsWhileTheirQueueIsLateAndThenServesAgain(CallKind kind) throws Exception {
        try (var fixture =
                new ServerFixture(directory, Map.of(), node -> new NodeServices(node, null, service, null))) {
            var outcomes = new CopyOnWriteArrayList<String>();
            try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int index = 0; index < CALLER_COUNT; index++) {
                    var _ = callers.submit(() -> {
                        while (isSlow.get()) {
                            outcomes.addIfAbsent(sendCall(fixture, kind));
                        }
                        return null;
                    });
                }
                try {
                    await().atMost(TIMEOUT.dividedBy(2))
                            .until(() -> outcomes.stream().anyMatch(outcome -> outcome.contains("arrive faster")));
                } finally {
                    isSlow.set(false);
                }
            }

            assertThat(outcomes).contains(SUCCESS);
            assertThat(maxWaitNanos.get()).isGreaterThanOrEqualTo(ScoringQueue.MAX_WAIT_NANOS);
            await().atMost(TIMEOUT).until(() -> sendCall(fixture, kind).equals(SUCCESS));
            await().atMost(TIMEOUT).until(() -> fixture.getInFlightBytes() == 0);
        }
    }

    /** Returns {@link #SUCCESS} or the error's text. */
    private static String sendCall(ServerFixture fixture, CallKind kind) throws Exception {
        if (kind == CallKind.HTTP) {
            var response = fixture.postJson(
                    "/v1/score", "{'user': 1, 'candidates': [{'clip': 2, 'author': 3, 'category': 4}]}");
            return response.statusCode() == 200 ? SUCCESS : response.body();
        }
        var builder = new ScoreRequestBuilder(List.of("clip", "author", "category")).addRequestId("user", 1);
        IntStream.range(0, kind == CallKind.GRPC_BULK ? 2100 : 1).forEach(clip -> builder.addCandidate(clip, 2, 3));
        ScoreRequest request = builder.build();
        var call = kind == CallKind.GRPC_BATCH
                ? fixture.grpc.scoreBatch(
                        ScoreBatchRequest.newBuilder().addRequests(request).build())
                : fixture.grpc.scoreCandidates(request);
        try {
            call.join();
            return SUCCESS;
        } catch (CompletionException error) {
            return Throwables.getRootCause(error).toString();
        }
    }
}
