package dev.tuvalu.ingest;

import static dev.tuvalu.ingest.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.PartitionStatus;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.ingest.IngestCluster.Node;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class DiskAdmissionTest {
    private static final long MIN_FREE_BYTES = 1_000_000;

    private final IngestCluster cluster = new IngestCluster(1, 2, "cluster.partitions = 1");
    private final Node leader = cluster.nodes.get(0);
    private final Node follower = cluster.nodes.get(1);

    @Test
    void refusesWhileTheBacklogsDeltasWouldNotFitAndAcceptsOnceItIsTrained() {
        setSpareBytes(50_000, 50_000, 50_000);
        IntStream.range(0, 6).forEach(number -> cluster.sendBatch(follower, createBatch(number, 100)));
        cluster.runForMillis(500);

        TuvaluException refusal = cluster.awaitFailure(follower.ingest.sendEvents(createBatch(6, 100)));
        assertThat(refusal.getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(refusal).hasMessageContainingAll("short of disk space", "storage-2", "storage.min_free_space");
        assertThat(leader.getCount("tuvalu.ingest.refusals", "reason", "disk")).isEqualTo(1);

        EventConsumer.startTraining(cluster);
        cluster.runForMillis(1_000);
        assertThat(cluster.sendBatch(follower, createBatch(6, 100)).isEmpty()).isFalse();
    }

    @Test
    void refusesOnlyWhileFewerThanThreeMachinesHaveSpace() {
        setSpareBytes(-1, 50_000, 50_000, 50_000);
        assertThat(leader.ingest.getDiskSpaceError()).isEmpty();
        setSpareBytes(-1, -2, 50_000, 50_000);
        assertThat(leader.ingest.getDiskSpaceError()).contains("storage-0");
        setSpareBytes(50_000, -2, 50_000, 50_000);
        assertThat(leader.ingest.getDiskSpaceError()).isEmpty();
    }

    @Test
    void reservesSpaceForANewCopyOfTheCheckpoints() {
        EventConsumer.startTraining(cluster);
        IntStream.range(0, 1_000).forEach(number -> cluster.sendBatch(leader, createBatch(number)));
        setSpareBytes(10_000, 10_000, 10_000);
        cluster.runForMillis(30_000);
        assertThat(leader.ingest.getDiskSpaceError()).containsPattern("checkpointBytes=[1-9]\\d{4}");
    }

    @Test
    void keepsTheBacklogAndNamesTheCauseWhileTheStorageFails() {
        cluster.sendBatch(leader, createBatch(0, 100));
        long backlogBytes = getPartition(leader).getBacklogBytes();
        cluster.simulator.getLedgerStore().getConditions().setUnavailable(true);

        assertThat(cluster.awaitFailure(leader.ingest.sendEvents(createBatch(1))))
                .hasMessageMatching(".*does not lead partition=0: .+");
        assertThat(getPartition(leader).getState()).isEqualTo("recovering");
        assertThat(getPartition(leader).getBacklogBytes()).isPositive().isEqualTo(backlogBytes);

        cluster.assignLeader(0, follower);
        cluster.publishPlacement();
        cluster.runForMillis(1_000);
        assertThat(getPartition(follower).hasBacklogBytes()).isFalse();
    }

    private static PartitionStatus getPartition(Node node) {
        return node.ingest.listPartitions().getFirst();
    }

    /** Sets each storage node's free space above its minimum and an equal margin. */
    private void setSpareBytes(long... spareBytes) {
        var status = StorageStatus.newBuilder();
        for (int index = 0; index < spareBytes.length; index++) {
            status.addNodes(StorageStatus.Node.newBuilder()
                    .setName("storage-" + index)
                    .setMachine("machine-" + index)
                    .setMinFreeBytes(MIN_FREE_BYTES)
                    .setFreeBytes(2 * MIN_FREE_BYTES + spareBytes[index]));
        }
        cluster.simulator.getLedgerStore().setStatus(status.build());
        cluster.runForMillis(500);
    }
}
