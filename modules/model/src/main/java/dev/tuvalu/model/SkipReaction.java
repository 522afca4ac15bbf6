package dev.tuvalu.model;

import static dev.tuvalu.model.ActiveRun.SUCCESSIVE_SPAN;
import static dev.tuvalu.model.SkipRecords.JACOBIAN_LENGTH;

import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.model.math.VectorMath;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Turns one user's runs of a step into a change of her row.
 *
 * <p>Every run moves its category to the last rank. Many runs occur by chance, so this change is <i>temporary</i>: each step
 * with her events computes it anew for her {@linkplain ActiveRun active runs}, from her embedding without it.
 * Only a run of successive skips also has a smaller, permanent change.
 *
 * <p>The temporary change consists of {@link SkipPenalties}. With few categories, runs are so frequent that penalties alone
 * would lower the mean score. The embedding then changes first, which also raises other categories, and penalties add the rest.
 */
final class SkipReaction {
    static final float MAX_WEIGHT = Short.MAX_VALUE * RowBatch.WEIGHT_UNIT;

    /** Bounds the work for one user in one step. Earlier runs are dropped first. */
    static final int MAX_ACTIVE_RUNS = 8;

    /** After this many pairs of a run and a category in one step, about 50 ms of {@link LastRankSolver}, penalties replace it. */
    private static final int MAX_STEP_CONSTRAINTS = 1 << 17;

    private final CategoryDemoter demoter;
    private final int changedLength;

    /** The step's runs by category hash, from the earliest. */
    private final SequencedMap<Integer, ActiveRun> newRuns = new LinkedHashMap<>();

    private final float[] embedding = new float[JACOBIAN_LENGTH];

    private final float[] committedEmbedding = new float[JACOBIAN_LENGTH];
    private final SkipPenalties committedPenalties;
    private final SkipPenalties penalties;

    /** Whether {@link LearningRate#MAX_UPDATE} applies. A run for whose penalty the row has no capacity can need more. */
    private final boolean limitsUpdates;

    private long stepConstraintCount;

    SkipReaction(CategoryDemoter demoter, int dimension) {
        this.demoter = demoter;
        changedLength = Math.min(dimension, JACOBIAN_LENGTH);
        committedPenalties = new SkipPenalties(dimension);
        penalties = new SkipPenalties(dimension);
        limitsUpdates = penalties.getCapacity() >= MAX_ACTIVE_RUNS;
    }

    void startStep() {
        stepConstraintCount = 0;
    }

    /** Returns a run for each penalty of the row at {@code offset}. The row does not store a run's span or age. */
    List<ActiveRun> readRuns(short[] weights, int offset) {
        committedPenalties.decodeRow(weights, offset);
        return IntStream.range(0, committedPenalties.getSize())
                .mapToObj(index -> new ActiveRun(
                        committedPenalties.getCategoryHash(index), SUCCESSIVE_SPAN, /* isRecent= */ false))
                .toList();
    }

    void clearRuns() {
        newRuns.clear();
    }

    /** Keeps one run per category. */
    void addRun(SkipRecords records, int record, int span, boolean isRecent) {
        // A step with more categories than the cache holds may have evicted this one.
        demoter.cacheCategory(records, record);
        int hash = records.getCategoryHash(record);
        var run = new ActiveRun(hash, span, isRecent);
        newRuns.putLast(hash, run.mergeRun(newRuns.getOrDefault(hash, run)));
        if (newRuns.size() > MAX_ACTIVE_RUNS) {
            newRuns.pollFirstEntry();
        }
    }

    /**
     * Adds the changes for the runs to {@code update}. Without a temporary change, the update leads to the permanent
     * embedding, which also corrects the rounding of earlier updates. Returns whether the update must be exact.
     *
     * @param hasOwnEvents false keeps the temporary change as it is
     * @param isWithinSession false limits the reaction to a permanent change
     * @param weights holds the user's committed weights at {@code offset}
     */
    boolean applyRuns(
            SkipHistory history,
            boolean hasOwnEvents,
            boolean isWithinSession,
            short[] weights,
            int offset,
            float[] update) {
        float[] permanent = history.permanentEmbedding;
        for (int column = 0; column < changedLength; column++) {
            committedEmbedding[column] = weights[offset + column] * RowBatch.WEIGHT_UNIT;
            embedding[column] = committedEmbedding[column] + update[column];
            permanent[column] = VectorMath.clipValue(
                    history.hasPermanentEmbedding ? permanent[column] + update[column] : embedding[column], MAX_WEIGHT);
        }
        history.hasPermanentEmbedding = true;
        for (ActiveRun run : newRuns.values()) {
            if (run.span() == SUCCESSIVE_SPAN) {
                demoter.lowerCategory(run.categoryHash(), !isWithinSession, permanent);
            }
        }
        committedPenalties.clear();
        if (history.hasTemporaryChange) {
            committedPenalties.decodeRow(weights, offset);
        }
        penalties.clear();
        boolean needsExactUpdate = committedPenalties.getSize() > 0;
        if (hasOwnEvents || !history.hasTemporaryChange) {
            history.temporaryChange = null;
            // The change for a category that has left the cache cannot be computed again.
            if (!history.hasActiveRuns() || demoter.hasCategories(history.getActiveRuns())) {
                System.arraycopy(permanent, 0, embedding, 0, changedLength);
            }
            needsExactUpdate = history.hasTemporaryChange || !newRuns.isEmpty();
            // A permanent change above the limit takes several steps, so a temporary one lowers the rank meanwhile.
            if ((history.hasActiveRuns() || !newRuns.isEmpty())
                    && (isWithinSession || computeLimitRatio(committedEmbedding) > 1)) {
                applyActiveRuns(history);
            }
        } else if (committedPenalties.getSize() > 0) {
            keepTemporaryChange(history);
        }
        history.hasTemporaryChange = history.hasActiveRuns();
        needsExactUpdate |= limitChange(committedEmbedding);
        writeUpdate(hasOwnEvents ? penalties : committedPenalties, weights, offset, update);
        return needsExactUpdate;
    }

    /** Keeps {@code embedding} at a constant offset from the permanent one, so that updates below the penalties' rounding accumulate. */
    private void keepTemporaryChange(SkipHistory history) {
        float[] change = history.temporaryChange;
        if (change == null) {
            change = embedding.clone();
            VectorMath.addScaled(-1, history.permanentEmbedding, 0, change, 0, JACOBIAN_LENGTH);
            history.temporaryChange = change;
        }
        for (int column = 0; column < changedLength; column++) {
            embedding[column] = history.permanentEmbedding[column] + change[column];
        }
    }

    /** Sets {@code update} to the change from the committed weights to {@code embedding} with {@code nextPenalties}. */
    private void writeUpdate(SkipPenalties nextPenalties, short[] weights, int offset, float[] update) {
        // An empty list is encoded too, because the permanent embedding of a new history has the committed penalties'
        // bits.
        boolean needsEncoding = nextPenalties.getSize() > 0 || committedPenalties.getSize() > 0;
        int maxChange = Math.round((limitsUpdates ? LearningRate.MAX_UPDATE : 2 * MAX_WEIGHT) / RowBatch.WEIGHT_UNIT);
        for (int column = 0; column < changedLength; column++) {
            float target = VectorMath.clipValue(embedding[column], MAX_WEIGHT);
            if (needsEncoding) {
                int min = Math.max(-Short.MAX_VALUE, weights[offset + column] - maxChange);
                int max = Math.min(Short.MAX_VALUE, weights[offset + column] + maxChange);
                int weight = Math.round(target / RowBatch.WEIGHT_UNIT);
                target = nextPenalties.encodeWeight(column, weight, min, max) * RowBatch.WEIGHT_UNIT;
            }
            update[column] =
                    VectorMath.clipValue(target - committedEmbedding[column], maxChange * RowBatch.WEIGHT_UNIT);
        }
    }

    /** Scales the change from {@code origin} to {@code embedding} down to the limit, and returns whether it was above. */
    private boolean limitChange(float[] origin) {
        float ratio = computeLimitRatio(origin);
        for (int column = 0; ratio > 1 && column < changedLength; column++) {
            embedding[column] = origin[column] + (embedding[column] - origin[column]) / ratio;
        }
        return ratio > 1;
    }

    /** Returns the largest change of a weight from {@code origin} to {@code embedding}, divided by the limit; 0 without a limit. */
    private float computeLimitRatio(float[] origin) {
        float maxChange = 0;
        for (int column = 0; limitsUpdates && column < changedLength; column++) {
            maxChange = Math.max(maxChange, Math.abs(embedding[column] - origin[column]));
        }
        return maxChange / LearningRate.MAX_UPDATE;
    }

    /** Adds the temporary change for the step's runs and the earlier active ones to {@code embedding} and {@code penalties}. */
    private void applyActiveRuns(SkipHistory history) {
        var earlierRuns = new ArrayList<ActiveRun>();
        for (ActiveRun run : history.getActiveRuns()) {
            if (newRuns.containsKey(run.categoryHash())) {
                newRuns.merge(run.categoryHash(), run, ActiveRun::mergeRun);
            } else if (newRuns.size() + earlierRuns.size() < MAX_ACTIVE_RUNS) {
                earlierRuns.add(run);
            }
        }
        List<ActiveRun> stepRuns = List.copyOf(newRuns.sequencedValues().reversed());
        List<ActiveRun> activeRuns =
                Stream.concat(stepRuns.stream(), earlierRuns.stream()).toList();
        int runCount = activeRuns.size();
        if (runCount > penalties.getCapacity()
                || (stepConstraintCount < MAX_STEP_CONSTRAINTS && demoter.hasFewCategories())) {
            stepConstraintCount += (long) runCount * demoter.getCategoryCount();
            demoter.moveToLastRanks(stepRuns, earlierRuns, embedding);
            // One step must be able to undo the change.
            limitChange(history.permanentEmbedding);
        }
        limitChange(committedEmbedding);
        demoter.addPenalties(stepRuns, earlierRuns, embedding, committedPenalties, penalties);
        if (history.hasInheritedPenalties) {
            // A new owner's cache may lack the categories that the committed penalties were computed for.
            penalties.raisePenalties(committedPenalties, activeRuns);
        }
        history.setActiveRuns(activeRuns);
    }
}
