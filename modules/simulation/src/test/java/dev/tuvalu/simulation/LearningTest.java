package dev.tuvalu.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.proto.Role;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The state that learning keeps between steps, with several workers and across restarts of all trainers. */
class LearningTest {
    private static final int ID_COUNT = 20;
    private static final List<Long> IDS = LongStream.range(0, ID_COUNT).boxed().toList();

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest(name = "weights times {0}")
    @ValueSource(floats = {1, 1f / 60_000})
    void downsampledNegativesGiveCalibratedScores(float factor) {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT);
        double scoreSum = 0;

        for (int index = 0; index < 600; index++) {
            if (index % 200 == 100) {
                restartTrainers(scenario);
            }
            long[] ids = random.longs(15, 0, ID_COUNT).toArray();
            scoreSum += scoreCandidates(scenario, ids[0]).getPredictions((int) ids[0]);
            // 12 positives and 3 negatives of weight 10.
            var outcomes = new EventOutcomes();
            for (int event = 0; event < ids.length; event++) {
                boolean positive = event % 5 != 0;
                outcomes.finishEvent(outcomes.addActionName(positive ? "like" : "skip"), factor * (positive ? 1 : 10));
            }
            trainBatch(scenario, scenario.requests.createBatch(ids), outcomes);
        }

        assertThat(scoreSum / 600).isCloseTo(12.0 / 42, within(0.02));
    }

    @Test
    void aRunOfSkipsContinuesAfterARestart() {
        // Only the reaction, and not the gradients, can then change the user's ranking.
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("features.user.embedding_variance=1e-6"));
        long user = 1000;
        sendEventsOfOtherUsers(scenario);
        sendSkip(scenario, user);
        sendSkip(scenario, user);
        restartTrainers(scenario);
        sendEventsOfOtherUsers(scenario);
        List<Float> before = scoreCandidates(scenario, user).getScoresList();

        sendSkip(scenario, user);

        List<Float> after = scoreCandidates(scenario, user).getScoresList();
        assertThat(before.getFirst()).isEqualTo(Collections.max(before));
        assertThat(after.getFirst()).isEqualTo(Collections.min(after));
    }

    /** Category 0 has 80% positive events, and the others 50%. The clip and the author are not candidates. */
    private void sendEventsOfOtherUsers(Scenario scenario) {
        long[] users = LongStream.range(2000, 4000).toArray();
        SendEventsRequest.Builder batch = scenario.requests.createBatch(users);
        var outcomes = new EventOutcomes();
        for (int event = 0; event < users.length; event++) {
            batch.getColumnsBuilder(3).setIds(event, event % ID_COUNT);
            boolean positive = random.nextDouble() < (event % ID_COUNT == 0 ? 0.8 : 0.5);
            outcomes.finishEvent(outcomes.addActionName(positive ? "like" : "skip"), 1);
        }
        trainBatch(scenario, batch, outcomes);
    }

    private static void sendSkip(Scenario scenario, long user) {
        SendEventsRequest.Builder batch = scenario.requests.createBatch(user);
        batch.getColumnsBuilder(3).setIds(0, 0);
        var outcomes = new EventOutcomes();
        outcomes.finishEvent(outcomes.addActionName("skip"), 1);
        trainBatch(scenario, batch, outcomes);
    }

    private static void trainBatch(Scenario scenario, SendEventsRequest.Builder batch, EventOutcomes outcomes) {
        SendEventsRequest request = batch.clearActions()
                .clearActionNames()
                .mergeFrom(outcomes.buildRequest().build())
                .build();
        Token token = scenario.cluster.awaitResult(scenario.traffic.sendBatch(request), Scenario.TIMEOUT);
        scenario.cluster.runUntil(
                "the batch is trained", () -> scenario.cluster.getHistory().isTrained(token), Scenario.TIMEOUT);
        scenario.simulator.runFor(Duration.ofMillis(20));
    }

    private static void restartTrainers(Scenario scenario) {
        scenario.crashNodes(Role.TRAINER);
        scenario.restartNodes(Role.TRAINER);
        scenario.awaitStableCluster();
    }

    private static ScoreResponse scoreCandidates(Scenario scenario, long user) {
        var request = ScoreRequest.newBuilder()
                .setAllowStale(true)
                .setIncludePredictions(true)
                .addColumns(Column.newBuilder().setFeature("user").addIds(user));
        for (String feature : List.of("clip", "author", "category")) {
            request.addColumns(Column.newBuilder().setFeature(feature).addAllIds(IDS));
        }
        SimulatedCluster cluster = scenario.cluster;
        return cluster.awaitResult(
                cluster.getClient().scoreCandidates(cluster.getNode("replica-0"), request.build()), Scenario.TIMEOUT);
    }
}
