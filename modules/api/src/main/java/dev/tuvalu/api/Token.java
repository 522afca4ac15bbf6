package dev.tuvalu.api;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tuvalu.api.ErrorMessages.createInvalidArgument;
import static dev.tuvalu.api.ErrorMessages.quoteValue;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.zip.CRC32C;

/**
 * A set of acknowledged events: for each partition, those below an exclusive offset. Immutable.
 *
 * <p>The text form is the unpadded URL-safe Base64 of these big-endian fields:
 *
 * <pre>
 * uint8   format version, 1
 * repeated, by ascending partition:
 *   uint16  partition
 *   int64   offset, positive
 * optional, the cluster:
 *   uint16  256
 *   int64   cluster tag, positive
 * uint32  CRC32C of the preceding bytes
 * </pre>
 *
 * The tag has the layout of a partition that no cluster can have, so clients of release 0.2.0 parse and merge it.
 */
public final class Token {
    /** The cluster tag of a token that does not name its cluster. */
    public static final long NO_CLUSTER_TAG = 0;

    public static final Token EMPTY = new Token(new int[0], new long[0], NO_CLUSTER_TAG);

    private static final byte FORMAT_VERSION = 1;
    private static final int MAX_PARTITION = 255;
    private static final int CLUSTER_TAG_KEY = MAX_PARTITION + 1;
    private static final int ENTRY_BYTES = Short.BYTES + Long.BYTES;
    private static final int OVERHEAD_BYTES = Byte.BYTES + Integer.BYTES;

    private final int[] partitions;
    private final long[] offsets;
    private final long clusterTag;

    private Token(int[] partitions, long[] offsets, long clusterTag) {
        this.partitions = partitions;
        this.offsets = offsets;
        this.clusterTag = clusterTag;
    }

    /** Returns the token of the events below {@code offset} in one partition. */
    public static Token of(int partition, long offset) {
        checkEntry(partition, offset);
        return offset == 0 ? EMPTY : new Token(new int[] {partition}, new long[] {offset}, NO_CLUSTER_TAG);
    }

    /** Returns the token of the events below {@code offsetsByPartition[p]} in each partition p. */
    public static Token ofOffsets(long[] offsetsByPartition) {
        var partitions = new int[offsetsByPartition.length];
        var offsets = new long[offsetsByPartition.length];
        int count = 0;
        for (int partition = 0; partition < offsetsByPartition.length; partition++) {
            checkEntry(partition, offsetsByPartition[partition]);
            if (offsetsByPartition[partition] > 0) {
                partitions[count] = partition;
                offsets[count++] = offsetsByPartition[partition];
            }
        }
        return new Token(Arrays.copyOf(partitions, count), Arrays.copyOf(offsets, count), NO_CLUSTER_TAG);
    }

    /**
     * Parses the result of {@link #encode}; the empty string is {@link #EMPTY}.
     *
     * @throws TuvaluException with {@code INVALID_ARGUMENT}, naming {@code fieldName}, for any other text
     */
    public static Token parse(String text, String fieldName) {
        if (text.isEmpty()) {
            return EMPTY;
        }
        ByteBuffer buffer = decodeVerifiedBytes(text, fieldName);
        byte version = buffer.get();
        if (version != FORMAT_VERSION) {
            throw createInvalidArgument(
                    fieldName, "the token has format version %d; expected %d".formatted(version, FORMAT_VERSION));
        }
        if (buffer.remaining() % ENTRY_BYTES != 0) {
            throw createMalformedError(text, fieldName);
        }
        var partitions = new int[buffer.remaining() / ENTRY_BYTES];
        var offsets = new long[partitions.length];
        for (int index = 0; index < partitions.length; index++) {
            partitions[index] = buffer.getChar();
            offsets[index] = buffer.getLong();
            if (offsets[index] <= 0
                    || partitions[index] > CLUSTER_TAG_KEY
                    || (index > 0 && partitions[index] <= partitions[index - 1])) {
                throw createMalformedError(text, fieldName);
            }
        }
        int lastIndex = partitions.length - 1;
        return lastIndex >= 0 && partitions[lastIndex] == CLUSTER_TAG_KEY
                ? new Token(Arrays.copyOf(partitions, lastIndex), Arrays.copyOf(offsets, lastIndex), offsets[lastIndex])
                : new Token(partitions, offsets, NO_CLUSTER_TAG);
    }

    /** Returns the text form, which is never the empty string. */
    public String encode() {
        int entryCount = partitions.length + (clusterTag == NO_CLUSTER_TAG ? 0 : 1);
        var buffer = ByteBuffer.allocate(OVERHEAD_BYTES + ENTRY_BYTES * entryCount);
        buffer.put(FORMAT_VERSION);
        for (int index = 0; index < partitions.length; index++) {
            buffer.putChar((char) partitions[index]).putLong(offsets[index]);
        }
        if (clusterTag != NO_CLUSTER_TAG) {
            buffer.putChar((char) CLUSTER_TAG_KEY).putLong(clusterTag);
        }
        buffer.putInt(computeChecksum(buffer.array(), buffer.position()));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(buffer.array());
    }

    /** Returns the token that covers the events of both tokens, or {@code other} if they are of different clusters. */
    public Token merge(Token other) {
        if (clusterTag != other.clusterTag && clusterTag != NO_CLUSTER_TAG && other.clusterTag != NO_CLUSTER_TAG) {
            return other;
        }
        var merged = new long[Math.max(getPartitionBound(), other.getPartitionBound())];
        Arrays.setAll(merged, partition -> Math.max(getOffset(partition), other.getOffset(partition)));
        return ofOffsets(merged).withClusterTag(Math.max(clusterTag, other.clusterTag));
    }

    public long getClusterTag() {
        return clusterTag;
    }

    public Token withClusterTag(long newClusterTag) {
        checkArgument(newClusterTag >= 0, "newClusterTag is %s; expected at least 0", newClusterTag);
        return new Token(partitions, offsets, newClusterTag);
    }

    public boolean isEmpty() {
        return partitions.length == 0;
    }

    /** Returns the exclusive offset of one partition, or 0 when the token has no event there. */
    public long getOffset(int partition) {
        int index = Arrays.binarySearch(partitions, partition);
        return index < 0 ? 0 : offsets[index];
    }

    /** Returns whether every event of this token is below {@code watermarks}, which is indexed by partition. */
    public boolean isCoveredBy(long[] watermarks) {
        for (int index = 0; index < partitions.length; index++) {
            if (partitions[index] >= watermarks.length || watermarks[partitions[index]] < offsets[index]) {
                return false;
            }
        }
        return true;
    }

    /** Throws {@code INVALID_ARGUMENT}, naming {@code fieldName}, if a partition is not below the count. */
    public void validatePartitions(int partitionCount, String fieldName) {
        if (getPartitionBound() > partitionCount) {
            throw createInvalidArgument(
                    fieldName,
                    "the token names partition %d, but this cluster has %d partitions"
                            .formatted(getPartitionBound() - 1, partitionCount));
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Token token
                && clusterTag == token.clusterTag
                && Arrays.equals(partitions, token.partitions)
                && Arrays.equals(offsets, token.offsets);
    }

    @Override
    public int hashCode() {
        return Objects.hash(Arrays.hashCode(partitions), Arrays.hashCode(offsets), clusterTag);
    }

    @Override
    public String toString() {
        var text = new StringJoiner(", ", "Token{", "}");
        for (int index = 0; index < partitions.length; index++) {
            text.add(partitions[index] + "=" + offsets[index]);
        }
        if (clusterTag != NO_CLUSTER_TAG) {
            text.add("clusterTag=" + Long.toHexString(clusterTag));
        }
        return text.toString();
    }

    private int getPartitionBound() {
        return isEmpty() ? 0 : partitions[partitions.length - 1] + 1;
    }

    private static void checkEntry(int partition, long offset) {
        checkArgument(
                partition >= 0 && partition <= MAX_PARTITION,
                "partition is %s; expected 0 to %s",
                partition,
                MAX_PARTITION);
        checkArgument(offset >= 0, "offset is %s; expected at least 0", offset);
    }

    /** Returns the bytes that precede the checksum. */
    private static ByteBuffer decodeVerifiedBytes(String text, String fieldName) {
        byte[] bytes;
        try {
            bytes = Base64.getUrlDecoder().decode(text);
        } catch (IllegalArgumentException error) {
            throw createMalformedError(text, fieldName);
        }
        var buffer = ByteBuffer.wrap(bytes);
        int checksumIndex = bytes.length - Integer.BYTES;
        if (bytes.length < OVERHEAD_BYTES || buffer.getInt(checksumIndex) != computeChecksum(bytes, checksumIndex)) {
            throw createMalformedError(text, fieldName);
        }
        return buffer.limit(checksumIndex);
    }

    private static int computeChecksum(byte[] bytes, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    private static TuvaluException createMalformedError(String text, String fieldName) {
        return createInvalidArgument(fieldName, quoteValue(text) + " is not a token returned by an ingest node");
    }
}
