package dev.tuvalu.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.Release;
import dev.tuvalu.api.v1.RestoreFingerprintsRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.simulation.history.RowValue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Retries on a cluster that has restored the snapshot of another. */
class RestoredFingerprintsTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"4, 4", "4, 2", "2, 4", "4, 3"})
    void restoredClusterDoesNotTrainARetriedBatchOfItsSnapshot(int sourcePartitionCount, int targetPartitionCount)
            throws IOException {
        var source = new LifecycleFixture(directory, "cluster.partitions=" + sourcePartitionCount);
        List<SendEventsRequest> batches = saveBatches(source, 0, 20);
        LifecycleFixture target = createTarget("cluster.partitions=" + targetPartitionCount);
        target.restoreSnapshot(source.takeSnapshot());

        assertThat(sendBatches(target, batches)).allMatch(TokenResponse::getDuplicate);

        assertEachUserIsTrainedOnce(target, 20);
    }

    @ParameterizedTest
    @CsvSource({"1h, false", "1s, false", "1h, true"})
    void restoredFingerprintsSurviveTheLossOfIngestNodes(String checkpointInterval, boolean keepsStandby)
            throws IOException {
        var source = new LifecycleFixture(directory);
        List<SendEventsRequest> batches = saveBatches(source, 0, 20);
        LifecycleFixture target = createTarget("ingest.checkpoint_interval=" + checkpointInterval);
        target.restoreSnapshot(source.takeSnapshot());
        target.scenario.simulator.runFor(Duration.ofSeconds(3));

        if (keepsStandby) {
            target.scenario.cluster.getNode("ingest-1").getProcess().crash();
        } else {
            restartIngestNodes(target);
        }

        assertThat(sendBatches(target, batches)).allMatch(TokenResponse::getDuplicate);
    }

    @ParameterizedTest
    @CsvSource({"0", "3"})
    void restoredClusterTrainsARetriedBatchThatFollowsTheCut(int delaySeconds) throws IOException {
        var source = new LifecycleFixture(directory);
        var batches = new ArrayList<SendEventsRequest>();
        SimulatedModel model = source.createModel();
        model.beforeCut = () -> batches.addAll(saveBatches(source, 0, 10));
        model.afterCut = () -> {
            batches.addAll(saveBatches(source, 10, 20));
            source.scenario.simulator.runFor(Duration.ofSeconds(delaySeconds));
            batches.addAll(saveBatches(source, 20, 30));
        };
        LifecycleFixture target = createTarget();
        target.restoreSnapshot(source.takeSnapshot(model, false));

        sendBatches(target, batches);

        assertEachUserIsTrainedOnce(target, 30);
    }

    @Test
    void snapshotTakesAnotherCutIfTheLeadersRestartBeforeItHasTheirFingerprints() throws IOException {
        var source = new LifecycleFixture(directory);
        var batches = new ArrayList<>(saveBatches(source, 0, 10));
        SimulatedModel model = source.createModel();
        var hasRestarted = new AtomicBoolean();
        model.beforeFingerprintRead = request -> {
            if (request.getPartition() == 1 && !hasRestarted.getAndSet(true)) {
                batches.addAll(saveBatches(source, 10, 20));
                restartIngestNodes(source);
            }
        };
        LifecycleFixture target = createTarget();
        target.restoreSnapshot(source.takeSnapshot(model, false));

        assertThat(sendBatches(target, batches)).hasSize(20).allMatch(TokenResponse::getDuplicate);

        assertEachUserIsTrainedOnce(target, 20);
    }

    @Test
    void clusterRefusesBatchesIfTheFingerprintsDoNotFitUntilTheOperatorAcceptsThat() throws IOException {
        var source = new LifecycleFixture(directory, "cluster.partitions=1");
        List<SendEventsRequest> batches = saveBatches(source, 0, 1200);
        LifecycleFixture target = createTarget("cluster.partitions=1", "ingest.max_fingerprints=1200");
        target.restoreSnapshot(source.takeSnapshot());
        SendEventsRequest largeBatch = source.scenario
                .requests
                .createBatch(LongStream.range(1200, 1300).toArray())
                .build();

        assertThatThrownBy(() -> sendBatches(target, List.of(largeBatch)))
                .hasMessageContaining("fingerprints are lost");
        target.createModel()
                .updateSources(UpdateSourcesRequest.newBuilder()
                        .setBatchId("accept")
                        .addRemovedNames(SourceNames.LOST_FINGERPRINTS_MARKER)
                        .build());

        sendBatches(target, List.of(largeBatch));
        assertEachUserIsTrainedOnce(target, batches.size() + 100);
    }

    @Test
    void restoredFingerprintsKeepTheirAge() throws IOException {
        var source = new LifecycleFixture(directory, "ingest.retry_horizon=30s");
        List<SendEventsRequest> oldBatches = saveBatches(source, 0, 5);
        source.scenario.simulator.runFor(Duration.ofSeconds(20));
        List<SendEventsRequest> recentBatches = saveBatches(source, 5, 10);
        LifecycleFixture target = createTarget("ingest.retry_horizon=30s");
        target.restoreSnapshot(source.takeSnapshot());

        target.scenario.simulator.runFor(Duration.ofSeconds(8));
        assertThat(sendBatches(target, oldBatches)).allMatch(TokenResponse::getDuplicate);
        target.scenario.simulator.runFor(Duration.ofSeconds(10));

        assertThat(sendBatches(target, oldBatches)).noneMatch(TokenResponse::getDuplicate);
        assertThat(sendBatches(target, recentBatches)).allMatch(TokenResponse::getDuplicate);
    }

    @Test
    void pageThatIsOlderThanTheRetryHorizonIsNotSaved() {
        SimulatedModel model = createTarget().createModel();
        var request = RestoreFingerprintsRequest.newBuilder().setBatchId("restore");
        // The simulated wall clocks start at 0 to 1 hour.
        request.getPageBuilder().setUnixMillis(-Duration.ofHours(2).toMillis()).setMissingAgeSeconds(0);

        assertThat(model.restoreFingerprints(request.build()).getExpired()).isTrue();
        assertThat(model.listSources().getSourcesList()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "A leader of the previous release cannot list its fingerprints",
            withExceptions = AssertionError.class)
    void snapshotOfClusterVersion1RecognizesARetry() throws IOException {
        Release release =
                ClusterVersions.OWN_RELEASE.toBuilder().setMaxClusterVersion(1).build();
        var source = new LifecycleFixture(directory, Scenario.startWithRelease(ClusterSpec.DEFAULT, release));
        List<SendEventsRequest> batches = saveBatches(source, 0, 1);
        LifecycleFixture target = createTarget();
        target.restoreSnapshot(source.takeSnapshot());

        assertThat(sendBatches(target, batches)).allMatch(TokenResponse::getDuplicate);
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "2, 4"})
    void previousReleaseCanReadOnlyASnapshotOfItsClusterVersion(int clusterVersion, int formatVersion)
            throws IOException {
        Release release = ClusterVersions.OWN_RELEASE.toBuilder()
                .setMaxClusterVersion(clusterVersion)
                .build();
        var source = new LifecycleFixture(directory, Scenario.startWithRelease(ClusterSpec.DEFAULT, release));

        assertThat(source.takeSnapshot().resolve("manifest.json"))
                .content()
                .containsPattern("format_version\\D+" + formatVersion);
    }

    private LifecycleFixture createTarget(String... overrides) {
        return new LifecycleFixture(directory, 2, ClusterSpec.DEFAULT.withOverrides(overrides));
    }

    private static void restartIngestNodes(LifecycleFixture fixture) {
        fixture.scenario.crashNodes(Role.INGEST);
        fixture.scenario.restartNodes(Role.INGEST);
        fixture.scenario.awaitStableCluster();
    }

    /** Saves one batch per user. */
    private static List<SendEventsRequest> saveBatches(LifecycleFixture fixture, long firstId, long endId) {
        List<SendEventsRequest> batches = LongStream.range(firstId, endId)
                .mapToObj(id -> fixture.scenario.requests.createBatch(id).build())
                .toList();
        batches.stream()
                .map(fixture.scenario.traffic::sendBatch)
                .toList()
                .forEach(token -> fixture.scenario.cluster.awaitResult(token, Scenario.TIMEOUT));
        return batches;
    }

    /** Bypasses the traffic, whose invariants require an acknowledged batch in this cluster's own logs. */
    private static List<TokenResponse> sendBatches(LifecycleFixture fixture, List<SendEventsRequest> batches) {
        SimulatedCluster cluster = fixture.scenario.cluster;
        return batches.stream()
                .map(batch -> cluster.awaitResult(
                        cluster.getNode("ingest-0")
                                .callService(services -> services.ingest().sendEvents(batch)),
                        Scenario.TIMEOUT))
                .toList();
    }

    private static void assertEachUserIsTrainedOnce(LifecycleFixture fixture, int userCount) {
        fixture.scenario.simulator.runFor(Duration.ofSeconds(1));
        assertThat(fixture.listUsers()).hasSize(userCount);
        assertThat(fixture.readRows().values()).extracting(RowValue::eventCount).containsOnly(1L);
    }
}
