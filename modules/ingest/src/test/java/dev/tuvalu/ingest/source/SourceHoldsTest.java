package dev.tuvalu.ingest.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.ingest.IngestCluster;
import dev.tuvalu.ingest.IngestCluster.Node;
import dev.tuvalu.ingest.TestBatches;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SourceHoldsTest {
    private static final int MAX_FINGERPRINTS = 200;
    private static final int TIMEOUT_MILLIS = (int) SourceNames.HOLD_TIMEOUT.toMillis();

    private final IngestCluster cluster =
            new IngestCluster(1, 2, "cluster.partitions = 1, ingest.max_fingerprints = " + MAX_FINGERPRINTS);
    private final Node node = cluster.nodes.getLast();
    private int updateCount;

    @BeforeEach
    void holdSources() {
        renewHold("first");
    }

    @Test
    void refusesOnlyTheBatchesOfSourcesUntilEveryHoldIsRemoved() {
        renewHold("second");
        cluster.awaitValue(node.ingest.sendEvents(TestBatches.createBatch(1, 1)));
        assertThat(cluster.awaitValue(node.ingest.listSources()).getSourcesList())
                .isEmpty();

        sendUpdate(UpdateSourcesRequest.newBuilder().addRemovedNames(SourceNames.formatHold("first")));
        assertHeld();
        sendUpdate(UpdateSourcesRequest.newBuilder().addRemovedNames(SourceNames.formatHold("second")));
        assertReleased();
    }

    @Test
    void holdEndsAtTheTimeoutAfterItsLatestRenewal() {
        cluster.runForMillis(TIMEOUT_MILLIS - 2000);
        renewHold("first");
        cluster.runForMillis(TIMEOUT_MILLIS - 2000);
        assertHeld();

        cluster.runForMillis(4000);
        assertReleased();
    }

    @Test
    void holdSurvivesATakeoverAndThenExpires() {
        cluster.failOver(node);
        assertHeld();

        cluster.runForMillis(TIMEOUT_MILLIS + 2000);
        assertReleased();
    }

    @Test
    void expiredHoldDoesNotReturnAtATakeover() {
        cluster.runForMillis(TIMEOUT_MILLIS + 2000);
        cluster.failOver(node);

        assertReleased();
    }

    @Test
    void holdIsRenewedAndRemovedAtTheFingerprintLimit() {
        for (int renewal = 0; renewal < 2 * MAX_FINGERPRINTS; renewal++) {
            renewHold("first");
        }
        assertHeld();

        sendUpdate(UpdateSourcesRequest.newBuilder().addRemovedNames(SourceNames.formatHold("first")));
        assertReleased();
    }

    private void renewHold(String id) {
        sendUpdate(
                UpdateSourcesRequest.newBuilder().addSources(Source.newBuilder().setName(SourceNames.formatHold(id))));
    }

    private void sendUpdate(UpdateSourcesRequest.Builder update) {
        cluster.awaitValue(node.ingest.updateSources(
                update.setBatchId("update-" + updateCount++).build()));
    }

    private void assertHeld() {
        assertThat(cluster.awaitFailure(sendSourceBatch())).hasMessageContaining("snapshot");
    }

    private void assertReleased() {
        assertThat(cluster.awaitValue(sendSourceBatch()).getSourceOffset()).isEqualTo(1);
    }

    private CompletableFuture<TokenResponse> sendSourceBatch() {
        SendEventsRequest batch = TestBatches.createBatch(0, 1).toBuilder()
                .setSource(SourceRange.newBuilder().setName("a").setEndOffset(1))
                .build();
        return node.ingest.sendEvents(batch);
    }
}
