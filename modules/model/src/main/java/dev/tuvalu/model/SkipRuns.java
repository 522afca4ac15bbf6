package dev.tuvalu.model;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Detects <i>runs</i>, three consecutive events of a user that are skips of one category, and lowers that category for
 * the user. A learning rate that reacted as strongly would add noise at every event; see journal/skip-runs.md.
 *
 * <p>The shard's owner does this, because only it sees all events of a user, whatever their batches and workers. It keeps
 * 12 bits per user in place of the 6 lowest mantissa bits of each half of the optimizer state: a hash of the last
 * category, the number of its skips, and the number of recent runs.
 */
public final class SkipRuns {
    private static final int RUN_LENGTH = 3;

    /**
     * Runs have no effect once a user has this many recent ones. They are frequent by chance in a feed with few
     * categories, and their changes would then outweigh the gradients.
     */
    private static final int MAX_EFFECTIVE_RUNS = 2;

    /** The number of recent runs falls by 1 after this many events of the user. */
    private static final int EVENTS_PER_RUN = 32;

    private static final int HASH_MASK = 0x7F;
    private static final int SKIP_COUNT_SHIFT = 7;
    private static final int SKIP_COUNT_MASK = 3;
    private static final int RUN_COUNT_SHIFT = 9;
    private static final int MAX_RUN_COUNT = 7;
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

    /** The records that complete the effective runs of the latest {@link #detectRuns}. */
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
    public int detectRuns(int row, long keyHash, long previousEventCount, int state, int nextEvidence) {
        int bits = (state >>> Short.SIZE & HALF_MASK) << HALF_BITS | (state & HALF_MASK);
        runEnds.clear();
        if (lastRecords[row] != NO_RECORD) {
            bits = scanRecords(lastRecords[row], previousEventCount, bits);
        }
        // Stochastic rounding, because one event changes the evidence by less than its remaining precision.
        int dither = (int) KeyBatch.hashKey(0, keyHash + previousEventCount) & STATE_MASK;
        return getEvidence(nextEvidence + dither) | (bits >>> HALF_BITS) << Short.SIZE | (bits & HALF_MASK);
    }

    /**
     * Adds the changes for the runs that {@link #detectRuns} has just found to {@code update}.
     *
     * @param weights holds the user's committed weights at {@code offset}
     */
    public void applyRuns(int eventCount, float[] biasDrifts, short[] weights, int offset, float[] update) {
        // Many delayed events, as in a replay, have so damped a gradient that runs would outweigh it.
        if (runEnds.getSize() == 0 || (eventCount > RUN_LENGTH && RowOptimizer.isDelayed(biasDrifts))) {
            return;
        }
        for (int column = 0; column < changedLength; column++) {
            embedding[column] = weights[offset + column] * RowBatch.WEIGHT_UNIT + update[column];
        }
        for (int run = 0; run < runEnds.getSize(); run++) {
            demoter.demoteCategory(runEnds, run, embedding);
        }
        for (int column = 0; column < changedLength; column++) {
            float change = embedding[column] - weights[offset + column] * RowBatch.WEIGHT_UNIT;
            update[column] = VectorMath.clipValue(change, LearningRate.MAX_UPDATE);
        }
    }

    private int scanRecords(int lastRecord, long previousEventCount, int bits) {
        int categoryHash = bits & HASH_MASK;
        int skipCount = bits >>> SKIP_COUNT_SHIFT & SKIP_COUNT_MASK;
        int runCount = bits >>> RUN_COUNT_SHIFT;
        long eventCount = previousEventCount;
        int record = lastRecord;
        do {
            record = nextRecords[record];
            if (++eventCount % EVENTS_PER_RUN == 0 && runCount > 0) {
                runCount--;
            }
            int hash = records.getCategoryHash(record) & HASH_MASK;
            int previousSkipCount = hash == categoryHash ? skipCount : 0;
            skipCount = records.isSkip(record) ? previousSkipCount + 1 : 0;
            categoryHash = hash;
            if (skipCount >= RUN_LENGTH) {
                if (runCount < MAX_EFFECTIVE_RUNS) {
                    runEnds.setRecord(runEnds.getSize(), records, record);
                }
                skipCount = 0;
                runCount = Math.min(runCount + 1, MAX_RUN_COUNT);
            }
        } while (record != lastRecord);
        return runCount << RUN_COUNT_SHIFT | skipCount << SKIP_COUNT_SHIFT | categoryHash;
    }
}
