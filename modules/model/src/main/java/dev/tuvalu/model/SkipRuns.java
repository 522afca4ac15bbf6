package dev.tuvalu.model;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Detects <i>runs</i>, three successive skips of a user that have one category, and lowers that category for the user. A learning
 * rate that reacted as strongly would add noise at every event; see journal/skip-runs.md.
 *
 * <p>The shard's owner does this, because only it sees all events of a user, whatever their batches and workers. It keeps
 * a {@link SkipCounter} in place of the 6 lowest mantissa bits of each half of the optimizer state.
 */
public final class SkipRuns {
    /**
     * A longer pause ends a user's session. A run that ends right after the pause has a smaller effect, because skips on
     * different days say little about her next swipe.
     */
    private static final long MAX_SESSION_PAUSE_MILLIS = 5 * 60_000;

    // More events than these, so soon after earlier ones, come from a replay or a shared ID. Their gradient is so
    // damped
    // that runs would outweigh it.
    private static final int MAX_BURST_EVENTS = 10;
    private static final long BURST_MILLIS = 100;

    /** Bounds the work for one user in one step. */
    private static final int MAX_RUNS_PER_STEP = 4;

    private static final int HALF_BITS = 6;
    private static final int HALF_MASK = (1 << HALF_BITS) - 1;
    private static final int STATE_MASK = HALF_MASK << Short.SIZE | HALF_MASK;
    private static final int NO_RECORD = -1;

    private final int userTable;
    private final int changedLength;
    private final CategoryDemoter demoter = new CategoryDemoter();
    private final float[] embedding = new float[SkipRecords.JACOBIAN_LENGTH];
    private final SkipRecords records = new SkipRecords();

    // A circular list of each row's records: its last record by row, and the successor by record.
    private int[] lastRecords = new int[0];
    private int[] nextRecords = new int[0];
    private int rowCount;

    /** The records that complete the runs of the latest {@link #detectRuns}. */
    private final SkipRecords runEnds = new SkipRecords();

    public SkipRuns(Schema schema, ModelSettings settings) {
        userTable = findUserTable(schema, settings);
        changedLength = Math.min(schema.dimension(), embedding.length);
    }

    /** Returns the feature that has the users' rows, or -1 without a responsive pair whose user embedding learns. */
    static int findUserTable(Schema schema, ModelSettings settings) {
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

    public void clear() {
        records.clear();
        rowCount = 0;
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
            int row, long keyHash, long previousEventCount, long idleMillis, int state, int nextEvidence) {
        int counter = (state >>> Short.SIZE & HALF_MASK) << HALF_BITS | (state & HALF_MASK);
        if (idleMillis > MAX_SESSION_PAUSE_MILLIS) {
            counter = SkipCounter.endSession(counter);
        }
        runEnds.clear();
        if (lastRecords[row] != NO_RECORD) {
            counter = scanRecords(lastRecords[row], counter);
        }
        // Stochastic rounding, because one event changes the evidence by less than its remaining precision.
        int dither = (int) KeyBatch.hashKey(0, keyHash + previousEventCount) & STATE_MASK;
        return getEvidence(nextEvidence + dither) | (counter >>> HALF_BITS) << Short.SIZE | (counter & HALF_MASK);
    }

    /**
     * Adds the changes for the runs that {@link #detectRuns} has just found to {@code update}, and returns whether there
     * were any.
     *
     * @param weights holds the user's committed weights at {@code offset}
     */
    public boolean applyRuns(int eventCount, long idleMillis, short[] weights, int offset, float[] update) {
        if (runEnds.getSize() == 0 || (eventCount > MAX_BURST_EVENTS && idleMillis < BURST_MILLIS)) {
            return false;
        }
        for (int column = 0; column < changedLength; column++) {
            embedding[column] = weights[offset + column] * RowBatch.WEIGHT_UNIT + update[column];
        }
        boolean isWithinSession = idleMillis <= MAX_SESSION_PAUSE_MILLIS || eventCount > 1;
        for (int run = 0; run < runEnds.getSize(); run++) {
            demoter.demoteCategory(runEnds, run, isWithinSession, embedding);
        }
        for (int column = 0; column < changedLength; column++) {
            float change = embedding[column] - weights[offset + column] * RowBatch.WEIGHT_UNIT;
            update[column] = VectorMath.clipValue(change, LearningRate.MAX_UPDATE);
        }
        return true;
    }

    private int scanRecords(int lastRecord, int counter) {
        int record = lastRecord;
        do {
            record = nextRecords[record];
            int hash = records.getCategoryHash(record);
            if (records.isSkip(record) && SkipCounter.completesRun(counter, hash)) {
                int last = runEnds.getSize() - 1;
                boolean replacesLast =
                        last >= 0 && (runEnds.getCategoryHash(last) == hash || last + 1 == MAX_RUNS_PER_STEP);
                runEnds.setRecord(replacesLast ? last : last + 1, records, record);
            }
            counter = records.isSkip(record)
                    ? SkipCounter.addSkip(counter, hash)
                    : SkipCounter.addPositiveEvent(counter, hash);
        } while (record != lastRecord);
        return counter;
    }
}
