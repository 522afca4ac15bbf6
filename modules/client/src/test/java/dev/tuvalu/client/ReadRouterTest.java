package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.ScoreResponse;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReadRouterTest {
    private static final ScoreResponse FRESH_RESPONSE = ScoreResponse.getDefaultInstance();
    private static final long NORMAL_LATENCY_NANOS = MILLISECONDS.toNanos(3);

    private final List<Endpoint> replicas =
            Stream.generate(EndpointGroupTest::createEndpoint).limit(10).toList();
    private final Endpoint target = replicas.getFirst();
    private final ReadRouter<ScoreResponse> router = new ReadRouter<>(
            EndpointGroupTest.RUNTIME,
            FakeCluster.createSettings().build(),
            () -> new EndpointGroup(EndpointGroupTest.RUNTIME, replicas, replicas),
            ScoreResponse::getAgeMs);

    @AfterEach
    void closeEndpoints() {
        replicas.forEach(Endpoint::close);
    }

    @Test
    void avoidsSlowReplica() {
        assertAvoided(feedback -> feedback.recordResponse(target, FRESH_RESPONSE, 20 * NORMAL_LATENCY_NANOS));
    }

    @Test
    void avoidsRefusingReplica() {
        assertAvoided(feedback -> feedback.recordRefusal(target));
    }

    @Test
    void avoidsReplicaThatRefusesCallsWithToken() {
        assertAvoided(_ -> router.createPolicy(100).feedback().recordRefusal(target));
    }

    @Test
    void avoidsLaggingReplicaThatRespondsFast() {
        ScoreResponse response = ScoreResponse.newBuilder().setAgeMs(20_000).build();
        assertAvoided(feedback -> feedback.recordResponse(target, response, NORMAL_LATENCY_NANOS));
    }

    @Test
    void ignoresLatencyOfCallThatWaitsForToken() {
        double initialCost = target.estimateCost(System.nanoTime());
        router.createPolicy(100).feedback().recordResponse(target, FRESH_RESPONSE, MILLISECONDS.toNanos(100));
        assertThat(target.estimateCost(System.nanoTime())).isEqualTo(initialCost);
    }

    /** An even share is 10%, and the costliest replica is selected only when it is drawn twice: in 1% of the calls. */
    private void assertAvoided(Consumer<CallPolicy.Feedback<ScoreResponse>> observation) {
        replicas.forEach(replica -> router.recordResponse(replica, FRESH_RESPONSE, NORMAL_LATENCY_NANOS));
        long selectionCount = IntStream.range(0, 10_000)
                .filter(_ -> {
                    CallPolicy<ScoreResponse> policy = router.createPolicy(0);
                    observation.accept(policy.feedback());
                    return target.equals(policy.selector().selectEndpoint(null, List.of()));
                })
                .count();
        assertThat(selectionCount).isBetween(1L, 300L);
    }
}
