package dev.tuvalu.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fields by which a sender keeps its request from taking effect. */
final class ConditionalRequestTest {
    private static final SendEventsRequest BATCH = TestBatches.createBatch(0);

    private final IngestCluster cluster = new IngestCluster(1, 2, "cluster.partitions = 1, ingest.retry_horizon = 10s");
    private final IngestCluster.Node node = cluster.nodes.getLast();
    private final IngestNode ingest = node.ingest;

    @Test
    void attemptThatArrivesAfterItsDeadlineIsNotLogged() {
        EventConsumer consumer = EventConsumer.startTraining(cluster);
        long deadline = node.process.getContext().controlLoop().getUnixMillis() + 10_000;
        SendEventsRequest batch = BATCH.toBuilder().setDeadlineUnixMs(deadline).build();
        cluster.sendBatch(node, batch);
        cluster.runForMillis(30_000);

        var delayedCalls = List.of(
                ingest.sendEvents(batch),
                ingest.deleteRows(DeleteRowsRequest.newBuilder()
                        .setFeature("user")
                        .addIds(1)
                        .setDeadlineUnixMs(deadline)
                        .build()),
                ingest.sendOperation(SendOperationRequest.newBuilder()
                        .setDeadlineUnixMs(deadline)
                        .build()),
                ingest.updateSources(UpdateSourcesRequest.newBuilder()
                        .setDeadlineUnixMs(deadline)
                        .build()));

        delayedCalls.forEach(call -> assertThat(cluster.awaitFailure(call)).hasMessageContaining("deadline_unix_ms"));
        assertThat(consumer.findOffsets(BATCH)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void updateFailsIfAnUncommittedBatchMovesItsSource(boolean usesPlaceholder) {
        String name = usesPlaceholder ? SourceNames.formatPlaceholder(Fingerprint.computeForSource("a")) : "a";
        IngestNode leader = cluster.nodes.getFirst().ingest;
        cluster.awaitToken(moveSource(leader, name, 0, 5));

        var batch = leader.sendEvents(BATCH.toBuilder()
                .setSource(
                        SourceRange.newBuilder().setName("a").setStartOffset(5).setEndOffset(6))
                .build());
        var update = moveSource(leader, name, 5, 2);

        cluster.awaitToken(batch);
        assertThat(cluster.awaitFailure(update).getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        assertThat(cluster.awaitValue(ingest.listSources()).getSources(0).getOffset())
                .isEqualTo(6);
    }

    @Test
    void retryOfAConditionalUpdateSucceeds() {
        cluster.awaitToken(moveSource(ingest, "a", 0, 5));
        cluster.awaitToken(moveSource(ingest, "a", 0, 5));

        assertThat(cluster.awaitFailure(moveSource(ingest, "a", 0, 7))).hasMessageContaining("from offset 0 to 5");
    }

    @Test
    void deposedLeaderDoesNotRefuseTheRetryOfABatchWithARemovedAction() {
        IngestCluster.Node deposed = deposeLeader();
        SendEventsRequest batch = BATCH.toBuilder().setActionNames(0, "removed").build();
        cluster.awaitLeadership(node);
        // The internal call does not check actions, so it saves the batch as if its action still existed.
        cluster.awaitValue(cluster.call(
                node,
                LeaderMethods.APPEND_BATCH,
                BatchEncoder.encodeBatch(node.process.getContext().schema(), batch),
                Duration.ofSeconds(5)));

        var retry = deposed.ingest.sendEvents(batch);
        resumeLeader(deposed);

        assertThat(cluster.awaitValue(retry).getDuplicate()).isTrue();
    }

    @Test
    void deposedLeaderDoesNotRefuseACorrectExpectedOffset() {
        IngestCluster.Node deposed = deposeLeader();
        cluster.awaitToken(moveSource(ingest, "a", 0, 5));

        var update = moveSource(deposed.ingest, "a", 5, 7);
        resumeLeader(deposed);

        cluster.awaitToken(update);
        assertThat(cluster.awaitValue(ingest.listSources()).getSources(0).getOffset())
                .isEqualTo(7);
    }

    /** Makes {@link #node} the leader, and returns its paused predecessor. */
    private IngestCluster.Node deposeLeader() {
        IngestCluster.Node deposed = cluster.nodes.getFirst();
        cluster.awaitLeadership(deposed);
        deposed.process.pause();
        cluster.assignLeader(0, node);
        cluster.deliverPlacement(node);
        return deposed;
    }

    private void resumeLeader(IngestCluster.Node deposed) {
        deposed.process.resume();
        cluster.runForMillis(100);
        cluster.deliverPlacement(deposed);
    }

    private static CompletableFuture<TokenResponse> moveSource(
            IngestNode receiver, String name, long expectedOffset, long offset) {
        return receiver.updateSources(UpdateSourcesRequest.newBuilder()
                .setBatchId("update")
                .addSources(Source.newBuilder().setName(name).setOffset(offset))
                .addExpectedSources(Source.newBuilder().setName(name).setOffset(expectedOffset))
                .build());
    }
}
