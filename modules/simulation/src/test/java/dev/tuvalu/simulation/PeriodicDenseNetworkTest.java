package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.simulation.history.History;
import dev.tuvalu.simulation.history.ShardHistory;
import java.util.ArrayList;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeriodicDenseNetworkTest {
    private final Scenario scenario = Scenario.startBusy(new ClusterSpec(2, 4, 3, ClusterSpec.DEFAULT.overrides())
            .withOverrides("cluster.partitions=4", "trainer.dense_rate=1KiB", "model.hidden_units=256"));
    private final History history = scenario.cluster.getHistory();
    private final ShardHistory denseShard = history.getShard(history.getSchema().getDenseShard());

    @Test
    void reflectsTokensAtEveryTickWhileFewStepsHaveANetwork() {
        long firstVersion = denseShard.getHead();

        assertThat(scenario.measureMaxVisibility(scenario.cluster.listNodes(Role.REPLICA), ofSeconds(2)))
                .isLessThan(ofMillis(100));

        assertThat(denseShard.getHead() - firstVersion).isGreaterThan(150);
        assertThat(LongStream.rangeClosed(firstVersion, denseShard.getHead())
                        .mapToObj(history::getEncodedNetwork)
                        .distinct()
                        .count())
                .isBetween(3L, 10L);
    }

    @Test
    void pullsCarryOnlyANetworkThatHasChanged() {
        var pullSizes = new ArrayList<Integer>();
        scenario.network.setMessageListener((_, _, methodName, sizeBytes) -> {
            if (methodName.contains(ShardMethods.READ_ROWS.name())) {
                pullSizes.add(sizeBytes);
            }
        });

        scenario.simulator.runFor(ofSeconds(2));

        int networkBytes = history.getEncodedNetwork(Long.MAX_VALUE).size();
        assertThat(pullSizes).hasSizeGreaterThan(500);
        assertThat(pullSizes).filteredOn(sizeBytes -> sizeBytes > networkBytes).hasSizeBetween(2, 20);
    }

    @Test
    void trainsDeferredGradientsOnceAfterAllTrainersCrash() {
        // A few steps have a network, and defer nothing.
        Token token = Stream.generate(this::sendBatchToDenseShard)
                .limit(10)
                .filter(candidate -> !denseShard.isTokenCovered(candidate, denseShard.getHead()))
                .findFirst()
                .orElseThrow();
        scenario.crashNodes(Role.TRAINER);
        assertThat(denseShard.isTokenCovered(token, denseShard.getHead())).isFalse();

        scenario.restartNodes(Role.TRAINER);

        scenario.verifyConvergence();
        assertThat(history.isTrained(token)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tokenIsNotReflectedOnceTheNetworkHasLackedItForOverASecond(boolean hasNewOwner) {
        SimulatedNode replica = scenario.cluster.getNode("replica-0");
        Token token = Stream.generate(this::sendBatchToDenseShard)
                .limit(10)
                .filter(candidate -> isTokenReflected(replica, candidate)
                        && !denseShard.isTokenCovered(candidate, denseShard.getHead()))
                .findFirst()
                .orElseThrow();

        scenario.crashNodes(Role.TRAINER);
        if (hasNewOwner) {
            // Without the event logs, no worker can push the deferred gradients again.
            scenario.crashNodes(Role.INGEST);
            scenario.simulator.runFor(ofSeconds(1));
            long lastVersion = denseShard.getHead();
            scenario.restartNodes(Role.TRAINER);
            scenario.cluster.runUntil("a new owner steps", () -> denseShard.getHead() > lastVersion, Scenario.TIMEOUT);
        }
        scenario.simulator.runFor(ofSeconds(3));

        assertThat(isTokenReflected(replica, token))
                .as("token_reflected")
                .isEqualTo(denseShard.isTokenCovered(token, denseShard.getHead()));
    }

    private boolean isTokenReflected(SimulatedNode replica, Token token) {
        ScoreRequest request = scenario.requests
                .drawScoreRequest()
                .setMinToken(token.encode())
                .setMaxWaitMs(1000)
                .build();
        return scenario.cluster
                .awaitResult(scenario.cluster.getClient().scoreCandidates(replica, request), Scenario.TIMEOUT)
                .getTokenReflected();
    }

    private Token sendBatchToDenseShard() {
        Token token = scenario.sendBatch(1, 2, 3);
        scenario.cluster.runUntil(
                "the batch is trained or deferred",
                () -> denseShard.isTokenCoveredOrDeferred(token, denseShard.getHead()),
                Scenario.TIMEOUT);
        return token;
    }
}
