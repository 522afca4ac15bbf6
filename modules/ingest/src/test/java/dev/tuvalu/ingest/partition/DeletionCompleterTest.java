package dev.tuvalu.ingest.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.storage.ControlRecords;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.EventConsumer;
import dev.tuvalu.ingest.IngestCluster;
import dev.tuvalu.ingest.IngestCluster.Node;
import java.time.Duration;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts with a deletion that is announced, and whose caller has crashed while the other partition stalls. */
final class DeletionCompleterTest {
    private static final DeleteRowsRequest REQUEST = DeleteRowsRequest.newBuilder()
            .setBatchId("erasure")
            .setFeature("user")
            .addIds(7)
            .build();

    private final IngestCluster cluster = new IngestCluster(
            1,
            3,
            "cluster.partitions = 2, ingest { checkpoint_interval = 1s, retry_horizon = 40s }, log.ledger_max_age = 1s");
    private final RowOperation deletion =
            RowOperations.createDeletion(cluster.client.getContext().schema(), REQUEST);
    private final int partition = selectPartition(REQUEST);
    private final Node leader = cluster.nodes.get(partition);
    private final Node stalledLeader = cluster.nodes.get(1 - partition);
    private final Node caller = cluster.nodes.get(2);
    private final List<EventConsumer> consumers = IntStream.range(0, 2)
            .mapToObj(index -> new EventConsumer(cluster, index, Duration.ZERO, LongUnaryOperator.identity()))
            .toList();
    private long callUnixMillis;

    @BeforeEach
    void interruptDeletion() {
        cluster.runForMillis(100);
        stalledLeader.gate.closePaths("/logs/");
        callUnixMillis = caller.process.getContext().controlLoop().getUnixMillis();
        var _ = caller.ingest.deleteRows(REQUEST);
        cluster.runForMillis(100);
        caller.process.crash();
        caller.process.restart();
        cluster.publishPlacement();
        cluster.runForMillis(5000);
        assertThat(listOperations(RowOperation::hasDeletedKeys)).isEmpty();
    }

    @Test
    void leaderCompletesTheDeletion() {
        resumeStalledPartition();

        assertDeletedOnce();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void successorCompletesTheDeletion(boolean hasStandby) {
        leader.process.crash();
        if (!hasStandby) {
            caller.process.crash();
            caller.process.restart();
        }
        cluster.assignLeader(partition, caller);
        cluster.publishPlacement();

        resumeStalledPartition();

        assertDeletedOnce();
    }

    @Test
    void retryKeepsTheTimeOfTheAnnouncement() {
        var retry = leader.ingest.deleteRows(REQUEST);

        resumeStalledPartition();

        assertThat(cluster.awaitToken(retry).isEmpty()).isFalse();
        assertDeletedOnce();
    }

    @Test
    void deposedLeaderDoesNotCompleteTheDeletionAgain() {
        leader.process.pause();
        cluster.assignLeader(partition, caller);
        cluster.publishPlacement();
        resumeStalledPartition();
        cluster.runForMillis(60_000);

        leader.process.resume();
        cluster.runForMillis(5000);

        assertDeletedOnce();
    }

    @Test
    void leaderCompletesManyDeletionsWithinTwoSeconds() {
        List<DeleteRowsRequest> requests = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index ->
                        REQUEST.toBuilder().setBatchId("erasure-" + index).build())
                .filter(request -> selectPartition(request) == partition)
                .limit(100)
                .toList();
        for (DeleteRowsRequest request : requests) {
            var _ = caller.ingest.deleteRows(request);
            cluster.runForMillis(50);
            caller.process.crash();
            caller.process.restart();
            cluster.publishPlacement();
            cluster.runForMillis(50);
        }
        assertThat(listOperations(RowOperation::hasAnnouncedKeys)).hasSize(101);

        stalledLeader.gate.openPaths("/logs/");
        cluster.runForMillis(2000);

        assertThat(listOperations(RowOperation::hasDeletedKeys).size()).isEqualTo(101);
    }

    private int selectPartition(DeleteRowsRequest request) {
        return (int) Long.remainderUnsigned(
                Fingerprint.computeForOperation(request.getBatchId(), deletion.toByteString())
                        .high(),
                2);
    }

    private void resumeStalledPartition() {
        stalledLeader.gate.openPaths("/logs/");
        cluster.runForMillis(5000);
    }

    private void assertDeletedOnce() {
        assertThat(listOperations(RowOperation::hasAnnouncedKeys)).hasSize(1);
        assertThat(listOperations(RowOperation::hasDeletedKeys))
                .containsExactly(deletion.toBuilder()
                        .setDeletionTimestamp(callUnixMillis)
                        .build());
    }

    private List<RowOperation> listOperations(Predicate<RowOperation> filter) {
        return consumers.stream()
                .flatMap(consumer -> consumer.getEntries().stream())
                .flatMap(entry -> EventEntryCodec.decodeEntry(entry).stream())
                .map(batch -> EventEntryCodec.decodeOperation(ControlRecords.getRowOperation(batch)))
                .filter(filter)
                .toList();
    }
}
