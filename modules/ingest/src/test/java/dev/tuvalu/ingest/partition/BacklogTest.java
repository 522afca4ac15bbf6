package dev.tuvalu.ingest.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.proto.PartitionHeader;
import org.junit.jupiter.api.Test;

final class BacklogTest {
    private static final StoredBatch BATCH =
            StoredBatch.newBuilder().setLabels(ByteString.copyFrom(new byte[8])).build();
    private static final long ENTRY_BYTES = BATCH.getSerializedSize();
    private static final int ENTRY_COUNT = 100_000;
    private static final long BUDGET_BYTES = ENTRY_COUNT * ENTRY_BYTES;

    @Test
    void restoredSamplesAreFewAndNeverUnderestimate() {
        var original = new Backlog(BUDGET_BYTES, PartitionHeader.getDefaultInstance());
        for (int entry = 0; entry < ENTRY_COUNT; entry++) {
            original.addEntry(BATCH.getSerializedSize());
        }
        var header = PartitionHeader.newBuilder();
        original.writeHeader(header);
        assertThat(header.getPositionsCount()).isLessThan(520);

        var backlog = new Backlog(BUDGET_BYTES, header.build());
        for (long offset = 0; offset <= ENTRY_COUNT; offset += 97) {
            backlog.recordTrainedOffset(offset);
            long exactBytes = (ENTRY_COUNT - offset) * ENTRY_BYTES;
            assertThat(backlog.getSizeBytes()).isBetween(exactBytes, exactBytes + BUDGET_BYTES / 256 + ENTRY_BYTES);
            assertThat(backlog.getTrainedOffset()).isLessThanOrEqualTo(offset);
        }
    }

    @Test
    void trainedOffsetBeyondEndDoesNotCoverLaterEntries() {
        var backlog = new Backlog(BUDGET_BYTES, PartitionHeader.getDefaultInstance());
        backlog.recordTrainedOffset(1000);
        backlog.addEntry(BATCH.getSerializedSize());

        assertThat(backlog.getTrainedOffset()).isZero();
        assertThat(backlog.getSizeBytes()).isEqualTo(ENTRY_BYTES);
    }
}
