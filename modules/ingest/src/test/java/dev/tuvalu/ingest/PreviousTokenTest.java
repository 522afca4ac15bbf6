package dev.tuvalu.ingest;

import static dev.tuvalu.ingest.TestBatches.findBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.Token;
import dev.tuvalu.ingest.IngestCluster.Node;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class PreviousTokenTest {
    private final IngestCluster cluster = new IngestCluster(1, 3, "cluster.partitions = 2");
    private final Node first = cluster.nodes.get(0);
    private final Node second = cluster.nodes.get(1);

    @Test
    void lowersOffsetsBeyondTheEndOfTheLogs() {
        Token acknowledged = cluster.sendBatch(second, findBatch(0, 1, 2));

        Token token = sendAfter(Token.ofOffsets(new long[] {1_000_000, Long.MAX_VALUE}));

        Token barrier = cluster.awaitToken(first.ingest.createBarrier());
        assertThat(barrier.merge(token)).isEqualTo(barrier);
        assertThat(token.merge(acknowledged)).isEqualTo(token);
    }

    @Test
    void ignoresATokenOfAnotherCluster() {
        cluster.sendBatch(second, findBatch(0, 1, 2));

        Token token = sendAfter(Token.of(1, 1).merge(Token.of(7, 1)).withClusterTag(2));

        assertThat(token.getOffset(1)).isZero();
        assertThat(token.getClusterTag())
                .isEqualTo(cluster.awaitToken(first.ingest.createBarrier()).getClusterTag());
    }

    @Test
    void lowersAnOffsetWhoseLeaderIsPaused() {
        second.process.pause();
        cluster.simulator.schedule(Duration.ofMillis(600), second.process::resume);

        Token token = sendAfter(Token.of(1, 1_000_000));

        Token barrier = cluster.awaitToken(first.ingest.createBarrier());
        assertThat(barrier.merge(token)).isEqualTo(barrier);
    }

    @Test
    void failsIfNoLeaderConfirmsAnOffset() {
        second.process.crash();

        assertThatThrownBy(() -> sendAfter(Token.of(1, 1_000_000)))
                .hasMessageContaining("No response from the leader of partition=1");
    }

    @Test
    void keepsAnOffsetThatAnotherNodeHasJustAcknowledged() {
        Token acknowledged = cluster.sendBatch(second, findBatch(0, 1, 2));

        assertThat(sendAfter(acknowledged).getOffset(1)).isEqualTo(acknowledged.getOffset(1));
    }

    @Test
    void keepsAnOffsetThatADeposedLeaderDoesNotKnow() {
        Node successor = cluster.nodes.get(2);
        // The deposed leader cannot learn of the takeover from a failed append.
        second.gate.closePaths("/logs/");
        cluster.assignLeader(1, successor);
        cluster.deliverPlacement(successor);
        cluster.awaitLeadership(successor);
        Token acknowledged = cluster.sendBatch(successor, findBatch(0, 1, 2));
        cluster.simulator.schedule(Duration.ofSeconds(3), () -> cluster.deliverPlacement(first));

        assertThat(sendAfter(acknowledged).getOffset(1)).isEqualTo(acknowledged.getOffset(1));
    }

    private Token sendAfter(Token previousToken) {
        return cluster.sendBatch(
                first,
                findBatch(100, 0, 2).toBuilder()
                        .setPreviousToken(previousToken.encode())
                        .build());
    }
}
