package dev.tuvalu.model.late;

import dev.tuvalu.core.data.KeyBatch;
import org.jspecify.annotations.Nullable;

/** The {@link LabelStatistics} of the rows with the most late labels. It is direct-mapped, and a slot goes to the key with the majority of its labels. */
final class StatisticsCache {
    private static final int SLOT_COUNT = 4096;
    private static final int MAX_VOTES = 64;

    private final long[] hashes = new long[SLOT_COUNT];
    private final byte[] votes = new byte[SLOT_COUNT];
    private final @Nullable LabelStatistics[] entries = new LabelStatistics[SLOT_COUNT];

    @Nullable
    LabelStatistics findStatistics(long hash) {
        int slot = getSlot(hash);
        return hashes[slot] == hash ? entries[slot] : null;
    }

    /** Counts a late label for the key, and returns null if another key keeps the slot. The other parameters are those of {@link LabelStatistics#createForRow}. */
    @Nullable
    LabelStatistics admitKey(long hash, double priorRate, double outageFactor) {
        int slot = getSlot(hash);
        if (findStatistics(hash) == null) {
            if (votes[slot] > 1) {
                votes[slot]--;
                return null;
            }
            hashes[slot] = hash;
            votes[slot] = 0;
            entries[slot] = LabelStatistics.createForRow(priorRate, outageFactor);
        }
        votes[slot] = (byte) Math.min(MAX_VOTES, votes[slot] + 1);
        return entries[slot];
    }

    private static int getSlot(long hash) {
        return (int) KeyBatch.hashForIndex(hash) & (SLOT_COUNT - 1);
    }
}
