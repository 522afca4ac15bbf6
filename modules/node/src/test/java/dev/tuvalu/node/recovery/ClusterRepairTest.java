package dev.tuvalu.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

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

    private static Step.Builder createStep(long restoreId, long watermark) {
        Step.Builder step = Step.newBuilder().addWatermarks(watermark);
        step.getOperationStateBuilder().setRestoreId(restoreId);
        return step;
    }
}
