package dev.tuvalu.storage.zookeeper;

import dev.tuvalu.storage.zookeeper.VotingGuard.Report;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * What a coordinator appends to each election message. Coordinators must compare disks before they have a quorum, and these
 * messages are authenticated, and their parser ignores trailing bytes. The trailer is big-endian:
 *
 * <pre>
 * int32 senderId, int8 state, int64 epoch, int64 lastZxid, int64 clusterCreationMillis, int64 runId,
 * int64 recipientCounter, int64 recipientRunId, int64 recipientPreviousRunId,
 * int32 finalizedVersion, 3 bytes of magic number, int8 format version
 * </pre>
 *
 * The last line stays the same in later formats. A coordinator may send a later format, or a further state, only once its own disk
 * has a finalized cluster version that permits it.
 *
 * @param recipientCounter the recipient's {@code DiskCounter} in the sender's copy of the metadata
 * @param recipientRunId the recipient's latest run in the sender's {@link RunRegistry}
 */
@SuppressWarnings("EnumOrdinal") // A new state is appended to the enum.
record ElectionTrailer(
        Report sender,
        long runId,
        long recipientCounter,
        long recipientRunId,
        long recipientPreviousRunId,
        int finalizedVersion) {
    static final int SIZE_BYTES = 69;
    private static final int MAGIC = 0x545647;
    private static final int FORMAT_VERSION = 5;

    /** The first format that ends with the finalized version. */
    private static final int FIRST_VERSIONED_FORMAT = 5;

    /** Returns the sender's finalized cluster version, also from a format that is too new to decode, or 0. */
    static int decodeFinalizedVersion(ByteBuffer message) {
        return readFormatVersion(message) >= FIRST_VERSIONED_FORMAT
                ? message.getInt(message.capacity() - 2 * Integer.BYTES)
                : 0;
    }

    /** Returns 0 for a message without a trailer. */
    private static int readFormatVersion(ByteBuffer message) {
        int suffix = message.capacity() < 2 * Integer.BYTES ? 0 : message.getInt(message.capacity() - Integer.BYTES);
        return suffix >>> Byte.SIZE == MAGIC ? suffix & 0xff : 0;
    }

    static Optional<ElectionTrailer> decodeTrailer(ByteBuffer message) {
        int position = message.capacity() - SIZE_BYTES;
        if (position < 0
                || readFormatVersion(message) != FORMAT_VERSION
                || Byte.toUnsignedInt(message.get(position + Integer.BYTES)) >= VotingGuard.State.values().length) {
            return Optional.empty();
        }
        ByteBuffer fields = message.slice(position, SIZE_BYTES);
        var sender = new Report(
                fields.getInt(),
                VotingGuard.State.values()[fields.get()],
                fields.getLong(),
                fields.getLong(),
                fields.getLong());
        return Optional.of(new ElectionTrailer(
                sender, fields.getLong(), fields.getLong(), fields.getLong(), fields.getLong(), fields.getInt()));
    }

    ByteBuffer appendTo(ByteBuffer message) {
        return ByteBuffer.allocate(message.capacity() + SIZE_BYTES)
                .put(message.duplicate().clear())
                .putInt(sender.serverId())
                .put((byte) sender.state().ordinal())
                .putLong(sender.epoch())
                .putLong(sender.lastZxid())
                .putLong(sender.clusterCreationMillis())
                .putLong(runId)
                .putLong(recipientCounter)
                .putLong(recipientRunId)
                .putLong(recipientPreviousRunId)
                .putInt(finalizedVersion)
                .putInt(MAGIC << Byte.SIZE | FORMAT_VERSION);
    }
}
