package dev.tuvalu.table.skip;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.core.cluster.SwipeTime;
import dev.tuvalu.core.data.SwipeKind;
import java.nio.ByteBuffer;

/**
 * The swipes of one shard's users, as a push carries them; {@link SkipCodec} packs them for a step. The encoding is pairs of little-endian int64 words: the hash of a
 * user's key and a {@link SwipeEntry}, or the {@link SwipeTime} of the following swipes and 0. The upper 20 bits of an entry's gap are
 * its event's <i>fingerprint</i>, by which a late approval finds its swipe, or 0. In a step, the lowest bit is set in a user's last swipe if she then has demotions.
 */
public final class SwipeList {
    public static final int PAIR_BYTES = 2 * Long.BYTES;

    public static final int NO_FINGERPRINT = 0;

    private static final int MAX_FINGERPRINT = (int) (SwipeEntry.MAX_GAP >>> 1);

    private final WordList pairs = new WordList();
    private long latestTime;

    /**
     * Adds a swipe of the first {@code tagCount} {@code tags}, which are distinct and at most {@link SwipeEntry#MAX_CATEGORIES}. {@link
     * SwipeKind#OTHER_SWIPE} has no tags. Cluster version 1 has one kind of approval, which cancels no skip.
     */
    public void addSwipe(long userHash, long time, SwipeKind kind, long[] tags, int tagCount) {
        addSwipe(userHash, time, kind, tags, tagCount, NO_FINGERPRINT);
    }

    /** A late approval is omitted without a category or a {@code fingerprint}. Cluster version 1 has no fingerprints. */
    public void addSwipe(long userHash, long time, SwipeKind kind, long[] tags, int tagCount, int fingerprint) {
        long gap = SwipeTime.isExact(time) ? (long) fingerprint << 1 : 0;
        if (kind == SwipeKind.LATE_APPROVAL && (gap == 0 || tagCount == 0)) {
            return;
        }
        checkArgument(kind != SwipeKind.OTHER_SWIPE || tagCount == 0, "tagCount is %s; expected 0", tagCount);
        SwipeKind storedKind = kind == SwipeKind.WEAK_APPROVAL && !SwipeTime.isExact(time) ? SwipeKind.APPROVAL : kind;
        if (pairs.getSize() == 0 || time != latestTime) {
            latestTime = time;
            pairs.addPair(time, 0);
        }
        for (int index = 0; index < Math.max(1, tagCount); index++) {
            long entry = SwipeEntry.createEntry(storedKind, tagCount == 0 ? SwipeEntry.NO_TAG : tags[index], index > 0);
            pairs.addPair(userHash, SwipeEntry.setGap(entry, gap));
        }
    }

    /** Reduces the hash of an event's candidate to a value that is not {@link #NO_FINGERPRINT}. */
    public static int computeFingerprint(long hash) {
        return Math.floorMod(hash, MAX_FINGERPRINT) + 1;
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
        return (SwipeEntry.getGap(getEntry(pair)) & 1) != 0;
    }

    int getFingerprint(int pair) {
        return (int) SwipeEntry.getGap(getEntry(pair)) >>> 1;
    }

    boolean hasFingerprints() {
        int bits = 0;
        for (int pair = 0; pair < getPairCount(); pair++) {
            bits |= getFingerprint(pair);
        }
        return bits != 0;
    }

    void setHasDemotions(int pair, boolean hasDemotions) {
        pairs.getWords()[2 * pair + 1] =
                SwipeEntry.setGap(getEntry(pair), (long) getFingerprint(pair) << 1 | (hasDemotions ? 1 : 0));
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
