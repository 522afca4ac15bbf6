package dev.tuvalu.table.skip;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.core.cluster.SwipeTime;
import dev.tuvalu.core.data.SwipeKind;
import java.nio.ByteBuffer;

/**
 * The swipes of one shard's users, as a push carries them; {@link SkipCodec} packs them for a step. The encoding is pairs of little-endian int64 words: the hash of a
 * user's key and a {@link SwipeEntry}, or the {@link SwipeTime} of the following swipes and 0. In a step, the gap
 * of a user's last swipe is 1 if she then has demotions.
 */
public final class SwipeList {
    public static final int PAIR_BYTES = 2 * Long.BYTES;

    private final WordList pairs = new WordList();
    private long latestTime;

    /**
     * Adds a swipe of the first {@code tagCount} {@code tags}, which are distinct and at most {@link SwipeEntry#MAX_CATEGORIES}. {@link
     * SwipeKind#OTHER_SWIPE} has no tags. Cluster version 1 has one kind of approval, which cancels no skip.
     */
    public void addSwipe(long userHash, long time, SwipeKind kind, long[] tags, int tagCount) {
        checkArgument(kind != SwipeKind.OTHER_SWIPE || tagCount == 0, "tagCount is %s; expected 0", tagCount);
        SwipeKind storedKind = kind == SwipeKind.WEAK_APPROVAL && !SwipeTime.isExact(time) ? SwipeKind.APPROVAL : kind;
        if (pairs.getSize() == 0 || time != latestTime) {
            latestTime = time;
            pairs.addPair(time, 0);
        }
        pairs.addPair(userHash, SwipeEntry.createEntry(storedKind, tagCount == 0 ? SwipeEntry.NO_TAG : tags[0], false));
        for (int index = 1; index < tagCount; index++) {
            pairs.addPair(userHash, SwipeEntry.createEntry(storedKind, tags[index], true));
        }
    }

    /** Appends the remaining bytes of {@code encoded}. A list uses either this method or {@link #addSwipe}. */
    public void addEncoded(ByteBuffer encoded) {
        checkArgument(
                encoded.remaining() % PAIR_BYTES == 0,
                "swipes have %s bytes; expected a multiple of %s",
                encoded.remaining(),
                PAIR_BYTES);
        pairs.addEncoded(encoded);
    }

    public void encodeTo(ByteBuffer target) {
        pairs.encodeTo(target);
    }

    public int getPairCount() {
        return pairs.getSize() / 2;
    }

    public void clear() {
        pairs.clear();
    }

    WordList getPairs() {
        return pairs;
    }

    /** Returns the hash of the user's key, or the time if {@link #isTime}. */
    long getKey(int pair) {
        return pairs.getWords()[2 * pair];
    }

    long getEntry(int pair) {
        return pairs.getWords()[2 * pair + 1];
    }

    boolean hasDemotions(int pair) {
        return SwipeEntry.getGap(getEntry(pair)) != 0;
    }

    void setHasDemotions(int pair, boolean hasDemotions) {
        pairs.getWords()[2 * pair + 1] = SwipeEntry.setGap(getEntry(pair), hasDemotions ? 1 : 0);
    }

    boolean isTime(int pair) {
        return getEntry(pair) == 0;
    }

    /** Returns whether a swipe starts at {@code pair}. */
    boolean startsSwipe(int pair) {
        return !isTime(pair) && !SwipeEntry.isContinuation(getEntry(pair));
    }

    /** Returns the number of entries of the swipe that starts at {@code pair}. */
    int countEntries(int pair) {
        int count = 1;
        while (count < SwipeEntry.MAX_CATEGORIES
                && pair + count < getPairCount()
                && SwipeEntry.isContinuation(getEntry(pair + count))) {
            count++;
        }
        return count;
    }
}
