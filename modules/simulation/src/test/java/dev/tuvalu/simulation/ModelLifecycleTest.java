package dev.tuvalu.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowOperation.RestorePhase;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.simulation.history.History;
import dev.tuvalu.simulation.history.RowValue;
import dev.tuvalu.snapshot.RestorePlan;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ModelLifecycleTest {
    private static final long RESTORE_ID = 1;

    private record StoredRow(RowValue value, int optimizerState) {}

    @Test
    void deletionTakesEffectBetweenEarlierAndLaterEventsThatAreAllUntrained() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("cluster.partitions=3"));
        scenario.crashNodes(Role.TRAINER);
        Token token = Token.EMPTY;
        for (long id = 0; id < 8; id += 2) {
            for (int batch = 0; batch < 9; batch++) {
                scenario.sendBatch(id, id + 1);
            }
            token = token.merge(scenario.cluster.awaitResult(
                    scenario.traffic.deleteRows("clip", List.of(id, id + 1)), Scenario.TIMEOUT));
            for (int batch = 0; batch < 7; batch++) {
                token = token.merge(scenario.sendBatch(id + 1));
            }
        }
        scenario.restartNodes(Role.TRAINER);
        scenario.verifyConvergence();

        for (long id = 0; id < 8; id += 2) {
            assertThat(scenario.readClip(scenario.cluster.getNode("replica-0"), id, token)
                            .getPresentList())
                    .containsExactly(false);
            assertThat(scenario.readClip(scenario.cluster.getNode("trainer-0"), id + 1, token)
                            .getEventCountsList())
                    .containsExactly(7L);
        }
    }

    @Test
    void retriedDeletionLeavesTheRowOfALaterEvent() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT);
        var request = DeleteRowsRequest.newBuilder()
                .setBatchId("request")
                .setFeature("clip")
                .addIds(5)
                .build();
        Token token = Token.EMPTY;
        for (SimulatedNode ingest : scenario.cluster.listNodes(Role.INGEST)) {
            scenario.trainRange(5, 6);
            token = scenario.cluster.awaitResult(
                    scenario.cluster.getClient().deleteRows(ingest, request), Scenario.TIMEOUT);
            scenario.crashNodes(Role.INGEST);
            scenario.restartNodes(Role.INGEST);
            scenario.awaitStableCluster();
        }

        assertThat(scenario.readClip(scenario.cluster.getNode("trainer-0"), 5, token)
                        .getEventCountsList())
                .containsExactly(1L);
    }

    @Test
    void floodOfDeletionsKeepsEventsFresh() {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT);
        for (long id = 1000; id < 1500; id++) {
            var _ = scenario.traffic.deleteRows("user", List.of(id));
        }

        assertThat(scenario.measureMaxVisibility(scenario.cluster.listNodes(Role.REPLICA), Duration.ofSeconds(2)))
                .isLessThan(Duration.ofMillis(250));
        scenario.verifyConvergence();
    }

    @ParameterizedTest
    @EnumSource(names = {"INGEST", "TRAINER", "REPLICA"})
    void repeatedRestoreUndoesLaterEventsAcrossAnOutage(Role role) {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT);
        scenario.trainRange(0, 100);
        scenario.trainRange(50, 100);
        List<RowOperation> snapshot = takeSnapshot(scenario);
        scenario.trainRange(80, 200);
        applyOperations(scenario, snapshot.subList(0, 7));
        scenario.trainRange(0, 300);

        applyRestorePhase(scenario, RestorePhase.RESTORE_PHASE_BEGIN);
        CompletableFuture<Token> restore = sendRestoreOperations(scenario, snapshot);
        scenario.simulator.runFor(Duration.ofMillis(12));
        scenario.crashNodes(role);
        scenario.restartNodes(role);
        scenario.verifyConvergence();

        assertThat(restore).isCompleted();
        List<RowOperation> restored = takeSnapshot(scenario);
        assertThat(listRows(scenario, restored)).hasSize(400).isEqualTo(listRows(scenario, snapshot));
        assertThat(restored.getLast()).isEqualTo(snapshot.getLast());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cluster.shards=7;table.segments=1",
                "cluster.shards=1;table.segments=64;cluster.partitions=3",
                "model.features=[user,clip,author,category,sound]",
                "model.features=[device,clip,user,category,sound,author];features.device.side=request"
            })
    void restoreIntoAnotherLayoutKeepsRowsAndScores(String overrides) {
        verifyRestore(ClusterSpec.DEFAULT, overrides, 400);
    }

    @Test
    void restoreKeepsSeveralObjectivesAndSharedRows() {
        verifyRestore(
                ClusterSpec.DEFAULT.withOverrides("model.objectives=[finish,like]", "features.author.table=user"),
                "model.features=[author,sound,user,clip,category]",
                300);
    }

    private static void verifyRestore(ClusterSpec sourceSpec, String overrides, int rowCount) {
        var source = Scenario.startIdle(sourceSpec);
        for (int batch = 0; batch < 20; batch++) {
            source.trainRange(batch, 100);
        }
        List<RowOperation> snapshot = takeSnapshot(source);
        var target = Scenario.startIdle(sourceSpec.withOverrides(overrides.split(";")));
        target.trainRange(50, 150);

        var plan = new RestorePlan(
                source.cluster.getHistory().getConfig(),
                target.cluster.getHistory().getConfig());
        for (UnaryOperator<RowOperation> pass : plan.listPasses()) {
            applyOperations(
                    target,
                    snapshot.subList(0, snapshot.size() - 1).stream().map(pass).toList());
        }
        applyOperations(
                target, List.of(plan.convertDenseModel(snapshot.getLast().getDenseModel())));

        assertThat(listRows(target, takeSnapshot(target))).hasSize(rowCount).isEqualTo(listRows(source, snapshot));
        for (long id = 60; id < 70; id++) {
            assertThat(scoreId(target, id)).isCloseTo(scoreId(source, id), Offset.offset(1e-5f));
        }
        target.trainRange(0, 10);
        target.verifyConvergence();
    }

    @Test
    void restoredRowsExpireAfterTheRestOfTheirTtl() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("features.clip.ttl=20s"));
        SimulatedNode replica = scenario.cluster.getNode("replica-0");
        scenario.trainRange(0, 1);
        scenario.simulator.runFor(Duration.ofSeconds(14));
        List<RowOperation> snapshot = takeSnapshot(scenario);
        scenario.simulator.runFor(Duration.ofSeconds(10));

        applyOperations(scenario, snapshot);

        scenario.simulator.runFor(Duration.ofSeconds(5));
        assertThat(scenario.readClip(replica, 0, Token.EMPTY).getPresentList()).containsExactly(true);
        scenario.simulator.runFor(Duration.ofSeconds(3));
        assertThat(scenario.readClip(replica, 0, Token.EMPTY).getPresentList()).containsExactly(false);
    }

    @Test
    void largeSegmentIsSnapshottedInPartsAndDeletedInSteps() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("cluster.shards=1", "table.segments=1"));
        scenario.trainRange(0, 10);
        List<RowOperation> smallSnapshot = takeSnapshot(scenario);
        scenario.trainRange(0, 18_000);
        List<RowOperation> largeSnapshot = takeSnapshot(scenario);
        assertThat(largeSnapshot).hasSizeGreaterThan(3);

        applyRestorePhase(scenario, RestorePhase.RESTORE_PHASE_BEGIN);
        var _ = sendRestoreOperations(scenario, smallSnapshot.subList(0, 1));
        SimulatedNode owner =
                scenario.cluster.getNode(scenario.cluster.getView().getShard(0).getOwner());
        // The steps of the operation are closer together than the checks of runUntil.
        for (int millis = 0; millis < Scenario.TIMEOUT.toMillis() && Scenario.countRows(owner) == 72_000; millis++) {
            scenario.simulator.runFor(Duration.ofMillis(1));
        }
        assertThat(Scenario.countRows(owner)).isStrictlyBetween(40L, 72_000L);
        owner.getProcess().crash();
        assertThat(listRows(scenario, takeSnapshot(scenario))).isEqualTo(listRows(scenario, smallSnapshot));

        applyOperations(scenario, largeSnapshot);
        assertThat(listRows(scenario, takeSnapshot(scenario)))
                .hasSize(72_000)
                .isEqualTo(listRows(scenario, largeSnapshot));
    }

    @Test
    void refusesOperationsThatAnOwnerCouldNotApply() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT);
        scenario.trainRange(0, 100);
        List<RowOperation> snapshot = takeSnapshot(scenario);
        RowOperation valid = snapshot.getFirst().toBuilder()
                .mergeFrom(snapshot.getLast())
                .setRestoreId(RESTORE_ID)
                .build();
        ByteString network = valid.getDenseModel().getNetwork();
        ByteString state = valid.getDenseModel().getOptimizerState();
        Map<String, Consumer<RowOperation.Builder>> defectsByMessage =
                ImmutableMap.<String, Consumer<RowOperation.Builder>>builder()
                        .put("is empty", RowOperation.Builder::clear)
                        .put(
                                "restore_id",
                                operation -> operation.clear().setRestorePhase(RestorePhase.RESTORE_PHASE_BEGIN))
                        .put(
                                "is 0; expected an ID with restore_phase",
                                operation ->
                                        operation.clearRestoreId().setRestorePhase(RestorePhase.RESTORE_PHASE_BEGIN))
                        .put(
                                "is 0; expected an ID with replaced_range",
                                operation -> operation.clearRestoreId().clearDenseModel())
                        .put(
                                "dense_model. Use the restore command",
                                operation -> operation.clearRestoreId().clearReplacedRange())
                        .put(
                                "restore_phase",
                                operation -> operation.setRestoreId(1).setRestorePhaseValue(3))
                        .put(
                                "timestamps: has the length",
                                operation -> operation
                                        .setRestoreId(1)
                                        .getCarriedDeletionsBuilder()
                                        .addDigests(1))
                        .put(
                                "latest_timestamp",
                                operation -> operation
                                        .setRestoreId(1)
                                        .getCarriedDeletionsBuilder()
                                        .setLatestTimestamp(-1))
                        .put(
                                "not ascending",
                                operation -> operation
                                        .setRestoreId(1)
                                        .getCarriedDeletionsBuilder()
                                        .addAllDigests(List.of(2L, 1L))
                                        .addAllTimestamps(List.of(0L, 0L)))
                        .put(
                                "segment_count",
                                operation -> operation.getReplacedRangeBuilder().setSegmentCount(3))
                        .put(
                                "end_segment",
                                operation -> operation.getReplacedRangeBuilder().setEndSegment(-1))
                        .put(
                                "first_segment",
                                operation -> operation.getReplacedRangeBuilder().setFirstSegment(-1))
                        .put(
                                "min_hash",
                                operation -> operation.getReplacedRangeBuilder().setMinHash(-1))
                        .put(
                                "features: has the length",
                                operation -> operation.getDeletedKeysBuilder().addIds(1))
                        .put(
                                "features: is 4",
                                operation -> operation
                                        .getDeletedKeysBuilder()
                                        .addIds(1)
                                        .setFeatures(ByteString.fromHex("04")))
                        .put(
                                "announced_keys",
                                operation -> operation.getAnnouncedKeysBuilder().addIds(1))
                        .put(
                                "weights",
                                operation -> operation.getWrittenRowsBuilder().clearWeights())
                        .put(
                                "optimizer_states",
                                operation -> operation.getWrittenRowsBuilder().clearOptimizerStates())
                        .put(
                                "event_counts",
                                operation -> operation.getWrittenRowsBuilder().setEventCounts(0, -1))
                        .put(
                                "idle_millis",
                                operation -> operation.getWrittenRowsBuilder().setIdleMillis(0, -1))
                        .put(
                                "the limit is",
                                operation -> operation
                                        .getWrittenRowsBuilder()
                                        .setWeights(ByteString.copyFrom(new byte[Limits.MAX_OPERATION_BYTES])))
                        .put(
                                "dense network has",
                                operation -> operation.getDenseModelBuilder().clearNetwork())
                        .put(
                                "dense network is NaN",
                                operation ->
                                        operation.getDenseModelBuilder().setNetwork(replaceLastFloatWithNan(network)))
                        .put(
                                "optimizer state has",
                                operation -> operation.getDenseModelBuilder().setOptimizerState(state.concat(state)))
                        .put(
                                "optimizer state is NaN",
                                operation -> operation
                                        .getDenseModelBuilder()
                                        .setOptimizerState(replaceLastFloatWithNan(state)))
                        .buildOrThrow();

        defectsByMessage.forEach((message, addDefect) -> {
            var request =
                    SendOperationRequest.newBuilder().setBatchId("invalid").setOperation(valid);
            addDefect.accept(request.getOperationBuilder());
            CompletableFuture<TokenResponse> response = scenario.cluster
                    .getNode("ingest-0")
                    .callService(services -> requireNonNull(services.ingest()).sendOperation(request.build()));
            assertThatThrownBy(() -> scenario.cluster.awaitResult(response, Scenario.TIMEOUT))
                    .isInstanceOf(TuvaluException.class)
                    .hasMessageContaining(message);
        });
        applyOperations(scenario, List.of(valid));
    }

    private static ByteString replaceLastFloatWithNan(ByteString bytes) {
        return bytes.substring(0, bytes.size() - Float.BYTES).concat(ByteString.fromHex("0000c07f"));
    }

    private static List<RowOperation> takeSnapshot(Scenario scenario) {
        return scenario.cluster.awaitResult(
                new LifecycleTraffic(scenario.cluster, scenario.traffic).takeSnapshot(), Scenario.TIMEOUT);
    }

    private static void applyOperations(Scenario scenario, List<RowOperation> operations) {
        applyRestorePhase(scenario, RestorePhase.RESTORE_PHASE_BEGIN);
        waitUntilApplied(scenario, sendRestoreOperations(scenario, operations));
        applyRestorePhase(scenario, RestorePhase.RESTORE_PHASE_FINISH);
    }

    private static void applyRestorePhase(Scenario scenario, RestorePhase phase) {
        waitUntilApplied(
                scenario,
                sendRestoreOperations(
                        scenario,
                        List.of(RowOperation.newBuilder().setRestorePhase(phase).build())));
    }

    private static CompletableFuture<Token> sendRestoreOperations(Scenario scenario, List<RowOperation> operations) {
        return new LifecycleTraffic(scenario.cluster, scenario.traffic)
                .sendOperations(operations.stream()
                        .map(operation ->
                                operation.toBuilder().setRestoreId(RESTORE_ID).build())
                        .toList());
    }

    private static void waitUntilApplied(Scenario scenario, CompletableFuture<Token> response) {
        Token token = scenario.cluster.awaitResult(response, Scenario.TIMEOUT);
        scenario.cluster.runUntil(
                "the operations are applied",
                () -> scenario.cluster.getHistory().isTrained(token),
                Scenario.TIMEOUT);
    }

    /** Returns the rows by feature name and ID. */
    private static Map<String, StoredRow> listRows(Scenario scenario, List<RowOperation> snapshot) {
        var rows = ImmutableMap.<String, StoredRow>builder();
        for (RowOperation operation : snapshot) {
            Iterator<Integer> states =
                    operation.getWrittenRows().getOptimizerStatesList().iterator();
            RowValue.decodeRows(operation.getWrittenRows())
                    .forEach((key, value) -> rows.put(
                            scenario.cluster
                                            .getHistory()
                                            .getSchema()
                                            .features()
                                            .get(key.feature())
                                            .name()
                                    + key.id(),
                            new StoredRow(value, states.next())));
        }
        return rows.buildOrThrow();
    }

    /** Scores one candidate, in which every feature has {@code id}. */
    private static float scoreId(Scenario scenario, long id) {
        History history = scenario.cluster.getHistory();
        var request = ScoreRequest.newBuilder()
                .setMinToken(scenario.cluster.encodeToken(history.getEvents().getAcknowledgedBefore(Long.MAX_VALUE)))
                .setMaxWaitMs(5000);
        history.getSchema()
                .features()
                .forEach(feature -> request.addColumns(
                        Column.newBuilder().setFeature(feature.name()).addIds(id)));
        return scenario.cluster
                .awaitResult(
                        scenario.cluster
                                .getClient()
                                .scoreCandidates(scenario.cluster.getNode("replica-0"), request.build()),
                        Scenario.TIMEOUT)
                .getScores(0);
    }
}
