package dev.tuvalu.snapshot.rollback;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowValues;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.RowValuesBuilder;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;

/** Builds the operations that turn current rows into earlier ones, and that leave equal rows alone. Not thread-safe. */
final class RowDifference {
    interface KeyPredicate {
        boolean testKey(int feature, long id);
    }

    interface OperationSink {
        void addOperation(RowOperation operation) throws IOException;
    }

    private final int weightBytes;
    private final int targetRowCount;
    private final KeyPredicate isDeleted;
    private final OperationSink removalSink;
    private final OperationSink writeSink;
    private final KeyBatch removedKeys = new KeyBatch();
    private final RowValuesBuilder writtenRows;
    private long historyBytes;
    private long rowCount;

    /** An earlier row counts as absent if {@code isDeleted} holds for its key. */
    RowDifference(int rowLength, KeyPredicate isDeleted, OperationSink removalSink, OperationSink writeSink) {
        this.weightBytes = rowLength * Short.BYTES;
        this.targetRowCount = RowOperations.computeTargetRowCount(rowLength);
        this.isDeleted = isDeleted;
        this.removalSink = removalSink;
        this.writeSink = writeSink;
        this.writtenRows = new RowValuesBuilder(rowLength);
    }

    /** Compares all rows of one range of keys. */
    void addRows(RowValues earlier, RowValues current) throws IOException {
        KeyBatch earlierKeys = RowOperations.decodeKeys(earlier.getKeys());
        KeyBatch currentKeys = RowOperations.decodeKeys(current.getKeys());
        byte[] earlierWeights = earlier.getWeights().toByteArray();
        byte[] currentWeights = current.getWeights().toByteArray();
        int[] slots = buildIndex(currentKeys);
        var keptIndexes = new BitSet();
        for (int index = 0; index < earlierKeys.getSize(); index++) {
            if (isDeleted.testKey(earlierKeys.getFeature(index), earlierKeys.getId(index))) {
                continue;
            }
            int match = slots[findSlot(slots, currentKeys, earlierKeys, index)] - 1;
            if (match >= 0) {
                keptIndexes.set(match);
            }
            if (match < 0
                    || !hasEqualState(earlier, index, current, match)
                    || !Arrays.equals(
                            earlierWeights,
                            index * weightBytes,
                            (index + 1) * weightBytes,
                            currentWeights,
                            match * weightBytes,
                            (match + 1) * weightBytes)) {
                writtenRows.copyRow(earlier, index, earlierKeys.getFeature(index));
                historyBytes += getHistory(earlier, index).size();
                if (writtenRows.getRowCount() + historyBytes / weightBytes >= targetRowCount) {
                    flushWrites();
                }
            }
        }
        for (int index = keptIndexes.nextClearBit(0);
                index < currentKeys.getSize();
                index = keptIndexes.nextClearBit(index + 1)) {
            removedKeys.add(currentKeys.getFeature(index), currentKeys.getId(index));
            if (removedKeys.getSize() >= targetRowCount) {
                flushRemovals();
            }
        }
    }

    void flushOperations() throws IOException {
        flushRemovals();
        flushWrites();
    }

    /** Returns the number of keys in the flushed operations. */
    long getRowCount() {
        return rowCount;
    }

    private void flushRemovals() throws IOException {
        if (removedKeys.getSize() > 0) {
            rowCount += removedKeys.getSize();
            removalSink.addOperation(RowOperation.newBuilder()
                    .setDeletedKeys(RowOperations.encodeKeys(removedKeys))
                    .build());
            removedKeys.clear();
        }
    }

    private void flushWrites() throws IOException {
        if (writtenRows.getRowCount() > 0) {
            rowCount += writtenRows.getRowCount();
            historyBytes = 0;
            // The earlier rows fit, unless the capacity has fallen since.
            writeSink.addOperation(RowOperation.newBuilder()
                    .setWrittenRows(writtenRows.takeRows())
                    .setAllowEviction(true)
                    .build());
        }
    }

    private static boolean hasEqualState(RowValues rows, int index, RowValues other, int otherIndex) {
        return rows.getEventCounts(index) == other.getEventCounts(otherIndex)
                && rows.getIdleMillis(index) == other.getIdleMillis(otherIndex)
                && rows.getOptimizerStates(index) == other.getOptimizerStates(otherIndex)
                && getHistory(rows, index).equals(getHistory(other, otherIndex));
    }

    private static ByteString getHistory(RowValues rows, int index) {
        return rows.getSkipHistoriesOrDefault(index, ByteString.EMPTY);
    }

    /** Open addressing. A slot has one more than its key's index. */
    private static int[] buildIndex(KeyBatch keys) {
        var slots = new int[4 * Integer.highestOneBit(keys.getSize() + 1)];
        for (int index = 0; index < keys.getSize(); index++) {
            slots[findSlot(slots, keys, keys, index)] = index + 1;
        }
        return slots;
    }

    private static int findSlot(int[] slots, KeyBatch indexedKeys, KeyBatch keys, int index) {
        int slot = (int) KeyBatch.hashForIndex(keys.getHash(index)) & (slots.length - 1);
        while (slots[slot] != 0
                && (indexedKeys.getId(slots[slot] - 1) != keys.getId(index)
                        || indexedKeys.getFeature(slots[slot] - 1) != keys.getFeature(index))) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
