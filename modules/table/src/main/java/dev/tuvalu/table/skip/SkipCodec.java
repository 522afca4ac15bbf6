package dev.tuvalu.table.skip;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tuvalu.table.skip.WordList.RECORD_HEADER;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.table.codec.Bytes;
import dev.tuvalu.table.codec.Varints;
import dev.tuvalu.table.memory.IntList;

/**
 * The packed, little-endian encodings of the two fields of {@code SkipChanges} that every busy step has. A record of demotions is its int64 key,
 * a varint count, and that many 40-bit tags. Reusable. A pair of a {@link SwipeList}:
 *
 * <pre>
 * varint   from its lowest bit: whether the tag follows, the 4 bits of the entry above its tag, and 0 or the user's index in {@link UpdatedRows} plus 1
 * int64    the key, if it has no index
 * 40 bits  the tag, unless it is 0
 * </pre>
 */
final class SkipCodec {
    private static final int TAG_BYTES = SwipeEntry.TAG_BITS / Byte.SIZE;
    private static final int MAX_PAIR_BYTES = Varints.MAX_BYTES + Long.BYTES + TAG_BYTES;
    private static final int FLAG_BITS = 5;
    /** Values are read and written as whole words, which may extend past the end. */
    private static final int PADDING_BYTES = 3 * Long.BYTES;

    private final long[] tags = new long[SkipHistory.MAX_DEMOTIONS];
    private final IntList indexedPairs = new IntList();
    private byte[] buffer = new byte[0];

    /** {@code groups} has located the users of {@code swipes} among the step's updates. */
    ByteString encodeSwipes(SwipeList swipes, SwipeGroups groups) {
        reserveBytes(swipes.getPairCount() * MAX_PAIR_BYTES);
        byte[] output = buffer;
        int offset = 0;
        for (int pair = 0; pair < swipes.getPairCount(); pair++) {
            long entry = swipes.getEntry(pair);
            int tagCount = Long.signum(SwipeEntry.getTag(entry));
            int reference = groups.getUpdateIndex(pair) + 1;
            offset = Varints.writeVarint(
                    output, offset, (long) reference << FLAG_BITS | entry >>> SwipeEntry.TAG_BITS << 1 | tagCount);
            if (reference == 0) {
                Bytes.putLong(output, offset, swipes.getKey(pair));
                offset += Long.BYTES;
            }
            Bytes.putLong(output, offset, entry);
            offset += tagCount * TAG_BYTES;
        }
        return ByteString.copyFrom(output, 0, offset);
    }

    /** Replaces the contents of {@code pairs}. */
    void decodeSwipes(ByteString encoded, UpdatedRows updatedRows, WordList pairs) {
        int sizeBytes = loadInput(encoded);
        pairs.clear();
        indexedPairs.clear();
        for (int offset = 0; offset < sizeBytes; ) {
            long word = Bytes.getLong(buffer, offset);
            long header = Varints.getValue(word);
            offset += Varints.getLength(word);
            long reference = header >> FLAG_BITS;
            long key = reference - 1;
            if (reference == 0) {
                key = Bytes.getLong(buffer, offset);
                offset += Long.BYTES;
            } else {
                indexedPairs.addValue(pairs.getSize());
            }
            int tagBytes = (int) (header & 1) * TAG_BYTES;
            long flags = (header & ((1 << FLAG_BITS) - 1)) >>> 1;
            pairs.addPair(key, flags << SwipeEntry.TAG_BITS | readUnsigned(offset, tagBytes));
            offset += tagBytes;
            checkArgument(
                    reference >= 0 && reference <= updatedRows.count() && offset <= sizeBytes,
                    "the swipe before byte %s is truncated, or names none of the %s updated rows",
                    offset,
                    updatedRows.count());
        }
        // In a loop of its own, so that the cache misses of the rows overlap.
        long[] words = pairs.getWords();
        for (int index = 0; index < indexedPairs.getSize(); index++) {
            int offset = indexedPairs.getValue(index);
            words[offset] = updatedRows.hashesByIndex().applyAsLong((int) words[offset]);
        }
    }

    static ByteString encodeDemotions(WordList records) {
        long[] words = records.getWords();
        var output = new byte[records.getSize() * TAG_BYTES + PADDING_BYTES];
        int offset = 0;
        for (int start = 0; start < records.getSize(); start = records.findNextRecord(start)) {
            Bytes.putLong(output, offset, words[start]);
            offset = Varints.writeVarint(output, offset + Long.BYTES, words[start + 1]);
            for (int index = start + RECORD_HEADER; index != records.findNextRecord(start); index++) {
                Bytes.putLong(output, offset, words[index]);
                offset += TAG_BYTES;
            }
        }
        return UnsafeByteOperations.unsafeWrap(output, 0, offset);
    }

    /** Replaces the contents of {@code records}. */
    void decodeDemotions(ByteString encoded, WordList records) {
        int sizeBytes = loadInput(encoded);
        records.clear();
        for (int offset = 0; offset < sizeBytes; ) {
            long key = Bytes.getLong(buffer, offset);
            long countWord = Bytes.getLong(buffer, offset + Long.BYTES);
            long count = Varints.getValue(countWord);
            offset += Long.BYTES + Varints.getLength(countWord);
            checkArgument(
                    count >= 0 && count <= tags.length && offset + count * TAG_BYTES <= sizeBytes,
                    "the demotions before byte %s have an invalid count; expected 0 to %s within the field",
                    offset,
                    tags.length);
            for (int index = 0; index != count; index++, offset += TAG_BYTES) {
                tags[index] = readUnsigned(offset, TAG_BYTES);
            }
            records.addRecord(key, tags, (int) count);
        }
    }

    private int loadInput(ByteString encoded) {
        reserveBytes(encoded.size());
        encoded.copyTo(buffer, 0);
        return encoded.size();
    }

    private void reserveBytes(int sizeBytes) {
        if (buffer.length < sizeBytes + PADDING_BYTES) {
            buffer = new byte[2 * sizeBytes + PADDING_BYTES];
        }
    }

    private long readUnsigned(int offset, int byteCount) {
        return Bytes.getLong(buffer, offset) & ((1L << (byteCount * Byte.SIZE)) - 1);
    }
}
