package dev.tuvalu.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.Token;
import org.junit.jupiter.api.Test;

final class ObservedTokenTest {
    private final IngestCluster cluster = new IngestCluster(1, 1, "cluster.partitions = 1");
    private final IngestNode ingest = cluster.nodes.getFirst().ingest;

    @Test
    void fencesABatchWhoseObservedTokenIsBeyondTheEndOfTheLog() {
        assertThat(isFenced(Token.of(0, 1_000_000))).isTrue();
        assertThat(isFenced(cluster.awaitToken(ingest.createBarrier()))).isFalse();
    }

    private boolean isFenced(Token observedToken) {
        var request = TestBatches.createBatch(0).toBuilder().clearBatchId();
        request.getSourceBuilder().setName("source").setEndOffset(1).setObservedToken(observedToken.encode());
        return cluster.awaitValue(ingest.sendEvents(request.build())).getFenced();
    }
}
