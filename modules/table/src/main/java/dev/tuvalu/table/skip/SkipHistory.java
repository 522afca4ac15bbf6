package dev.tuvalu.table.skip;

import static dev.tuvalu.table.skip.SwipeEntry.MAX_GAP;
import static dev.tuvalu.table.skip.SwipeEntry.NO_TAG;
import static dev.tuvalu.table.skip.SwipeList.NO_FINGERPRINT;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.core.cluster.SwipeTime;
import dev.tuvalu.core.data.SwipeKind;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.time.Duration;
import jdk.incubator.vector.LongVector;

/**
 * A reusable copy of one user's history, and the rule that derives her demotions from it.
 *
 * <p>A history has her latest {@code duration} swipes and the {@code window - 1} skips before those, which is all that the rule
 * reads. They are ordered by their times, so the order in which the partitions deliver them has no effect, unless a skip arrives when the
 * history no longer has the approval that cancels it. The first word is a header, and the others are
 * {@link SwipeEntry} words, latest first. With exact times, each further word has the 31 low bits of two entries' times, in its halves, and its
 * highest bit is set. Under the default rule a record then fills three cache lines. Once a swipe has had a fingerprint, the last words have those of
 * three entries each, in 21 bits from the lowest and below a set bit, with their halves exchanged. The header, from its lowest bit:
 *
 * <pre>
 * 32 bits  the low bits of the latest swipe's time, in units of 262 microseconds; odd with exact times, and 0 if it is unknown.
 *          Unless it is a time of cluster version 1, the highest 6 are instead the duration that selected the entries, or 0 if that is unknown.
 *  1 bit   whether that is a time of cluster version 1
 *  1 bit   whether the user has demotions
 * 30 bits  the shard clock at the last change, in units of 1,024 ms, plus 1
 * </pre>
 */
final class SkipHistory {
    static final int MAX_DEMOTIONS = SkipRule.MAX_DURATION * SwipeEntry.MAX_CATEGORIES;

    private static final int HEADER = 0;
    private static final int FIRST_ENTRY = 1;
    private static final int NOT_PREPENDED = -1;
    private static final long HAS_TIME = 1L << 32;
    private static final long HAS_DEMOTIONS = 1L << 33;
    private static final int CLOCK_SHIFT = 34;
    private static final long CLOCK_UNIT_MILLIS = 1024;

    private static final int DURATION_SHIFT = 26;
    private static final int LOW_TIME_BITS = 31;
    private static final int FINGERPRINT_BITS = 21;
    private static final int FINGERPRINTS_PER_WORD = 3;
    private static final int HEADER_TIME_SHIFT = 6;
    private static final int MAX_ENTRY_COUNT =
            (SkipRule.MAX_DURATION + SkipRule.MAX_WINDOW) * SwipeEntry.MAX_CATEGORIES;
    private static final int MAX_ENTRY_END = FIRST_ENTRY + MAX_ENTRY_COUNT;

    static final int MAX_LENGTH = MAX_ENTRY_END + MAX_ENTRY_COUNT / 2 + MAX_ENTRY_COUNT / FINGERPRINTS_PER_WORD;

    /** The length of a full history under the default rule, with one category per swipe. */
    static final int DEFAULT_LENGTH = FIRST_ENTRY + 4 + 11 + 8;

    // In cluster version 1, a history that is further ahead of a swipe, or of the owner, has the time of another
    // controller's clock.
    private static final long MAX_LEAD_OVER_SWIPE = SwipeTime.convertDuration(Duration.ofHours(1));
    private static final long MAX_LEAD_OVER_OWNER = SwipeTime.convertDuration(Duration.ofSeconds(1));

    private final long[] words = new long[MAX_LENGTH + SwipeEntry.MAX_CATEGORIES + 1];

    /** With exact times, each entry's fingerprint above the low bits of its time, at the entry's index. */
    private final long[] details = new long[words.length];

    /** The end of the entries. */
    private int length;

    private boolean hasExactTimes;
    private boolean hasFingerprints;

    /** Returns a bound, at most a second later, of the shard clock at the last change of a history with {@code firstWord}. */
    static long decodeClockMillis(long firstWord) {
        return (firstWord >>> CLOCK_SHIFT) * CLOCK_UNIT_MILLIS;
    }

    /** Returns {@code firstWord} for a last change at {@code clockMillis}. */
    static long setClock(long firstWord, long clockMillis) {
        long clockUnits = Math.clamp(clockMillis / CLOCK_UNIT_MILLIS + 1, 1, -1L >>> CLOCK_SHIFT);
        return clockUnits << CLOCK_SHIFT | (firstWord & ((1L << CLOCK_SHIFT) - 1));
    }

    void clear() {
        words[HEADER] = 0;
        length = FIRST_ENTRY;
        hasExactTimes = false;
        hasFingerprints = false;
    }

    /** Returns true if the user has had no swipe. A late approval alone needs no record. */
    boolean isEmpty() {
        return length == FIRST_ENTRY;
    }

    /** Loads the history at {@code slot} of {@code block}, or an empty one for {@link RecordBlock#NO_SLOT}. */
    void loadRecord(RecordBlock block, int slot) {
        length = block.readRecord(slot, words);
        if (length == 0) {
            clear();
        }
        hasExactTimes = (words[HEADER] & (HAS_TIME | 1)) == 1;
        // Bit 31 is set in a word of fingerprints, and in none of times.
        hasFingerprints = hasExactTimes && (int) words[length - 1] < 0;
        if (hasExactTimes) {
            length = FIRST_ENTRY + (hasFingerprints ? (length - FIRST_ENTRY) * 6 / 11 : (length - FIRST_ENTRY) * 2 / 3);
            int source = length;
            for (int index = FIRST_ENTRY; index < length; index += 2, source++) {
                details[index] = words[source] & Integer.MAX_VALUE;
                details[index + 1] = words[source] >>> Integer.SIZE & Integer.MAX_VALUE;
            }
            for (int index = FIRST_ENTRY; hasFingerprints && index < length; index += FINGERPRINTS_PER_WORD, source++) {
                long packed = Long.rotateLeft(words[source], Integer.SIZE);
                for (int lane = 0; lane < FINGERPRINTS_PER_WORD; lane++, packed >>>= FINGERPRINT_BITS) {
                    details[index + lane] |= (packed & ((1 << FINGERPRINT_BITS) - 1)) << Integer.SIZE;
                }
            }
        }
    }

    /** Loads a result of {@link #encodeEntries}, before which every later swipe is inserted. Accepts any bytes. */
    void loadEntries(ByteString encoded, SkipRule rule) {
        LongBuffer entries = encoded.asReadOnlyByteBuffer().order(LITTLE_ENDIAN).asLongBuffer();
        clear();
        while (entries.hasRemaining() && length < MAX_ENTRY_END) {
            words[length] = entries.get();
            length += SwipeEntry.setGap(words[length], 0) == 0 ? 0 : 1;
        }
        long duration = length == FIRST_ENTRY ? 0 : SwipeEntry.getGap(words[FIRST_ENTRY]);
        if (duration >= 1 && duration <= SkipRule.MAX_DURATION) {
            words[FIRST_ENTRY] = SwipeEntry.setGap(words[FIRST_ENTRY], 0);
            words[HEADER] = duration << DURATION_SHIFT;
            setDuration(rule);
        }
        removeUnusedEntries(rule, /* hasCancellations= */ true);
    }

    /** Returns the history without its clocks, which are those of this cluster. The first entry has {@link #getDuration} as its gap. */
    ByteString encodeEntries() {
        var bytes = ByteBuffer.allocate((length - FIRST_ENTRY) * Long.BYTES).order(LITTLE_ENDIAN);
        for (int index = FIRST_ENTRY; index < length; index++) {
            long gap = hasExactTimes ? 0 : SwipeEntry.getGap(words[index]);
            bytes.putLong(SwipeEntry.setGap(words[index], index == FIRST_ENTRY ? getDuration() : gap));
        }
        return UnsafeByteOperations.unsafeWrap(bytes.flip());
    }

    /** Returns the backing array, whose first {@link #getLength} words are the record as of {@code clockMillis}. */
    long[] finishRecord(long clockMillis, boolean hasDemotions) {
        long lowBits = hasExactTimes
                ? (long) getDuration() << DURATION_SHIFT
                        | (getTime(FIRST_ENTRY) >> HEADER_TIME_SHIFT & ((1 << DURATION_SHIFT) - 1))
                        | 1
                : words[HEADER] & (HAS_DEMOTIONS - 1);
        words[HEADER] = setClock((hasDemotions ? HAS_DEMOTIONS : 0) | lowBits, clockMillis);
        if (hasExactTimes) {
            details[length] = 0;
            details[length + 1] = 0;
            int target = length;
            for (int index = FIRST_ENTRY; index < length; index += 2, target++) {
                words[target] = Long.MIN_VALUE | details[index + 1] << Integer.SIZE | (int) details[index];
            }
            for (int index = FIRST_ENTRY; hasFingerprints && index < length; index += FINGERPRINTS_PER_WORD, target++) {
                long packed = Long.MIN_VALUE;
                for (int lane = 0; lane < FINGERPRINTS_PER_WORD; lane++) {
                    packed |= getFingerprint(index + lane) << (lane * FINGERPRINT_BITS);
                }
                words[target] = Long.rotateLeft(packed, Integer.SIZE);
            }
        }
        return words;
    }

    int getLength() {
        int entryCount = length - FIRST_ENTRY;
        return length
                + (hasExactTimes ? Math.ceilDiv(entryCount, 2) : 0)
                + (hasFingerprints ? Math.ceilDiv(entryCount, FINGERPRINTS_PER_WORD) : 0);
    }

    /** Returns whether the user had demotions when the loaded record was written. */
    boolean hadDemotions() {
        return (words[HEADER] & HAS_DEMOTIONS) != 0;
    }

    /** Adds the swipe that starts at {@code pair}, as the latest among equal times. Returns false if it cannot have started a demotion. */
    boolean addSwipe(SwipeList swipes, int pair, long time, long ownerTime, SkipRule rule) {
        if (!hasExactTimes && !SwipeTime.isExact(time)) {
            return addSwipeByGaps(swipes, pair, time, ownerTime, rule);
        }
        long entry = swipes.getEntry(pair);
        int fingerprint = swipes.getFingerprint(pair);
        if (SwipeEntry.isCancellation(entry)) {
            for (int index = swipes.countEntries(pair) - 1; hasFingerprints && index >= 0; index--) {
                addLateApproval(SwipeEntry.getTag(swipes.getEntry(pair + index)), fingerprint, time);
            }
            return false;
        }
        hasFingerprints |= fingerprint != NO_FINGERPRINT;
        if (!hasExactTimes) {
            convertGaps(ownerTime);
        }
        if (getDuration() != rule.duration()) {
            setDuration(rule);
        }
        long exactTime = SwipeTime.isExact(time) ? time : SwipeTime.convertEstimatedTime(time);
        int count = swipes.countEntries(pair);
        int start = FIRST_ENTRY;
        while (start < length && getTime(start) > exactTime) {
            start++;
        }
        for (int index = 0; index != count && SwipeEntry.cancelsSkips(entry); index++) {
            cancelSkips(start, SwipeEntry.getTag(swipes.getEntry(pair + index)));
        }
        if (start == FIRST_ENTRY && count == 1) {
            int skipCount = tryPrependEntry(entry, exactTime, fingerprint, rule);
            if (skipCount != NOT_PREPENDED) {
                return skipCount >= SkipRule.REQUIRED_SKIP_COUNT;
            }
        }
        reserveEntries(start, count);
        for (int index = 0; index != count; index++) {
            setEntry(start + index, swipes.getEntry(pair + index), exactTime, fingerprint);
        }
        for (int later = FIRST_ENTRY; later < start; later++) {
            if (SwipeEntry.cancelsSkips(words[later])) {
                cancelSkips(start, SwipeEntry.getTag(words[later]));
            }
        }
        removeUnusedEntries(rule, /* hasCancellations= */ true);
        return true;
    }

    /** Cancels the skips of {@code tag} up to the approval's own swipe, unless the history lacks it or several swipes can be that one. */
    private void addLateApproval(long tag, int fingerprint, long time) {
        int matchCount = 0;
        int match = 0;
        for (int index = FIRST_ENTRY; index < length; index++) {
            long entryTag = SwipeEntry.getTag(words[index]);
            if (getFingerprint(index) == fingerprint
                    && (entryTag == tag || entryTag == NO_TAG)
                    && !SwipeEntry.isCancellation(words[index])
                    && getTime(index) <= time) {
                matchCount++;
                match = index;
            }
        }
        if (matchCount == 1) {
            cancelSkips(match, tag);
        }
    }

    private void cancelSkips(int start, long tag) {
        for (int index = start; index < length; index++) {
            words[index] = SwipeEntry.cancelSkipOf(words[index], tag);
        }
    }

    private void reserveEntries(int start, int count) {
        System.arraycopy(words, start, words, start + count, length - start);
        System.arraycopy(details, start, details, start + count, length - start);
        length += count;
    }

    /** Gives the entries of cluster version 1 whole times, so that a backlog of that version is ordered among them. Unknown times become 0. */
    private void convertGaps(long ownerTime) {
        long lead = (int) (words[HEADER] - ownerTime);
        boolean isKnown = (words[HEADER] & HAS_TIME) != 0 && lead <= MAX_LEAD_OVER_OWNER;
        long time = isKnown ? SwipeTime.convertEstimatedTime(ownerTime + lead) : 0;
        for (int index = FIRST_ENTRY; index < length; index++) {
            time = Math.max(0, time - SwipeEntry.getGap(words[index]));
            setEntry(index, words[index], time, NO_FINGERPRINT);
        }
        words[HEADER] = (words[HEADER] & HAS_DEMOTIONS) | (long) getDuration() << DURATION_SHIFT;
        hasExactTimes = true;
    }

    /** Returns the duration under which swipes have left the history, or 0 if it is unknown. */
    private int getDuration() {
        return (words[HEADER] & HAS_TIME) != 0 ? 0 : (int) words[HEADER] >>> DURATION_SHIFT;
    }

    /** Under a higher duration, other swipes replace those that have left the history. Its older skips would otherwise count as recent. */
    private void setDuration(SkipRule rule) {
        int previousDuration = getDuration() == 0 ? rule.duration() : getDuration();
        int start = FIRST_ENTRY;
        for (int swipeCount = 0; start < length; start++) {
            swipeCount += SwipeEntry.isContinuation(words[start]) ? 0 : 1;
            if (swipeCount > previousDuration) {
                break;
            }
        }
        int count = Math.min(rule.duration() - previousDuration, MAX_ENTRY_END - length);
        if (start < length && count > 0) {
            long time = hasExactTimes ? getTime(start) : 0;
            reserveEntries(start, count);
            for (int index = start; index < start + count; index++) {
                setEntry(index, SwipeEntry.createEntry(SwipeKind.OTHER_SWIPE, NO_TAG, false), time, NO_FINGERPRINT);
            }
        }
        words[HEADER] = (words[HEADER] & HAS_DEMOTIONS) | (long) rule.duration() << DURATION_SHIFT;
    }

    private long getTime(int index) {
        return SwipeEntry.getGap(words[index]) << LOW_TIME_BITS | (int) details[index];
    }

    private long getFingerprint(int index) {
        return details[index] >>> Integer.SIZE;
    }

    private void setEntry(int index, long entry, long time, int fingerprint) {
        words[index] = SwipeEntry.setGap(entry, time >>> LOW_TIME_BITS);
        details[index] = (long) fingerprint << Integer.SIZE | (time & Integer.MAX_VALUE);
    }

    /** Adds a swipe of cluster version 1, in which a standby of the previous release must compute the same record. */
    private boolean addSwipeByGaps(SwipeList swipes, int pair, long time, long ownerTime, SkipRule rule) {
        // The differences wrap after 13 days.
        int latestTime = (int) words[HEADER];
        long lead = (words[HEADER] & HAS_TIME) == 0 ? Integer.MAX_VALUE : (int) (latestTime - time);
        int count = swipes.countEntries(pair);
        int start = FIRST_ENTRY;
        // The new swipe's gap, and then that of the entry after it.
        long gap = 0;
        long nextGap;
        if (lead > 0 && lead <= MAX_LEAD_OVER_SWIPE && (int) (latestTime - ownerTime) <= MAX_LEAD_OVER_OWNER) {
            for (gap = lead; start < length && SwipeEntry.getGap(words[start]) < Math.min(gap, MAX_GAP); start++) {
                gap -= SwipeEntry.getGap(words[start]);
            }
            nextGap = Math.max(0, SwipeEntry.getGap(words[start]) - gap);
        } else {
            nextGap = lead > 0 ? MAX_GAP : -lead;
            words[HEADER] = (words[HEADER] & HAS_DEMOTIONS) | HAS_TIME | Integer.toUnsignedLong((int) time);
            int skipCount =
                    count == 1 ? tryPrependEntry(swipes.getEntry(pair), nextGap, NO_FINGERPRINT, rule) : NOT_PREPENDED;
            if (skipCount != NOT_PREPENDED) {
                return skipCount >= SkipRule.REQUIRED_SKIP_COUNT;
            }
        }
        words[start] = SwipeEntry.setGap(words[start], nextGap);
        System.arraycopy(words, start, words, start + count, length - start);
        length += count;
        for (int index = 0; index != count; index++) {
            words[start + index] = SwipeEntry.setGap(swipes.getEntry(pair + index), index == 0 ? gap : 0);
        }
        removeUnusedEntries(rule, /* hasCancellations= */ false);
        return true;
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
                    && countSkips(index, tag) >= SkipRule.REQUIRED_SKIP_COUNT
                    && tag != NO_TAG
                    && !containsTag(tags, count, tag)
                    && isDemoted(index, swipeCount, rule)) {
                tags[count++] = tag;
            }
        }
        return count;
    }

    private int countSkips(int start, long tag) {
        int count = 0;
        for (int index = start; index != length; index++) {
            count += SwipeEntry.countSkipOf(words[index], tag);
        }
        return count;
    }

    /**
     * Returns whether the category of the skip at {@code start} has three skips within a window that ends with one of them among the latest {@code
     * duration} swipes, and after its latest approval.
     *
     * @param swipeNumber the position of that skip among the swipes, from 1
     */
    private boolean isDemoted(int start, int swipeNumber, SkipRule rule) {
        long tag = SwipeEntry.getTag(words[start]);
        int maxSwipe = countSwipesSinceApproval(tag, rule);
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
                skip += 1 - SwipeEntry.countNonSkip(entry);
            }
            if (SwipeEntry.isSkipOf(entry, tag)) {
                if (firstSwipe <= maxSwipe && skip - firstSkip < rule.window()) {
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

    /** Returns how many of the latest {@code duration} swipes follow the latest approval of {@code tag}. */
    private int countSwipesSinceApproval(long tag, SkipRule rule) {
        int swipeCount = 0;
        for (int index = FIRST_ENTRY; index < length && swipeCount <= rule.duration(); index++) {
            swipeCount += SwipeEntry.isContinuation(words[index]) ? 0 : 1;
            if (SwipeEntry.isApprovalOf(words[index], tag)) {
                return swipeCount - 1;
            }
        }
        return rule.duration();
    }

    /**
     * Adds the latest swipe to the usual history: each swipe has one entry, and only skips follow the recent swipes. No branch depends on the
     * history's length or on the kinds of its swipes, which the processor cannot predict.
     *
     * @param timeOrGap the swipe's exact time, or else the gap of the entry after it
     * @return for a skip, an upper bound of its category's skips; 0 for another swipe; {@link #NOT_PREPENDED} for another history
     */
    private int tryPrependEntry(long entry, long timeOrGap, int fingerprint, SkipRule rule) {
        int lastRecent = rule.duration();
        int maxLength = rule.duration() + rule.window();
        long tag = SwipeEntry.getTag(entry);
        int unusualCount = 0;
        int skipCount = 1;
        for (int index = FIRST_ENTRY; index < maxLength; index += WordVectors.LANES) {
            LongVector entries = WordVectors.loadVector(words, index).and(WordVectors.maskIndexes(index, length));
            skipCount += SwipeEntry.matchSkipsOf(entries, tag).trueCount();
            unusualCount += SwipeEntry.matchUnusualEntries(entries, WordVectors.maskIndexes(index, lastRecent + 1))
                    .trueCount();
        }
        if (length > maxLength || unusualCount != 0) {
            return NOT_PREPENDED;
        }
        // The last recent swipe stays only if it is a skip. Otherwise the next entry gets its gap, and keeps its index.
        int removedCount = SwipeEntry.countNonSkip(words[lastRecent] & ((lastRecent - length) >> 31));
        int shiftEnd = maxLength - removedCount * (rule.window() - 1);
        if (hasExactTimes) {
            System.arraycopy(details, FIRST_ENTRY, details, FIRST_ENTRY + 1, shiftEnd - FIRST_ENTRY - 1);
        } else {
            words[FIRST_ENTRY] = SwipeEntry.setGap(words[FIRST_ENTRY], timeOrGap);
            long next = words[lastRecent + 1];
            words[lastRecent + 1] = SwipeEntry.setGap(
                    next, SwipeEntry.getGap(next) + removedCount * SwipeEntry.getGap(words[lastRecent]));
        }
        // In descending order, so that no iteration reads the result of another.
        for (int index = FIRST_ENTRY + 1 + ((maxLength - 3) & -WordVectors.LANES);
                index > FIRST_ENTRY;
                index -= WordVectors.LANES) {
            WordVectors.loadVector(words, index)
                    .bitwiseBlend(WordVectors.loadVector(words, index - 1), WordVectors.maskIndexes(index, shiftEnd))
                    .intoArray(words, index);
        }
        setEntry(FIRST_ENTRY, entry, hasExactTimes ? timeOrGap : 0, fingerprint);
        length = Math.min(length + 1 - removedCount, maxLength);
        return skipCount * (1 - SwipeEntry.countNonSkip(entry));
    }

    /** Without {@code hasCancellations}, a cancelled skip that a snapshot has supplied is removed, as the previous release does. */
    private void removeUnusedEntries(SkipRule rule, boolean hasCancellations) {
        int retainedLength = FIRST_ENTRY;
        int swipeCount = 0;
        int olderSkipCount = 0;
        long gap = 0;
        boolean isRetained = false;
        for (int index = FIRST_ENTRY; index < length && retainedLength < MAX_ENTRY_END; index++) {
            long entry = words[index];
            if (!SwipeEntry.isContinuation(entry)) {
                boolean isSkip = SwipeEntry.isSkip(entry) || (hasCancellations && SwipeEntry.isCancellation(entry));
                isRetained = ++swipeCount <= rule.duration() || (isSkip && ++olderSkipCount < rule.window());
            }
            gap += SwipeEntry.getGap(entry);
            if (isRetained) {
                details[retainedLength] = details[index];
                words[retainedLength++] = hasExactTimes ? entry : SwipeEntry.setGap(entry, gap);
                gap = 0;
            }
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
