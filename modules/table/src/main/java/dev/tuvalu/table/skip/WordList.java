package dev.tuvalu.table.skip;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growable list of int64 words, whose encoding is little-endian. */
final class WordList {
    /** The words before those of a record in a list of records: its key and its length. */
    static final int RECORD_HEADER = 2;

    private long[] words = new long[0];
    private int size;

    /** Returns the backing array, which is valid until the next addition. */
    long[] getWords() {
        return words;
    }

    int getSize() {
        return size;
    }

    void clear() {
        size = 0;
    }

    void addPair(long first, long second) {
        reserveWords(2);
        words[size++] = first;
        words[size++] = second;
    }

    /** Adds the first {@code length} words of {@code record}, as {@code skips.proto} specifies a list of records. */
    void addRecord(long key, long[] record, int length) {
        addPair(key, length);
        reserveWords(length);
        System.arraycopy(record, 0, words, size, length);
        size += length;
    }

    /** Adds the record at {@code offset} of {@code source}. */
    void copyRecord(WordList source, int offset) {
        int count = source.findNextRecord(offset) - offset;
        reserveWords(count);
        System.arraycopy(source.words, offset, words, size, count);
        size += count;
    }

    /** Returns the offset of the record after the one at {@code offset}. */
    int findNextRecord(int offset) {
        return offset + RECORD_HEADER + (int) words[offset + 1];
    }

    /** Writes the record at {@code offset} to its map. */
    void writeRecord(int offset, RecordMaps target) {
        target.selectMap(words[offset])
                .writeRecord(words[offset], words, offset + RECORD_HEADER, (int) words[offset + 1]);
    }

    void addEncoded(ByteBuffer bytes) {
        int count = bytes.remaining() / Long.BYTES;
        reserveWords(count);
        bytes.order(LITTLE_ENDIAN).asLongBuffer().get(words, size, count);
        size += count;
    }

    /** Replaces the contents by a list of records, each of at most {@code maxLength} words that are not 0. */
    void decodeRecords(ByteString bytes, int maxLength) {
        checkArgument(bytes.size() % Long.BYTES == 0, "records have %s bytes; expected a multiple of 8", bytes.size());
        clear();
        addEncoded(bytes.asReadOnlyByteBuffer());
        for (int offset = 0; offset < size; offset = findNextRecord(offset)) {
            long limit = Math.min(maxLength, size - offset - RECORD_HEADER);
            checkArgument(
                    limit >= 0 && words[offset + 1] >= 0 && words[offset + 1] <= limit,
                    "the record at word %s has an invalid length; expected 0 to %s",
                    offset,
                    limit);
        }
    }

    void encodeTo(ByteBuffer target) {
        target.order(LITTLE_ENDIAN).asLongBuffer().put(words, 0, size);
    }

    ByteString encode() {
        if (size == 0) {
            return ByteString.EMPTY;
        }
        var bytes = new byte[size * Long.BYTES];
        encodeTo(ByteBuffer.wrap(bytes));
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    private void reserveWords(int count) {
        if (size + count > words.length) {
            words = Arrays.copyOf(words, Math.max(size + count, 2 * words.length));
        }
    }
}
