package dev.tuvalu.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class LeaderRouterTest {
    private static final int BATCH_BYTES = 50_000;
    private static final int BATCH_COUNT = 500;

    private final IngestCluster cluster = new IngestCluster(1, 1, "cluster.partitions = 1");
    private final EventLoop loop = cluster.nodes.getFirst().process.getContext().controlLoop();
    private final LeaderRouter router =
            new LeaderRouter(loop, cluster.nodes.getFirst().cluster, Duration.ofSeconds(10));
    private final List<CompletableFuture<Boolean>> results = new ArrayList<>();
    private boolean isLeaderFailing = true;
    private long sentBytes;

    @Test
    void retriesAddLessThanAThirdToTheInputOfAFailingLeader() {
        sendBatches();

        cluster.runForMillis(5_000);

        assertThat(sentBytes).isLessThan(4L * BATCH_COUNT * BATCH_BYTES / 3);
    }

    @Test
    void waitingBatchesAreSentWithinASecondOfTheLeadersRecovery() {
        sendBatches();
        cluster.runForMillis(5_000);

        isLeaderFailing = false;
        cluster.runForMillis(1_000);

        assertThat(results)
                .hasSize(BATCH_COUNT)
                .allSatisfy(result -> assertThat(result).isCompletedWithValue(true));
    }

    private void sendBatches() {
        loop.execute(() -> {
            for (int index = 0; index < BATCH_COUNT; index++) {
                results.add(router.callLeader(0, BATCH_BYTES, _ -> sendBatch()));
            }
        });
    }

    private CompletableFuture<Boolean> sendBatch() {
        sentBytes += BATCH_BYTES;
        var response = new CompletableFuture<Boolean>();
        loop.schedule(Duration.ofMillis(10), () -> {
            if (isLeaderFailing) {
                response.completeExceptionally(new TuvaluException(ErrorCode.UNAVAILABLE, "The append has failed"));
            } else {
                response.complete(true);
            }
        });
        return response;
    }
}
