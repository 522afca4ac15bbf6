package dev.tuvalu.table.dormant;

import com.google.common.primitives.Longs;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.proto.DormantImage;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The keys that were removed from one generation, in the order of their versions. An instance is immutable: the arrays are shared
 * with its successors, which write only beyond {@code size}.
 */
final class RemovalLog {
    static final RemovalLog EMPTY = new RemovalLog(new long[0], new long[0], 0);

    private final long[] hashes;

    /** The version of each removal, followed by 8 bits with the feature. */
    private final long[] tags;

    private final int size;

    private RemovalLog(long[] hashes, long[] tags, int size) {
        this.hashes = hashes;
        this.tags = tags;
        this.size = size;
    }

    static RemovalLog fromImage(DormantImage image) {
        var tags = new long[image.getRemovedHashesCount()];
        Arrays.setAll(tags, image.getRemovedFeatures()::byteAt);
        return new RemovalLog(Longs.toArray(image.getRemovedHashesList()), tags, tags.length);
    }

    /** May be called once per instance. */
    RemovalLog appendKey(long hash, int feature, long version) {
        int capacity = size < hashes.length ? hashes.length : size + size / 4 + 8;
        var next = new RemovalLog(
                Longs.ensureCapacity(hashes, capacity, 0), Longs.ensureCapacity(tags, capacity, 0), size + 1);
        next.hashes[size] = hash;
        next.tags[size] = version << Byte.SIZE | feature;
        return next;
    }

    int getSize() {
        return size;
    }

    /** Returns whether the key was removed at {@code version} or earlier. */
    boolean containsKey(long hash, int feature, long version) {
        for (int index = 0; index < size; index++) {
            if (hashes[index] == hash && (byte) tags[index] == feature) {
                return tags[index] >>> Byte.SIZE <= version;
            }
        }
        return false;
    }

    /** Returns the ascending indexes of the removed keys in {@code rows}. */
    int[] findIndexes(StoredRows rows) {
        return IntStream.range(0, size)
                .map(index -> rows.findIndex(hashes[index], (byte) tags[index]))
                .filter(index -> index >= 0)
                .sorted()
                .toArray();
    }

    long computeDigest() {
        return IntStream.range(0, size)
                .mapToLong(index -> KeyBatch.hashKey((byte) tags[index], hashes[index]))
                .sum();
    }

    void writeImage(DormantImage.Builder image) {
        var features = new byte[size];
        for (int index = 0; index < size; index++) {
            features[index] = (byte) tags[index];
            image.addRemovedHashes(hashes[index]);
        }
        image.setRemovedFeatures(UnsafeByteOperations.unsafeWrap(features));
    }
}
