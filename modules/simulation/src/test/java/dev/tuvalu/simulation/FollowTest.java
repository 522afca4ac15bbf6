package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.RowKeys;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowValues;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.service.IngestService;
import dev.tuvalu.follow.Follower;
import dev.tuvalu.follow.Promotion;
import dev.tuvalu.simulation.ClusterPair.Command;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class FollowTest {
    private static final int WRITER_COUNT = 6;

    @TempDir
    private Path directory;

    private LifecycleFixture source;
    private LifecycleFixture target;
    private ClusterPair pair;

    /** By ID. Every event has one ID in all features, and only users are deleted. */
    private final Map<Long, Long> expectedUserCounts = new HashMap<>();

    private final Map<Long, Long> expectedClipCounts = new HashMap<>();
    private final List<SendEventsRequest> savedBatches = new ArrayList<>();
    private int activeWriterCount;
    private boolean stopsWriters;
    private boolean sourceHasRefused;
    private long nextDeletionNumber;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("simulation.seeds", 64) / 16);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void promotedTargetHasEveryEventAndDeletionOnceThroughFaults(long seed) throws IOException {
        startClusters(
                seed,
                List.of("cluster.partitions=" + (1 + seed % 3), "log.ledger_max_age=2s"),
                List.of(
                        "cluster.shards=3",
                        "cluster.partitions=" + (4 - seed % 4),
                        "model.features=[clip,user,author,category,tags]",
                        "features.tags.max_ids=2"));
        LongStream.range(0, WRITER_COUNT).forEach(this::startWriter);
        pair.runFor(ofSeconds(2));
        target.restoreSnapshot(source.takeSnapshot());

        var faults = List.of(
                new ClusterFaults(source.scenario.cluster, ofSeconds(2), ofSeconds(3)),
                new ClusterFaults(target.scenario.cluster, ofSeconds(2), ofSeconds(3)));
        pair.faultProbability = 0.005;
        Follower survivor = pair.new Command().startFollower();
        for (int run = 0; run < 3; run++) {
            Command command = pair.new Command();
            Follower follower = command.startFollower();
            pair.runFor(ofMillis(pair.random.nextInt(4000)));
            assertThat(follower.progress().getFailure()).isNotDone();
            command.kill();
        }
        for (int run = 0; run < 2; run++) {
            Command command = pair.new Command();
            command.remainingCallCount = pair.random.nextInt(6, 26);
            try {
                promoteTarget(command);
            } catch (CancellationException killed) {
                pair.runFor(ofMillis(500));
            }
        }
        faults.forEach(ClusterFaults::stopFaults);
        pair.faultProbability = 0;
        promoteTarget(pair.new Command());
        pair.runFor(ofSeconds(2));
        stopsWriters = true;
        pair.runUntil(() -> activeWriterCount == 0);

        for (SendEventsRequest batch : savedBatches) {
            assertThat(callIngest(target, ingest -> ingest.sendEvents(batch)).getDuplicate())
                    .isTrue();
        }
        assertThat(survivor.progress().getFailure()).isNotDone();
        assertTargetHasExpectedCounts();
    }

    @Test
    void targetWithoutASnapshotFollowsTheWholeLogWithASubsetOfTheFeatures() {
        startClusters(1, List.of(), List.of("model.features=[user,clip]"));
        LongStream.range(0, WRITER_COUNT).forEach(this::startWriter);
        pair.runFor(ofSeconds(2));
        Follower follower = pair.new Command().startFollower();
        pair.runFor(ofSeconds(2));
        stopsWriters = true;
        pair.runFor(ofSeconds(5));

        assertThat(follower.progress().getDeletionCount())
                .isEqualTo(nextDeletionNumber)
                .isPositive();
        assertTargetHasExpectedCounts();
    }

    /** The number 40 selects the rows 5 and 6. */
    @Test
    void deletedRowOfANumericFeatureStaysAbsentInTheTarget() {
        String numericFeature = "features.duration.type=number";
        startClusters(
                1,
                List.of("model.features=[user,duration]", numericFeature),
                List.of("model.features=[duration,user]", numericFeature, "cluster.partitions=3"));
        for (long user = 0; user < 4; user++) {
            SendEventsRequest.Builder batch = source.scenario.requests.createBatch(user);
            batch.getColumnsBuilder(1).clearNumbers().addNumbers(40);
            callIngest(source, ingest -> ingest.sendEvents(batch.build()));
        }
        var deletion = DeleteRowsRequest.newBuilder()
                .setBatchId("deletion")
                .setFeature("duration")
                .addIds(6);
        callIngest(source, ingest -> ingest.deleteRows(deletion.build()));

        pair.new Command().startFollower();
        pair.runFor(ofSeconds(5));

        assertThat(readEventCounts("duration")).isEqualTo(Map.of(5L, 4L));
    }

    @Test
    void promotionCarriesSourceOffsetsOnceAndTheSourceCanBeOpenedAgain() throws IOException {
        startClusters(1, List.of(), List.of("cluster.partitions=3"));
        sendRecord(source, 0);
        target.restoreSnapshot(source.takeSnapshot());
        sendRecord(source, 1);
        promoteTarget(pair.new Command());

        String targetId = target.createModel().getTopology().getClusterId();
        assertThat(attemptBatch(source)).hasMessageContainingAll("no longer accepts events", "ingest-0", targetId);
        assertThat(sendRecord(target, 1).getDuplicate()).isTrue();
        assertThat(sendRecord(target, 2).getDuplicate()).isFalse();
        promoteTarget(pair.new Command());
        assertThat(target.createModel().listSources().getSourcesList())
                .filteredOn(stored -> !stored.getName().startsWith(SourceNames.FOLLOWER_PREFIX))
                .containsExactly(
                        Source.newBuilder().setName("topic").setOffset(3).build());

        source.scenario.crashNodes(Role.INGEST);
        source.scenario.restartNodes(Role.INGEST);
        source.scenario.awaitStableCluster();
        assertThat(attemptBatch(source)).hasMessageContaining("no longer accepts events");
        var removal = UpdateSourcesRequest.newBuilder()
                .setBatchId("open")
                .addRemovedNames(SourceNames.PROMOTED_MARKER)
                .build();
        callIngest(source, ingest -> ingest.updateSources(removal));
        assertThat(sendRecord(source, 2).getDuplicate()).isFalse();
    }

    @Test
    void snapshotOfAPromotedSourceRefusesNothing() throws IOException {
        startClusters(1, List.of(), List.of());
        promoteTarget(pair.new Command());
        target.restoreSnapshot(source.takeSnapshot());
        assertThat(sendRecord(target, 0).getDuplicate()).isFalse();
    }

    @Test
    void runningFollowerCopiesTheFeaturesThatBothClustersGain() {
        ClusterSpec spec = ClusterSpec.DEFAULT;
        List<Scenario> clusters = LongStream.of(1, 2)
                .mapToObj(seed -> new Scenario(new SimulatedCluster(
                        seed, spec, ClusterVersions.OWN_RELEASE, SchemaTraffic.listFinalOverrides(spec))))
                .toList();
        pair = new ClusterPair(1, clusters.getFirst(), clusters.getLast());
        Follower follower = pair.new Command().startFollower();
        pair.source.traffic.start();
        for (Scenario cluster : clusters.reversed()) {
            var changes = new SchemaTraffic(cluster.cluster, cluster.traffic, spec);
            changes.start();
            pair.runUntil(changes::isFinished);
        }
        pair.source.traffic.stop();
        pair.runFor(ofSeconds(3));

        assertThat(follower.progress().getFailure()).isNotDone();
        assertThat(pair.target.cluster.getHistory().getDenseEventCount())
                .isEqualTo(pair.source.traffic.getSentEventCount());
    }

    @Test
    void stopsBehindTheRetention() throws IOException {
        startClusters(
                1, List.of("log.retention=3s", "log.ledger_max_age=1s", "ingest.checkpoint_interval=1s"), List.of());
        target.restoreSnapshot(source.takeSnapshot());
        source.scenario.trainRange(0, 10);
        pair.runFor(ofSeconds(8));
        assertThat(awaitFailure(pair.new Command().startFollower()))
                .hasMessageContainingAll("no longer has offset", "log.retention=3s");
        assertThat(readEventCounts("user").keySet()).isEmpty();
    }

    @Test
    void stopsAtARestoreOfTheSourceAndContinuesFromALaterSnapshot() throws IOException {
        startClusters(1, List.of(), List.of());
        Path empty = source.takeSnapshot();
        target.restoreSnapshot(empty);
        source.scenario.trainRange(0, 2);
        source.restoreSnapshot(empty);
        source.scenario.trainRange(5, 6);
        assertThat(awaitFailure(pair.new Command().startFollower())).hasMessageContaining("a restore or a rollback");
        assertThat(readEventCounts("user").keySet()).containsOnly(0L, 1L);

        target.restoreSnapshot(source.takeSnapshot());
        source.scenario.trainRange(6, 7);
        promoteTarget(pair.new Command());
        assertThat(readEventCounts("user").keySet()).containsOnly(5L, 6L);
    }

    @Test
    void stopsAtAnImport() {
        startClusters(1, List.of(), List.of());
        var rows = RowValues.newBuilder()
                .setKeys(RowKeys.newBuilder()
                        .setFeatures(ByteString.copyFrom(new byte[1]))
                        .addIds(1))
                .setWeights(ByteString.copyFrom(new byte[10]))
                .addOptimizerStates(0)
                .addEventCounts(0)
                .addIdleMillis(0);
        source.createModel()
                .sendOperation(RowOperation.newBuilder().setWrittenRows(rows).build());
        assertThat(awaitFailure(pair.new Command().startFollower())).hasMessageContaining("an import");
    }

    @Test
    void restoreOfTheTargetFencesARunningFollower() throws IOException {
        startClusters(1, List.of(), List.of());
        Follower follower = pair.new Command().startFollower();
        pair.runFor(ofSeconds(1));
        source.scenario.trainRange(0, 3);
        target.restoreSnapshot(source.takeSnapshot());
        assertThat(awaitFailure(follower)).hasMessageContaining("A restore or a rollback of the target");
        assertThat(readEventCounts("user")).isEqualTo(Map.of(0L, 1L, 1L, 1L, 2L, 1L));
    }

    @Test
    void refusesATargetFromAnotherSnapshotOrWithARequiredFeatureThatTheSourceLacks() throws IOException {
        startClusters(
                1,
                List.of(),
                List.of("model.features=[user,clip,author,category,device]", "features.device.side=request"));
        assertThat(awaitFailure(pair.new Command().startFollower()))
                .hasMessageContaining("In the target, features.device.optional is false");
        target.restoreSnapshot(target.takeSnapshot());
        assertThatThrownBy(pair.new Command()::startFollower)
                .hasMessageContaining("The target was last restored from cluster_id=");
    }

    @Test
    void stopsIfTheLastCopiedEntryIsNoLongerTheSources() {
        startClusters(1, List.of(), List.of());
        Command command = pair.new Command();
        command.startFollower();
        pair.runFor(ofSeconds(1));
        command.kill();
        pair.runFor(ofSeconds(1));
        Source stored = target.createModel().listSources().getSources(0);
        var update = UpdateSourcesRequest.newBuilder()
                .setBatchId("change")
                .addSources(stored.toBuilder().setEpoch(stored.getEpoch() + 1))
                .build();
        callIngest(target, ingest -> ingest.updateSources(update));
        assertThat(awaitFailure(pair.new Command().startFollower()))
                .hasMessageContaining("the source has lost entries");
    }

    private void startClusters(long seed, List<String> sourceOverrides, List<String> targetOverrides) {
        source = new LifecycleFixture(
                directory, 2 * seed, ClusterSpec.DEFAULT.withOverrides(sourceOverrides.toArray(String[]::new)));
        target = new LifecycleFixture(
                directory, 2 * seed + 1, ClusterSpec.DEFAULT.withOverrides(targetOverrides.toArray(String[]::new)));
        pair = new ClusterPair(seed, source.scenario, target.scenario);
    }

    private static void promoteTarget(Command command) {
        new Promotion(command.startFollower(), _ -> {}).promoteTarget();
        command.kill();
    }

    private Throwable awaitFailure(Follower follower) {
        pair.runUntil(follower.progress().getFailure()::isDone);
        return follower.progress().getFailure().exceptionNow();
    }

    /** A writer has one ID and one call at a time, so the result of its deletions is determined. */
    private void startWriter(long id) {
        activeWriterCount++;
        sendNextWrite(id);
    }

    private void sendNextWrite(long id) {
        if (stopsWriters) {
            activeWriterCount--;
        } else if (pair.random.nextInt(12) == 0) {
            var deletion = DeleteRowsRequest.newBuilder()
                    .setBatchId("deletion-" + nextDeletionNumber++)
                    .setFeature("user")
                    .addIds(id)
                    .build();
            expectedUserCounts.remove(id);
            sendUntilAcknowledged(id, ingest -> ingest.deleteRows(deletion));
        } else {
            SendEventsRequest batch =
                    source.scenario.requests.createBatch(id, id).build();
            expectedUserCounts.merge(id, 2L, Long::sum);
            expectedClipCounts.merge(id, 2L, Long::sum);
            savedBatches.add(batch);
            sendUntilAcknowledged(id, ingest -> ingest.sendEvents(batch));
        }
    }

    /** Every writer changes to the target as soon as one is refused, whatever has become of its own attempts. */
    private void sendUntilAcknowledged(long id, Function<IngestService, CompletableFuture<TokenResponse>> call) {
        var _ = pair.callNode(
                        (sourceHasRefused ? target : source).scenario,
                        Role.INGEST,
                        services -> call.apply(services.ingest()))
                .whenComplete((_, error) -> {
                    sourceHasRefused |= error != null && error.getMessage().contains("no longer accepts");
                    pair.schedule(
                            ofMillis(pair.random.nextInt(200)),
                            error == null ? () -> sendNextWrite(id) : () -> sendUntilAcknowledged(id, call));
                });
    }

    private TokenResponse callIngest(
            LifecycleFixture cluster, Function<IngestService, CompletableFuture<TokenResponse>> call) {
        return pair.new Command()
                .callUntilSuccess(
                        () -> pair.callNode(cluster.scenario, Role.INGEST, services -> call.apply(services.ingest())));
    }

    private TokenResponse sendRecord(LifecycleFixture cluster, long offset) {
        SendEventsRequest batch = source.scenario
                .requests
                .createBatch(offset)
                .setSource(SourceRange.newBuilder()
                        .setName("topic")
                        .setStartOffset(offset)
                        .setEndOffset(offset + 1))
                .build();
        return callIngest(cluster, ingest -> ingest.sendEvents(batch));
    }

    private Throwable attemptBatch(LifecycleFixture cluster) {
        SendEventsRequest batch = source.scenario.requests.createBatch(1).build();
        var response = pair.callNode(
                cluster.scenario, Role.INGEST, services -> services.ingest().sendEvents(batch));
        pair.runUntil(response::isDone);
        return response.exceptionNow();
    }

    private void assertTargetHasExpectedCounts() {
        assertThat(readEventCounts("user")).isEqualTo(expectedUserCounts);
        assertThat(readEventCounts("clip")).isEqualTo(expectedClipCounts);
    }

    private Map<Long, Long> readEventCounts(String feature) {
        Token barrier = Token.parse(target.createModel().createBarrier(), "token");
        pair.runUntil(() -> target.scenario.cluster.getHistory().isTrained(barrier));
        int table = target.scenario.cluster.getHistory().getSchema().findTable(feature);
        var counts = new HashMap<Long, Long>();
        target.readRows().forEach((key, row) -> {
            if (key.feature() == table) {
                counts.put(key.id(), row.eventCount());
            }
        });
        return counts;
    }
}
