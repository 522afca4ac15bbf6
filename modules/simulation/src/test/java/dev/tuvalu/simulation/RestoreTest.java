package dev.tuvalu.simulation;

import static dev.tuvalu.simulation.LifecycleFixture.DEFAULT_OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.simulation.history.RowKey;
import dev.tuvalu.simulation.history.RowValue;
import dev.tuvalu.snapshot.ClusterModel;
import dev.tuvalu.snapshot.ModelRestorer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore is complete, or visibly incomplete. */
class RestoreTest {
    private static final ModelRestorer.Options EVICTING_OPTIONS =
            new ModelRestorer.Options(true, false, false, List.of());

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"table.max_rows=2000", "table.max_memory=700000"})
    void fullClusterRestoresEveryRowOfItsOwnSnapshot(String limit) throws IOException {
        var fixture = new LifecycleFixture(directory, limit);
        trainInBatches(fixture, 0, 5000);
        fixture.scenario.simulator.runFor(Duration.ofSeconds(5));
        Path snapshot = fixture.takeSnapshot();
        Map<RowKey, RowValue> expected = fixture.readRows();
        assertThat(expected).hasSizeLessThan(20_000);
        trainInBatches(fixture, 5000, 10_000);

        assertThat(fixture.restoreSnapshot(snapshot)).isEqualTo(new ModelRestorer.Result(expected.size(), 0, 0, false));

        assertThat(fixture.readRows()).isEqualTo(expected);
    }

    @Test
    void qualityMetricsForgetTheReplacedModel() throws IOException {
        var fixture = new LifecycleFixture(directory);
        Path snapshot = fixture.takeSnapshot();
        trainInBatches(fixture, 0, 1000);
        assertThat(listLogLosses(fixture)).isNotEmpty();

        fixture.restoreSnapshot(snapshot);

        assertThat(listLogLosses(fixture)).isEmpty();
        trainInBatches(fixture, 0, 1000);
        assertThat(listLogLosses(fixture)).isNotEmpty();
    }

    private static List<Double> listLogLosses(LifecycleFixture fixture) {
        return fixture.scenario.cluster.listNodes(Role.TRAINER).stream()
                .map(node -> node.getProcess()
                        .getContext()
                        .metrics()
                        .get("tuvalu.model.log.loss")
                        .gauge()
                        .value())
                .filter(value -> !value.isNaN())
                .toList();
    }

    @Test
    void clusterRestoresItsOwnSnapshotAfterItsCapacityHasFallenBelowItsRowCount() throws IOException {
        var fixture = new LifecycleFixture(directory, "table.max_memory=2000000");
        trainInBatches(fixture, 0, 2000);
        Path snapshot = fixture.takeSnapshot();
        Map<RowKey, RowValue> expected = fixture.readRows();
        // An undersized replica counts only if every replica is undersized, and then also while it is down.
        List<SimulatedNode> replicas = fixture.scenario.cluster.listNodes(Role.REPLICA);
        replicas.forEach(replica -> replica.restartWithOverrides("table.max_memory=100000"));
        fixture.scenario.simulator.runFor(Duration.ofSeconds(5));
        replicas.getLast().getProcess().crash();
        replicas.subList(0, replicas.size() - 1)
                .forEach(replica -> replica.restartWithOverrides("table.max_memory=2000000"));
        fixture.scenario.simulator.runFor(Duration.ofSeconds(5));
        assertThat(4 * fixture.scenario.cluster.getView().getPlacement().getShardRowCapacity())
                .isLessThan(expected.size());
        trainInBatches(fixture, 2000, 4000);

        fixture.restoreSnapshot(snapshot);

        assertThat(fixture.readRows()).isEqualTo(expected);
    }

    @Test
    void rewritesTheRowsThatTrainingEvictedBeforeTheLastRangeWasReplaced() throws IOException {
        var fixture = new LifecycleFixture(directory, "table.max_rows=2000", "cluster.shards=1");
        fixture.scenario.trainRange(0, 100);
        fixture.scenario.simulator.runFor(Duration.ofSeconds(20));
        Path snapshot = fixture.takeSnapshot();
        Map<RowKey, RowValue> expected = fixture.readRows();
        trainInBatches(fixture, 1000, 1500);

        fixture.restoreSnapshot(
                snapshot, fixture.createModel(2, () -> fixture.scenario.trainRange(2000, 2150)), DEFAULT_OPTIONS);

        assertThat(fixture.readRows()).containsAllEntriesOf(expected);
    }

    @Test
    void snapshotOfAFullClusterThatEvictsBetweenItsPartsFitsExactly() throws IOException {
        var fixture = new LifecycleFixture(directory, "table.max_rows=400", "cluster.shards=1");
        SimulatedModel model = fixture.createModel();
        var nextId = new AtomicLong();
        model.beforeRead = _ -> fixture.scenario.trainRange(nextId.get(), nextId.addAndGet(100));
        Path snapshot = fixture.takeSnapshot(model, false);

        ModelRestorer.Result result = fixture.restoreSnapshot(snapshot);

        assertThat(result.excessCount()).isZero();
        assertThat(result.restoredCount()).isEqualTo(400);
        assertThat(fixture.readRows()).hasSize(400);
    }

    /** The parts of a snapshot of format version 2 were read during evictions. This one claims a lower limit instead. */
    @Test
    void fullClusterAcceptsAnOldSnapshotWhosePartsTogetherExceedTheCapacity() throws IOException {
        var source = new LifecycleFixture(directory, "cluster.shards=1");
        source.scenario.trainRange(0, 110);
        ClusterModel model = source.createModel();
        Path snapshot = source.takeSnapshot(
                Reflection.newProxy(ClusterModel.class, (_, method, arguments) -> {
                    Object result = method.invoke(model, arguments);
                    return result instanceof SnapshotPart part && part.hasLifecycle()
                            ? part.toBuilder()
                                    .setLifecycle(
                                            part.getLifecycle().toBuilder().setRowLimit(400))
                                    .build()
                            : result;
                }),
                false);
        var fixture = new LifecycleFixture(directory, "table.max_rows=400", "cluster.shards=1");

        ModelRestorer.Result result = fixture.restoreSnapshot(snapshot);

        assertThat(result.excessCount()).isPositive();
        assertThat(result.restoredCount()).isEqualTo(400);
        assertThat(fixture.readRows()).hasSize(400);
    }

    @Test
    void refusesASnapshotThatExceedsOneShardUnlessEvictionIsAllowed() throws IOException {
        var source = new LifecycleFixture(directory, "table.max_rows=2000");
        trainInBatches(source, 0, 1000);
        Path snapshot = source.takeSnapshot();
        var target = new LifecycleFixture(directory, "table.max_rows=2000", "cluster.shards=8");

        assertThatThrownBy(() -> target.restoreSnapshot(snapshot))
                .hasMessageContainingAll("rows for shard", "holds 250");
        assertThat(LifecycleFixture.openSnapshot(target.takeSnapshot()).getRowCount())
                .isZero();

        ModelRestorer.Result result = target.restoreSnapshot(snapshot, target.createModel(), EVICTING_OPTIONS);
        assertThat(result.excessCount()).isPositive();
        assertThat(target.readRows()).hasSize((int) result.restoredCount());
    }

    /** The restore takes much longer than the training that orders the snapshot's rows. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "table.max_rows=3000",
                "table.max_memory=200000",
                "table.max_memory=200000, table.max_disk=500KiB"
            })
    void oversizedRestoreKeepsTheMostRecentRowsOfEveryShard(String limits) throws IOException {
        var source = new LifecycleFixture(directory, "cluster.shards=2");
        for (long id = 0; id < 6000; id += 250) {
            source.scenario.trainRange(id, id + 250);
            source.scenario.simulator.runFor(Duration.ofSeconds(1));
        }
        Path snapshot = source.takeSnapshot();
        var target = new LifecycleFixture(directory, "cluster.shards=2", limits);
        long capacity = target.scenario
                .cluster
                .getNode("trainer-0")
                .getAdmin()
                .getStatus()
                .getRowCapacity();
        SimulatedModel model = target.createModel();
        model.beforeOperation = _ -> target.scenario.simulator.runFor(Duration.ofSeconds(10));

        ModelRestorer.Result result = target.restoreSnapshot(snapshot, model, EVICTING_OPTIONS);

        assertThat(result).isEqualTo(new ModelRestorer.Result(capacity, 0, 24_000 - capacity, true));
        // Each ID has four rows, and the IDs of one batch are equally idle.
        long cutoffId = 6000 - capacity / 4;
        assertThat(target.readRows().keySet())
                .hasSize((int) capacity)
                .allMatch(key -> key.id() >= cutoffId / 250 * 250 - 250)
                .filteredOn(key -> key.id() >= cutoffId / 250 * 250 + 500)
                .hasSize((int) (4 * (6000 - cutoffId / 250 * 250 - 500)));
        target.scenario.verifyConvergence();
    }

    @Test
    void interruptedRestoreIsReportedAcrossRestartsUntilAnotherFinishes() throws IOException {
        var fixture = new LifecycleFixture(directory, "checkpoint.interval=1s");
        fixture.scenario.trainRange(0, 100);
        Path snapshot = fixture.takeSnapshot();
        SimulatedModel interrupted = fixture.createModel(1, () -> {
            assertThat(fixture.createModel().reportsIncompleteRestore())
                    .as("before the first change")
                    .isTrue();
            throw new TuvaluException(ErrorCode.UNAVAILABLE, "Interrupted");
        });
        assertThatThrownBy(() -> fixture.restoreSnapshot(snapshot, interrupted, DEFAULT_OPTIONS))
                .hasMessageContaining("The restore is incomplete");

        fixture.restartTrainersAndReplicas();

        assertThat(fixture.createModel().reportsIncompleteRestore()).isTrue();
        assertThatThrownBy(fixture::takeSnapshot).hasMessageContaining("restore_incomplete");
        fixture.restoreSnapshot(snapshot);
        assertThat(fixture.createModel().reportsIncompleteRestore()).isFalse();
        assertThat(LifecycleFixture.openSnapshot(fixture.takeSnapshot()).getRowCount())
                .isEqualTo(400);
    }

    /** Operation 17 has the dense network, and 18 is the finish. */
    @ParameterizedTest
    @ValueSource(ints = {1, 8, 17, 18})
    void laterRestoreSupersedesAnUnfinishedOne(int operationIndex) throws IOException {
        var fixture = new LifecycleFixture(directory);
        fixture.scenario.trainRange(0, 100);
        Path first = fixture.takeSnapshot();
        fixture.scenario.trainRange(50, 200);
        Path second = fixture.takeSnapshot();
        Map<RowKey, RowValue> expected = fixture.readRows();
        SimulatedModel model = fixture.createModel(operationIndex, () -> fixture.restoreSnapshot(second));

        assertThatThrownBy(() -> fixture.restoreSnapshot(first, model, DEFAULT_OPTIONS))
                .hasMessageContaining("superseded");

        assertThat(fixture.readRows()).isEqualTo(expected);
        assertThat(fixture.scenario.cluster.getHistory().getDenseEventCount()).isEqualTo(250);
    }

    @Test
    void shardsAgreeOnTheLastOfSimultaneousRestores() {
        var fixture = new LifecycleFixture(directory, "cluster.partitions=3");
        fixture.scenario.network.setDelayRange(Duration.ofMillis(1), Duration.ofMillis(10));
        var traffic = new LifecycleTraffic(fixture.scenario.cluster, fixture.scenario.traffic);
        List<RowOperation> beginnings = LongStream.rangeClosed(1, 4)
                .mapToObj(id -> RowOperation.newBuilder()
                        .setRestoreId(id)
                        .setRestorePhase(RowOperation.RestorePhase.RESTORE_PHASE_BEGIN)
                        .build())
                .toList();
        for (int round = 0; round < 10; round++) {
            fixture.scenario.cluster.awaitResult(traffic.sendOperations(beginnings), Scenario.TIMEOUT);

            assertThat(fixture.createModel().readLifecycle().shards().stream()
                            .map(shard -> shard.getOperationState().getRestoreId())
                            .distinct())
                    .hasSize(1);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, operations that it acknowledged", "3, of 400 rows"})
    void failsAndStaysIncompleteIfAnAcknowledgedOperationIsLost(int lostSegment, String expectedText)
            throws IOException {
        var fixture = new LifecycleFixture(directory);
        fixture.scenario.trainRange(0, 100);
        Path snapshot = fixture.takeSnapshot();
        SimulatedModel model = fixture.createModel();
        model.isLost = operation -> operation.getReplacedRange().getFirstSegment() == lostSegment;

        assertThatThrownBy(() -> fixture.restoreSnapshot(snapshot, model, DEFAULT_OPTIONS))
                .hasMessageContaining(expectedText);

        assertThat(model.reportsIncompleteRestore()).isTrue();
    }

    /** After a repair, a shard can replay a restore's beginning and finish from the event log, but not the operations between them. */
    @Test
    void shardThatLacksTheOperationsOfARestoreStaysIncompleteAfterItsFinish() throws IOException {
        var fixture = new LifecycleFixture(directory);
        Path empty = fixture.takeSnapshot();
        fixture.scenario.trainRange(0, 100);
        SimulatedModel model = fixture.createModel();
        model.isLost = operation ->
                operation.hasReplacedRange() && operation.getReplacedRange().getMinHash() == 0;

        assertThatThrownBy(() -> fixture.restoreSnapshot(empty, model, DEFAULT_OPTIONS))
                .hasMessageContaining("restore_incomplete");

        assertThat(model.reportsIncompleteRestore()).isTrue();
        fixture.restoreSnapshot(empty);
        assertThat(model.reportsIncompleteRestore()).isFalse();
        assertThat(fixture.readRows()).isEmpty();
    }

    @Test
    void snapshotFailsIfAWholeRestoreRunsBetweenItsParts() throws IOException {
        var fixture = new LifecycleFixture(directory, "cluster.shards=1");
        Path empty = fixture.takeSnapshot();
        fixture.scenario.trainRange(0, 100);
        SimulatedModel model = fixture.createModel();
        model.beforeRead = request -> {
            if (request.getFirstSegment() > 0) {
                LifecycleFixture.runUnchecked(() -> fixture.restoreSnapshot(empty));
            }
        };

        assertThatThrownBy(() -> fixture.takeSnapshot(model, false)).hasMessageContaining("A restore began");
    }

    @Test
    void restoresADenseNetworkThatExceedsOneMessage() throws IOException {
        List<String> features =
                IntStream.range(0, 29).mapToObj(index -> "feature" + index).toList();
        var fixture = new LifecycleFixture(
                directory,
                new ClusterSpec(1, 1, 1, ClusterSpec.DEFAULT.overrides())
                        .withOverrides(
                                "cluster.shards=1",
                                "model.dimension=256",
                                "model.hidden_units=1024",
                                "model.features=[user,clip,author,category,%s]".formatted(String.join(",", features))));
        Path snapshot = fixture.takeSnapshot();

        assertThatCode(() -> fixture.restoreSnapshot(snapshot)).doesNotThrowAnyException();
    }

    private static void trainInBatches(LifecycleFixture fixture, long firstId, long endId) {
        for (long id = firstId; id < endId; id += 250) {
            fixture.scenario.trainRange(id, id + 250);
        }
    }
}
