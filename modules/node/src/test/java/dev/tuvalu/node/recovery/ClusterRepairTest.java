package dev.tuvalu.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowOperation.RestorePhase;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.shard.proto.Step;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterRepairTest {
    /** The base step has restore ID 1 and watermark 10. */
    @ParameterizedTest
    @CsvSource({"false, 1, 20, false", "false, 2, 20, true", "true, 1, 20, true", "false, 2, 5, false"})
    void detectsARestoreThatWroteRowsAfterTheBaseStep(
            boolean isBaseIncomplete, long latestRestoreId, long latestWatermark, boolean expected) {
        Step.Builder base = createStep(1, 10);
        if (isBaseIncomplete) {
            base.getOperationStateBuilder().getIncompleteRestoreBuilder().setStartRowCount(1);
        }
        Step latest = createStep(latestRestoreId, latestWatermark).build();

        assertThat(ClusterRepair.precedesRestoredRows(base.build(), List.of(latest)))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"RESTORE_PHASE_BEGIN,true,true", "RESTORE_PHASE_BEGIN,false,false", "RESTORE_PHASE_FINISH,true,false"})
    void detectsTheEntryThatBeginsARollback(RestorePhase phase, boolean isRollback, boolean expected) {
        RowOperation.Builder operation = RowOperation.newBuilder().setRestorePhase(phase);
        if (isRollback) {
            operation.getRollbackBuilder().setStartUnixMs(1);
        }
        StoredBatch.Builder batch = StoredBatch.newBuilder();
        batch.getOperationBuilder().setRowOperation(operation.build().toByteString());
        ByteString entry = EventEntryCodec.encodeEntry(List.of(batch.build()));

        assertThat(PartitionRepair.beginsRollback(entry)).isEqualTo(expected);
    }

    private static Step.Builder createStep(long restoreId, long watermark) {
        Step.Builder step = Step.newBuilder().addWatermarks(watermark);
        step.getOperationStateBuilder().setRestoreId(restoreId);
        return step;
    }
}
