package dev.tuvalu.model;

import static dev.tuvalu.model.ActiveRun.SUCCESSIVE_SPAN;
import static dev.tuvalu.model.SkipRecords.JACOBIAN_LENGTH;

import dev.tuvalu.core.data.RowBatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * Turns one user's runs of a step into a change of her embedding.
 *
 * <p>Every run moves its category to the last rank. That also distorts her other scores, and runs among skips of other
 * categories often occur by chance, so this change is <i>temporary</i>: each step with her events computes it
 * anew for her {@linkplain ActiveRun active runs}, from her embedding without it.
 * Only a run of successive skips also has a smaller, permanent change.
 */
final class SkipReaction {
    static final float MAX_WEIGHT = Short.MAX_VALUE * RowBatch.WEIGHT_UNIT;

    /** Bounds the work for one user in one step. Earlier runs are dropped first. */
    static final int MAX_ACTIVE_RUNS = 8;

    private final CategoryDemoter demoter;
    private final int changedLength;

    /** The step's runs by category hash, from the earliest. */
    private final SequencedMap<Integer, ActiveRun> newRuns = new LinkedHashMap<>();

    private final float[] embedding = new float[JACOBIAN_LENGTH];

    SkipReaction(CategoryDemoter demoter, int dimension) {
        this.demoter = demoter;
        changedLength = Math.min(dimension, JACOBIAN_LENGTH);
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
            float weight = weights[offset + column] * RowBatch.WEIGHT_UNIT;
            embedding[column] = weight + update[column];
            permanent[column] = VectorMath.clipValue(
                    history.hasPermanentEmbedding ? permanent[column] + update[column] : embedding[column], MAX_WEIGHT);
        }
        history.hasPermanentEmbedding = true;
        for (ActiveRun run : newRuns.values()) {
            if (run.span() == SUCCESSIVE_SPAN) {
                demoter.lowerCategory(run.categoryHash(), !isWithinSession, permanent);
            }
        }
        boolean needsExactUpdate = false;
        if (hasOwnEvents || !history.hasTemporaryChange) {
            // The change for a category that has left the cache cannot be computed again.
            if (!history.hasActiveRuns() || demoter.hasCategories(history.getActiveRuns())) {
                System.arraycopy(permanent, 0, embedding, 0, changedLength);
            }
            needsExactUpdate = history.hasTemporaryChange || !newRuns.isEmpty();
            if (isWithinSession && (history.hasActiveRuns() || !newRuns.isEmpty())) {
                applyActiveRuns(history);
            }
        }
        history.hasTemporaryChange = history.hasActiveRuns();
        // LearningRate.MAX_UPDATE does not apply, because clipping would change the direction and with it the ranks.
        for (int column = 0; column < changedLength; column++) {
            update[column] = VectorMath.clipValue(embedding[column], MAX_WEIGHT)
                    - weights[offset + column] * RowBatch.WEIGHT_UNIT;
        }
        return needsExactUpdate;
    }

    /** Adds the temporary change for the step's runs and the earlier active ones to {@code embedding}. */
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
        demoter.moveToLastRanks(stepRuns, earlierRuns, embedding);
        history.setActiveRuns(
                Stream.concat(stepRuns.stream(), earlierRuns.stream()).toList());
    }
}
