package dev.tuvalu.model;

import static dev.tuvalu.model.SkipRecords.JACOBIAN_LENGTH;

import dev.tuvalu.core.data.RowBatch;

/**
 * Turns one user's runs of a step into a change of her embedding.
 *
 * <p>Every run moves its category to the last rank. That also distorts her other scores, and runs among skips of other
 * categories often occur by chance, so this change is <i>temporary</i>: a step with her later events subtracts it again.
 * Only a run of successive skips also has a smaller, permanent change.
 */
final class SkipReaction {
    /** The {@linkplain SkipHistory#MAX_SPAN span} of three successive skips. */
    static final int SUCCESSIVE_SPAN = 3;

    /**
     * The temporary change for successive skips expires at this later event of the user, because earlier ones may precede
     * her next request or be trained out of order. Each other skip within the run subtracts one, down to 1.
     */
    private static final int MAX_DURATION_EVENTS = 4;

    /** The logit between the last two ranks. It covers the terms that the owner lacks: the dense network and other features. */
    private static final float SUCCESSIVE_MARGIN = 0.5f;

    /** Smaller, because runs among other skips are about ten times as frequent and the distortion grows with the margin. */
    private static final float INTERLEAVED_MARGIN = 0.3f;

    static final float MAX_WEIGHT = Short.MAX_VALUE * RowBatch.WEIGHT_UNIT;

    /** Bounds the work for one user in one step. */
    private static final int MAX_RUNS_PER_STEP = 4;

    private final CategoryDemoter demoter;
    private final int changedLength;

    /** The records that complete the runs. */
    private final SkipRecords runEnds = new SkipRecords();

    private final int[] spans = new int[MAX_RUNS_PER_STEP];
    private final float[] margins = new float[MAX_RUNS_PER_STEP];
    private final float[] embedding = new float[JACOBIAN_LENGTH];

    SkipReaction(CategoryDemoter demoter, int dimension) {
        this.demoter = demoter;
        changedLength = Math.min(dimension, JACOBIAN_LENGTH);
    }

    void clearRuns() {
        runEnds.clear();
    }

    /** Keeps one run per category. Beyond {@code MAX_RUNS_PER_STEP}, a run replaces the last one. */
    void addRun(SkipRecords records, int record, int span) {
        int run = 0;
        while (run < Math.min(runEnds.getSize(), MAX_RUNS_PER_STEP - 1)
                && runEnds.getCategoryHash(run) != records.getCategoryHash(record)) {
            run++;
        }
        boolean isRepeated = run < runEnds.getSize() && runEnds.getCategoryHash(run) == records.getCategoryHash(record);
        spans[run] = isRepeated ? Math.min(span, spans[run]) : span;
        runEnds.setRecord(run, records, record);
    }

    /**
     * Adds the changes for the runs to {@code update}. Without a temporary change, the update leads to the permanent
     * embedding, which also corrects the rounding of earlier updates. Returns whether the update must be exact.
     *
     * @param isWithinSession false limits the reaction to a permanent change
     * @param weights holds the user's committed weights at {@code offset}
     */
    boolean applyRuns(SkipHistory history, boolean isWithinSession, short[] weights, int offset, float[] update) {
        float[] permanent = history.permanentEmbedding;
        for (int column = 0; column < changedLength; column++) {
            float weight = weights[offset + column] * RowBatch.WEIGHT_UNIT;
            embedding[column] = weight + update[column];
            permanent[column] = VectorMath.clipValue(
                    history.hasPermanentEmbedding ? permanent[column] + update[column] : embedding[column], MAX_WEIGHT);
        }
        history.hasPermanentEmbedding = true;
        for (int run = 0; run < runEnds.getSize(); run++) {
            if (spans[run] == SUCCESSIVE_SPAN) {
                VectorMath.addScaled(-1, permanent, 0, embedding, 0, changedLength);
                demoter.lowerCategory(runEnds, run, !isWithinSession, permanent);
                VectorMath.addScaled(1, permanent, 0, embedding, 0, changedLength);
            }
        }
        boolean needsExactUpdate = runEnds.getSize() > 0;
        if (history.remainingEventCount == 0) {
            System.arraycopy(permanent, 0, embedding, 0, changedLength);
            needsExactUpdate |= history.hasTemporaryChange;
        }
        for (int run = 0; run < runEnds.getSize() && isWithinSession; run++) {
            margins[run] = spans[run] == SUCCESSIVE_SPAN ? SUCCESSIVE_MARGIN : INTERLEAVED_MARGIN;
            int duration = Math.max(1, MAX_DURATION_EVENTS + SUCCESSIVE_SPAN - spans[run]);
            history.remainingEventCount = Math.max(history.remainingEventCount, duration);
        }
        if (isWithinSession) {
            demoter.moveToLastRanks(runEnds, margins, embedding);
        }
        history.hasTemporaryChange = history.remainingEventCount > 0;
        // LearningRate.MAX_UPDATE does not apply, because clipping would change the direction and with it the ranks.
        for (int column = 0; column < changedLength; column++) {
            update[column] = VectorMath.clipValue(embedding[column], MAX_WEIGHT)
                    - weights[offset + column] * RowBatch.WEIGHT_UNIT;
        }
        return needsExactUpdate;
    }
}
