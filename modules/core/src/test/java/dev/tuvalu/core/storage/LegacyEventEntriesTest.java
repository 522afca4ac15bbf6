package dev.tuvalu.core.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.proto.DeletionAnnouncement;
import dev.tuvalu.core.proto.DeletionWithdrawal;
import dev.tuvalu.core.proto.FingerprintLossAcceptance;
import dev.tuvalu.core.proto.LegacyBatch;
import dev.tuvalu.core.proto.LegacyEventEntry;
import dev.tuvalu.core.proto.LoggedOperation;
import dev.tuvalu.core.proto.OrderingMarker;
import dev.tuvalu.core.proto.SourceUpdate;
import dev.tuvalu.core.proto.StoredBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

class LegacyEventEntriesTest {
    private static final ByteString OPERATION = ByteString.copyFromUtf8("operation");

    @Test
    void eachUntypedBatchGetsItsControlType() {
        var deletion =
                LegacyBatch.AnnouncedDeletion.newBuilder().setFingerprintHigh(1).setFingerprintLow(2);

        assertThat(convertBatch(LegacyBatch.newBuilder().addAfterOffsets(3)))
                .containsExactly(StoredBatch.newBuilder()
                        .setOrderingMarker(OrderingMarker.newBuilder().addAfterOffsets(3))
                        .build());
        assertThat(convertBatch(LegacyBatch.newBuilder().addAfterOffsets(3).setOperation(OPERATION)))
                .containsExactly(StoredBatch.newBuilder()
                        .setOperation(
                                LoggedOperation.newBuilder().addAfterOffsets(3).setRowOperation(OPERATION))
                        .build());
        assertThat(convertBatch(
                        LegacyBatch.newBuilder().setAnnouncedDeletion(deletion).setOperation(OPERATION)))
                .containsExactly(StoredBatch.newBuilder()
                        .setAnnouncement(DeletionAnnouncement.newBuilder()
                                .setDeletionHigh(1)
                                .setDeletionLow(2)
                                .setRowOperation(OPERATION))
                        .build());
        assertThat(convertBatch(LegacyBatch.newBuilder().setAnnouncedDeletion(deletion.setWithdrawn(true))))
                .containsExactly(StoredBatch.newBuilder()
                        .setWithdrawal(DeletionWithdrawal.newBuilder()
                                .setDeletionHigh(1)
                                .setDeletionLow(2))
                        .build());
    }

    @Test
    void updateLosesItsHoldsAndAcceptsLostFingerprintsInARecordOfItsOwn() {
        var update =
                UpdateSourcesRequest.newBuilder().addAllRemovedNames(List.of("a", "#hold/1", "#fingerprints-lost"));
        update.addSourcesBuilder().setName("#hold/2");

        assertThat(convertBatch(LegacyBatch.newBuilder().setSourceUpdate(update)))
                .containsExactlyInAnyOrder(
                        StoredBatch.newBuilder()
                                .setSourceUpdate(SourceUpdate.newBuilder().addRemovedNames("a"))
                                .build(),
                        StoredBatch.newBuilder()
                                .setFingerprintLossAcceptance(FingerprintLossAcceptance.getDefaultInstance())
                                .build());
    }

    private static List<StoredBatch> convertBatch(LegacyBatch.Builder batch) {
        return EventEntryCodec.decodeEntry(LegacyEventEntry.newBuilder()
                .setFormatVersion(7)
                .addBatches(batch.setFingerprintHigh(0))
                .build()
                .toByteString());
    }
}
