package dev.tuvalu.storage.disk;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.zip.CRC32C;
import org.apache.bookkeeper.proto.checksum.DigestManager;

/**
 * The layout in which BookKeeper sends and stores an entry, big-endian. Journals and entry logs put an int32 size
 * before each.
 *
 * <pre>
 * int64 ledgerId, int64 entryId, int64 lastConfirmedEntryId, int64 ledgerBytes, int32 CRC32C of the rest, payload
 * </pre>
 */
public final class StoredEntries {
    public static final int ENTRY_ID_OFFSET = 8;
    public static final int LAST_CONFIRMED_OFFSET = 16;
    public static final int LEDGER_BYTES_OFFSET = 24;

    private static final int CHECKSUM_OFFSET = 32;
    private static final int PAYLOAD_OFFSET = 36;

    private StoredEntries() {}

    /** Returns the key that a client sends for a ledger without a password, as all of them are. */
    public static byte[] createLedgerKey() {
        try {
            return DigestManager.generateMasterKey(new byte[0]);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("BookKeeper cannot derive a ledger's key", e);
        }
    }

    /** Returns whether the bytes from index 0 to the limit of {@code entry} match their checksum. */
    public static boolean isIntact(ByteBuffer entry) {
        if (entry.limit() < PAYLOAD_OFFSET) {
            return false;
        }
        var checksum = new CRC32C();
        checksum.update(entry.slice(0, CHECKSUM_OFFSET));
        checksum.update(getPayload(entry));
        return (int) checksum.getValue() == entry.getInt(CHECKSUM_OFFSET);
    }

    public static ByteBuffer getPayload(ByteBuffer entry) {
        return entry.slice(PAYLOAD_OFFSET, entry.limit() - PAYLOAD_OFFSET);
    }
}
