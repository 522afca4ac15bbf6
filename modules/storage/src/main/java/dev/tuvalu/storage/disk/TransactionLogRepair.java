package dev.tuvalu.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.zip.Adler32;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts the transaction log of a stopped ZooKeeper server before the first record that a power loss has torn. ZooKeeper
 * accepts a record whose end is missing, but refuses to start with one that lacks a block in its middle.
 *
 * <p>A file is a 16-byte header and records of an int64 Adler-32, an int32 size, a body and one end byte.
 */
public final class TransactionLogRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(TransactionLogRepair.class);
    private static final int FILE_HEADER_BYTES = 16;
    private static final int RECORD_HEADER_BYTES = Long.BYTES + Integer.BYTES;
    private static final byte END_BYTE = 'B';

    /** The size to which each damaged file is cut; 0 for a file without any intact record. */
    private final Map<Path, Integer> intactSizes = new LinkedHashMap<>();

    private boolean hasDataAfterDamage;

    /** Reads the newest file that has an intact record, and any after it. Changes nothing. */
    public TransactionLogRepair(Path logDirectory) throws IOException {
        var files = FileTxnLog.getLogFiles(logDirectory.toFile().listFiles(), 0);
        for (int index = files.length - 1; index >= 0; index--) {
            if (scanFile(files[index].toPath()) > 0) {
                break;
            }
        }
    }

    /** Returns whether the damage is not confined to the last record, so that it may include acknowledged writes. */
    public boolean hasDataAfterDamage() {
        return hasDataAfterDamage;
    }

    /** Durably removes the damage. The caller must have stored {@link #hasDataAfterDamage} first. */
    public void removeDamage() throws IOException {
        for (Map.Entry<Path, Integer> damaged : intactSizes.entrySet()) {
            Path file = damaged.getKey();
            LOGGER.warn("Discarding torn transactions: file={}, position={}", file, damaged.getValue());
            if (damaged.getValue() == 0) {
                Files.delete(file);
                DurableFiles.syncPath(file.resolveSibling(""));
            } else {
                try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                    channel.truncate(damaged.getValue()).force(true);
                }
            }
        }
    }

    /** Returns the size of the file's intact records, with its header if there is one. */
    private int scanFile(Path path) throws IOException {
        try (MappedFile file = MappedFile.mapFile(path)) {
            boolean hasHeader =
                    file.hasBytes(0, FILE_HEADER_BYTES) && file.content().getInt(0) == FileTxnLog.TXNLOG_MAGIC;
            int position = FILE_HEADER_BYTES;
            int recordEnd = findRecordEnd(file, position);
            while (hasHeader && isIntact(file.content(), position, recordEnd)) {
                position = recordEnd;
                recordEnd = findRecordEnd(file, position);
            }
            int intactSize = position == FILE_HEADER_BYTES ? 0 : position;
            if (intactSize == 0 || !file.hasOnlyZerosFrom(position)) {
                intactSizes.put(path, intactSize);
                hasDataAfterDamage |= !file.hasOnlyZerosFrom(hasHeader ? recordEnd : 0);
            }
            return intactSize;
        }
    }

    /** Returns the end of the record's header if its size is impossible. */
    private static int findRecordEnd(MappedFile file, int position) {
        int bodyPosition = position + RECORD_HEADER_BYTES;
        int sizeBytes =
                file.hasBytes(position, RECORD_HEADER_BYTES) ? file.content().getInt(position + Long.BYTES) : 0;
        return sizeBytes > 0 && file.hasBytes(bodyPosition + 1, sizeBytes)
                ? bodyPosition + sizeBytes + 1
                : bodyPosition;
    }

    private static boolean isIntact(ByteBuffer content, int position, int recordEnd) {
        int bodyPosition = position + RECORD_HEADER_BYTES;
        if (recordEnd == bodyPosition || content.get(recordEnd - 1) != END_BYTE) {
            return false;
        }
        var checksum = new Adler32();
        checksum.update(content.slice(bodyPosition, recordEnd - 1 - bodyPosition));
        return checksum.getValue() == content.getLong(position);
    }
}
