package dev.tuvalu.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.ingest.source.FenceDelays;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A connector whose record of deletions is outdated cannot create a deleted row again. Each batch has its own source, unless it names one. */
class DeletionFenceTest {
    /** A connector's time from its barrier to its batch. A deletion without a delay takes less. */
    private static final Duration READ_DURATION = Duration.ofSeconds(1);

    private LifecycleFixture fixture;
    private Scenario scenario;
    private SimulatedModel model;
    private String initialToken;
    private int sourceCount;

    @BeforeEach
    void startCluster(@TempDir Path directory) {
        fixture = new LifecycleFixture(directory, "cluster.partitions=3", "cluster.shards=1");
        scenario = fixture.scenario;
        model = fixture.createModel();
        initialToken = model.createBarrier();
    }

    @Test
    void batchesDuringADeletionPrecedeItOrAreFenced() {
        for (long id = 0; id < 8; id++) {
            var responses = new ArrayList<CompletableFuture<TokenResponse>>();
            // The announcement can otherwise overtake every batch.
            for (int count = 0; count < 4; count++) {
                responses.add(sendEvent(id, initialToken));
                scenario.simulator.runFor(Duration.ofNanos(500_000));
            }
            CompletableFuture<Token> deletion = scenario.traffic.deleteRows("clip", List.of(id));
            while (!deletion.isDone()) {
                responses.add(sendEvent(id, initialToken));
                scenario.simulator.runFor(Duration.ofNanos(500_000));
            }

            assertThat(responses).map(this::isFenced).contains(false, true);
            assertThat(scenario.readClip(
                                    scenario.cluster.getNode("replica-0"),
                                    id,
                                    Token.parse(model.createBarrier(), "barrier"))
                            .getPresentList())
                    .containsExactly(false);
        }
    }

    @Test
    void tokenThatPassesTheFenceSelectsARecordWithTheDeletion() {
        for (long id = 0; id < 40; id++) {
            // Each barrier then starts a round immediately.
            scenario.simulator.runFor(Duration.ofMillis(100));
            CompletableFuture<Token> deletion = scenario.traffic.deleteRows("user", List.of(id));
            scenario.simulator.runFor(Duration.ofNanos(id * 500_000));
            String token = model.createBarrier();
            var recorded =
                    DeletionSet.fromRecord(model.readLifecycle(0, token, 0).getDeletions());
            scenario.cluster.awaitResult(deletion, Scenario.TIMEOUT);

            assertThat(recorded.findTimestamp("user", id) > 0 || isFenced(sendEvent(id, token)))
                    .isTrue();
        }
    }

    @Test
    void announcedKeyIsRecordedBeforeItsDeletionIsLogged() {
        var request =
                DeleteRowsRequest.newBuilder().setFeature("user").addIds(7).build();
        RowOperation deletion =
                RowOperations.createDeletion(scenario.cluster.getHistory().getSchema(), request);

        model.sendOperation(RowOperation.newBuilder()
                .setAnnouncedKeys(deletion.getDeletedKeys())
                .build());

        var recorded = DeletionSet.fromRecord(
                model.readLifecycle(0, model.createBarrier(), 0).getDeletions());
        assertThat(recorded.findTimestamp("user", 7)).isPositive();
    }

    @Test
    void recordsTheTimeOfTheCallWhileTrainersAreDown() {
        scenario.crashNodes(Role.TRAINER);
        SimulatedNode ingest = scenario.cluster.getNode("ingest-0");
        EventLoop loop = ingest.getProcess().getContext().controlLoop();
        var request = DeleteRowsRequest.newBuilder()
                .setBatchId("erasure")
                .setFeature("user")
                .addIds(7)
                .build();
        long callUnixMillis = loop.getUnixMillis();

        scenario.cluster.awaitResult(scenario.cluster.getClient().deleteRows(ingest, request), Scenario.TIMEOUT);
        long responseUnixMillis = loop.getUnixMillis();
        scenario.simulator.runFor(Duration.ofSeconds(5));
        scenario.restartNodes(Role.TRAINER);
        scenario.awaitStableCluster();

        var recorded = DeletionSet.fromRecord(
                model.readLifecycle(0, model.createBarrier(), 0).getDeletions());
        assertThat(recorded.findTimestamp("user", 7)).isBetween(callUnixMillis, responseUnixMillis - 1);
    }

    @Test
    void deletionFencesOnlyItsIdsAndNeedsNoTrainer() {
        scenario.crashNodes(Role.TRAINER);

        fixture.deleteUsers(1, 2);

        for (int round = 0; round < 12; round++) {
            assertThat(isFenced(sendEvent(1, initialToken))).isTrue();
            assertThat(isFenced(sendEvent(2, initialToken))).isFalse();
        }
        assertThat(model.listSources().getSourcesCount()).isEqualTo(12);
    }

    @Test
    void deletionFencesOnlyTheFeaturesOfItsTable(@TempDir Path directory) {
        fixture = new LifecycleFixture(
                directory,
                "model.features=[user, history, clip]",
                "features.history { side = request, table = clip, max_ids = 2 }");
        scenario = fixture.scenario;
        String token = fixture.createModel().createBarrier();

        scenario.cluster.awaitResult(scenario.traffic.deleteRows("clip", List.of(7L)), Scenario.TIMEOUT);

        assertThat(List.of("user", "history", "clip"))
                .map(feature -> {
                    var request = scenario.requests.createBatch(1);
                    request.getColumnsBuilderList().stream()
                            .filter(column -> column.getFeature().equals(feature))
                            .forEach(column -> column.setIds(0, 7));
                    return isFenced(sendBatch(token, request));
                })
                .containsExactly(false, true, true);
    }

    @Test
    void bulkDeletionFencesOnlyItsIds() {
        fixture.deleteUsers(10, 5010);
        fixture.deleteUsers(5010, 10_010);

        for (int round = 0; round < 12; round++) {
            assertThat(isFenced(sendEvent(5009, initialToken))).isTrue();
            assertThat(isFenced(sendEvent(2, initialToken))).isFalse();
        }
    }

    /**
     * Follows {@code consume}, which reads the record after each fence and exits once it no longer covers the batch's time. A deletion
     * starts between each read and its batch. It names an ID of that batch or, with 32 partitions, too many IDs to send to each.
     */
    @ParameterizedTest
    @CsvSource({"3, 20000, 0", "32, 33000, 1000000"})
    void batchIsSavedBeforeAStreamOfDeletionsTruncatesTheRecord(
            int partitionCount, int callIdCount, long firstBatchId, @TempDir Path directory) {
        assertBatchIsSavedBeforeTruncation(partitionCount, callIdCount, firstBatchId, READ_DURATION, directory);
    }

    @Test
    @ExpectedToFail(value = "The read outlasts the delays of a deletion", withExceptions = AssertionError.class)
    void batchIsSavedBeforeAStreamOfDeletionsTruncatesTheRecordIfAReadTakes4Seconds(@TempDir Path directory) {
        assertBatchIsSavedBeforeTruncation(3, 20_000, 0, Duration.ofSeconds(4), directory);
    }

    private void assertBatchIsSavedBeforeTruncation(
            int partitionCount, int callIdCount, long firstBatchId, Duration readDuration, Path directory) {
        fixture = new LifecycleFixture(directory, "cluster.partitions=" + partitionCount, "cluster.shards=1");
        scenario = fixture.scenario;
        model = fixture.createModel();
        long batchUnixMillis = scenario.cluster
                .getNode("ingest-0")
                .getProcess()
                .getContext()
                .controlLoop()
                .getUnixMillis();

        for (long firstId = 0; ; firstId += callIdCount) {
            String token = model.createBarrier();
            var recorded =
                    DeletionSet.fromRecord(model.readLifecycle(0, token, 0).getDeletions());
            assertThat(recorded.getTruncatedTimestamp()).isLessThan(batchUnixMillis);
            long[] retainedIds = LongStream.range(0, 6)
                    .map(call -> firstBatchId + call * callIdCount)
                    .filter(id -> recorded.findTimestamp("user", id) == 0)
                    .toArray();
            CompletableFuture<Token> deletion = scenario.traffic.deleteRows(
                    "user",
                    LongStream.range(firstId, firstId + callIdCount).boxed().toList());
            scenario.simulator.runFor(readDuration);
            boolean isFenced = isFenced(sendBatch("consumer", token, scenario.requests.createBatch(retainedIds)));
            scenario.cluster.awaitResult(deletion, Scenario.TIMEOUT);
            if (!isFenced) {
                return;
            }
        }
    }

    @Test
    void batchOfAStarvedSourcePrecedesTheDelayedDeletion() {
        String token = starveSource();

        CompletableFuture<Token> deletion = scenario.traffic.deleteRows("clip", List.of(7L));
        scenario.simulator.runFor(Duration.ofMillis(300));
        assertThat(deletion).isNotDone();
        assertThat(isFenced(sendBatch("consumer", token, scenario.requests.createBatch(7))))
                .isFalse();
        scenario.cluster.awaitResult(deletion, Duration.ofSeconds(1));

        assertThat(scenario.readClip(
                                scenario.cluster.getNode("replica-0"), 7, Token.parse(model.createBarrier(), "barrier"))
                        .getPresentList())
                .containsExactly(false);
    }

    @Test
    void sourceThatDoesNotReturnDelaysEachDeletionOnceUntilItCountsAsStopped() {
        assertThat(isFenced(sendBatch("consumer", initialToken, scenario.requests.createBatch(1))))
                .isFalse();
        fixture.deleteUsers(1, 2);
        SendEventsRequest.Builder second = scenario.requests.createBatch(1);
        second.getSourceBuilder().setStartOffset(1);
        assertThat(isFenced(sendBatch("consumer", initialToken, second))).isTrue();
        scenario.cluster.awaitResult(scenario.traffic.deleteRows("user", List.of(2L)), READ_DURATION);
        scenario.simulator.runFor(Duration.ofSeconds(2));

        for (long id = 3; id < 6; id++) {
            CompletableFuture<Token> deletion = scenario.traffic.deleteRows("user", List.of(id));
            scenario.simulator.runFor(FenceDelays.MAX_DELAY);
            assertThat(deletion).isNotDone();
            scenario.cluster.awaitResult(deletion, READ_DURATION);
        }
        scenario.simulator.runFor(FenceDelays.RETENTION);

        scenario.cluster.awaitResult(scenario.traffic.deleteRows("user", List.of(6L)), READ_DURATION);
    }

    @Test
    void delayedDeletionCompletesAfterATakeover() {
        var _ = starveSource();
        CompletableFuture<Token> deletion = scenario.traffic.deleteRows("user", List.of(7L));
        scenario.simulator.runFor(Duration.ofMillis(300));
        assertThat(deletion).isNotDone();

        scenario.crashNodes(Role.INGEST);
        scenario.restartNodes(Role.INGEST);

        scenario.cluster.awaitResult(deletion, Scenario.TIMEOUT);
        var recorded = DeletionSet.fromRecord(
                model.readLifecycle(0, model.createBarrier(), 0).getDeletions());
        assertThat(recorded.findTimestamp("user", 7)).isPositive();
    }

    @Test
    void fenceHoldsAfterATakeover() {
        fixture.deleteUsers(1, 2);

        scenario.crashNodes(Role.INGEST);
        scenario.restartNodes(Role.INGEST);
        scenario.awaitStableCluster();

        assertOnlyInitialTokenIsFenced();
    }

    @ParameterizedTest
    @ValueSource(longs = {4096, 5000})
    void fenceHoldsAfterMoreIdsThanALeaderRetains(long idCount) {
        fixture.deleteUsers(1, 2);

        fixture.deleteUsers(2, 2 + idCount);

        assertOnlyInitialTokenIsFenced();
        scenario.simulator.runFor(Duration.ofSeconds(32));
        assertOnlyInitialTokenIsFenced();
    }

    @Test
    void carriedDeletionsFenceEveryId() {
        var operation = RowOperation.newBuilder().setRestoreId(1);
        operation.getCarriedDeletionsBuilder().addDigests(1).addTimestamps(1).setLatestTimestamp(1);

        model.sendOperation(operation.build());

        assertOnlyInitialTokenIsFenced();
    }

    /** Has two batches of the source "consumer" refused, and returns a later token. */
    private String starveSource() {
        for (long id = 1; id <= 2; id++) {
            String token = model.createBarrier();
            fixture.deleteUsers(id, id + 1);
            assertThat(isFenced(sendBatch("consumer", token, scenario.requests.createBatch(id))))
                    .isTrue();
        }
        return model.createBarrier();
    }

    private void assertOnlyInitialTokenIsFenced() {
        assertThat(isFenced(sendEvent(1, initialToken))).isTrue();
        assertThat(isFenced(sendEvent(1, model.createBarrier()))).isFalse();
        assertThat(isFenced(sendEvent(1, ""))).isFalse();
    }

    private boolean isFenced(CompletableFuture<TokenResponse> response) {
        return scenario.cluster.awaitResult(response, Scenario.TIMEOUT).getFenced();
    }

    private CompletableFuture<TokenResponse> sendEvent(long id, String observedToken) {
        return sendEvents(observedToken, id);
    }

    private CompletableFuture<TokenResponse> sendEvents(String observedToken, long... ids) {
        return sendBatch(observedToken, scenario.requests.createBatch(ids));
    }

    private CompletableFuture<TokenResponse> sendBatch(String observedToken, SendEventsRequest.Builder request) {
        return sendBatch("source-" + sourceCount++, observedToken, request);
    }

    private CompletableFuture<TokenResponse> sendBatch(
            String sourceName, String observedToken, SendEventsRequest.Builder request) {
        request.clearBatchId()
                .getSourceBuilder()
                .setName(sourceName)
                .setEndOffset(request.getSource().getStartOffset() + 1)
                .setObservedToken(observedToken);
        return scenario.cluster
                .drawNode(Role.INGEST)
                .callService(services -> services.ingest().sendEvents(request.build()));
    }
}
