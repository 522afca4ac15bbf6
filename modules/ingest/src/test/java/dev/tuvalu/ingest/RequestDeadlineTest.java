package dev.tuvalu.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.IngestCluster.Node;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A request that is delayed until the fingerprint of its repetition has expired is not logged. */
final class RequestDeadlineTest {
    private static final long HORIZON_MILLIS = 40_000;
    private static final long DELAY_MILLIS = HORIZON_MILLIS + 10_000;
    private static final SendEventsRequest BATCH = TestBatches.createBatch(0);

    enum RequestType {
        EVENTS,
        DELETION,
        OPERATION,
        SOURCE_UPDATE
    }

    private final IngestCluster cluster =
            new IngestCluster(1, 2, "cluster.partitions = 1, ingest.retry_horizon = " + HORIZON_MILLIS);
    private final Node first = cluster.nodes.get(0);
    private final Node second = cluster.nodes.get(1);
    private final EventConsumer consumer = EventConsumer.startTraining(cluster);

    @ParameterizedTest
    @EnumSource
    void resumedNodeDoesNotRepeatItsPendingRequest(RequestType type) {
        first.gate.closePaths("/logs/");
        CompletableFuture<TokenResponse> pending = sendRequest(first, type);
        cluster.runForMillis(10);
        long batchCount = pauseFirstNodeAndRepeat(type);

        first.process.resume();

        assertRefused(pending, batchCount);
    }

    @ParameterizedTest
    @EnumSource
    void resumedNodeRefusesTheRequestThatItReadsFirst(RequestType type) {
        long batchCount = pauseFirstNodeAndRepeat(type);

        first.process.resume();
        cluster.runForMillis(300);

        assertRefused(sendRequest(first, type), batchCount);
        cluster.sendBatch(first, TestBatches.createBatch(1));
    }

    @ParameterizedTest
    @EnumSource(names = {"EVENTS", "SOURCE_UPDATE"})
    void leaderRefusesAForwardedBatchThatTheNetworkHasDelayed(RequestType type) {
        cluster.sendBatch(second, TestBatches.createBatch(1));
        cluster.simulator.getNetwork().setExtraDelay(second.process, first.process, Duration.ofMillis(DELAY_MILLIS));
        CompletableFuture<TokenResponse> delayed = sendRequest(second, type);
        cluster.awaitToken(sendRequest(first, type));
        cluster.runForMillis(1000);
        long batchCount = countLoggedBatches();

        cluster.runForMillis(DELAY_MILLIS);

        assertRefused(delayed, batchCount);
    }

    @Test
    void detectsARetryThatArrivesJustWithinTheHorizonAndIsThenDelayed() {
        cluster.sendBatch(first, BATCH);
        cluster.runForMillis(HORIZON_MILLIS - 100);
        second.process.pause();
        cluster.runForMillis(1500);
        second.process.resume();
        cluster.simulator.getNetwork().setExtraDelay(second.process, first.process, Duration.ofMillis(800));

        assertThat(cluster.awaitValue(second.ingest.sendEvents(BATCH)).getDuplicate())
                .isTrue();
    }

    /** Returns the number of logged batches once the repetition's fingerprints have expired. */
    private long pauseFirstNodeAndRepeat(RequestType type) {
        first.process.pause();
        cluster.assignLeader(0, second);
        cluster.publishPlacement();
        cluster.awaitLeadership(second);
        cluster.awaitToken(sendRequest(second, type));
        cluster.runForMillis(DELAY_MILLIS);
        return countLoggedBatches();
    }

    private void assertRefused(CompletableFuture<TokenResponse> response, long expectedBatchCount) {
        cluster.runForMillis(5000);
        assertThat(countLoggedBatches()).isEqualTo(expectedBatchCount);
        assertThat(cluster.awaitFailure(response).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    private long countLoggedBatches() {
        return consumer.getEntries().stream()
                .mapToLong(entry -> EventEntryCodec.decodeEntry(entry).size())
                .sum();
    }

    private static CompletableFuture<TokenResponse> sendRequest(Node node, RequestType type) {
        return switch (type) {
            case EVENTS -> node.ingest.sendEvents(BATCH);
            case DELETION ->
                node.ingest.deleteRows(DeleteRowsRequest.newBuilder()
                        .setBatchId("a")
                        .setFeature("user")
                        .addIds(1)
                        .build());
            case OPERATION ->
                node.ingest.sendOperation(SendOperationRequest.newBuilder()
                        .setBatchId("a")
                        .setOperation(RowOperation.newBuilder().setAllowEviction(true))
                        .build());
            case SOURCE_UPDATE ->
                node.ingest.updateSources(UpdateSourcesRequest.newBuilder()
                        .setBatchId("a")
                        .addSources(Source.newBuilder().setName("source").setOffset(5))
                        .build());
        };
    }
}
