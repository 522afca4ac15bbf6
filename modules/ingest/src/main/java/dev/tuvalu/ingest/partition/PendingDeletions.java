package dev.tuvalu.ingest.partition;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.proto.DeletionWithdrawal;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.BatchEncoder;
import dev.tuvalu.ingest.proto.PartitionHeader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The committed announcements of one partition whose deletions are not committed yet. */
public final class PendingDeletions {
    /** Bounds the checkpoint's header while no deletion can finish. */
    static final long MAX_SIZE_BYTES = 8 << 20;

    private final Map<Fingerprint, StoredBatch> announcementsByDeletion = new LinkedHashMap<>();

    public PendingDeletions(PartitionHeader header) {
        if (!header.getPendingAnnouncements().isEmpty()) {
            addBatches(EventEntryCodec.decodeEntry(header.getPendingAnnouncements()));
        }
    }

    public static Fingerprint getDeletionFingerprint(StoredBatch announcement) {
        return new Fingerprint(
                announcement.getAnnouncement().getDeletionHigh(),
                announcement.getAnnouncement().getDeletionLow());
    }

    boolean contains(Fingerprint deletion) {
        return announcementsByDeletion.containsKey(deletion);
    }

    /** The oldest is first. */
    public List<StoredBatch> listAnnouncements() {
        return List.copyOf(announcementsByDeletion.values());
    }

    boolean isFull() {
        return announcementsByDeletion.values().stream()
                        .mapToLong(StoredBatch::getSerializedSize)
                        .sum()
                >= MAX_SIZE_BYTES;
    }

    /** Gives a pending deletion the keys and the time of its announcement, whichever attempt sends it. Other batches are unchanged. */
    StoredBatch applyAnnouncement(StoredBatch batch) {
        StoredBatch announcement =
                batch.hasOperation() ? announcementsByDeletion.get(BatchEncoder.getFingerprint(batch)) : null;
        if (announcement == null) {
            return batch;
        }
        RowOperation announced =
                EventEntryCodec.decodeOperation(announcement.getAnnouncement().getRowOperation());
        StoredBatch.Builder deletion = batch.toBuilder();
        deletion.getOperationBuilder()
                .setRowOperation(RowOperation.newBuilder()
                        .setDeletedKeys(announced.getAnnouncedKeys())
                        .setDeletionTimestamp(announced.getDeletionTimestamp())
                        .build()
                        .toByteString());
        return deletion.build();
    }

    public void addBatches(List<StoredBatch> batches) {
        for (StoredBatch batch : batches) {
            if (batch.hasWithdrawal()) {
                announcementsByDeletion.remove(new Fingerprint(
                        batch.getWithdrawal().getDeletionHigh(),
                        batch.getWithdrawal().getDeletionLow()));
            } else if (batch.hasAnnouncement()) {
                announcementsByDeletion.put(getDeletionFingerprint(batch), batch);
            } else if (!announcementsByDeletion.isEmpty()) {
                announcementsByDeletion.remove(BatchEncoder.getFingerprint(batch));
            }
        }
    }

    /** Returns batches that withdraw every announcement. They lack the deletions' fingerprints, so a client's retry is still logged. */
    public List<StoredBatch> createWithdrawals() {
        return announcementsByDeletion.values().stream()
                .map(PendingDeletions::createWithdrawal)
                .toList();
    }

    private static StoredBatch createWithdrawal(StoredBatch announcement) {
        var deletion = DeletionWithdrawal.newBuilder()
                .setDeletionHigh(announcement.getAnnouncement().getDeletionHigh())
                .setDeletionLow(announcement.getAnnouncement().getDeletionLow())
                .build();
        Fingerprint fingerprint = Fingerprint.computeForOperation("recover", deletion.toByteString());
        return StoredBatch.newBuilder()
                .setFingerprintHigh(fingerprint.high())
                .setFingerprintLow(fingerprint.low())
                .setWithdrawal(deletion)
                .build();
    }

    public void writeHeader(PartitionHeader.Builder header) {
        if (!announcementsByDeletion.isEmpty()) {
            header.setPendingAnnouncements(EventEntryCodec.encodeEntry(listAnnouncements()));
        }
    }
}
