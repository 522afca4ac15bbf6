package dev.tuvalu.table.skip;

import dev.tuvalu.core.data.KeyBatch;
import java.util.Arrays;
import java.util.BitSet;

/** The swipes of one step, chained by user in the order of their {@link SwipeList}. Reusable. */
final class SwipeGroups {
    static final int NO_PAIR = -1;

    private static final int SLOTS_PER_PAIR = 2;

    private SwipeList swipes = new SwipeList();

    /** A linear-probing table of each user's last pair. */
    private int[] lastPairs = new int[0];

    /** The last pair of each user whose row the step creates. */
    private final BitSet newUserPairs = new BitSet();

    private int slotCount;
    private int[] nextPairs = new int[0];
    private boolean[] isFirstPair = new boolean[0];
    private long[] times = new long[0];

    void groupSwipes(SwipeList newSwipes) {
        swipes = newSwipes;
        int pairCount = swipes.getPairCount();
        slotCount = 2 * Integer.highestOneBit(SLOTS_PER_PAIR * pairCount + 1);
        if (slotCount > lastPairs.length) {
            lastPairs = new int[slotCount];
            nextPairs = new int[slotCount / SLOTS_PER_PAIR];
            isFirstPair = new boolean[slotCount / SLOTS_PER_PAIR];
            times = new long[slotCount / SLOTS_PER_PAIR];
        }
        Arrays.fill(lastPairs, 0, slotCount, NO_PAIR);
        newUserPairs.clear();
        long time = 0;
        for (int pair = 0; pair < pairCount; pair++) {
            isFirstPair[pair] = false;
            if (swipes.isTime(pair)) {
                time = swipes.getKey(pair);
            } else if (swipes.startsSwipe(pair)) {
                int slot = findSlot(swipes.getKey(pair));
                if (lastPairs[slot] == NO_PAIR) {
                    isFirstPair[pair] = true;
                } else {
                    nextPairs[lastPairs[slot]] = pair;
                }
                lastPairs[slot] = pair;
                nextPairs[pair] = NO_PAIR;
                times[pair] = time;
            }
        }
    }

    boolean containsUser(long userHash) {
        return lastPairs[findSlot(userHash)] != NO_PAIR;
    }

    /** Returns false if the user has no swipe. */
    boolean tryMarkNewUser(long userHash) {
        int lastPair = lastPairs[findSlot(userHash)];
        if (lastPair != NO_PAIR) {
            newUserPairs.set(lastPair);
        }
        return lastPair != NO_PAIR;
    }

    boolean isNewUser(int firstPair) {
        int pair = firstPair;
        while (nextPairs[pair] != NO_PAIR) {
            pair = nextPairs[pair];
        }
        return newUserPairs.get(pair);
    }

    /** Returns whether a user's first swipe starts at {@code pair}. */
    boolean isFirstPair(int pair) {
        return isFirstPair[pair];
    }

    /** Returns the start of the same user's next swipe, or {@link #NO_PAIR}. */
    int getNextPair(int pair) {
        return nextPairs[pair];
    }

    long getTime(int pair) {
        return times[pair];
    }

    private int findSlot(long userHash) {
        int slot = (int) KeyBatch.hashForIndex(userHash) & (slotCount - 1);
        while (lastPairs[slot] != NO_PAIR && swipes.getKey(lastPairs[slot]) != userHash) {
            slot = (slot + 1) & (slotCount - 1);
        }
        return slot;
    }
}
