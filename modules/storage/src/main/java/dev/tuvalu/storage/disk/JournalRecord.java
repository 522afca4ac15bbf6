package dev.tuvalu.storage.disk;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.jspecify.annotations.Nullable;

/**
 * A record of BookKeeper's journal. A file is a header of {@link #FILE_HEADER_BYTES}, and records of an int32 size and a body. A size
 * of 0 ends it, and {@link #PADDING_MARKER} precedes the size of a record that is skipped. A body is a {@linkplain StoredEntries
 * stored entry}, a fence or a ledger's key.
 */
record JournalRecord(int bodyPosition, ByteBuffer body, boolean isPadding) {
    static final int FILE_HEADER_BYTES = 512;
    static final int PADDING_MARKER = -0x100;

    /** "BKLG" */
    private static final int FILE_MAGIC = 0x424B4C47;

    private static final int FENCE_BYTES = 2 * Long.BYTES;

    static Path getFile(Path journalDirectory, long journalId) {
        return journalDirectory.resolve(Long.toHexString(journalId) + ".txn");
    }

    static boolean isJournalFile(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return Arrays.equals(input.readNBytes(Integer.BYTES), Ints.toByteArray(FILE_MAGIC));
        }
    }

    /** Returns null if the size at {@code position} is 0 or impossible. */
    static @Nullable JournalRecord readRecord(MappedFile file, int position) {
        if (!file.hasBytes(position, 2 * Integer.BYTES)) {
            return null;
        }
        boolean isPadding = file.content().getInt(position) == PADDING_MARKER;
        int bodyPosition = findBodyPosition(file, position);
        int sizeBytes = file.content().getInt(bodyPosition - Integer.BYTES);
        return file.hasBytes(bodyPosition, sizeBytes) && (isPadding || sizeBytes >= FENCE_BYTES)
                ? new JournalRecord(bodyPosition, file.content().slice(bodyPosition, sizeBytes), isPadding)
                : null;
    }

    /** Returns the position after the size of the record at {@code position}, whether that size is possible or not. */
    static int findBodyPosition(MappedFile file, int position) {
        return position + (file.content().getInt(position) == PADDING_MARKER ? 2 : 1) * Integer.BYTES;
    }

    int getEndPosition() {
        return bodyPosition + body.limit();
    }

    /** Does not verify the checksum. */
    boolean isEntry() {
        return !isPadding && body.getLong(StoredEntries.ENTRY_ID_OFFSET) >= 0;
    }

    /** A fence and a ledger's key have no checksum. The key is the same for every ledger, and padding consists of zeros. */
    boolean isIntact() {
        if (isPadding) {
            return MappedFile.hasOnlyZeros(body);
        }
        long entryId = body.getLong(StoredEntries.ENTRY_ID_OFFSET);
        if (entryId == BookieImpl.METAENTRY_ID_FENCE_KEY) {
            return body.limit() == FENCE_BYTES;
        }
        if (entryId == BookieImpl.METAENTRY_ID_LEDGER_KEY) {
            byte[] key = StoredEntries.createLedgerKey();
            return body.slice(FENCE_BYTES, body.limit() - FENCE_BYTES)
                    .equals(ByteBuffer.allocate(Integer.BYTES + key.length)
                            .putInt(key.length)
                            .put(key)
                            .flip());
        }
        return StoredEntries.isIntact(body);
    }
}
