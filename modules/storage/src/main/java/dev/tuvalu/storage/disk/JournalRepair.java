package dev.tuvalu.storage.disk;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.bookkeeper.bookie.Journal;
import org.apache.bookkeeper.bookie.LogMark;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the records that a power loss has torn from the journal of a stopped bookie. BookKeeper replays records
 * without a check, and a torn entry that no node has intact would block its ledger's recovery.
 */
public final class JournalRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(JournalRepair.class);

    /** A record that fails its check, or with {@code sizeBytes} 0, the position from which a file cannot be parsed. */
    private record Damage(Path file, int position, int sizeBytes) {}

    private final Path markFile;
    private final List<Damage> damages = new ArrayList<>();
    private final Map<Path, Integer> endPositions = new HashMap<>();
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
                        JournalRecord.getFile(journalDirectory, fileId),
                        Math.toIntExact(Math.max(JournalRecord.FILE_HEADER_BYTES, markedPosition)));
            }
        }
    }

    /** Returns an upper bound of the bytes that a start writes for the journal in {@code journalDirectory}. */
    public static long measureRecordBytes(Path journalDirectory) throws IOException {
        ByteBuffer block = ByteBuffer.allocate(1 << 20);
        long totalBytes = 0;
        for (long fileId : Journal.listJournalIds(journalDirectory.toFile(), null)) {
            // A mapping of the preallocated zeros would fault on a full tmpfs.
            try (FileChannel channel = FileChannel.open(JournalRecord.getFile(journalDirectory, fileId))) {
                long endPosition = channel.size();
                while (endPosition > block.capacity()
                        && channel.read(block.clear(), endPosition - block.capacity()) > 0
                        && MappedFile.hasOnlyZeros(block.flip())) {
                    endPosition -= block.capacity();
                }
                totalBytes += endPosition;
            }
        }
        return totalBytes;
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
        if (hasDataAfterDamage) {
            // The index may refer to that data through the file's other name, which must keep it.
            for (Path file : damages.stream().map(Damage::file).distinct().toList()) {
                long sizeBytes = requireNonNull(endPositions.get(file));
                DurableFiles.replaceFile(
                        file,
                        copy -> MoreFiles.asByteSource(file).slice(0, sizeBytes).copyTo(MoreFiles.asByteSink(copy)));
            }
        }
        for (Damage damage : damages) {
            LOGGER.warn("Discarding a torn journal record: file={}, position={}", damage.file(), damage.position());
            try (FileChannel channel = FileChannel.open(damage.file(), StandardOpenOption.WRITE)) {
                if (damage.sizeBytes() == 0) {
                    channel.truncate(damage.position());
                } else {
                    ByteBuffer padding = ByteBuffer.allocate(2 * Integer.BYTES)
                            .putInt(JournalRecord.PADDING_MARKER)
                            .putInt(damage.sizeBytes() - Integer.BYTES);
                    channel.write(padding.flip(), damage.position());
                }
                channel.force(true);
            }
        }
        // A scan of a linked file would take the preallocated zeros for damage.
        for (Map.Entry<Path, Integer> end : endPositions.entrySet()) {
            try (FileChannel channel = FileChannel.open(end.getKey(), StandardOpenOption.WRITE)) {
                channel.truncate(end.getValue());
            }
        }
    }

    private void scanFile(Path path, int firstPosition) throws IOException {
        try (MappedFile file = MappedFile.mapFile(path)) {
            int position = firstPosition;
            for (JournalRecord record; (record = JournalRecord.readRecord(file, position)) != null; ) {
                if (!record.isPadding() && record.isIntact()) {
                    hasDataAfterDamage |= !damages.isEmpty();
                } else if (!record.isPadding()) {
                    damages.add(new Damage(path, position, record.body().limit()));
                }
                position = record.getEndPosition();
            }
            endPositions.put(path, position);
            if (!file.hasOnlyZerosFrom(position)) {
                damages.add(new Damage(path, position, 0));
                hasDataAfterDamage |= file.hasBytes(position, 2 * Integer.BYTES)
                        && !file.hasOnlyZerosFrom(JournalRecord.findBodyPosition(file, position));
            }
        }
    }
}
