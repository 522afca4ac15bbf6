package dev.tuvalu.simulation;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.LabelColumn;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.proto.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The reaction to skips on every replica of a cluster. Each swipe is a batch, which has one event of each user. */
class SkipRecordTest {
    private static final ClusterSpec SPEC =
            ClusterSpec.DEFAULT.withOverrides("cluster.partitions=3", "checkpoint.interval=1s");
    private static final ClusterSpec OBJECTIVES_SPEC =
            SPEC.withOverrides("model.objectives=[finish,like,hate]", "actions.hate=true");
    private static final String LATE_PREFIX = "late-";
    private static final long[] USERS = LongStream.range(100, 112).toArray();
    private static final List<Long> CATEGORIES = List.of(0L, 1L, 2L);
    private static final int CLIP_FEATURE = 1;
    private static final int CATEGORY_FEATURE = 3;

    @TempDir
    Path directory;

    static Stream<ClusterSpec> listSpecs() {
        return Stream.of(
                SPEC,
                SPEC.withOverrides("model.dimension=1"),
                SPEC.withReplicas(4).withOverrides("serving.copies=2"),
                SPEC.withReplicas(6)
                        .withOverrides("serving.copies=2", "serving.scorers=\"replica-[01]\"", "serving.active_rows=0"),
                SPEC.withOverrides("table.segments=1", "serving.scorers=replica-0", "serving.active_rows=4"));
    }

    @ParameterizedTest
    @MethodSource("listSpecs")
    void historyAndDemotionsSurviveRestartsFromCheckpoints(ClusterSpec spec) {
        var fixture = new LifecycleFixture(directory, spec);
        Scenario scenario = fixture.scenario;
        assertDemotions(scenario, sendSwipes(scenario, "view 0, skip 0, skip 1, view 0, skip 0"));

        fixture.restartTrainersAndReplicas();
        assertDemotions(scenario, sendSwipes(scenario, "skip 1, view 0, skip 0, skip 1"), 1, 0);

        fixture.restartTrainersAndReplicas();
        assertDemotions(scenario, sendSwipes(scenario, "like 2, like 2"), 1, 0);
        assertDemotions(scenario, sendSwipes(scenario, "view 1"), 1);
        assertDemotions(scenario, sendSwipes(scenario, "finish 1"));
        scenario.verifyConvergence();
    }

    @ParameterizedTest
    @CsvSource({
        "actions.buy = true, true",
        "ingest.retry_horizon = 7m, true",
        "serving.max_lag = 7s, true",
        "features.category.responsive = false, false"
    })
    void historyContinuesAcrossAChangeOfSettings(String change, boolean hasReaction) {
        var scenario = Scenario.startIdle(SPEC);
        assertDemotions(scenario, sendSwipes(scenario, "skip 2, skip 1, skip 2"));
        for (SimulatedNode node : scenario.cluster.listNodes()) {
            node.restartWithOverrides(change);
            scenario.awaitStableCluster();
        }

        assertDemotions(scenario, sendSwipes(scenario, "skip 2"), hasReaction ? new int[] {2} : new int[0]);
    }

    @Test
    void swipesThatWaitInSeveralPartitionsKeepTheOrderOfTheirAcknowledgements() {
        var scenario = Scenario.startIdle(SPEC);
        for (int round = 0; round < 3; round++) {
            scenario.crashNodes(Role.TRAINER);
            Token token = sendSwipes(
                    scenario,
                    "like 0, like 1, view 2, view 2, view 2, skip 0, skip 1, skip 0, skip 1, skip 1, skip 0, view 2, view 2");
            scenario.restartNodes(Role.TRAINER);
            scenario.awaitStableCluster();

            assertDemotions(scenario, token, 0, 1);
        }
    }

    @Test
    void swipesThatWaitKeepTheirOrderAcrossATakeoverOfTheController() {
        var scenario = Scenario.startIdle(SPEC);
        for (int round = 0; round < 4; round++) {
            scenario.crashNodes(Role.TRAINER);
            sendSwipes(scenario, "like 0, view 2, like 0, view 2, like 0, view 2");
            SimulatedNode controller = scenario.cluster.getNode(
                    scenario.cluster.getView().getPlacement().getController());
            controller.getProcess().crash();
            scenario.simulator.runFor(Duration.ofSeconds(5));
            Token token = sendSwipes(scenario, "skip 0, skip 0, skip 0");
            controller.getProcess().restart();
            scenario.restartNodes(Role.TRAINER);
            scenario.awaitStableCluster();

            assertDemotions(scenario, scenario.sendBatch(1).merge(token), 0);
        }
    }

    @ParameterizedTest
    @MethodSource("listSnapshotSources")
    void restoreIntoAnotherShardCountReplacesHistoriesAndDemotions(ClusterSpec spec, int otherRowCount)
            throws IOException {
        var source = new LifecycleFixture(directory, spec);
        Token token = sendSwipes(source.scenario, "skip 1, skip 1, skip 0, skip 0, skip 0");
        for (long id = 1000; id < 1000 + otherRowCount; id += 100) {
            source.scenario.trainRange(id, id + 100);
        }
        assertDemotions(source.scenario, token, 0);
        var target = new LifecycleFixture(directory, SPEC.withOverrides("cluster.shards=5"));
        assertDemotions(target.scenario, sendSwipes(target.scenario, "skip 2, skip 2, skip 2"), 2);

        target.restoreSnapshot(source.takeSnapshot());

        assertDemotions(target.scenario, Token.EMPTY, 0);
        assertDemotions(target.scenario, sendSwipes(target.scenario, "skip 2, skip 1"), 1, 0);
    }

    static Stream<Object[]> listSnapshotSources() {
        return Stream.of(new Object[] {SPEC, 0}, new Object[] {SPEC.withDormantRows(), 1500});
    }

    @Test
    void deletionRemovesHistoryAndDemotions() {
        var fixture = new LifecycleFixture(directory, SPEC);
        assertDemotions(fixture.scenario, sendSwipes(fixture.scenario, "skip 0, skip 0, skip 0"), 0);

        fixture.deleteUsers(USERS[0], USERS[0] + USERS.length);

        assertDemotions(fixture.scenario, sendSwipes(fixture.scenario, "skip 0"));
    }

    @Test
    void aLikeCancelsEarlierSkipsAlsoAcrossARestore() throws IOException {
        var fixture = new LifecycleFixture(directory, SPEC);
        assertDemotions(fixture.scenario, sendSwipes(fixture.scenario, "skip 0, skip 0, skip 0"), 0);
        assertDemotions(fixture.scenario, sendSwipes(fixture.scenario, "like 0, view 1, view 1, view 1, view 1"));

        fixture.restoreSnapshot(fixture.takeSnapshot());

        assertDemotions(fixture.scenario, sendSwipes(fixture.scenario, "skip 0, skip 0"));
        assertDemotions(fixture.scenario, sendSwipes(fixture.scenario, "skip 0"), 0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "finish 0, skip 0, skip 0, skip 0, late-like 0",
                "finish 0, skip 0, skip 0, late-like 0, skip 0",
                "skip 0, late-hate 0, skip 0, late-hate 0, skip 0, late-hate 0"
            })
    void threeConsecutiveSkipsDemoteDespiteLateLabels(String swipes) {
        var scenario = Scenario.startIdle(OBJECTIVES_SPEC);

        assertDemotions(scenario, sendSwipes(scenario, swipes), 0);
    }

    @Test
    void aLateLikeCancelsTheSkipOfItsOwnSwipe() {
        var scenario = Scenario.startIdle(OBJECTIVES_SPEC);

        assertDemotions(scenario, sendSwipes(scenario, "skip 0, late-like 0, skip 0, late-like 0, skip 0"));
    }

    /** A suffix of the category is the clip. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            skip 0/1, skip 0/2, skip 0/3, late-like 0/2                                 | false
            skip 0/1, skip 0/2, view 0/3, late-like 0/3, skip 0/4                       | false
            skip 0/1, skip 0/2, skip 0/3, skip 0/4, late-like 0/1                       | true
            finish 0/1, view 1/2, view 1/3, skip 0/4, skip 0/5, skip 0/6, late-like 0/1 | true
            skip 0/1, skip 0/2, skip 0/3 true, late-like 0/3                            | true
            skip 0/1, skip 0/2, skip 0/3, late-hate 0/3                                 | true
            """)
    void aLateLikeCancelsNoSkipAfterItsOwnSwipe(String swipes, boolean isDemoted) {
        var scenario = Scenario.startIdle(OBJECTIVES_SPEC);

        assertDemotions(scenario, sendSwipes(scenario, swipes), isDemoted ? new int[] {0} : new int[0]);
    }

    @ParameterizedTest
    @CsvSource({"like, false", "finish, false", "hate, true"})
    void everyApprovalEndsADemotionButAHateCancelsNoSkip(String action, boolean keepsSkips) {
        var scenario = Scenario.startIdle(OBJECTIVES_SPEC);
        assertDemotions(scenario, sendSwipes(scenario, "skip 0, skip 0, skip 0, " + action + " 0"));

        assertDemotions(scenario, sendSwipes(scenario, "skip 0"), keepsSkips ? new int[] {0} : new int[0]);
    }

    @Test
    void skipFlagOverridesTheAction() {
        var scenario = Scenario.startIdle(SPEC);

        assertDemotions(scenario, sendSwipes(scenario, "skip 0, skip 0, skip 0 false"));
        assertDemotions(scenario, sendSwipes(scenario, "view 1 true, finish 1 true, view 1 true"), 1);
    }

    @Test
    void recordsExpireWithTheirUser() {
        var scenario = Scenario.startIdle(SPEC.withOverrides("features.user.ttl=5s"));
        Token token = sendSwipes(scenario, "skip 0, skip 0, skip 0");
        scenario.simulator.runFor(Duration.ofSeconds(4));
        assertDemotions(scenario, token, 0);

        scenario.simulator.runFor(Duration.ofSeconds(4));

        assertDemotions(scenario, token);
        assertDemotions(scenario, sendSwipes(scenario, "skip 0"));
    }

    @Test
    void userWhoReturnsDirectlyAfterHerExpiryHasNoDemotions() {
        var scenario = Scenario.startIdle(SPEC.withOverrides("features.user.ttl=5s"));
        // A record's clock has units of 1,024 ms, so each round starts at another offset in that unit.
        for (int round = 0; round < 3; round++) {
            scenario.simulator.runFor(Duration.ofMillis(300));
            sendSwipes(scenario, "skip 0, skip 0, skip 0");
            scenario.simulator.runFor(Duration.ofMillis(4900));
            waitUntilUsersAreAbsent(scenario);

            assertDemotions(scenario, sendSwipes(scenario, "view 1"));
        }
    }

    @Test
    void restoreIntoANewClusterKeepsTheIdleTimesOfRecords() throws IOException {
        ClusterSpec spec = SPEC.withOverrides("features.user.ttl=30s");
        var source = new LifecycleFixture(directory, spec);
        sendSwipes(source.scenario, "skip 0, skip 0, skip 0");
        source.scenario.simulator.runFor(Duration.ofSeconds(26));
        var target = new LifecycleFixture(directory, spec);

        target.restoreSnapshot(source.takeSnapshot());
        waitUntilUsersAreAbsent(target.scenario);
        target.scenario.simulator.runFor(Duration.ofSeconds(3));

        assertDemotions(target.scenario, sendSwipes(target.scenario, "view 1"));
    }

    @Test
    void higherDurationKeepsAnEndedDemotionEnded() throws IOException {
        var source = new LifecycleFixture(directory, SPEC);
        String views = String.join(", ", Collections.nCopies(10, "view 1"));
        sendSwipes(source.scenario, "skip 0, skip 0, skip 0, skip 2, skip 2, skip 2, like 2, " + views);
        var target = new LifecycleFixture(directory, SPEC.withOverrides("model.skip_duration=8"));

        target.restoreSnapshot(source.takeSnapshot());

        assertDemotions(target.scenario, Token.EMPTY);
    }

    @Test
    void evictedUsersHaveEqualDemotionsWithAndWithoutARestore() throws IOException {
        var fixture = new LifecycleFixture(directory, SPEC.withOverrides("table.max_rows=400", "cluster.shards=1"));
        Scenario scenario = fixture.scenario;
        sendSwipes(scenario, "skip 0, skip 0, skip 0");
        for (long id = 1000; id < 3000; id += 50) {
            scenario.simulator.runFor(Duration.ofMillis(100));
            scenario.trainRange(id, id + 50);
        }
        waitUntilUsersAreAbsent(scenario);
        Path snapshot = fixture.takeSnapshot();
        SimulatedNode replica = scenario.cluster.getNode("replica-0");
        List<Integer> expected = readDemotions(scenario, replica, USERS[0], sendSwipes(scenario, "view 1"));

        fixture.restoreSnapshot(snapshot);

        assertThat(readDemotions(scenario, replica, USERS[0], sendSwipes(scenario, "view 1")))
                .isEqualTo(expected);
    }

    /** Waits for up to 10 s until no user of {@link #USERS} has a row. */
    private static void waitUntilUsersAreAbsent(Scenario scenario) {
        SimulatedCluster cluster = scenario.cluster;
        var request = RowsRequest.newBuilder()
                .setFeature("user")
                .addAllIds(Longs.asList(USERS))
                .build();
        for (int attempt = 0; ; attempt++) {
            RowsResponse response = cluster.awaitResult(
                    cluster.getClient().getRows(cluster.getNode("replica-0"), request), Scenario.TIMEOUT);
            if (!response.getPresentList().contains(true)) {
                return;
            }
            checkState(attempt < 500, "a user still has a row: %s", response);
            scenario.simulator.runFor(Duration.ofMillis(20));
        }
    }

    /** Sends each "ACTION CATEGORY [SKIP_FLAG]" of {@code swipes} after the acknowledgement of the previous one. The action "late-OBJECTIVE" is a late label. */
    static Token sendSwipes(Scenario scenario, String swipes) {
        Token token = Token.EMPTY;
        for (String swipe : swipes.split(", ", -1)) {
            String[] fields = swipe.split(" ", -1);
            SendEventsRequest.Builder batch = scenario.requests
                    .createBatch(USERS)
                    .clearActionNames()
                    .clearActions()
                    .clearLabels()
                    .clearWeights()
                    .clearSkips()
                    .clearLate();
            if (fields[0].startsWith(LATE_PREFIX)) {
                batch.setLate(repeatByte(1))
                        .addLabels(LabelColumn.newBuilder()
                                .setObjective(fields[0].substring(LATE_PREFIX.length()))
                                .setValues(repeatByte(1)));
            } else {
                batch.addActionNames(fields[0]).setActions(repeatByte(0));
            }
            if (fields.length > 2) {
                batch.setSkips(repeatByte(Boolean.parseBoolean(fields[2]) ? 1 : 0));
            }
            String[] ids = fields[1].split("/", -1);
            for (int event = 0; event < USERS.length; event++) {
                batch.getColumnsBuilder(CATEGORY_FEATURE).setIds(event, Long.parseLong(ids[0]));
                if (ids.length > 1) {
                    batch.getColumnsBuilder(CLIP_FEATURE).setIds(event, Long.parseLong(ids[1]));
                }
            }
            token = token.merge(
                    scenario.cluster.awaitResult(scenario.traffic.sendBatch(batch.build()), Scenario.TIMEOUT));
        }
        return token;
    }

    private static ByteString repeatByte(int value) {
        var bytes = new byte[USERS.length];
        Arrays.fill(bytes, (byte) value);
        return ByteString.copyFrom(bytes);
    }

    /** Asserts that on every replica exactly {@code expected}, from the lowest score on, have scores below their predictions. */
    static void assertDemotions(Scenario scenario, Token token, int... expected) {
        SimulatedCluster cluster = scenario.cluster;
        cluster.runUntil("the swipes are trained", () -> cluster.getHistory().isTrained(token), Scenario.TIMEOUT);
        for (SimulatedNode replica : cluster.listNodes(Role.REPLICA)) {
            for (long user : USERS) {
                assertThat(readDemotions(scenario, replica, user, token))
                        .as("user %d on %s", user, replica.getName())
                        .containsExactlyElementsOf(
                                Arrays.stream(expected).boxed().toList());
            }
        }
    }

    /** Returns the categories whose scores differ from their predictions, from the lowest score on. */
    private static List<Integer> readDemotions(Scenario scenario, SimulatedNode replica, long user, Token token) {
        var request = ScoreRequest.newBuilder()
                .setIncludePredictions(true)
                .setMinToken(token.isEmpty() ? "" : token.encode())
                .setMaxWaitMs(5000)
                .addColumns(Column.newBuilder().setFeature("user").addIds(user));
        Stream.of("clip", "author", "category")
                .forEach(feature -> request.addColumns(
                        Column.newBuilder().setFeature(feature).addAllIds(CATEGORIES)));
        ScoreResponse response = scenario.cluster.awaitResult(
                scenario.cluster.getClient().scoreCandidates(replica, request.build()), Scenario.TIMEOUT);
        return IntStream.range(0, CATEGORIES.size())
                .filter(index -> response.getScores(index) != response.getPredictions(index))
                .boxed()
                .sorted(Comparator.comparingDouble(response::getScores))
                .toList();
    }
}
