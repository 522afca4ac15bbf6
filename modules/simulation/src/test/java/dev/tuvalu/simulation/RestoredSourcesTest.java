package dev.tuvalu.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.snapshot.ModelRestorer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores while a connector runs. Each record of its source is one event, whose IDs equal its offset. */
class RestoredSourcesTest {
    private static final ModelRestorer.Options REWIND = new ModelRestorer.Options(false, false, true, List.of());

    @TempDir
    Path directory;

    private LifecycleFixture fixture;
    private Path snapshot;

    @BeforeEach
    void takeSnapshotAtOffset10() throws IOException {
        fixture = new LifecycleFixture(directory);
        sendRecords(0, 10);
        snapshot = fixture.takeSnapshot();
        sendRecords(10, 20);
    }

    @Test
    void rewindRemovesASourceWhoseOffsetWasLostAtTheSnapshot() throws IOException {
        SimulatedModel model = fixture.createModel();
        String name = model.listSources().getSources(0).getName();
        String marker = SourceNames.formatLostOffsetsMarker(Instant.EPOCH);
        var loss = UpdateSourcesRequest.newBuilder().setBatchId("loss").addRemovedNames(name);
        loss.addSourcesBuilder().setName(marker);
        var _ = model.updateSources(loss.build());
        snapshot = fixture.takeSnapshot();
        var skip = UpdateSourcesRequest.newBuilder().setBatchId("skip").addRemovedNames(marker);
        skip.addSourcesBuilder().setName(name).setOffset(20);
        var _ = model.updateSources(skip.build());

        fixture.restoreSnapshot(snapshot, fixture.createModel(), REWIND);

        assertThat(model.listSources().getSourcesList())
                .extracting(Source::getName)
                .containsExactly(marker);
        assertThatThrownBy(() -> sendRecords(0, 10)).hasMessageContaining("tuvalu recover");
    }

    @Test
    void recordsThatAreReadImmediatelyAfterTheRewindTrainTheRestoredNetwork() throws IOException {
        SimulatedModel model = fixture.createModel();
        model.afterSourceHold = () -> sendRecords(10, 20);

        fixture.restoreSnapshot(snapshot, model, REWIND);

        assertThat(fixture.scenario.cluster.getHistory().getDenseEventCount()).isEqualTo(20);
        assertThat(fixture.readRows().values()).hasSize(80).allMatch(row -> row.eventCount() == 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsThatArriveDuringASnapshotAreTrainedOnceAfterItsRestore(boolean restartsIngest) throws IOException {
        snapshot = fixture.takeSnapshot(
                createModelThatRunsBeforeRows(() -> {
                    if (restartsIngest) {
                        restartIngest();
                    }
                    assertThatThrownBy(() -> sendRecords(20, 30)).hasMessageContaining("snapshot");
                }),
                false);
        sendRecords(20, 30);

        fixture.restoreSnapshot(snapshot, fixture.createModel(), REWIND);
        sendRecords(20, 30);

        assertThat(fixture.readRows().values()).hasSize(120).allMatch(row -> row.eventCount() == 1);
    }

    @Test
    void restoreKeepsARowThatARecordRecreatedBeforeTheSnapshotsHold() throws IOException {
        SimulatedModel model = fixture.createModel();
        model.beforeSourceHold = () -> {
            fixture.deleteUsers(20, 21);
            sendRecords(20, 21);
        };
        snapshot = fixture.takeSnapshot(model, false);

        fixture.restoreSnapshot(snapshot, fixture.createModel(), REWIND);

        assertThat(fixture.listUsers()).contains(20L);
    }

    @Test
    void noSourceAdvancesBetweenTheComparisonOfItsOffsetAndTheRewind() throws IOException {
        SimulatedModel model = fixture.createModel();
        model.beforeSourceUpdate =
                () -> assertThatThrownBy(() -> sendRecords(20, 30)).hasMessageContaining("snapshot");

        fixture.restoreSnapshot(snapshot, model, REWIND);
        sendRecords(10, 30);

        assertThat(fixture.readRows().values()).hasSize(120).allMatch(row -> row.eventCount() == 1);
    }

    @Test
    void restoreFailsIfASourceAdvancesAfterItsHoldHasExpired() throws IOException {
        SimulatedModel model = fixture.createModel();
        model.expectsRefusedUpdate = true;
        model.beforeSourceUpdate = () -> {
            fixture.scenario.simulator.runFor(SourceNames.HOLD_TIMEOUT.plusSeconds(2));
            sendRecords(20, 30);
        };

        assertThatThrownBy(() -> fixture.restoreSnapshot(snapshot, model, REWIND))
                .hasMessageContainingAll("moved from offset 20 to 30", "run the command again");

        assertThat(model.listSources().getSources(0).getOffset()).isEqualTo(30);
        fixture.restoreSnapshot(snapshot, fixture.createModel(), REWIND);
        sendRecords(10, 30);
        assertThat(fixture.readRows().values()).hasSize(120).allMatch(row -> row.eventCount() == 1);
    }

    @Test
    @ExpectedToFail(
            value = "A snapshot holds the sources, because it reads its rows at several versions",
            withExceptions = AssertionError.class)
    void sourcesAdvanceWhileASnapshotReadsItsRows() throws IOException {
        var failure = new AtomicReference<Throwable>();

        fixture.takeSnapshot(
                createModelThatRunsBeforeRows(() -> failure.set(catchThrowable(() -> sendRecords(20, 30)))), false);

        assertThat(failure.get()).isNull();
    }

    @Test
    void snapshotFailsIfASourceAdvancesAfterTheHoldHasExpired() {
        SimulatedModel model = createModelThatRunsBeforeRows(() -> {
            fixture.scenario.simulator.runFor(SourceNames.HOLD_TIMEOUT.plusSeconds(2));
            sendRecords(20, 30);
        });

        assertThatThrownBy(() -> fixture.takeSnapshot(model, false))
                .hasMessageContaining("the snapshot is inconsistent");
    }

    @Test
    void onlyARewindFailsIfASourceAheadOfTheSnapshotAdvances() throws IOException {
        fixture.restoreSnapshot(
                snapshot, fixture.createModel(16, () -> sendRecords(20, 30)), LifecycleFixture.DEFAULT_OPTIONS);
        SimulatedModel model = fixture.createModel(16, () -> sendRecords(30, 40));

        assertThatThrownBy(() -> fixture.restoreSnapshot(snapshot, model, REWIND))
                .hasMessageContaining("Stop its consumers");
        assertThat(model.reportsIncompleteRestore()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void supersededRestoreSetsNoOffset(boolean restartsIngest) throws IOException {
        Path laterSnapshot = fixture.takeSnapshot();
        SimulatedModel model = fixture.createModel();
        model.beforeSourceUpdate = () -> {
            LifecycleFixture.runUnchecked(() -> fixture.restoreSnapshot(laterSnapshot));
            if (restartsIngest) {
                restartIngest();
            }
        };

        assertThatThrownBy(() -> fixture.restoreSnapshot(snapshot, model, REWIND))
                .hasMessageContaining("superseded");

        assertThat(model.listSources().getSources(0).getOffset()).isEqualTo(20);
    }

    @Test
    void restoreSetsOffsetsAcrossAnIngestTakeover() throws IOException {
        SimulatedModel model = fixture.createModel();
        model.beforeSourceUpdate = () -> {
            model.beforeSourceUpdate = () -> {};
            restartIngest();
        };

        fixture.restoreSnapshot(snapshot, model, REWIND);

        assertThat(model.listSources().getSources(0).getOffset()).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(longs = {5, 15})
    void failsIfANewClusterTrainsRecordsOfTheSnapshotMeanwhile(long endOffset) {
        fixture = new LifecycleFixture(directory);
        SimulatedModel model = fixture.createModel(16, () -> sendRecords(0, endOffset));

        assertThatThrownBy(() -> fixture.restoreSnapshot(snapshot, model, LifecycleFixture.DEFAULT_OPTIONS))
                .hasMessageContaining("Stop its consumers");
    }

    private SimulatedModel createModelThatRunsBeforeRows(Runnable action) {
        SimulatedModel model = fixture.createModel();
        model.beforeRead = request -> {
            if (!request.getLifecycleOnly()) {
                model.beforeRead = _ -> {};
                action.run();
            }
        };
        return model;
    }

    private void restartIngest() {
        fixture.scenario.crashNodes(Role.INGEST);
        fixture.scenario.restartNodes(Role.INGEST);
        fixture.scenario.awaitStableCluster();
    }

    private void sendRecords(long startOffset, long endOffset) {
        SimulatedCluster cluster = fixture.scenario.cluster;
        var request = fixture.scenario
                .requests
                .createBatch(LongStream.range(startOffset, endOffset).toArray())
                .clearBatchId();
        request.getSourceBuilder().setName("source").setStartOffset(startOffset).setEndOffset(endOffset);
        assertThat(cluster.awaitResult(
                        cluster.getClient().sendSourceBatch(cluster.getNode("ingest-0"), request.build()),
                        Scenario.TIMEOUT))
                .contains(endOffset);
    }
}
