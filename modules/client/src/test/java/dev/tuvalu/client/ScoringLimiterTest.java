package dev.tuvalu.client;

import static dev.tuvalu.client.FakeCluster.TIMEOUT;
import static dev.tuvalu.client.ScoringLimiter.LIMIT_NANOS;
import static dev.tuvalu.client.ScoringLimiter.MIN_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.v1.ScoreRequest;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScoringLimiterTest {
    private static final int MAX_ADDED_CALLS = 50;

    private final ScoringLimiter limiter = new ScoringLimiter(0);

    @Test
    void limitsTheCallsToThoseThatARefusalLeavesPendingAndAddsOnePerRoundTrip() {
        assertThat(addCalls(0)).isEqualTo(MAX_ADDED_CALLS);
        removeCalls(20, true);
        assertThat(addCalls(0)).isZero();

        removeCalls(30, false);
        assertThat(addCalls(0)).isEqualTo(31);
    }

    @Test
    void keepsAMinimumAndEndsTheLimitWithoutRefusals() {
        removeCalls(addCalls(0), true);

        assertThat(addCalls(LIMIT_NANOS - 1)).isEqualTo(MIN_LIMIT);
        assertThat(addCalls(LIMIT_NANOS)).isEqualTo(MAX_ADDED_CALLS);
    }

    @Test
    void failsTheExcessOfARefusingReplicaInTheClient() {
        try (var cluster = new FakeCluster()) {
            FakeCluster.Node replica = cluster.addNode("replica", "replica");
            replica.errorCode = ErrorCode.OVERLOADED;
            try (var client = NodeClient.connect(
                    replica.getUrl(), FakeCluster.createSettings().build())) {
                await().atMost(TIMEOUT).until(() -> hasLocalRefusal(client));
            }
        }
    }

    /** The burst is within {@link CallLimiter#MAX_THROTTLED_CALLS}. */
    private static boolean hasLocalRefusal(NodeClient client) {
        var errors = Stream.generate(() -> client.scoreCandidates(ScoreRequest.getDefaultInstance())
                        .handle((_, error) -> String.valueOf(error)))
                .limit(100)
                .toList();
        return errors.stream().map(CompletableFuture::join).toList().toString().contains("too many calls");
    }

    private int addCalls(long nowNanos) {
        int count = 0;
        while (count < MAX_ADDED_CALLS && limiter.tryAddCall(1, nowNanos)) {
            count++;
        }
        return count;
    }

    private void removeCalls(int count, boolean isRefused) {
        for (int index = 0; index < count; index++) {
            limiter.removeCall(1, isRefused, 0);
        }
    }
}
