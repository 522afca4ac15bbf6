package dev.tuvalu.ingest.deduplication;

import static dev.tuvalu.ingest.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.ingest.EventConsumer;
import dev.tuvalu.ingest.IngestCluster;
import dev.tuvalu.ingest.IngestCluster.Node;
import org.junit.jupiter.api.Test;

/** A client other than {@code TuvaluClient} repeats a batch without {@code deadline_unix_ms}. */
final class LateRetryTest {
    private static final SendEventsRequest BATCH = createBatch(0);

    private final IngestCluster cluster = new IngestCluster(1, 1, "cluster.partitions = 1, ingest.retry_horizon = 10s");

    @Test
    void logsARetryWithinTheHorizonOnce() {
        assertThat(countCopiesAfterRetry(9000)).isEqualTo(1);
    }

    private int countCopiesAfterRetry(long delayMillis) {
        Node node = cluster.nodes.getFirst();
        EventConsumer consumer = EventConsumer.startTraining(cluster);
        cluster.sendBatch(node, BATCH);
        cluster.runForMillis(delayMillis);
        // A refusal also satisfies the tests, so the response is ignored.
        var _ = node.ingest.sendEvents(BATCH);
        cluster.runForMillis(1000);
        return consumer.findOffsets(BATCH).size();
    }
}
