package dev.tuvalu.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.FingerprintPages;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.CreateCutRequest;
import dev.tuvalu.api.v1.Cut;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.Release;
import dev.tuvalu.api.v1.RestoreFingerprintsRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.simulation.history.RowValue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Retries on a cluster that has restored the snapshot of another. */
class RestoredFingerprintsTest {
    private static final DeleteRowsRequest DELETION = DeleteRowsRequest.newBuilder()
            .setBatchId("deletion")
            .setFeature("user")
            .addIds(0)
            .build();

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
        LifecycleFixture target = createTarget("cluster.partitions=1", "ingest.max_fingerprints=1000");
        target.restoreSnapshot(source.takeSnapshot());
        SendEventsRequest largeBatch = source.scenario
                .requests
                .createBatch(LongStream.range(1200, 1300).toArray())
                .build();

        assertThatThrownBy(() -> sendBatches(target, List.of(largeBatch)))
                .hasMessageContaining("fingerprints are lost");
        acceptFingerprintLoss(target);

        sendBatches(target, List.of(largeBatch));
        assertEachUserIsTrainedOnce(target, batches.size() + 100);
    }

    @Test
    void clusterAdmitsSmallBatchesOnceTheOperatorAcceptsThatTheFingerprintsDidNotFit() throws IOException {
        var source = new LifecycleFixture(directory, "cluster.partitions=4");
        saveBatches(source, 0, 1200);
        LifecycleFixture target = createTarget("cluster.partitions=1", "ingest.max_fingerprints=1000");
        target.restoreSnapshot(source.takeSnapshot());

        acceptFingerprintLoss(target);

        assertThat(sendBatches(target, createBatches(source, 1200, 1250))).noneMatch(TokenResponse::getDuplicate);
    }

    @Test
    void setThatEqualsTheLimitIsRestoredCompletely() throws IOException {
        var source = new LifecycleFixture(directory, "cluster.partitions=1");
        List<SendEventsRequest> batches = saveBatches(source, 0, 500);
        LifecycleFixture target = createTarget("cluster.partitions=1", "ingest.max_fingerprints=500");
        target.restoreSnapshot(source.takeSnapshot());

        assertThat(target.createModel().listSources().getSourcesList()).isEmpty();
        assertThat(sendBatches(target, batches)).allMatch(TokenResponse::getDuplicate);
    }

    @Test
    void concurrentPagesThatDoNotFitLeaveRoomForControlRecords() {
        LifecycleFixture target = createTarget("cluster.partitions=1", "ingest.max_fingerprints=1000");
        SimulatedCluster cluster = target.scenario.cluster;
        var random = new Random(1);
        var responses = new ArrayList<CompletableFuture<?>>();
        for (int page = 0; page < 4; page++) {
            ByteBuffer records = ByteBuffer.allocate(500 * FingerprintPages.RECORD_BYTES);
            while (records.hasRemaining()) {
                records.putLong(random.nextLong()).putLong(random.nextLong()).putInt(0);
            }
            var request = RestoreFingerprintsRequest.newBuilder().setBatchId("restore");
            // No simulated wall clock has reached this time.
            request.getPageBuilder()
                    .setUnixMillis(Duration.ofHours(2).toMillis())
                    .setRecords(ByteString.copyFrom(records.flip()));
            responses.add(cluster.getNode("ingest-0")
                    .callService(services -> services.ingest().restoreFingerprints(request.build())));
        }
        responses.forEach(response -> cluster.awaitResult(response, Scenario.TIMEOUT));

        assertThat(target.createModel().listSources().getSourcesList())
                .extracting(Source::getName)
                .containsExactly(SourceNames.LOST_FINGERPRINTS_MARKER);
        acceptFingerprintLoss(target);
        assertThat(target.createModel().listSources().getSourcesList()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "The fingerprint of a deletion has the index of its table",
            withExceptions = AssertionError.class)
    void clusterWithOtherFeatureIdsRecognizesTheRetryOfADeletion() throws IOException {
        LifecycleFixture target = restoreReturnedUser("model.features=[clip,user,author,category]");

        sendDeletion(target);

        assertThat(target.listUsers()).containsExactly(0L);
    }

    @Test
    void clusterWithTheSameFeatureIdsRecognizesTheRetryOfADeletion() throws IOException {
        LifecycleFixture target = restoreReturnedUser("model.features=[user,clip,author,category,sound]");

        sendDeletion(target);

        assertThat(target.listUsers()).containsExactly(0L);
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

    @Test
    void finalizedClusterRefusesACutToTheSnapshotCommandOfThePreviousRelease() {
        assertThatThrownBy(() -> createCutWithoutVersion(2))
                .isInstanceOfSatisfying(
                        TuvaluException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT))
                .hasMessageContaining("max_cluster_version");
        assertThat(createCutWithoutVersion(1).getVersionsList()).isNotEmpty();
    }

    private static Cut createCutWithoutVersion(int clusterVersion) {
        Release release = ClusterVersions.OWN_RELEASE.toBuilder()
                .setMaxClusterVersion(clusterVersion)
                .build();
        SimulatedCluster cluster = Scenario.startWithRelease(ClusterSpec.DEFAULT, release).cluster;
        return cluster.awaitResult(
                cluster.getNode("trainer-0")
                        .callService(services -> services.admin().createCut(CreateCutRequest.getDefaultInstance())),
                Scenario.TIMEOUT);
    }

    private LifecycleFixture createTarget(String... overrides) {
        return new LifecycleFixture(directory, 2, ClusterSpec.DEFAULT.withOverrides(overrides));
    }

    /** Returns a cluster with the snapshot of a user who has one event before and one after {@link #DELETION}. */
    private LifecycleFixture restoreReturnedUser(String features) throws IOException {
        var source = new LifecycleFixture(directory);
        saveBatches(source, 0, 1);
        SimulatedCluster cluster = source.scenario.cluster;
        cluster.awaitResult(cluster.getClient().deleteRows(cluster.getNode("ingest-0"), DELETION), Scenario.TIMEOUT);
        saveBatches(source, 0, 1);
        LifecycleFixture target = createTarget(features);
        target.restoreSnapshot(source.takeSnapshot());
        return target;
    }

    private static void sendDeletion(LifecycleFixture fixture) {
        SimulatedCluster cluster = fixture.scenario.cluster;
        cluster.awaitResult(
                cluster.getNode("ingest-0")
                        .callService(services -> services.ingest().deleteRows(DELETION)),
                Scenario.TIMEOUT);
        fixture.scenario.simulator.runFor(Duration.ofSeconds(1));
    }

    private static void acceptFingerprintLoss(LifecycleFixture fixture) {
        fixture.createModel()
                .updateSources(UpdateSourcesRequest.newBuilder()
                        .setBatchId("accept")
                        .addRemovedNames(SourceNames.LOST_FINGERPRINTS_MARKER)
                        .build());
    }

    private static List<SendEventsRequest> createBatches(LifecycleFixture fixture, long firstId, long endId) {
        return LongStream.range(firstId, endId)
                .mapToObj(id -> fixture.scenario.requests.createBatch(id).build())
                .toList();
    }

    private static void restartIngestNodes(LifecycleFixture fixture) {
        fixture.scenario.crashNodes(Role.INGEST);
        fixture.scenario.restartNodes(Role.INGEST);
        fixture.scenario.awaitStableCluster();
    }

    /** Saves one batch per user. */
    private static List<SendEventsRequest> saveBatches(LifecycleFixture fixture, long firstId, long endId) {
        List<SendEventsRequest> batches = createBatches(fixture, firstId, endId);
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
