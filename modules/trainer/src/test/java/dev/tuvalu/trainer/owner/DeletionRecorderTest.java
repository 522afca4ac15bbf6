package dev.tuvalu.trainer.owner;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.data.ShardDeletionRecords;
import dev.tuvalu.shard.proto.Step;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DeletionRecorderTest {
    private static final Schema SCHEMA = Schema.fromConfig(ConfigFactory.load());
    private static final long CALL_MILLIS = 1_800_000_000_000L;

    @Test
    void keepsTheCallTimeAndTheOrderOfDeletionsInOneMillisecond() {
        DeletionSet committed = DeletionSet.EMPTY;
        for (long id = 0; id < 200; id++) {
            committed = recordDeletion(committed, id, CALL_MILLIS);
        }

        DeletionSet carried = DeletionSet.fromRecords(committed.splitIntoRecords(3));

        assertThat(carried.findTimestamp("user", 199)).isEqualTo(CALL_MILLIS);
        assertThat(carried.selectAfter(CALL_MILLIS + 198).getSize()).isEqualTo(1);
    }

    /** The consume command refuses every record that is not later than the truncated timestamp. */
    @Test
    void truncatedRecordIsCompleteForNewEventsAfterOneDeletionAtAFutureClock() {
        assertTruncationHasItsCallTime(CALL_MILLIS + 100);
    }

    @Test
    @ExpectedToFail(
            value = "Only a truncated timestamp after the reader's clock is corrected",
            withExceptions = AssertionError.class)
    void truncatedRecordStaysCompleteAfterTheRealTimeHasPassedAFutureDeletion() {
        assertTruncationHasItsCallTime(CALL_MILLIS + Duration.ofDays(31).toMillis());
    }

    private static void assertTruncationHasItsCallTime(long readMillis) {
        DeletionSet committed = recordDeletion(
                DeletionSet.EMPTY, 0, CALL_MILLIS + Duration.ofDays(30).toMillis());
        for (long id = 1; id < 100; id++) {
            committed = recordDeletion(committed, id, CALL_MILLIS + id);
        }

        // The last dropped deletion is that of the ID 83.
        assertThat(readTruncationTime(committed.truncateTo(16), readMillis))
                .isBetween(CALL_MILLIS + 83, CALL_MILLIS + 99);
    }

    @Test
    void truncationCoversADroppedDeletionThatIsLaterThanTheCallsOfABacklog() {
        DeletionSet committed = recordDeletion(DeletionSet.EMPTY, 0, CALL_MILLIS);
        for (long id = 1; id < 20; id++) {
            committed = recordDeletion(committed, id, CALL_MILLIS - 1000 + id);
        }

        assertThat(readTruncationTime(committed.truncateTo(16), CALL_MILLIS + 100))
                .isGreaterThanOrEqualTo(CALL_MILLIS);
    }

    private static long readTruncationTime(DeletionSet shard, long readMillis) {
        return ShardDeletionRecords.mergeRecords(List.of(shard.toRecord()), readMillis)
                .getTruncatedTimestamp();
    }

    private static DeletionSet recordDeletion(DeletionSet committed, long id, long callMillis) {
        var request = DeleteRowsRequest.newBuilder().setFeature("user").addIds(id);
        RowOperation deletion = RowOperations.createDeletion(SCHEMA, request.build()).toBuilder()
                .setDeletionTimestamp(callMillis)
                .build();
        var step = Step.newBuilder();
        new DeletionRecorder(SCHEMA, committed, step).recordDeletions(deletion, 0);
        return committed.mergeWith(DeletionSet.fromRecord(step.getDeletions()));
    }
}
