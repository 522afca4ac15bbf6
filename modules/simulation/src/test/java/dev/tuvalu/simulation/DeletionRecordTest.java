package dev.tuvalu.simulation;

import static dev.tuvalu.simulation.LifecycleFixture.DEFAULT_OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.simulation.history.RowKey;
import dev.tuvalu.snapshot.ModelRestorer;
import dev.tuvalu.snapshot.SnapshotFiles;
import dev.tuvalu.snapshot.store.DirectoryStore;
import dev.tuvalu.testkit.SimulatedProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore brings back no row that was deleted after its snapshot. */
class DeletionRecordTest {
    @TempDir
    Path directory;

    @Test
    void restoreLeavesOutTheRowsDeletedAfterTheSnapshotAndKeepsThoseRecreatedBeforeIt() throws IOException {
        var fixture = new LifecycleFixture(directory, "checkpoint.interval=1s");
        fixture.deleteUsers(0, 3);
        fixture.scenario.trainRange(0, 6);
        Path snapshot = fixture.takeSnapshot();
        fixture.restartTrainersAndReplicas();
        fixture.deleteUsers(2, 5);
        fixture.deleteUsers(100, 110);
        fixture.restartTrainersAndReplicas();

        assertThat(fixture.restoreSnapshot(snapshot)).isEqualTo(new ModelRestorer.Result(21, 3, 0, false));

        assertThat(fixture.listUsers()).containsExactly(0L, 1L, 5L);
    }

    @Test
    void restoreLeavesOutTheRowsDeletedWhileItRuns() throws IOException {
        var fixture = new LifecycleFixture(directory);
        fixture.scenario.trainRange(0, 20);
        Path snapshot = fixture.takeSnapshot();

        ModelRestorer.Result result = fixture.restoreSnapshot(
                snapshot, fixture.createModel(1, () -> fixture.deleteUsers(1, 20)), DEFAULT_OPTIONS);

        assertThat(result.deletedCount()).isEqualTo(19);
        assertThat(fixture.listUsers()).containsExactly(0L);
    }

    @Test
    void replayOfOlderEventsBringsBackNoDeletedUser() throws IOException {
        var fixture = new LifecycleFixture(directory);
        fixture.scenario.trainRange(1, 3);
        fixture.deleteUsers(1, 2);
        Path file = Files.writeString(directory.resolve("events.csv"), """
                timestamp,user,clip,author,category,action
                1970-01-01T00:00:00.001Z,1,1,1,1,like
                1970-01-01T00:00:00.001Z,2,1,1,1,like
                """);

        fixture.replayFile(file);

        assertThat(fixture.listUsers()).containsExactly(2L);
    }

    /** The clocks of the successive owners differ by up to an hour. */
    @Test
    void repeatedDeletionFollowsTheSnapshotWhateverTheOwnersClocks() throws IOException {
        var fixture = new LifecycleFixture(directory, "cluster.shards=1");
        SimulatedCluster cluster = fixture.scenario.cluster;
        for (int round = 0; round < 4; round++) {
            fixture.scenario.trainRange(0, 1);
            Path snapshot = fixture.takeSnapshot();
            SimulatedProcess owner =
                    cluster.getNode(cluster.getView().getShard(0).getOwner()).getProcess();
            owner.crash();
            fixture.deleteUsers(0, 1);
            fixture.scenario.simulator.runFor(Duration.ofSeconds(5));
            owner.restart();
            fixture.scenario.awaitStableCluster();

            assertThat(fixture.restoreSnapshot(snapshot).deletedCount()).isEqualTo(1);
        }
    }

    @Test
    void clusterOfAnotherLayoutAppliesAndKeepsACarriedRecord() throws IOException {
        var source = new LifecycleFixture(directory);
        source.deleteUsers(0, 2);
        source.scenario.trainRange(0, 20);
        Path snapshot = source.takeSnapshot();
        source.deleteUsers(3, 20);
        Path deletions = source.takeSnapshot(source.createModel(), true);
        var target = new LifecycleFixture(
                directory, "cluster.shards=3", "model.features=[clip,author,user,category]", "checkpoint.interval=1s");
        var options = new ModelRestorer.Options(
                false, false, false, List.of(new SnapshotFiles(new DirectoryStore(deletions)).readLifecycle()));

        assertThat(target.restoreSnapshot(snapshot, target.createModel(), options)
                        .deletedCount())
                .isEqualTo(17);
        assertThat(target.listUsers()).containsExactly(0L, 1L, 2L);

        target.deleteUsers(1, 2);
        target.restartTrainersAndReplicas();
        target.restoreSnapshot(snapshot);
        assertThat(target.listUsers()).containsExactly(0L, 2L);
        assertThatThrownBy(() -> target.restoreSnapshot(deletions)).hasMessageContaining("holds no model");
    }

    @Test
    void refusesASnapshotThatIsOlderThanTheTruncatedRecord() throws IOException {
        var fixture = new LifecycleFixture(directory, "cluster.shards=1");
        fixture.scenario.sendBatch(0, 99_999);
        Path older = fixture.takeSnapshot();
        fixture.deleteUsers(0, 50_000);
        Path newer = fixture.takeSnapshot();
        fixture.deleteUsers(50_000, 100_000);
        assertThat(fixture.createModel().readLifecycle().collectDeletions().getSize())
                .isEqualTo(50_000);

        assertThatThrownBy(() -> fixture.restoreSnapshot(older)).hasMessageContaining("--allow-unrecorded-deletions");
        assertThat(fixture.restoreSnapshot(newer).deletedCount()).isEqualTo(1);
        assertThat(fixture.listUsers()).isEmpty();

        fixture.restoreSnapshot(older, fixture.createModel(), new ModelRestorer.Options(false, true, false, List.of()));
        assertThat(fixture.listUsers()).containsExactly(0L);
    }

    @Test
    void newClusterRestoresASnapshotThatFollowsATruncationInOneShard() throws IOException {
        var source = new LifecycleFixture(directory, "cluster.shards=2");
        Schema schema = source.scenario.cluster.getHistory().getSchema();
        List<Long> ids = LongStream.range(0, 160_000)
                .filter(id -> new RowKey(schema.findTable("user"), id).selectShard(schema) == 0)
                .boxed()
                .toList();
        for (List<Long> part : Lists.partition(ids, 50_000)) {
            source.scenario.cluster.awaitResult(source.scenario.traffic.deleteRows("user", part), Scenario.TIMEOUT);
        }
        source.scenario.trainRange(0, 3);
        var target = new LifecycleFixture(directory, "cluster.shards=2");

        target.restoreSnapshot(source.takeSnapshot());

        assertThat(target.listUsers()).containsExactly(0L, 1L, 2L);
    }
}
