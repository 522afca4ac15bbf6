package dev.tuvalu.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.proto.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverloadTest {
    @ParameterizedTest
    @ValueSource(strings = {"serving.copies=0", "serving.copies=1"})
    void requestsBeyondTheLimitOfWaitingReadsAreScoredWithoutTheirToken(String override) {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides(override));
        SimulatedNode replica = scenario.cluster.getNode("replica-0");
        scenario.cluster
                .listNodes(Role.TRAINER)
                .forEach(node -> node.getProcess().pause());
        ScoreRequest request = scenario.requests
                .createFullScoreRequest()
                .setMinToken(scenario.sendBatch(1).encode())
                .setMaxWaitMs(5000)
                .build();
        var responses = new ArrayList<CompletableFuture<ScoreResponse>>();

        for (int index = 0; index < 4500; index++) {
            responses.add(scenario.cluster.getClient().scoreCandidates(replica, request));
            scenario.simulator.runFor(Duration.ofNanos(500_000));
        }
        scenario.simulator.runFor(ofSeconds(7));

        assertThat(responses)
                .allSatisfy(response ->
                        assertThat(response).isCompletedWithValueMatching(scores -> !scores.getTokenReflected()));
    }

    @Test
    void ingestRefusesAtTheBacklogLimitAndAcceptsAgainOnceItHasDrained() {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT.withOverrides("ingest.max_backlog=8KiB"));
        SendEventsRequest request = scenario.requests.drawBatch(1).build();
        SimulatedNode ingest = scenario.cluster.getNode("ingest-0");

        scenario.crashNodes(Role.TRAINER);
        scenario.simulator.runFor(ofSeconds(15));

        Scenario.assertFailsWith(
                ErrorCode.OVERLOADED,
                () -> scenario.cluster.awaitResult(
                        scenario.cluster.getClient().sendEvents(ingest, request), Scenario.TIMEOUT));
        scenario.restartNodes(Role.TRAINER);
        scenario.verifyConvergence();
        assertThat(ingest.getAdmin().getStatus().getPartitionsList())
                .allMatch(partition -> partition.getBacklogBytes() == 0);
    }

    @Test
    void ingestRefusesNewBatchesRatherThanForgetAFingerprint() {
        var scenario = Scenario.startIdle(
                ClusterSpec.DEFAULT.withOverrides("cluster.partitions=1", "ingest.max_fingerprints=3"));
        SimulatedNode ingest = scenario.cluster.getNode("ingest-0");
        List<SendEventsRequest> batches = Stream.generate(
                        () -> scenario.requests.drawBatch(1).build())
                .limit(4)
                .toList();
        Consumer<SendEventsRequest> sendBatch = batch ->
                scenario.cluster.awaitResult(scenario.cluster.getClient().sendEvents(ingest, batch), Scenario.TIMEOUT);

        batches.subList(0, 3).forEach(sendBatch);

        Scenario.assertFailsWith(ErrorCode.OVERLOADED, () -> sendBatch.accept(batches.getLast()));
        sendBatch.accept(batches.getFirst());
    }
}
