package dev.tuvalu.ingest.partition;

import static dev.tuvalu.ingest.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.EventEntries;
import dev.tuvalu.api.v1.ReadEventsRequest;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.proto.EventEntry;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.EventConsumer;
import dev.tuvalu.ingest.IngestCluster;
import dev.tuvalu.ingest.IngestCluster.Node;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class RetentionTest {
    private final IngestCluster cluster = new IngestCluster(
            1,
            2,
            "cluster.partitions = 1, ingest.checkpoint_interval = 1s, log { ledger_max_age = 1s, retention = 20s }");
    private final Node leader = cluster.nodes.get(0);
    private final Node otherNode = cluster.nodes.get(1);

    @Test
    void keepsTrainedEntriesForTheRetentionAcrossAFailoverAndNoLonger() {
        EventConsumer.startTraining(cluster);
        long sentUnixMillis = leader.process.getContext().controlLoop().getUnixMillis();
        long offset = sendBatch(0);
        cluster.runForMillis(10_000);
        cluster.failOver(otherNode);
        cluster.runForMillis(9_000);

        EventEntry entry = EventEntryCodec.parseEntry(
                cluster.awaitValue(readEvents(offset)).getEntries(0));
        assertThat(entry.getBatches(0).getLabels()).hasSize(100);
        assertThat(entry.getUnixMs()).isBetween(sentUnixMillis, sentUnixMillis + 100);

        cluster.runForMillis(4_000);
        TuvaluException error = cluster.awaitFailure(readEvents(offset));
        assertThat(error.getCode()).isEqualTo(ErrorCode.DATA_LOSS);
        assertThat(error).hasMessageContainingAll("no longer has offset " + offset, "log.retention=20s");
    }

    @Test
    void truncatesRetainedEntriesBeforeEventsAreRefused() {
        EventConsumer.startTraining(cluster);
        long firstOffset = sendBatch(0);
        for (int number = 1; number < 100; number++) {
            sendBatch(number);
            cluster.runForMillis(100);
        }
        assertThat(cluster.awaitValue(readEvents(firstOffset)).getStartOffset()).isLessThanOrEqualTo(firstOffset);

        var status = StorageStatus.newBuilder();
        for (int index = 0; index < 3; index++) {
            status.addNodesBuilder()
                    .setName("storage-" + index)
                    .setMachine("machine-" + index)
                    .setFreeBytes(150_000);
        }
        cluster.simulator.getLedgerStore().setStatus(status.build());
        cluster.runForMillis(1_500);
        EventEntries entries = cluster.awaitValue(readEvents(sendBatch(100)));
        assertThat(entries.getStartOffset()).isStrictlyBetween(firstOffset, entries.getEndOffset() - 30);
    }

    @Test
    void waitsAtTheEndForACommitAndRefusesAnOffsetBeyondIt() {
        long endOffset = sendBatch(0) + 1;
        cluster.simulator
                .getLedgerStore()
                .getConditions()
                .setDelayRange(Duration.ofMillis(400), Duration.ofMillis(400));
        var response = leader.ingest.sendEvents(createBatch(1));
        CompletableFuture<EventEntries> entries = readEvents(endOffset);
        cluster.runForMillis(300);
        assertThat(entries).isNotDone();

        cluster.awaitValue(response);
        assertThat(cluster.awaitValue(entries).getEndOffset()).isGreaterThan(endOffset);
        assertThat(cluster.awaitFailure(readEvents(endOffset + 100)).getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    }

    /** Returns the offset of the batch's entry. */
    private long sendBatch(int number) {
        return cluster.sendBatch(otherNode, createBatch(number, 100)).getOffset(0) - 1;
    }

    private CompletableFuture<EventEntries> readEvents(long offset) {
        return otherNode.ingest.readEvents(
                ReadEventsRequest.newBuilder().setOffset(offset).build());
    }
}
