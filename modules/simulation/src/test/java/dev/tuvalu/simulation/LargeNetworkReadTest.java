package dev.tuvalu.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LargeNetworkReadTest {
    private static final int DENSE_SHARD = 1;
    private static final int MIN_NETWORK_BYTES = 256 << 10;
    private static final int REQUEST_COUNT = 200;

    private final Scenario scenario = Scenario.startIdle(new ClusterSpec(2, 2, 2, ClusterSpec.DEFAULT.overrides())
            .withOverrides("cluster.shards=1", "model.dimension=64", "model.hidden_units=512"));
    private final SimulatedNode replica = scenario.cluster.getNode("replica-0");
    private final ScoreRequest fullRequest =
            scenario.requests.createFullScoreRequest().build();

    @BeforeEach
    void makeDenseNetworkStale() {
        scenario.blockSteps(replica, DENSE_SHARD);
        scenario.trainRange(0, 10);
        scenario.simulator.runFor(ofSeconds(35));
    }

    @Test
    void laggingReplicaFetchesAnUnchangedNetworkOnce() {
        List<String> largeMessages = new ArrayList<>();
        scenario.network.setMessageListener((_, target, methodName, sizeBytes) -> {
            if (target.equals("replica-0") && sizeBytes > MIN_NETWORK_BYTES) {
                largeMessages.add(methodName);
            }
        });

        for (int index = 0; index < 10; index++) {
            scenario.scoreCandidates(replica, /* allowStale= */ false);
        }

        assertThat(largeMessages).hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void laggingReplicaScoresWithTheNewNetworkAfterAChange() {
        List<Float> oldScores = scoreFullRequest(replica);
        scenario.trainRange(10, 20);
        scenario.simulator.runFor(ofSeconds(5));

        List<Float> expectedScores = scoreFullRequest(scenario.cluster.getNode("replica-1"));

        assertThat(expectedScores).isNotEqualTo(oldScores);
        assertThat(scoreFullRequest(replica)).as("fetched").isEqualTo(expectedScores);
        assertThat(scoreFullRequest(replica)).as("cached").isEqualTo(expectedScores);
    }

    /** A read holds 1 MB for the network, so 64 MiB suffice for fewer than 64 at a time. */
    @Test
    void laggingReplicaRefusesTheRequestsWhoseNetworksWouldNotFit() {
        List<CompletableFuture<ScoreResponse>> calls = Stream.generate(() -> scenario.cluster
                        .getClient()
                        .scoreCandidates(
                                replica,
                                scenario.requests.createFullScoreRequest().build()))
                .limit(REQUEST_COUNT)
                .toList();
        scenario.cluster.runUntil(
                "every call has ended", () -> calls.stream().allMatch(CompletableFuture::isDone), Scenario.TIMEOUT);

        List<ErrorCode> errorCodes = calls.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(call -> ((TuvaluException) EventLoop.unwrapFailure(call.exceptionNow())).getCode())
                .toList();
        assertThat(errorCodes).containsOnly(ErrorCode.OVERLOADED).hasSizeBetween(REQUEST_COUNT / 2, REQUEST_COUNT - 1);
        assertThat(scenario.scoreCandidates(replica, /* allowStale= */ false).getStale())
                .isFalse();
    }

    private List<Float> scoreFullRequest(SimulatedNode node) {
        var call = scenario.cluster.getClient().scoreCandidates(node, fullRequest);
        return scenario.cluster.awaitResult(call, Scenario.TIMEOUT).getScoresList();
    }
}
