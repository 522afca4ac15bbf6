package dev.tuvalu.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Longs;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Cut;
import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.api.v1.SnapshotOrigin;
import dev.tuvalu.core.proto.EventRequest;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.simulation.history.History;
import dev.tuvalu.simulation.history.RowKey;
import dev.tuvalu.simulation.history.RowValue;
import dev.tuvalu.snapshot.Snapshot;
import dev.tuvalu.trainer.proto.AlignRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cuts and snapshots of a cluster that trains, deletes and fails meanwhile. The invariants check each cut and its sources. */
class CutTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"none", "trainer", "trainers", "ingest"})
    void snapshotEqualsEveryShardAtItsCut(String crashed) throws IOException {
        var fixture = new LifecycleFixture(directory);
        Scenario scenario = fixture.scenario;
        scenario.traffic.start();
        startDeletions(scenario);
        new SourceTraffic(scenario.cluster, scenario.traffic).start();
        SimulatedModel model = fixture.createModel();
        model.beforeRead = request -> {
            if (request.getShard() == 1 && request.getFirstSegment() > 0) {
                crashNodes(scenario, crashed);
            }
            scenario.simulator.runFor(Duration.ofMillis(150));
        };

        assertEqualsCut(fixture, model, fixture.takeSnapshot(model, false));
    }

    @Test
    void snapshotEqualsItsCutWhileRowsMoveBetweenMemoryAndDisk() throws IOException {
        var fixture = new LifecycleFixture(directory, ClusterSpec.DEFAULT.withDormantRows());
        Scenario scenario = fixture.scenario;
        scenario.traffic.start();
        scenario.traffic.startNewIds();
        startDeletions(scenario);
        scenario.cluster.runUntil("rows are dormant", () -> countDormantRows(scenario) > 0, Scenario.TIMEOUT);
        long dormantRowCount = countDormantRows(scenario);
        SimulatedModel model = fixture.createModel();
        model.beforeRead =
                request -> scenario.simulator.runFor(Duration.ofMillis(request.getMinVersion() > 0 ? 500 : 0));

        Path snapshot = fixture.takeSnapshot(model, false);

        assertThat(countDormantRows(scenario)).isGreaterThan(dormantRowCount);
        assertEqualsCut(fixture, model, snapshot);
    }

    @Test
    void snapshotReadsStepsThatHaveLeftTheWindowFromTheLog() throws IOException {
        var fixture = new LifecycleFixture(directory, "catch_up.window_size=1KiB", "checkpoint.interval=1h");
        fixture.scenario.traffic.start();
        SimulatedModel model = fixture.createModel();
        model.beforeCut = () -> fixture.scenario.simulator.runFor(Duration.ofSeconds(1));

        assertEqualsCut(fixture, model, fixture.takeSnapshot(model, false));
    }

    @Test
    void snapshotFailsIfTheClusterNoLongerRetainsItsSteps() {
        var fixture = new LifecycleFixture(directory, "catch_up.window_size=1KiB", "checkpoint.interval=1s");
        fixture.scenario.traffic.start();
        SimulatedModel model = fixture.createModel();
        model.beforeCut = () -> fixture.scenario.simulator.runFor(Duration.ofSeconds(30));

        assertThatThrownBy(() -> fixture.takeSnapshot(model, false))
                .hasMessageContaining("no longer retains the steps");
    }

    @Test
    void cutsKeepEventsFreshAmongDeletions() {
        var scenario = Scenario.startBusy(ClusterSpec.DEFAULT);
        startDeletions(scenario);
        List<CompletableFuture<Cut>> cuts = startCuts(scenario);

        assertThat(scenario.measureMaxVisibility(scenario.cluster.listNodes(Role.REPLICA), Duration.ofSeconds(3)))
                .isLessThan(Duration.ofMillis(150));
        assertThat(cuts).hasSizeGreaterThan(5);
        cuts.forEach(cut -> scenario.cluster.awaitResult(cut, Scenario.TIMEOUT));
    }

    @Test
    void cutLiesWhereTheShardsAreWhileOnePartitionHasABacklog() {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT);
        SimulatedCluster cluster = scenario.cluster;
        new SourceTraffic(cluster, scenario.traffic).start();
        startDeletions(scenario);
        String worker = cluster.getView().getPartition(0).getWorker();
        scenario.network.dropRequests(
                cluster.getNode(worker).getProcess(),
                request -> request instanceof EventRequest follow && follow.getPartition() == 0);
        scenario.simulator.runFor(Duration.ofSeconds(2));

        Cut cut = cluster.awaitResult(
                cluster.getClient().createCut(cluster.getNode("trainer-0"), ""), Duration.ofMillis(200));
        cluster.awaitResult(
                cluster.getClient().listSourcesAt(cluster.getNode("ingest-0"), cut.getToken()), Scenario.TIMEOUT);

        assertThat(Token.parse(cut.getToken(), "token").getOffset(0))
                .isLessThan(cluster.getHistory()
                                .getEvents()
                                .getAcknowledgedBefore(Long.MAX_VALUE)
                                .getOffset(0)
                        - 5);
    }

    @Test
    void snapshotHasTheGradientsThatTheDenseShardDefers() throws IOException {
        var fixture = new LifecycleFixture(directory, "trainer.dense_rate=1");
        fixture.scenario.traffic.start();
        SimulatedModel model = fixture.createModel();
        model.beforeCut = () -> fixture.scenario.simulator.runFor(Duration.ofMillis(1300));

        assertEqualsCut(fixture, model, fixture.takeSnapshot(model, false));
    }

    @Test
    void snapshotEqualsItsCutIfASegmentsDormantRowsTakeSeveralParts() throws IOException {
        var fixture = new LifecycleFixture(
                directory,
                "cluster.shards=1",
                "table.segments=1",
                "model.dimension=256",
                "model.hidden_units=32",
                "table.max_memory=600000",
                "table.max_disk=64MiB");
        for (long id = 0; id < 1400; id += 100) {
            fixture.scenario.trainRange(id, id + 100);
        }
        SimulatedModel model = fixture.createModel();
        var laterPageCount = new AtomicInteger();
        model.beforeRead = request -> {
            if (request.getMinHash() != 0) {
                long firstId = 100L * laterPageCount.getAndIncrement();
                fixture.scenario.trainRange(firstId, firstId + 100);
                fixture.deleteUsers(firstId + 500, firstId + 600);
            }
        };

        assertEqualsCut(fixture, model, fixture.takeSnapshot(model, false));
        assertThat(laterPageCount).hasPositiveValue();
    }

    @Test
    void cutWaitsForCommitsThatTakeLongerThanItsHold() {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT);
        // These delays apply in each direction.
        scenario.simulator
                .getLedgerStore()
                .getConditions()
                .setDelayRange(Duration.ofMillis(250), Duration.ofMillis(300));
        scenario.simulator.runFor(Duration.ofSeconds(3));
        List<CompletableFuture<Cut>> cuts = startCuts(scenario);

        scenario.simulator.runFor(Duration.ofSeconds(10));

        assertThat(cuts).hasSizeGreaterThan(3).noneMatch(CompletableFuture::isCompletedExceptionally);
    }

    @Test
    void cutSplitsNoEntryThatIsTrainedInParts() {
        // Each part waits for the commit of the previous one, so the shards are mostly inside an entry.
        var scenario = Scenario.startIdle(
                ClusterSpec.DEFAULT.withOverrides("trainer.step_size=3KiB", "trainer.resend_buffer_size=1"));
        scenario.traffic.repeatAction(Duration.ofMillis(100), () -> {
            var _ = scenario.traffic.sendBatch(scenario.requests.drawBatch(200).build());
        });
        List<CompletableFuture<Cut>> cuts = startCuts(scenario);

        scenario.simulator.runFor(Duration.ofSeconds(5));

        assertThat(cuts).filteredOn(cut -> cut.state() == Future.State.SUCCESS).hasSizeGreaterThan(10);
    }

    @Test
    void shardsContinueWithinASecondIfTheCoordinatorNeverEndsTheirHold() {
        var scenario = Scenario.startBusy(ClusterSpec.DEFAULT);
        scenario.network.dropRequests(
                scenario.cluster.getNode("trainer-0").getProcess(),
                request -> request instanceof AlignRequest align && align.getPhase() == AlignRequest.Phase.ALIGN);

        CompletableFuture<Cut> cut = scenario.cluster.getClient().createCut(scenario.cluster.getNode("trainer-0"), "");

        assertThat(scenario.measureMaxVisibility(scenario.cluster.listNodes(Role.REPLICA), Duration.ofSeconds(4)))
                .isBetween(Duration.ofMillis(200), Duration.ofMillis(600));
        // The alignment's timeout of 4 s begins after two rounds of calls.
        scenario.cluster.runUntil("the cut has ended", cut::isDone, Duration.ofMillis(100));
        assertThat(cut).isCompletedExceptionally();
    }

    @Test
    void restoredClusterRecordsTheOriginUntilTheNextRestoreBegins() throws IOException {
        var source = new LifecycleFixture(directory);
        source.scenario.trainRange(0, 10);
        SimulatedModel sourceModel = source.createModel();
        Path snapshot = source.takeSnapshot(sourceModel, false);
        var target = new LifecycleFixture(directory, "cluster.partitions=3");

        target.restoreSnapshot(snapshot);

        SnapshotOrigin origin = readOrigin(target);
        assertThat(origin.getClusterId())
                .isNotEmpty()
                .isEqualTo(sourceModel.getTopology().getClusterId());
        assertThat(source.scenario.cluster.encodeToken(Token.ofOffsets(Longs.toArray(origin.getEventOffsetsList()))))
                .isEqualTo(sourceModel.lastCut.getToken());
        target.restoreSnapshot(
                snapshot,
                target.createModel(
                        1, () -> assertThat(readOrigin(target)).isEqualTo(SnapshotOrigin.getDefaultInstance())),
                LifecycleFixture.DEFAULT_OPTIONS);
    }

    @Test
    void snapshotSucceedsWhileOneShardHasABacklog() {
        // Small, slow steps limit the sparse shard's rate, and the dense shard runs ahead of it.
        var fixture = new LifecycleFixture(directory, "cluster.shards=1", "trainer.step_size=3KiB");
        Scenario scenario = fixture.scenario;
        scenario.simulator
                .getLedgerStore()
                .getConditions()
                .setDelayRange(Duration.ofMillis(100), Duration.ofMillis(110));
        SimulatedModel model = fixture.createModel();
        model.beforeCut = () -> {
            scenario.traffic.repeatAction(Duration.ofMillis(200), () -> {
                long[] ids = scenario.simulator.getRandom().longs(40, 0, 1000).toArray();
                var _ = scenario.traffic.sendBatch(
                        scenario.requests.createBatch(ids).build());
            });
            scenario.simulator.runFor(Duration.ofSeconds(15));
        };

        assertThatCode(() -> fixture.takeSnapshot(model, false)).doesNotThrowAnyException();
    }

    private static SnapshotOrigin readOrigin(LifecycleFixture fixture) {
        return fixture.createModel()
                .readLifecycle()
                .shards()
                .getLast()
                .getOperationState()
                .getSnapshotOrigin();
    }

    /** The next cut begins up to 400 ms after the end of the previous one. */
    private static List<CompletableFuture<Cut>> startCuts(Scenario scenario) {
        var cuts = new ArrayList<CompletableFuture<Cut>>();
        scenario.traffic.repeatAction(Duration.ofMillis(200), () -> {
            if (cuts.isEmpty() || cuts.getLast().isDone()) {
                cuts.add(scenario.cluster.getClient().createCut(scenario.cluster.drawNode(Role.TRAINER), ""));
            }
        });
        return cuts;
    }

    private static void startDeletions(Scenario scenario) {
        scenario.traffic.repeatAction(Duration.ofMillis(150), () -> {
            RowsRequest.Builder rows = scenario.requests.drawRowsRequest();
            var _ = scenario.traffic.deleteRows(rows.getFeature(), rows.getIdsList());
        });
    }

    private static void crashNodes(Scenario scenario, String crashed) {
        switch (crashed) {
            case "trainer" ->
                scenario.cluster
                        .getNode(scenario.cluster.getView().getShard(0).getOwner())
                        .getProcess()
                        .crash();
            case "trainers", "ingest" -> {
                Role role = crashed.equals("ingest") ? Role.INGEST : Role.TRAINER;
                scenario.crashNodes(role);
                scenario.restartNodes(role);
            }
            default -> {}
        }
    }

    private static long countDormantRows(Scenario scenario) {
        return scenario.cluster.listNodes(Role.TRAINER).stream()
                .flatMap(node -> node.getAdmin().getStatus().getShardsList().stream())
                .mapToLong(ShardStatus::getDormantRowCount)
                .sum();
    }

    private static void assertEqualsCut(LifecycleFixture fixture, SimulatedModel model, Path path) throws IOException {
        History history = fixture.scenario.cluster.getHistory();
        int shardCount = history.getSchema().shardCount();
        var expected = new HashMap<RowKey, RowValue>();
        KeyRange allKeys = KeyRange.newBuilder()
                .setMaxHash(-1)
                .setSegmentCount(1)
                .setEndSegment(1)
                .build();
        IntStream.range(0, shardCount)
                .forEach(shard ->
                        expected.putAll(history.getShard(shard).getRows(allKeys, model.lastCut.getVersions(shard))));
        Snapshot snapshot = LifecycleFixture.openSnapshot(path);
        var rows = ImmutableMap.<RowKey, RowValue>builder();
        snapshot.readOperations(
                "Reading", 1, operation -> rows.putAll(RowValue.decodeRows(operation.getWrittenRows())), _ -> {});

        assertThat(rows.buildOrThrow()).isNotEmpty().isEqualTo(expected);
        assertThat(snapshot.getRowCount()).isEqualTo(expected.size());
        assertThat(snapshot.getDenseModel().getNetwork())
                .isEqualTo(history.getEncodedNetwork(model.lastCut.getVersions(shardCount)));
    }
}
