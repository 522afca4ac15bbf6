package dev.tuvalu.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.Journal;
import org.apache.bookkeeper.bookie.LogMark;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the records that a power loss has torn from the journal of a stopped bookie. BookKeeper replays records
 * without a check, and a torn entry that no node has intact would block its ledger's recovery.
 *
 * <p>A journal file is a 512-byte header and records of an int32 size and a body. A size of 0 ends it, and {@link
 * #PADDING_MARKER} precedes the size of a record that is skipped.
 */
public final class JournalRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(JournalRepair.class);
    private static final int HEADER_BYTES = 512;
    private static final int PADDING_MARKER = -0x100;
    private static final int FENCE_RECORD_BYTES = 2 * Long.BYTES;

    /** A record that fails its check, or with {@code sizeBytes} 0, the position from which a file cannot be parsed. */
    private record Damage(Path file, int position, int sizeBytes) {}

    private final Path markFile;
    private final List<Damage> damages = new ArrayList<>();
    private boolean hasDataAfterDamage;
    private boolean lacksMarkedFile;

    /** Reads the records that the bookie would replay, and changes nothing. Both directories end in "current". */
    public JournalRepair(Path journalDirectory, Path ledgerDirectory) throws IOException {
        markFile = ledgerDirectory.resolve("lastMark");
        var mark = new LogMark();
        // BookKeeper rewrites this file in place, and replays every journal file when it is incomplete.
        if (Files.exists(markFile) && Files.size(markFile) >= 2 * Long.BYTES) {
            mark.readLogMark(ByteBuffer.wrap(Files.readAllBytes(markFile)));
        }
        List<Long> fileIds = Journal.listJournalIds(journalDirectory.toFile(), _ -> true);
        lacksMarkedFile = mark.getLogFileId() > 0 && !fileIds.contains(mark.getLogFileId());
        for (long fileId : fileIds) {
            if (lacksMarkedFile || fileId >= mark.getLogFileId()) {
                long markedPosition = fileId == mark.getLogFileId() ? mark.getLogFileOffset() : 0;
                scanFile(
                        journalDirectory.resolve(Long.toHexString(fileId) + ".txn"),
                        Math.toIntExact(Math.max(HEADER_BYTES, markedPosition)));
            }
        }
    }

    /**
     * Returns what the journal shows about the acknowledged entries. Damage at its very end is a write that was never
     * fsynced. Damage before other data is either that, because a disk reorders such writes, or a lost entry.
     */
    public DiskState getDiskState() {
        if (lacksMarkedFile) {
            return DiskState.OUTDATED;
        }
        return hasDataAfterDamage ? DiskState.UNPROVEN : DiskState.CURRENT;
    }

    /** Durably removes the damage. The caller must have stored {@link #getDiskState}, whose evidence this destroys. */
    public void removeDamage() throws IOException {
        if (lacksMarkedFile) {
            Files.delete(markFile);
        }
        for (Damage damage : damages) {
            LOGGER.warn("Discarding a torn journal record: file={}, position={}", damage.file(), damage.position());
            try (FileChannel channel = FileChannel.open(damage.file(), StandardOpenOption.WRITE)) {
                if (damage.sizeBytes() == 0) {
                    channel.truncate(damage.position());
                } else {
                    ByteBuffer padding = ByteBuffer.allocate(2 * Integer.BYTES)
                            .putInt(PADDING_MARKER)
                            .putInt(damage.sizeBytes() - Integer.BYTES);
                    channel.write(padding.flip(), damage.position());
                }
                channel.force(true);
            }
        }
    }

    private void scanFile(Path path, int firstPosition) throws IOException {
        try (MappedFile file = MappedFile.mapFile(path)) {
            ByteBuffer content = file.content();
            int position = firstPosition;
            int unparsedPosition = position;
            while (file.hasBytes(position, 2 * Integer.BYTES)) {
                boolean isPadding = content.getInt(position) == PADDING_MARKER;
                int bodyPosition = position + (isPadding ? 2 : 1) * Integer.BYTES;
                int sizeBytes = content.getInt(bodyPosition - Integer.BYTES);
                if (!file.hasBytes(bodyPosition, sizeBytes) || (!isPadding && sizeBytes < FENCE_RECORD_BYTES)) {
                    unparsedPosition = bodyPosition;
                    break;
                }
                if (!isPadding && isIntact(content.slice(bodyPosition, sizeBytes))) {
                    hasDataAfterDamage |= !damages.isEmpty();
                } else if (!isPadding) {
                    damages.add(new Damage(path, position, sizeBytes));
                }
                position = bodyPosition + sizeBytes;
                unparsedPosition = content.limit();
            }
            if (!file.hasOnlyZerosFrom(position)) {
                damages.add(new Damage(path, position, 0));
                hasDataAfterDamage |= !file.hasOnlyZerosFrom(unparsedPosition);
            }
        }
    }

    /** A fence and a ledger's key have no checksum. The key is the same for every ledger. */
    private static boolean isIntact(ByteBuffer record) {
        long entryId = record.getLong(StoredEntries.ENTRY_ID_OFFSET);
        if (entryId == BookieImpl.METAENTRY_ID_FENCE_KEY) {
            return record.limit() == FENCE_RECORD_BYTES;
        }
        if (entryId == BookieImpl.METAENTRY_ID_LEDGER_KEY) {
            byte[] key = StoredEntries.createLedgerKey();
            return record.position(FENCE_RECORD_BYTES)
                    .equals(ByteBuffer.allocate(Integer.BYTES + key.length)
                            .putInt(key.length)
                            .put(key)
                            .flip());
        }
        return StoredEntries.isIntact(record);
    }
}
