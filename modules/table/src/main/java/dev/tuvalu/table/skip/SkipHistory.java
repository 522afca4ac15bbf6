package dev.tuvalu.table.skip;

import static dev.tuvalu.table.skip.SwipeEntry.MAX_AGE;
import static dev.tuvalu.table.skip.SwipeEntry.NO_TAG;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.core.cluster.SwipeTime;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.time.Duration;

/**
 * A reusable copy of one user's history, and the rule that derives her demotions from it.
 *
 * <p>A history has her latest {@code duration} swipes and the {@code window - 1} skips before those, which is all that the rule
 * reads. They are ordered by their times, so the order in which the partitions deliver them has no effect. The exception is a skip
 * that arrives after a later approval has left the history, which no longer cancels it. The words, none of which is 0:
 *
 * <pre>
 * the complement of the shard clock at the last change
 * the time of the latest swipe, with its highest bit inverted
 * the entries, as {@link SwipeEntry} specifies them, latest first
 * </pre>
 */
final class SkipHistory {
    static final int MAX_DEMOTIONS = SkipRule.MAX_DURATION * SwipeEntry.MAX_CATEGORIES;

    private static final int CLOCK = 0;
    private static final int TIME = 1;
    private static final int FIRST_ENTRY = 2;

    static final int MAX_LENGTH =
            FIRST_ENTRY + (SkipRule.MAX_DURATION + SkipRule.MAX_WINDOW) * SwipeEntry.MAX_CATEGORIES;

    /** Precedes every time of a clock. */
    private static final long UNKNOWN_TIME = Long.MIN_VALUE / 2;

    // A history that is further ahead of a swipe, or of the owner, has the time of another controller's clock.
    private static final long MAX_LEAD_OVER_SWIPE = SwipeTime.convertDuration(Duration.ofHours(1));
    private static final long MAX_LEAD_OVER_OWNER = SwipeTime.convertDuration(Duration.ofSeconds(1));

    private final long[] words = new long[MAX_LENGTH + SwipeEntry.MAX_CATEGORIES];
    private int length;

    /** Returns the shard clock at the last change of a history with {@code firstWord}. */
    static long decodeClockMillis(long firstWord) {
        return ~firstWord;
    }

    /** Loads the history at {@code slot} of {@code map}, or an empty one for {@link RecordMap#NO_SLOT}. */
    void loadRecord(RecordMap map, int slot) {
        length = map.readRecord(slot, words);
        if (length == 0) {
            words[TIME] = UNKNOWN_TIME ^ Long.MIN_VALUE;
            length = FIRST_ENTRY;
        }
    }

    /** Loads a result of {@link #encodeEntries}, before which every later swipe is inserted. Accepts any bytes. */
    void loadEntries(ByteString encoded, SkipRule rule) {
        LongBuffer entries = encoded.asReadOnlyByteBuffer().order(LITTLE_ENDIAN).asLongBuffer();
        words[TIME] = UNKNOWN_TIME ^ Long.MIN_VALUE;
        length = FIRST_ENTRY;
        while (entries.hasRemaining() && length < MAX_LENGTH) {
            words[length] = entries.get();
            length += words[length] == 0 ? 0 : 1;
        }
        removeUnusedEntries(rule);
    }

    /** Returns the history without its clocks, which are those of this cluster. */
    ByteString encodeEntries() {
        var bytes = ByteBuffer.allocate((length - FIRST_ENTRY) * Long.BYTES).order(LITTLE_ENDIAN);
        bytes.asLongBuffer().put(words, FIRST_ENTRY, length - FIRST_ENTRY);
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** Returns the backing array, whose first {@link #getLength} words are the record as of {@code clockMillis}. */
    long[] finishRecord(long clockMillis) {
        words[CLOCK] = ~Math.max(0, clockMillis);
        return words;
    }

    int getLength() {
        return length;
    }

    /** Adds the swipe that starts at {@code pair}. Among equal times, it is the latest. */
    void addSwipe(SwipeList swipes, int pair, long time, long ownerTime, SkipRule rule) {
        long latestTime = words[TIME] ^ Long.MIN_VALUE;
        long lead = latestTime - time;
        long age = 0;
        int start = FIRST_ENTRY;
        if (lead > 0 && lead <= MAX_LEAD_OVER_SWIPE && latestTime - ownerTime <= MAX_LEAD_OVER_OWNER) {
            age = Math.min(lead, MAX_AGE);
            while (start < length && SwipeEntry.getAge(words[start]) < age) {
                start++;
            }
        } else {
            long elapsed = lead > 0 ? MAX_AGE : Math.min(-lead, MAX_AGE);
            for (int index = FIRST_ENTRY; index < length; index++) {
                words[index] = SwipeEntry.addAge(words[index], elapsed);
            }
            words[TIME] = time ^ Long.MIN_VALUE;
        }
        int count = swipes.countEntries(pair);
        System.arraycopy(words, start, words, start + count, length - start);
        length += count;
        for (int index = 0; index < count; index++) {
            words[start + index] = SwipeEntry.addAge(swipes.getEntry(pair + index), age);
            cancelSkips(start + index, start, start + count);
        }
        removeUnusedEntries(rule);
    }

    /** Returns false if the history gives no demotion under any rule. */
    boolean hasRequiredSkips() {
        int count = 0;
        for (int index = FIRST_ENTRY; index < length; index++) {
            count += SwipeEntry.isSkip(words[index]) ? 1 : 0;
        }
        return count >= SkipRule.REQUIRED_SKIP_COUNT;
    }

    /** Writes the tags of the demoted categories, the most recently skipped one first, and returns their number. */
    int computeDemotions(SkipRule rule, long[] tags) {
        int count = 0;
        int swipeCount = 0;
        for (int index = FIRST_ENTRY; index < length && count < MAX_DEMOTIONS; index++) {
            long entry = words[index];
            swipeCount += SwipeEntry.isContinuation(entry) ? 0 : 1;
            if (swipeCount > rule.duration()) {
                break;
            }
            long tag = SwipeEntry.getTag(entry);
            if (SwipeEntry.isSkip(entry)
                    && tag != NO_TAG
                    && !containsTag(tags, count, tag)
                    && isDemoted(index, swipeCount, rule)) {
                tags[count++] = tag;
            }
        }
        return count;
    }

    /**
     * Returns whether the category of the skip at {@code start} has three skips within a window that ends with one of them among the latest {@code
     * duration} swipes.
     *
     * @param swipeNumber the position of that skip among the swipes, from 1
     */
    private boolean isDemoted(int start, int swipeNumber, SkipRule rule) {
        long tag = SwipeEntry.getTag(words[start]);
        // The positions among the swipes and among the skips of the category's previous two matches.
        int firstSwipe = Integer.MAX_VALUE;
        int firstSkip = 0;
        int secondSwipe = swipeNumber;
        int secondSkip = 0;
        int swipe = swipeNumber;
        int skip = 0;
        for (int index = start + 1; index < length; index++) {
            long entry = words[index];
            if (!SwipeEntry.isContinuation(entry)) {
                swipe++;
                skip += SwipeEntry.isSkip(entry) ? 1 : 0;
            }
            if (SwipeEntry.isSkipOf(entry, tag)) {
                if (firstSwipe <= rule.duration() && skip - firstSkip < rule.window()) {
                    return true;
                }
                firstSwipe = secondSwipe;
                firstSkip = secondSkip;
                secondSwipe = swipe;
                secondSkip = skip;
            }
        }
        return false;
    }

    /** Applies "an approval cancels its category's earlier skips" to the new entry at {@code index}, whose swipe is {@code [start, end)}. */
    private void cancelSkips(int index, int start, int end) {
        long tag = SwipeEntry.getTag(words[index]);
        if (SwipeEntry.isApproval(words[index])) {
            for (int earlier = end; earlier < length; earlier++) {
                if (SwipeEntry.isSkipOf(words[earlier], tag)) {
                    words[earlier] = SwipeEntry.removeTag(words[earlier]);
                }
            }
        } else if (SwipeEntry.isSkip(words[index])) {
            for (int later = FIRST_ENTRY; later < start; later++) {
                if (SwipeEntry.isApprovalOf(words[later], tag)) {
                    words[index] = SwipeEntry.removeTag(words[index]);
                }
            }
        }
    }

    private void removeUnusedEntries(SkipRule rule) {
        int retainedLength = FIRST_ENTRY;
        int swipeCount = 0;
        int olderSkipCount = 0;
        boolean isRetained = false;
        for (int index = FIRST_ENTRY; index < length && retainedLength < MAX_LENGTH; index++) {
            long entry = words[index];
            if (!SwipeEntry.isContinuation(entry)) {
                isRetained = ++swipeCount <= rule.duration()
                        || (SwipeEntry.isSkip(entry) && ++olderSkipCount < rule.window());
            }
            words[retainedLength] = entry;
            retainedLength += isRetained ? 1 : 0;
        }
        length = retainedLength;
    }

    private static boolean containsTag(long[] tags, int count, long tag) {
        for (int index = 0; index < count; index++) {
            if (tags[index] == tag) {
                return true;
            }
        }
        return false;
    }
}
