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
 * int64 recipientCounter, int64 recipientRunId, int64 recipientPreviousRunId, int32 magic number and version
 * </pre>
 *
 * @param recipientCounter the recipient's {@code DiskCounter} in the sender's copy of the metadata
 * @param recipientRunId the recipient's latest run in the sender's {@link RunRegistry}
 */
@SuppressWarnings("EnumOrdinal") // The magic number changes with the enum.
record ElectionTrailer(
        Report sender, long runId, long recipientCounter, long recipientRunId, long recipientPreviousRunId) {
    static final int SIZE_BYTES = 65;
    private static final int MAGIC = 0x54564704;

    static Optional<ElectionTrailer> decodeTrailer(ByteBuffer message) {
        int position = message.capacity() - SIZE_BYTES;
        if (position < 0 || message.getInt(message.capacity() - Integer.BYTES) != MAGIC) {
            return Optional.empty();
        }
        ByteBuffer fields = message.slice(position, SIZE_BYTES);
        var sender = new Report(
                fields.getInt(),
                VotingGuard.State.values()[fields.get()],
                fields.getLong(),
                fields.getLong(),
                fields.getLong());
        return Optional.of(
                new ElectionTrailer(sender, fields.getLong(), fields.getLong(), fields.getLong(), fields.getLong()));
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
                .putInt(MAGIC);
    }
}
