package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.core.proto.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The races between a scorer and its holders. The invariants compare every response with the reference. */
class ActiveSetTest {
    /** The active set has the four rows of one ID. */
    private static final ClusterSpec ONE_SEGMENT = ClusterSpec.DEFAULT.withOverrides(
            "cluster.shards=1",
            "table.segments=1",
            "serving.relay_fanout=0",
            "serving.scorers=replica-0",
            "serving.active_rows=4");

    private static final ClusterSpec PARTITIONED = ClusterSpec.DEFAULT
            .withReplicas(6)
            .withOverrides("serving.copies=2", "serving.scorers=\"replica-[01]\"", "serving.active_rows=64");

    /** Short enough that no stream times out, after which a holder would follow the scorer. */
    private static final Duration STEP_DELAY = ofMillis(600);

    private static final long ACTIVE_ID = 0;
    private static final long DORMANT_ID = 1;
    private static final long NEW_ID = 2;

    @Test
    void scorerRestartsWithoutActiveRowsUnderThePlacementThatGaveItShards() {
        Scenario scenario = startWithDormantRow(ONE_SEGMENT.withOverrides("controller.startup_grace=10s"));
        scenario.crashNodes(Role.COORDINATOR);
        scenario.cluster.getNode("ingest-1").getProcess().crash();
        getScorer(scenario).getProcess().crash();
        scenario.simulator.runFor(ofSeconds(2));

        scenario.restartNodes(Role.COORDINATOR);
        getScorer(scenario).restartWithOverrides("serving.active_rows=0");
        scenario.simulator.runFor(ofSeconds(20));

        assertThat(isPresent(scenario, ACTIVE_ID, scenario.sendBatch(NEW_ID))).isTrue();
    }

    @Test
    void trainingActivatesADormantRow() {
        Scenario scenario = startWithDormantRow(ONE_SEGMENT.withOverrides("serving.active_rows=16"));
        scenario.trainRange(10, 20);
        scenario.trainRange(NEW_ID, NEW_ID + 1);
        assertThat(isPresent(scenario, NEW_ID, scenario.sendBatch(ACTIVE_ID))).isTrue();
        assertThat(countDormantKeys(scenario)).isEqualTo(1);
        for (int round = 0; round < 10; round++) {
            scenario.trainRange(NEW_ID, NEW_ID + 1);
        }

        assertThat(isPresent(scenario, NEW_ID, scenario.sendBatch(NEW_ID))).isTrue();
        assertThat(countDormantKeys(scenario)).isEqualTo(1);
        assertThat(Scenario.countRows(getScorer(scenario))).isEqualTo(16);
        scenario.verifyConvergence();
    }

    @Test
    void holderThatIsBehindSuppliesAnUnchangedDormantRow() {
        Scenario scenario = startWithDormantRow(ONE_SEGMENT);
        delayHolders(scenario);

        assertThat(isPresent(scenario, DORMANT_ID, scenario.sendBatch(ACTIVE_ID)))
                .isTrue();
    }

    @Test
    void holderThatIsBehindDoesNotHideANewDormantRow() {
        Scenario scenario = startWithDormantRow(ONE_SEGMENT);
        delayHolders(scenario);

        assertThat(isPresent(scenario, NEW_ID, scenario.sendBatch(NEW_ID))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {ACTIVE_ID, DORMANT_ID})
    void holderThatIsBehindDoesNotRestoreAnExpiredRow(long id) {
        var scenario = Scenario.startIdle(ONE_SEGMENT.withOverrides("feature_defaults.ttl=8s"));
        scenario.trainRange(ACTIVE_ID, ACTIVE_ID + 1);
        scenario.simulator.runFor(ofSeconds(4));
        scenario.trainRange(DORMANT_ID, DORMANT_ID + 1);
        scenario.simulator.runFor(ofMillis(100));
        delayHolders(scenario);

        var presence = new ArrayList<Boolean>();
        var request = RowsRequest.newBuilder().setFeature("clip").addIds(id).build();
        scenario.traffic.repeatAction(ofMillis(100), () -> {
            var _ = scenario.cluster
                    .getClient()
                    .getRows(getScorer(scenario), request)
                    .thenAccept(response -> presence.add(response.getPresent(0)));
        });
        scenario.simulator.runFor(ofSeconds(12));

        assertThat(presence).startsWith(true).endsWith(false).isSortedAccordingTo(Comparator.reverseOrder());
    }

    @Test
    void holderThatIsAheadSuppliesTheRowAtTheVersionOfTheScorer() {
        Scenario scenario = startWithDormantRow(ONE_SEGMENT);
        // A holder retains versions from the first step after a scorer's read.
        assertThat(isPresent(scenario, NEW_ID, Token.EMPTY)).isFalse();
        assertThat(isPresent(scenario, ACTIVE_ID, scenario.sendBatch(ACTIVE_ID)))
                .isTrue();
        delaySteps(scenario, getScorer(scenario), STEP_DELAY);
        Token token = scenario.sendBatch(DORMANT_ID);
        RowsResponse latest = scenario.readClip(scenario.cluster.getNode("replica-1"), DORMANT_ID, token);

        RowsResponse response = scenario.readClip(getScorer(scenario), DORMANT_ID, Token.EMPTY);

        assertThat(response.getVersions().getVersions(0))
                .isLessThan(latest.getVersions().getVersions(0));
        assertThat(response.getEmbeddingsList()).isNotEqualTo(latest.getEmbeddingsList());
    }

    @Test
    void holderThatIsFarAheadSuppliesTheWholeShard() {
        Scenario scenario = startWithDormantRow(ONE_SEGMENT);
        scenario.blockSteps(getScorer(scenario), 0);
        delaySteps(scenario, getScorer(scenario), ofSeconds(20));
        for (int step = 0; step < 40; step++) {
            scenario.trainRange(ACTIVE_ID, ACTIVE_ID + 1);
        }
        long head = scenario.cluster.getHistory().getShard(0).getHead();
        scenario.simulator.runFor(ofMillis(100));

        RowsResponse response = scenario.readEveryShard(getScorer(scenario), false);

        assertThat(response.getVersions().getVersions(0)).isGreaterThanOrEqualTo(head);
    }

    @Test
    void dormantRowIsUnavailableWithoutAHolderWhileActiveRowsAreServed() {
        Scenario scenario = startWithDormantRow(ONE_SEGMENT);
        scenario.listReplicasExcept(getScorer(scenario))
                .forEach(holder -> holder.getProcess().crash());

        assertThat(isPresent(scenario, ACTIVE_ID, Token.EMPTY)).isTrue();
        Scenario.assertFailsWith(ErrorCode.UNAVAILABLE, () -> scenario.readEveryShard(getScorer(scenario), true));
    }

    @Test
    void absentIdIsReadFromAHolderOnceUntilItIsTrained() {
        Scenario scenario = startWithDormantRow(ONE_SEGMENT);
        for (int round = 0; round < 5; round++) {
            assertThat(isPresent(scenario, NEW_ID, scenario.sendBatch(ACTIVE_ID)))
                    .isFalse();
        }

        assertThat(countDormantKeys(scenario)).isEqualTo(1);
        assertThat(isPresent(scenario, NEW_ID, scenario.sendBatch(NEW_ID))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 64})
    void lossOfAHolderAndAScorerFailsNoRequestToTheOtherScorer(int activeRows) {
        var scenario = Scenario.startWithTraffic(PARTITIONED.withOverrides("serving.active_rows=" + activeRows));
        scenario.trainRange(0, 100);
        List<Throwable> failures = scenario.collectScoringFailures(() -> List.of(getScorer(scenario)));
        List<SimulatedNode> lostNodes = scenario.cluster.listNodes(Role.REPLICA).subList(1, 3);

        lostNodes.forEach(node -> node.getProcess().crash());
        scenario.simulator.runFor(ofSeconds(5));
        lostNodes.forEach(node -> node.getProcess().restart());
        scenario.awaitStableCluster();

        assertThat(failures).isEmpty();
        assertThat(Scenario.countRows(lostNodes.getFirst())).isEqualTo(activeRows);
        scenario.verifyConvergence();
    }

    @Test
    void waitingRequestsShareOneCallPerHolder() {
        var scenario = Scenario.startIdle(PARTITIONED.withOverrides("serving.active_rows=0"));
        var calledHolders = new ArrayList<String>();
        scenario.network.setMessageListener((source, target, methodName, _) -> {
            if (source.equals(getScorer(scenario).getName()) && methodName.startsWith("Read")) {
                calledHolders.add(target);
            }
        });
        ScoreRequest request = scenario.requests.createFullScoreRequest().build();

        var responses = new ArrayList<CompletableFuture<ScoreResponse>>();
        for (int index = 0; index < 200; index++) {
            responses.add(scenario.cluster.getClient().scoreCandidates(getScorer(scenario), request));
        }
        responses.forEach(response -> scenario.cluster.awaitResult(response, Scenario.TIMEOUT));

        assertThat(Set.copyOf(calledHolders)).hasSize(2);
        assertThat(calledHolders).hasSizeLessThan(responses.size() / 4);
    }

    @Test
    void memoryOfAScorerLimitsItsActiveRowsAndNotTheModel() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("serving.scorers=replica-3"));
        SimulatedNode scorer = scenario.cluster.addNode(Role.REPLICA, "table.max_memory=200000");
        scenario.awaitStableCluster();
        scenario.trainRange(0, 5000);
        scenario.verifyConvergence();

        assertThat(Scenario.countRows(scenario.cluster.getNode("replica-0"))).isEqualTo(20_000);
        assertThat(scorer.getAdmin().getStatus().getTableBytes()).isBetween(150_000L, 200_000L);
    }

    private static Scenario startWithDormantRow(ClusterSpec spec) {
        var scenario = Scenario.startIdle(spec);
        scenario.trainRange(ACTIVE_ID, ACTIVE_ID + 1);
        scenario.trainRange(DORMANT_ID, DORMANT_ID + 1);
        scenario.simulator.runFor(ofMillis(100));
        return scenario;
    }

    private static SimulatedNode getScorer(Scenario scenario) {
        return scenario.cluster.getNode("replica-0");
    }

    private static boolean isPresent(Scenario scenario, long id, Token minToken) {
        RowsResponse response = scenario.readClip(getScorer(scenario), id, minToken);
        assertThat(response.getTokenReflected()).isTrue();
        return response.getPresent(0);
    }

    private static long countDormantKeys(Scenario scenario) {
        return getScorer(scenario).getCount("tuvalu.serving.dormant.keys");
    }

    private static void delayHolders(Scenario scenario) {
        scenario.listReplicasExcept(getScorer(scenario)).forEach(holder -> delaySteps(scenario, holder, STEP_DELAY));
    }

    private static void delaySteps(Scenario scenario, SimulatedNode replica, Duration delay) {
        scenario.delayMessages(scenario.cluster.listNodes(Role.TRAINER), replica, delay);
    }
}
