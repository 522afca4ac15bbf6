package dev.tuvalu.table.skip;

import static dev.tuvalu.table.skip.WordList.RECORD_HEADER;

import com.google.protobuf.ByteString;
import dev.tuvalu.table.memory.IntList;

/**
 * The histories that an owner has computed for its next step, with their slots. Writing them after the commit needs no
 * lookup, and gives the same records as adding the step's swipes does on a standby. Any other change of the store discards them.
 */
final class PreparedHistories {
    private final WordList records = new WordList();
    private final IntList slots = new IntList();
    private final IntList unwrittenOffsets = new IntList();
    private ByteString swipes = ByteString.EMPTY;

    void clear() {
        records.clear();
        slots.clear();
        swipes = ByteString.EMPTY;
    }

    void addHistory(long userHash, int slot, SkipHistory history, boolean hasDemotions) {
        records.addRecord(userHash, history.finishRecord(0, hasDemotions), history.getLength());
        slots.addValue(slot);
    }

    /** Names the step's encoded swipes, whose results the added histories are. */
    void setSwipes(ByteString encodedSwipes) {
        swipes = encodedSwipes;
    }

    /** Returns whether {@code encodedSwipes} belong to the very step for which the histories were computed. */
    @SuppressWarnings("ReferenceEquality") // Another owner's step with equal swipes may have another rule or time.
    boolean isResultOf(ByteString encodedSwipes) {
        return encodedSwipes == swipes && !swipes.isEmpty();
    }

    void writeHistories(RecordMaps histories, RecordPrefetcher prefetcher, long clockMillis) {
        long[] words = records.getWords();
        unwrittenOffsets.clear();
        for (int offset = 0, index = 0; offset < records.getSize(); offset = records.findNextRecord(offset), index++) {
            if (index % RecordPrefetcher.BATCH_SIZE == 0) {
                // The processor overlaps the cache misses of loads, but hardly those of stores.
                prefetcher.prefetchSlots(records, offset, slots, index);
            }
            int start = offset + RECORD_HEADER;
            words[start] = SkipHistory.setClock(words[start], clockMillis);
            if (!histories.getBlock(words[offset]).tryWriteRecord(slots.getValue(index), words, start, (int)
                    words[offset + 1])) {
                unwrittenOffsets.addValue(offset);
            }
        }
        // These can move the other records, so they are last.
        for (int index = 0; index < unwrittenOffsets.getSize(); index++) {
            records.writeRecord(unwrittenOffsets.getValue(index), histories);
        }
    }
}
