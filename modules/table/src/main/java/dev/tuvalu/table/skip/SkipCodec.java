package dev.tuvalu.table.skip;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tuvalu.table.skip.WordList.RECORD_HEADER;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.table.codec.Bytes;
import dev.tuvalu.table.codec.Varints;

/**
 * The packed, little-endian encodings of the two fields of {@code SkipChanges} that every busy step has. A pair of a {@link SwipeList} is
 * its int64 key and the lower 48 bits of its entry, or all 64 with fingerprints. A record of demotions is its int64 key, a varint count, and that many 40-bit tags. Reusable.
 */
final class SkipCodec {
    private static final int ENTRY_BYTES = 6;
    private static final int TAG_BYTES = SwipeEntry.TAG_BITS / Byte.SIZE;
    /** Values are read and written as whole words, which may extend past the end. */
    private static final int PADDING_BYTES = 2 * Long.BYTES;

    private final long[] tags = new long[SkipHistory.MAX_DEMOTIONS];
    private byte[] input = new byte[0];

    static ByteString encodeSwipes(WordList pairs, boolean hasFingerprints) {
        int pairBytes = Long.BYTES + getEntryBytes(hasFingerprints);
        long[] words = pairs.getWords();
        int sizeBytes = pairs.getSize() / 2 * pairBytes;
        var output = new byte[sizeBytes + PADDING_BYTES];
        for (int index = 0, offset = 0; offset < sizeBytes; index += 2, offset += pairBytes) {
            Bytes.putLong(output, offset, words[index]);
            Bytes.putLong(output, offset + Long.BYTES, words[index + 1]);
        }
        return UnsafeByteOperations.unsafeWrap(output, 0, sizeBytes);
    }

    /** Replaces the contents of {@code pairs}. */
    void decodeSwipes(ByteString encoded, boolean hasFingerprints, WordList pairs) {
        int entryBytes = getEntryBytes(hasFingerprints);
        int pairBytes = Long.BYTES + entryBytes;
        int sizeBytes = loadInput(encoded);
        checkArgument(
                sizeBytes % pairBytes == 0, "swipes have %s bytes; expected a multiple of %s", sizeBytes, pairBytes);
        pairs.clear();
        for (int offset = 0; offset < sizeBytes; offset += pairBytes) {
            pairs.addPair(Bytes.getLong(input, offset), readUnsigned(offset + Long.BYTES, entryBytes));
        }
    }

    static ByteString encodeDemotions(WordList records) {
        long[] words = records.getWords();
        var output = new byte[records.getSize() * TAG_BYTES + PADDING_BYTES];
        int offset = 0;
        for (int start = 0; start < records.getSize(); start = records.findNextRecord(start)) {
            Bytes.putLong(output, offset, words[start]);
            offset = Varints.writeVarint(output, offset + Long.BYTES, (int) words[start + 1]);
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
            long key = Bytes.getLong(input, offset);
            long countWord = Bytes.getLong(input, offset + Long.BYTES);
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

    private static int getEntryBytes(boolean hasFingerprints) {
        return hasFingerprints ? Long.BYTES : ENTRY_BYTES;
    }

    private int loadInput(ByteString encoded) {
        if (input.length < encoded.size() + PADDING_BYTES) {
            input = new byte[2 * encoded.size() + PADDING_BYTES];
        }
        encoded.copyTo(input, 0);
        return encoded.size();
    }

    private long readUnsigned(int offset, int byteCount) {
        return Bytes.getLong(input, offset) & (-1L >>> (Long.SIZE - byteCount * Byte.SIZE));
    }
}
