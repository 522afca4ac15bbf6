package dev.tuvalu.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.Limits;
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
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
        model.afterSourceUpdate = () -> sendRecords(10, 20);

        fixture.restoreSnapshot(snapshot, model, REWIND);

        assertThat(fixture.scenario.cluster.getHistory().getDenseEventCount()).isEqualTo(20);
        assertThat(fixture.readRows().values()).hasSize(80).allMatch(row -> row.eventCount() == 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsThatArriveDuringASnapshotAreTrainedOnceAfterItsRestore(boolean restartsIngest) throws IOException {
        SimulatedModel model = createModelThatRunsBeforeRows(() -> {
            sendRecords(20, 30);
            fixture.readRows();
        });
        model.afterCut = () -> {
            model.afterCut = () -> {};
            sendRecords(30, 40);
            if (restartsIngest) {
                restartIngest();
            }
        };
        snapshot = fixture.takeSnapshot(model, false);
        sendRecords(40, 50);

        fixture.restoreSnapshot(snapshot, fixture.createModel(), REWIND);
        long offset = model.listSources().getSources(0).getOffset();
        sendRecords(offset, 50);

        assertThat(offset).isEqualTo(restartsIngest ? 40 : 30);
        assertThat(fixture.readRows().values()).hasSize(200).allMatch(row -> row.eventCount() == 1);
        assertThat(fixture.scenario.cluster.getHistory().getDenseEventCount()).isEqualTo(50);
    }

    @Test
    void restoreKeepsARowThatARecordRecreatedBeforeTheSnapshotsCut() throws IOException {
        SimulatedModel model = fixture.createModel();
        model.beforeCut = () -> {
            fixture.deleteUsers(20, 21);
            sendRecords(20, 21);
            fixture.readRows();
        };
        snapshot = fixture.takeSnapshot(model, false);

        fixture.restoreSnapshot(snapshot, fixture.createModel(), REWIND);

        assertThat(fixture.listUsers()).contains(20L);
    }

    @Test
    void restoreFailsIfASourceAdvancesBetweenTheComparisonOfItsOffsetAndTheRewind() throws IOException {
        SimulatedModel model = fixture.createModel();
        model.expectsRefusedUpdate = true;
        model.beforeSourceUpdate = () -> sendRecords(20, 30);

        assertThatThrownBy(() -> fixture.restoreSnapshot(snapshot, model, REWIND))
                .hasMessageContainingAll("moved from offset 20 to 30", "run the command again");

        assertThat(model.listSources().getSources(0).getOffset()).isEqualTo(30);
        fixture.restoreSnapshot(snapshot, fixture.createModel(), REWIND);
        sendRecords(10, 30);
        assertThat(fixture.readRows().values()).hasSize(120).allMatch(row -> row.eventCount() == 1);
    }

    @Test
    void sourcesAdvanceWhileASnapshotReadsItsRows() throws IOException {
        var failure = new AtomicReference<Throwable>();

        fixture.takeSnapshot(
                createModelThatRunsBeforeRows(() -> failure.set(catchThrowable(() -> sendRecords(20, 30)))), false);

        assertThat(failure.get()).isNull();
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresAPartitionThatIsFullOfLargeStates(boolean hasNewCluster) throws IOException {
        fixture = new LifecycleFixture(directory, "cluster.partitions = 1");
        addSources("small-", 20, 1);
        addSources("large-", 8, Limits.MAX_SOURCE_STATE_BYTES);
        List<Source> expected = fixture.createModel().listSources().getSourcesList();
        snapshot = fixture.takeSnapshot();
        if (hasNewCluster) {
            fixture = new LifecycleFixture(directory, "cluster.partitions = 1");
        }

        fixture.restoreSnapshot(snapshot, fixture.createModel(), REWIND);

        assertThat(fixture.createModel().listSources().getSourcesList()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"2100, 0, 4096 sources", "5, 1048576, 8388608 bytes"})
    void restoreChangesNothingIfAPartitionCannotStoreItsSources(int sourceCount, int stateBytes, String limit)
            throws IOException {
        addSources("earlier-", sourceCount, stateBytes);
        snapshot = fixture.takeSnapshot();
        fixture = new LifecycleFixture(directory, "cluster.partitions = 1");
        addSources("later-", sourceCount, stateBytes);

        assertThatThrownBy(() -> fixture.restoreSnapshot(snapshot))
                .hasMessageContainingAll(limit, "The model is unchanged");

        assertThat(fixture.readRows()).isEmpty();
        assertThat(fixture.createModel().reportsIncompleteRestore()).isFalse();
    }

    @Test
    void restoresSourcesBesideAPartitionFullOfReplays() throws IOException {
        addSources("replay/", Limits.MAX_PARTITION_SOURCES, 0);
        snapshot = fixture.takeSnapshot();
        fixture = new LifecycleFixture(directory, "cluster.partitions = 1");
        addSources("later-", 10, 0);

        fixture.restoreSnapshot(snapshot);

        assertThat(fixture.createModel().listSources().getSourcesList())
                .filteredOn(source -> source.getName().startsWith("replay/"))
                .hasSize(Limits.MAX_PARTITION_SOURCES);
    }

    private void addSources(String prefix, int sourceCount, int stateBytes) {
        List<Source> sources = IntStream.range(0, sourceCount)
                .mapToObj(index -> Source.newBuilder()
                        .setName(prefix + index)
                        .setOffset(1)
                        .setState(ByteString.copyFromUtf8("s".repeat(stateBytes)))
                        .build())
                .toList();
        for (List<Source> update : Lists.partition(sources, stateBytes > 0 ? 1 : Limits.MAX_UPDATED_SOURCES)) {
            var _ = fixture.createModel()
                    .updateSources(UpdateSourcesRequest.newBuilder()
                            .setBatchId(prefix)
                            .addAllSources(update)
                            .build());
        }
    }

    private SimulatedModel createModelThatRunsBeforeRows(Runnable action) {
        SimulatedModel model = fixture.createModel();
        model.beforeRead = request -> {
            if (request.getMinVersion() > 0) {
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
