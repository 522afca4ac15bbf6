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
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A connector whose record of deletions is outdated cannot create a deleted row again. Each batch has its own source. */
class DeletionFenceTest {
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

    @Test
    @ExpectedToFail(
            value = "A deletion whose IDs are too many to send to every partition is a general fence",
            withExceptions = AssertionError.class)
    void bulkDeletionFencesOnlyItsIdsWith32Partitions(@TempDir Path directory) {
        fixture = new LifecycleFixture(directory, "cluster.partitions=32", "cluster.shards=1");
        scenario = fixture.scenario;
        String token = fixture.createModel().createBarrier();

        fixture.deleteUsers(10, 33_010);

        assertThat(isFenced(sendEvent(2, token))).isFalse();
    }

    /** Follows {@code consume}, which reads the record after each fence and exits once it no longer covers the batch's time. */
    @Test
    @ExpectedToFail(
            value =
                    "Each deletion that names an ID of a batch fences it again, until the record of deletions is truncated",
            withExceptions = AssertionError.class)
    void batchIsSavedBeforeAStreamOfDeletionsTruncatesTheRecord() {
        int callIdCount = 20_000;
        long[] batchIds = LongStream.range(0, 6).map(call -> call * callIdCount).toArray();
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
            long[] retainedIds = LongStream.of(batchIds)
                    .filter(id -> recorded.findTimestamp("user", id) == 0)
                    .toArray();
            fixture.deleteUsers(firstId, firstId + callIdCount);
            if (retainedIds.length == 0 || !isFenced(sendEvents(token, retainedIds))) {
                return;
            }
        }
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
        request.clearBatchId()
                .getSourceBuilder()
                .setName("source-" + sourceCount++)
                .setEndOffset(1)
                .setObservedToken(observedToken);
        return scenario.cluster
                .drawNode(Role.INGEST)
                .callService(services -> services.ingest().sendEvents(request.build()));
    }
}
