package dev.tuvalu.ingest.operation;

import static dev.tuvalu.ingest.TestBatches.createBatch;
import static dev.tuvalu.ingest.TestBatches.findBatch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.ingest.IngestCluster;
import dev.tuvalu.ingest.IngestCluster.Node;
import dev.tuvalu.ingest.LeaderMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BarrierTest {
    @Test
    void excludesConfirmingEntry() {
        var cluster = new IngestCluster(1, 2, "cluster.partitions = 1");
        Token batch = cluster.sendBatch(cluster.nodes.get(0), createBatch(0));

        assertThat(cluster.awaitToken(cluster.nodes.get(1).ingest.createBarrier()))
                .isEqualTo(batch);
    }

    @Test
    void deposedLeaderDoesNotRespondFromMemory() {
        var cluster = new IngestCluster(1, 2, "cluster.partitions = 1");
        Node deposed = cluster.nodes.get(0);
        Node successor = cluster.nodes.get(1);
        deposed.gate.closePaths("/logs/");
        cluster.assignLeader(0, successor);
        cluster.deliverPlacement(successor);
        Token batch = cluster.sendBatch(successor, createBatch(0));

        var barrier = deposed.ingest.createBarrier();
        cluster.runForMillis(100);
        deposed.gate.openPaths("/logs/");
        cluster.runForMillis(2000);
        assertThat(barrier).isNotDone();

        cluster.deliverPlacement(deposed);
        assertThat(cluster.awaitToken(barrier).getOffset(0)).isGreaterThanOrEqualTo(batch.getOffset(0));
    }

    @Test
    void callerDoesNotJoinRunningRound() {
        var cluster = new IngestCluster(1, 2, "cluster.partitions = 2");
        Node node = cluster.nodes.get(0);
        cluster.nodes.get(1).gate.closePaths("/logs/");
        var earlier = node.ingest.createBarrier();
        cluster.runForMillis(100);
        Token batch = cluster.sendBatch(node, findBatch(0, 0, 2));

        var later = node.ingest.createBarrier();
        cluster.runForMillis(10);
        cluster.nodes.get(1).gate.openPaths("/logs/");

        assertThat(cluster.awaitToken(earlier).getOffset(0)).isLessThan(batch.getOffset(0));
        assertThat(cluster.awaitToken(later).getOffset(0)).isGreaterThanOrEqualTo(batch.getOffset(0));
    }

    @Test
    void failsWhilePartitionHasNoLeader() {
        var cluster = new IngestCluster(1, 2, "cluster.partitions = 2");
        cluster.nodes.get(1).process.crash();

        var failure = cluster.awaitFailure(cluster.nodes.get(0).ingest.createBarrier());

        assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(failure).hasMessageContaining("partition=1");
    }

    @Test
    void costDoesNotGrowWithCallers() {
        var cluster = new IngestCluster(1, 2, "cluster.partitions = 16");
        var messageCount = new AtomicLong();
        var pollMessageCount = new AtomicLong();
        cluster.simulator.getNetwork().setMessageListener((_, target, methodName, _) -> {
            if (target.equals("ingest-1")) {
                (methodName.equals(LeaderMethods.READ_STATE.name()) ? pollMessageCount : messageCount)
                        .incrementAndGet();
            }
        });
        var ledgerConditions = cluster.simulator.getLedgerStore().getConditions();
        long initialOperationCount = ledgerConditions.getOperationCount();
        var responses = new ArrayList<CompletableFuture<TokenResponse>>();

        for (int caller = 0; caller < 2000; caller++) {
            responses.add(cluster.nodes.get(0).ingest.createBarrier());
            int callersPer100Millis = 200;
            if (caller >= callersPer100Millis) {
                assertThat(responses.get(caller - callersPer100Millis)).isCompleted();
            }
            cluster.simulator.runFor(Duration.ofNanos(500_000));
        }

        assertThat(cluster.awaitValue(LoopFutures.collectValues(responses)))
                .extracting(barrier -> Token.parse(barrier.getToken(), "token"))
                .allSatisfy(token -> {
                    token.validatePartitions(16, "token");
                    assertThat(IntStream.range(0, 16).mapToLong(token::getOffset))
                            .allMatch(offset -> offset > 0);
                });
        int maxRoundCount = 22;
        int maxProbeMessageCount = 10;
        assertThat(messageCount.get()).isLessThanOrEqualTo(maxRoundCount + maxProbeMessageCount);
        long maxPollCount = 1 + Duration.ofSeconds(1).dividedBy(Timing.MAX_HEARTBEAT_INTERVAL);
        assertThat(pollMessageCount.get()).isLessThanOrEqualTo(16 * maxPollCount);
        assertThat(ledgerConditions.getOperationCount() - initialOperationCount)
                .isLessThanOrEqualTo(16L * maxRoundCount);
    }
}
