package dev.tuvalu.table.dormant;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.core.data.KeyBatch;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Immutable rows in one array. Searching and merging require the order of {@link #compareKeys}. */
public final class StoredRows {
    /** The recent version of rows that were read from a base, or from no segment. */
    static final long NOT_RECENT = -1;

    private static final ValueLayout.OfLong INT64 = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final RowShape shape;
    private final int rowBytes;
    private final byte[] bytes;
    private final ByteBuffer fields;

    /** A version at which the rows were in their segment's recent level. They stay there until its next merge. */
    private final long recentVersion;

    /** Nothing may modify {@code bytes} afterwards. */
    public StoredRows(RowShape shape, byte[] bytes) {
        this(shape, bytes, NOT_RECENT);
    }

    private StoredRows(RowShape shape, byte[] bytes, long recentVersion) {
        checkArgument(
                bytes.length % shape.getRowBytes() == 0,
                "bytes has length %s; expected rows of %s bytes",
                bytes.length,
                shape.getRowBytes());
        this.shape = shape;
        this.rowBytes = shape.getRowBytes();
        this.bytes = bytes;
        this.fields = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
        this.recentVersion = recentVersion;
    }

    /** Creates a single row with optimizer state. */
    public static StoredRows createRow(
            RowShape shape,
            int feature,
            long id,
            short[] weights,
            int optimizerState,
            long eventCount,
            long updateMillis) {
        var row = new StoredRows(shape, new byte[shape.getRowBytes()]);
        row.fields
                .slice(Long.BYTES, weights.length * Short.BYTES)
                .order(LITTLE_ENDIAN)
                .asShortBuffer()
                .put(weights);
        row.fields.putLong(0, id).put(shape.getFeatureOffset(), (byte) (feature + 1));
        row.fields
                .duplicate()
                .order(LITTLE_ENDIAN)
                .position(shape.replicaRowBytes())
                .putInt(optimizerState)
                .putLong(eventCount)
                .putLong(updateMillis);
        return row;
    }

    /** The hash is a bijection of a feature's IDs, so it identifies a key together with the feature. */
    public static int compareKeys(long hash, int feature, long otherHash, int otherFeature) {
        return hash == otherHash ? Integer.compare(feature, otherFeature) : Long.compareUnsigned(hash, otherHash);
    }

    public int getCount() {
        return bytes.length / rowBytes;
    }

    public long getId(int index) {
        return fields.getLong(index * rowBytes);
    }

    public int getFeature(int index) {
        return bytes[index * rowBytes + shape.getFeatureOffset()] - 1;
    }

    public long getHash(int index) {
        return KeyBatch.hashKey(getFeature(index), getId(index));
    }

    public void readWeights(int index, short[] weights, int offset) {
        for (int weight = 0; weight < shape.weightCount(); weight++) {
            weights[offset + weight] = fields.getShort(index * rowBytes + Long.BYTES + weight * Short.BYTES);
        }
    }

    public int getOptimizerState(int index) {
        return fields.getInt(index * rowBytes + shape.replicaRowBytes());
    }

    /** Returns 0 without optimizer state. */
    public long getEventCount(int index) {
        return shape.hasOptimizerState() ? fields.getLong((index + 1) * rowBytes - 2 * Long.BYTES) : 0;
    }

    /** Returns 0 without optimizer state. */
    public long getUpdateMillis(int index) {
        return shape.hasOptimizerState() ? fields.getLong((index + 1) * rowBytes - Long.BYTES) : 0;
    }

    public StoredRows copyRange(int fromIndex, int toIndex) {
        return toIndex - fromIndex == getCount()
                ? this
                : new StoredRows(
                        shape, Arrays.copyOfRange(bytes, fromIndex * rowBytes, toIndex * rowBytes), recentVersion);
    }

    public ByteString toByteString() {
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    public void writeRows(int fromIndex, int count, ByteBuffer target) {
        target.put(bytes, fromIndex * rowBytes, count * rowBytes);
    }

    /** Returns whether the row at {@code offset} of {@code memory} has the key. */
    static boolean matchesKey(RowShape shape, MemorySegment memory, long offset, long hash, int feature) {
        return memory.get(ValueLayout.JAVA_BYTE, offset + shape.getFeatureOffset()) - 1 == feature
                && KeyBatch.hashKey(feature, memory.get(INT64, offset)) == hash;
    }

    void writeRow(int index, MemorySegment target, long offset) {
        MemorySegment.copy(bytes, index * rowBytes, target, ValueLayout.JAVA_BYTE, offset, rowBytes);
    }

    long getRecentVersion() {
        return recentVersion;
    }

    StoredRows withRecentVersion(long version) {
        return new StoredRows(shape, bytes, version);
    }

    RowShape getShape() {
        return shape;
    }

    int getSizeBytes() {
        return bytes.length;
    }

    /** Returns the index of a key, or -1. */
    int findIndex(long hash, int feature) {
        int index = countBelow(hash, feature);
        return index < getCount() && getHash(index) == hash && getFeature(index) == feature ? index : -1;
    }

    /** Returns the rows whose unsigned hashes are from {@code minHash} to {@code maxHash}. */
    public StoredRows selectHashes(long minHash, long maxHash) {
        return copyRange(countBelow(minHash, 0), countBelow(maxHash, Integer.MAX_VALUE));
    }

    /** Returns the rows in {@code newShape}, which may only omit the optimizer state. */
    public StoredRows convertRows(RowShape newShape) {
        int newRowBytes = newShape.getRowBytes();
        checkArgument(newRowBytes <= rowBytes, "The rows have no optimizer state, which a trainer requires");
        if (newRowBytes == rowBytes) {
            return this;
        }
        var converted = new byte[getCount() * newRowBytes];
        for (int source = 0, target = 0; source < bytes.length; source += rowBytes, target += newRowBytes) {
            System.arraycopy(bytes, source, converted, target, newRowBytes);
        }
        return new StoredRows(newShape, converted);
    }

    StoredRows mergeRows(StoredRows added) {
        return mergeRows(new int[0], added);
    }

    /** Returns these rows without those at the ascending {@code removedIndexes}, and with {@code added}. */
    StoredRows mergeRows(int[] removedIndexes, StoredRows added) {
        if (removedIndexes.length + added.getCount() == 0) {
            return this;
        }
        if (getCount() == 0) {
            return added;
        }
        var merged = new byte[bytes.length - removedIndexes.length * rowBytes + added.bytes.length];
        ByteBuffer target = ByteBuffer.wrap(merged);
        int next = 0;
        int removal = 0;
        for (int addition = 0; addition <= added.getCount(); addition++) {
            boolean isEnd = addition == added.getCount();
            int end = isEnd ? getCount() : countBelow(added.getHash(addition), added.getFeature(addition), next);
            for (; removal < removedIndexes.length && removedIndexes[removal] < end; removal++) {
                writeRows(next, removedIndexes[removal] - next, target);
                next = removedIndexes[removal] + 1;
            }
            writeRows(next, end - next, target);
            next = end;
            added.writeRows(addition, isEnd ? 0 : 1, target);
        }
        return new StoredRows(shape, merged);
    }

    /** Returns the sum of the rows' hashes over the bytes from {@code fromOffset} to {@code toOffset} of each. */
    long computeDigest(int fromOffset, int toOffset) {
        long digest = 0;
        for (int row = 0; row < bytes.length && fromOffset < toOffset; row += rowBytes) {
            long hash = row / rowBytes + fields.getInt(row + toOffset - Integer.BYTES) * ODD_MULTIPLIER;
            for (int offset = fromOffset; offset + Long.BYTES <= toOffset; offset += Long.BYTES) {
                hash = Long.rotateLeft((hash ^ fields.getLong(row + offset)) * ODD_MULTIPLIER, 29);
            }
            digest += hash;
        }
        return digest;
    }

    private int countBelow(long hash, int feature) {
        return searchKeys(hash, feature, 0, getCount());
    }

    /** Searches outward from {@code minCount}, so that a merge touches only the rows that it copies next. */
    private int countBelow(long hash, int feature, int minCount) {
        int high = minCount;
        for (int stride = 8;
                high < getCount() && compareKeys(getHash(high), getFeature(high), hash, feature) < 0;
                stride *= 2) {
            high += stride;
        }
        return searchKeys(hash, feature, minCount, Math.min(high, getCount()));
    }

    private int searchKeys(long hash, int feature, int fromIndex, int toIndex) {
        int low = fromIndex;
        int high = toIndex;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compareKeys(getHash(middle), getFeature(middle), hash, feature) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
