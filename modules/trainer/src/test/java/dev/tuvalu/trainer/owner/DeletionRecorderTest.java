package dev.tuvalu.trainer.owner;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.shard.proto.Step;
import org.junit.jupiter.api.Test;

class DeletionRecorderTest {
    private static final Schema SCHEMA = Schema.fromConfig(ConfigFactory.load());
    private static final long CALL_MILLIS = 1_800_000_000_000L;

    @Test
    void keepsTheCallTimeAndTheOrderOfDeletionsInOneMillisecond() {
        DeletionSet committed = DeletionSet.EMPTY;
        for (long id = 0; id < 200; id++) {
            var request = DeleteRowsRequest.newBuilder().setFeature("user").addIds(id);
            RowOperation deletion = RowOperations.createDeletion(SCHEMA, request.build()).toBuilder()
                    .setDeletionTimestamp(CALL_MILLIS)
                    .build();
            var step = Step.newBuilder();
            new DeletionRecorder(SCHEMA, committed, step).recordDeletions(deletion, 0);
            committed = committed.mergeWith(DeletionSet.fromRecord(step.getDeletions()));
        }

        DeletionSet carried = DeletionSet.fromRecords(committed.splitIntoRecords(3));

        assertThat(carried.findTimestamp("user", 199)).isEqualTo(CALL_MILLIS);
        assertThat(carried.selectAfter(CALL_MILLIS + 198).getSize()).isEqualTo(1);
    }
}
