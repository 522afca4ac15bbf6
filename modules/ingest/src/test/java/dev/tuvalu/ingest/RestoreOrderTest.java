package dev.tuvalu.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.core.storage.ControlRecords;
import dev.tuvalu.core.storage.EventEntryCodec;
import java.time.Duration;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RestoreOrderTest {
    @Test
    void beginningsOfRestoresShareTheFirstPartition() {
        var cluster = new IngestCluster(1, 2, "cluster.partitions = 3");
        var consumer = new EventConsumer(cluster, 0, Duration.ZERO, LongUnaryOperator.identity());
        List<Long> restoreIds = LongStream.rangeClosed(1, 10).boxed().toList();

        for (long restoreId : restoreIds) {
            cluster.awaitToken(cluster.nodes
                    .getFirst()
                    .ingest
                    .sendOperation(SendOperationRequest.newBuilder()
                            .setBatchId("restore-" + restoreId)
                            .setOperation(RowOperation.newBuilder()
                                    .setRestoreId(restoreId)
                                    .setRestorePhase(RowOperation.RestorePhase.RESTORE_PHASE_BEGIN))
                            .build()));
        }
        cluster.runForMillis(1000);

        assertThat(consumer.getEntries().stream()
                        .flatMap(entry -> EventEntryCodec.decodeEntry(entry).stream())
                        .filter(batch -> !ControlRecords.getRowOperation(batch).isEmpty())
                        .map(batch -> EventEntryCodec.decodeOperation(ControlRecords.getRowOperation(batch))
                                .getRestoreId()))
                .isEqualTo(restoreIds);
    }
}
