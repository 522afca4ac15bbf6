package dev.tuvalu.model;

import com.google.common.math.LongMath;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.Schema;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Detects <i>runs</i>, three skips of one category among a user's latest skips, and lowers that category for the user. A
 * learning rate that reacted as strongly would add noise at every event; see journal/skip-runs.md.
 *
 * <p>The shard's owner does this, because only it sees all events of a user, whatever their batches and workers. It finds
 * successive skips with a {@link SkipCounter} in place of the 6 lowest mantissa bits of each half of the optimizer state,
 * and the others with a {@link SkipHistory} of each recently active user, which is not stored.
 */
public final class SkipRuns {
    /** The heap of one user's {@link SkipHistory} with its map entry and the most active runs. */
    public static final int HISTORY_BYTES = 376;

    /**
     * A longer pause ends a user's session. A run that ends right after the pause has a smaller effect, because skips on
     * different days say little about her next swipe.
     */
    private static final long MAX_SESSION_PAUSE_MILLIS = 5 * 60_000;

    /** A step is part of a <i>burst</i> if it has more events of a user than this, under {@code BURST_MILLIS} after her previous one. */
    private static final int MAX_STEP_EVENTS = 10;

    private static final long BURST_MILLIS = 100;

    /** A longer burst comes from a replay or a shared ID. Its gradient is so damped that runs would outweigh it. */
    private static final int MAX_BURST_EVENTS = 200;

    /** Bounds the duration of a step. Any event of a user with an active run can need the logit of each cached category. */
    private static final int MAX_STEP_LOGITS = 1 << 21;

    private static final int HALF_BITS = 6;
    private static final int HALF_MASK = (1 << HALF_BITS) - 1;
    private static final int STATE_MASK = HALF_MASK << Short.SIZE | HALF_MASK;
    private static final int NO_RECORD = -1;

    private final int userTable;
    private final int maxHistoryCount;
    private final CategoryDemoter demoter = new CategoryDemoter();
    private final SkipReaction reaction;
    private final SkipRecords records = new SkipRecords();

    // A circular list of each row's records: its last record by row, and the successor by record.
    private int[] lastRecords = new int[0];
    private int[] nextRecords = new int[0];
    private int rowCount;

    /** By the hash of the user's key, from the least recently active user. */
    private final SequencedMap<Long, SkipHistory> histories = new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

    /** Belongs to the user of the latest {@link #detectRuns}. */
    private SkipHistory history = new SkipHistory();

    /** That user's events with a category in the step. */
    private int ownEventCount;

    /** Whether that user's step follows a pause. */
    private boolean startsSession;

    /** Whether the last event of that user's step follows another of her session. */
    private boolean isWithinSession;

    public SkipRuns(Schema schema, ModelSettings settings, int maxHistoryCount) {
        userTable = findUserTable(schema, settings);
        this.maxHistoryCount = maxHistoryCount;
        reaction = new SkipReaction(demoter, schema.dimension());
    }

    /** Returns the feature that has the users' rows, or -1 without a responsive pair whose user embedding learns. */
    public static int findUserTable(Schema schema, ModelSettings settings) {
        int user = settings.findResponsiveFeature(schema, Schema.Side.REQUEST);
        if (user < 0 || settings.findResponsiveFeature(schema, Schema.Side.CANDIDATE) < 0) {
            return -1;
        }
        int table = schema.getFeature(user).table();
        return settings.features().get(table).embeddingVariance() > 0 ? table : -1;
    }

    public boolean isUserTable(int feature) {
        return feature == userTable;
    }

    public void removeHistory(long keyHash) {
        histories.remove(keyHash);
    }

    public void clear() {
        records.clear();
        reaction.startStep();
        rowCount = 0;
    }

    /** Returns whether the step must take no further push. */
    public boolean isFull() {
        return (long) records.getSize() * demoter.getCategoryCount() >= MAX_STEP_LOGITS;
    }

    /** Adds rows without records until there are {@code count}. */
    public void growTo(int count) {
        if (count > lastRecords.length) {
            lastRecords = Arrays.copyOf(lastRecords, 2 * count);
        }
        Arrays.fill(lastRecords, rowCount, count, NO_RECORD);
        rowCount = count;
    }

    /** Adds the records of a push. {@code rows} maps the push's rows to the step's. */
    public void addEncoded(ByteBuffer source, int[] rows) {
        int start = records.getSize();
        records.addEncoded(source);
        if (records.getSize() > nextRecords.length) {
            nextRecords = Arrays.copyOf(nextRecords, 2 * records.getSize());
        }
        for (int record = start; record < records.getSize(); record++) {
            demoter.cacheCategory(records, record);
            int row = rows[records.getUserRow(record)];
            int previous = lastRecords[row] == NO_RECORD ? record : lastRecords[row];
            nextRecords[record] = nextRecords[previous];
            nextRecords[previous] = record;
            lastRecords[row] = record;
        }
    }

    /** Returns the optimizer's own part of a user's state. */
    public static int getEvidence(int state) {
        return state & ~STATE_MASK;
    }

    /**
     * Follows a user's events of the step, and returns the user's next state.
     *
     * @param nextEvidence the optimizer's result for {@code getEvidence(state)}
     */
    public int detectRuns(
            int row,
            long keyHash,
            long previousEventCount,
            int eventCount,
            long idleMillis,
            int state,
            int nextEvidence) {
        history = findHistory(keyHash, computeRowChecksum(previousEventCount, state));
        // In a shared table, eventCount and idleMillis include other users' events that name this ID in another
        // feature.
        ownEventCount = countRecords(lastRecords[row]);
        history.expireRuns(ownEventCount);
        int counter = (state >>> Short.SIZE & HALF_MASK) << HALF_BITS | (state & HALF_MASK);
        long pauseMillis = LongMath.saturatedAdd(history.idleMillis, idleMillis);
        history.idleMillis = ownEventCount > 0 ? 0 : pauseMillis;
        startsSession = ownEventCount > 0 && pauseMillis > MAX_SESSION_PAUSE_MILLIS;
        if (startsSession) {
            counter = SkipCounter.endSession(counter);
            history.endSession();
        }
        isWithinSession = !startsSession || ownEventCount > 1;
        reaction.clearRuns();
        if (lastRecords[row] != NO_RECORD) {
            counter = scanRecords(lastRecords[row], counter);
        }
        boolean isBurst = ownEventCount > MAX_STEP_EVENTS && pauseMillis < BURST_MILLIS;
        if (isBurst && history.burstEventCount > MAX_BURST_EVENTS) {
            reaction.clearRuns();
        } else {
            history.burstEventCount = isBurst ? history.burstEventCount + ownEventCount : 0;
        }
        // Stochastic rounding, because one event changes the evidence by less than its remaining precision.
        int dither = (int) KeyBatch.hashKey(0, keyHash + previousEventCount) & STATE_MASK;
        int nextState =
                getEvidence(nextEvidence + dither) | (counter >>> HALF_BITS) << Short.SIZE | (counter & HALF_MASK);
        history.rowChecksum = computeRowChecksum(previousEventCount + eventCount, nextState);
        return nextState;
    }

    /**
     * Adds the {@link SkipReaction} for the user of the latest {@link #detectRuns} to {@code update}, and returns whether
     * the update must be exact.
     *
     * @param weights holds the user's committed weights at {@code offset}
     */
    public boolean applyRuns(short[] weights, int offset, float[] update) {
        if (!history.hasPermanentEmbedding) {
            // The history is new, but an earlier owner or a written row may have left penalties.
            history.setActiveRuns(reaction.readRuns(weights, offset));
            history.hasTemporaryChange = history.hasActiveRuns();
            history.expireRuns(startsSession ? Integer.MAX_VALUE : ownEventCount);
            history.hasInheritedPenalties = true;
        }
        history.hasInheritedPenalties &= history.hasActiveRuns();
        return reaction.applyRuns(history, ownEventCount > 0, isWithinSession, weights, offset, update);
    }

    /** Starts a new history if the row has been deleted, or if the user's previous step was not committed. */
    private SkipHistory findHistory(long keyHash, long rowChecksum) {
        SkipHistory found = histories.get(keyHash);
        if (found == null || found.rowChecksum != rowChecksum) {
            found = new SkipHistory();
            histories.put(keyHash, found);
            if (histories.size() > maxHistoryCount) {
                histories.pollFirstEntry();
            }
        }
        return found;
    }

    private static long computeRowChecksum(long eventCount, int state) {
        return eventCount << Integer.SIZE | Integer.toUnsignedLong(state);
    }

    private int countRecords(int lastRecord) {
        if (lastRecord == NO_RECORD) {
            return 0;
        }
        int count = 1;
        for (int record = nextRecords[lastRecord]; record != lastRecord; record = nextRecords[record]) {
            count++;
        }
        return count;
    }

    private int scanRecords(int lastRecord, int counter) {
        int record = lastRecord;
        do {
            record = nextRecords[record];
            int hash = records.getCategoryHash(record);
            if (records.isSkip(record)) {
                if (history.followsOtherCategory(hash)) {
                    // The counter's tag is shorter than the hash, so it may be equal.
                    counter = 0;
                }
                int span = history.addSkip(hash);
                if (SkipCounter.completesRun(counter, hash)) {
                    reaction.addRun(records, record, ActiveRun.SUCCESSIVE_SPAN, span != SkipHistory.NO_RUN);
                } else if (span != SkipHistory.NO_RUN) {
                    reaction.addRun(records, record, span, /* isRecent= */ true);
                }
                counter = SkipCounter.addSkip(counter, hash);
            } else {
                history.addPositiveEvent(hash);
                counter = SkipCounter.addPositiveEvent(counter, hash);
            }
        } while (record != lastRecord);
        return counter;
    }
}
