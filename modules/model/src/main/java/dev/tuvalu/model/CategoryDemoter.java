package dev.tuvalu.model;

import static dev.tuvalu.model.SkipRecords.HASH_COUNT;
import static dev.tuvalu.model.SkipRecords.JACOBIAN_LENGTH;

import dev.tuvalu.model.LastRankSolver.Target;
import dev.tuvalu.model.math.VectorMath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Changes a user's embedding so that one category ranks lower, with little change of similar categories.
 *
 * <p>Other shards own the categories' rows, so this class caches the latest record of up to 512 categories. The cache is
 * not stored; after a restart, events fill it again.
 */
final class CategoryDemoter {
    /** Covers the error of the logits, which are rounded and lack the other features. */
    private static final float LOGIT_MARGIN = 0.4f;

    /** A larger decrease of a logit adds more noise to the other categories. */
    private static final float MAX_REMOVED_ADVANTAGE = 1.5f;

    /** Bounds the change of the embedding when Jacobians are short or nearly equal. */
    private static final float MIN_SLOPE = 0.5f;

    /** Below 1, so that a category with a parallel Jacobian leaves a direction. */
    private static final float PROJECTED_FRACTION = 0.5f;

    /** With this many, penalties alone lower the mean score by about 1%. */
    private static final int FEW_CATEGORIES = 10;

    private static final int MAX_CATEGORY_COUNT = 512;
    private static final int PROJECTION_COUNT = 6;
    private static final int PAIRWISE_PASS_COUNT = 3;

    private final SkipRecords categories = new SkipRecords();
    private final long[] eventCounts = new long[MAX_CATEGORY_COUNT];
    private final LastRankSolver solver = new LastRankSolver(eventCounts);

    /** By category hash, an index into {@code categories} or -1. */
    private final short[] categoryIndexes = new short[HASH_COUNT];

    private final float[] direction = new float[JACOBIAN_LENGTH];

    /** Each category's logit before the change. */
    private final float[] logits = new float[MAX_CATEGORY_COUNT];

    /** The decrease of each category's logit per unit of {@code direction} that is subtracted from the embedding. */
    private final float[] slopes = new float[MAX_CATEGORY_COUNT];

    private float[] jacobians = new float[0];
    private int nextIndex;

    CategoryDemoter() {
        Arrays.fill(categoryIndexes, (short) -1);
    }

    void cacheCategory(SkipRecords records, int record) {
        int hash = records.getCategoryHash(record);
        if (categoryIndexes[hash] < 0) {
            if (nextIndex < categories.getSize()) {
                categoryIndexes[categories.getCategoryHash(nextIndex)] = -1;
            }
            categoryIndexes[hash] = (short) nextIndex;
            eventCounts[nextIndex] = 0;
            nextIndex = (nextIndex + 1) % MAX_CATEGORY_COUNT;
        }
        eventCounts[categoryIndexes[hash]]++;
        categories.setRecord(categoryIndexes[hash], records, record);
    }

    int getCategoryCount() {
        return categories.getSize();
    }

    /** Returns whether two events share a category more often than among {@code FEW_CATEGORIES} equally frequent ones. */
    boolean hasFewCategories() {
        double sum = 0;
        double squareSum = 0;
        for (int category = 0; category < categories.getSize(); category++) {
            double eventCount = (double) eventCounts[category];
            sum += eventCount;
            squareSum += eventCount * eventCount;
        }
        return sum * sum < FEW_CATEGORIES * squareSum;
    }

    boolean hasCategories(List<ActiveRun> runs) {
        return findCategories(runs).cardinality() == runs.size();
    }

    /**
     * Moves a cached category toward the mean of all categories, and if requested below the next lower one.
     *
     * @param embedding the user's leading {@code JACOBIAN_LENGTH} values, which are changed in place
     */
    void lowerCategory(int categoryHash, boolean belowNeighbors, float[] embedding) {
        int skipped = categoryIndexes[categoryHash];
        if (skipped >= 0) {
            computeLogits(embedding);
            removeAdvantage(skipped, embedding);
            if (belowNeighbors) {
                moveBelowNeighbors(skipped, embedding);
            }
        }
    }

    /**
     * Moves the categories of {@code newRuns} below all others, and keeps those of {@code earlierRuns} below all without a
     * run. If that is impossible, it moves each in turn, the latest last, to the last rank or else below the next lower category.
     */
    void moveToLastRanks(List<ActiveRun> newRuns, List<ActiveRun> earlierRuns, float[] embedding) {
        BitSet newCategories = findCategories(newRuns);
        BitSet activeCategories = findCategories(earlierRuns);
        activeCategories.or(newCategories);
        var targets = new ArrayList<>(createTargets(newRuns, newCategories));
        targets.addAll(createTargets(earlierRuns, activeCategories));
        computeLogits(embedding);
        if (targets.size() > 1 && solveTargets(targets, embedding)) {
            return;
        }
        for (Target target : targets.reversed()) {
            if (!solveTargets(List.of(target), embedding)) {
                computeLogits(embedding);
                removeAdvantage(target.category(), embedding);
                moveBelowNeighbors(target.category(), embedding);
            }
        }
    }

    /**
     * Adds the penalties that put the categories of {@code earlierRuns} below all without a run, and those of {@code newRuns}
     * below all others. A category that has left the cache keeps its penalty of {@code committed}.
     */
    void addPenalties(
            List<ActiveRun> newRuns,
            List<ActiveRun> earlierRuns,
            float[] embedding,
            SkipPenalties committed,
            SkipPenalties penalties) {
        BitSet activeCategories = findCategories(earlierRuns);
        activeCategories.or(findCategories(newRuns));
        computeLogits(embedding);
        float minInactiveLogit = Float.POSITIVE_INFINITY;
        for (int category = 0; category < categories.getSize(); category++) {
            if (!activeCategories.get(category)) {
                minInactiveLogit = Math.min(minInactiveLogit, logits[category]);
            }
        }
        float minLogit = minInactiveLogit;
        for (ActiveRun run : earlierRuns) {
            int category = categoryIndexes[run.categoryHash()];
            if (category >= 0) {
                minLogit = Math.min(minLogit, logits[category] - computePenalty(run, minInactiveLogit, committed));
            }
        }
        for (ActiveRun run : newRuns) {
            penalties.addPenalty(run.categoryHash(), computePenalty(run, minLogit, committed));
        }
        for (ActiveRun run : earlierRuns) {
            penalties.addPenalty(run.categoryHash(), computePenalty(run, minInactiveLogit, committed));
        }
    }

    private float computePenalty(ActiveRun run, float minOtherLogit, SkipPenalties committed) {
        int category = categoryIndexes[run.categoryHash()];
        return category < 0
                ? committed.getPenalty(run.categoryHash())
                : SkipPenalties.roundPenalty(
                        logits[category] - minOtherLogit + run.getTotalMargin(categories.getSize()));
    }

    private List<Target> createTargets(List<ActiveRun> runs, BitSet exempt) {
        return runs.stream()
                .filter(run -> categoryIndexes[run.categoryHash()] >= 0)
                .map(run -> new Target(categoryIndexes[run.categoryHash()], run.getMargin(), exempt))
                .toList();
    }

    private boolean solveTargets(List<Target> targets, float[] embedding) {
        return solver.moveToLastRanks(
                jacobians, categories.getSize(), targets, category -> computeLogit(category, embedding), embedding);
    }

    /** Returns the indexes of the runs' categories that are cached. */
    private BitSet findCategories(List<ActiveRun> runs) {
        var indexes = new BitSet();
        for (ActiveRun run : runs) {
            int index = categoryIndexes[run.categoryHash()];
            if (index >= 0) {
                indexes.set(index);
            }
        }
        return indexes;
    }

    /** Fills {@code jacobians} and {@code logits}. */
    private void computeLogits(float[] embedding) {
        int count = categories.getSize();
        if (count * JACOBIAN_LENGTH > jacobians.length) {
            jacobians = new float[count * JACOBIAN_LENGTH];
        }
        for (int category = 0; category < count; category++) {
            categories.readJacobian(category, jacobians, category * JACOBIAN_LENGTH);
            logits[category] = computeLogit(category, embedding);
        }
    }

    /** Lowers the skipped category toward the mean logit of all categories, less the margin. */
    private void removeAdvantage(int skipped, float[] embedding) {
        float drop = LOGIT_MARGIN;
        for (int category = 0; category < categories.getSize(); category++) {
            drop += (logits[skipped] - logits[category]) / categories.getSize();
        }
        if (drop > 0 && categories.getSize() > 1) {
            findDirection(skipped);
            subtractDirection(Math.min(drop, MAX_REMOVED_ADVANTAGE), slopes[skipped], embedding);
        }
    }

    /** Puts the skipped category below the first one that was clearly lower, and below all above that one. */
    private void moveBelowNeighbors(int skipped, float[] embedding) {
        float nextLogit = Float.NEGATIVE_INFINITY;
        for (int category = 0; category < categories.getSize(); category++) {
            if (logits[category] < logits[skipped] - LOGIT_MARGIN / 2) {
                nextLogit = Math.max(nextLogit, logits[category]);
            }
        }
        // A later pair's change can undo an earlier pair's.
        for (int pass = 0; pass < PAIRWISE_PASS_COUNT; pass++) {
            for (int category = 0; category < categories.getSize(); category++) {
                if (category != skipped && logits[category] >= nextLogit) {
                    moveBelowCategory(skipped, category, embedding);
                }
            }
        }
    }

    /** A passive-aggressive update: the shortest change that puts {@code skipped} the margin below {@code other}. */
    private void moveBelowCategory(int skipped, int other, float[] embedding) {
        float excess = computeLogit(skipped, embedding) - computeLogit(other, embedding) + LOGIT_MARGIN;
        if (excess > 0) {
            System.arraycopy(jacobians, skipped * JACOBIAN_LENGTH, direction, 0, JACOBIAN_LENGTH);
            VectorMath.addScaled(-1, jacobians, other * JACOBIAN_LENGTH, direction, 0, JACOBIAN_LENGTH);
            float slope = VectorMath.computeDotProduct(direction, 0, direction, 0, JACOBIAN_LENGTH);
            subtractDirection(excess, slope, embedding);
        }
    }

    private void subtractDirection(float drop, float slope, float[] embedding) {
        VectorMath.addScaled(-drop / Math.max(slope, MIN_SLOPE), direction, 0, embedding, 0, JACOBIAN_LENGTH);
    }

    private float computeLogit(int category, float[] embedding) {
        return categories.getBias(category) + multiplyJacobian(category, embedding, 0);
    }

    /** Starts from the gradient, and repeatedly removes a part of what it shares with the category that falls most. */
    private void findDirection(int skipped) {
        System.arraycopy(jacobians, skipped * JACOBIAN_LENGTH, direction, 0, JACOBIAN_LENGTH);
        int similar = computeSlopes(skipped);
        for (int projection = 0; projection < PROJECTION_COUNT && similar >= 0; projection++) {
            int offset = similar * JACOBIAN_LENGTH;
            float factor = PROJECTED_FRACTION * slopes[similar] / multiplyJacobian(similar, jacobians, offset);
            VectorMath.addScaled(-factor, jacobians, offset, direction, 0, JACOBIAN_LENGTH);
            similar = computeSlopes(skipped);
        }
    }

    /** Returns the other category with the largest positive slope, or -1. */
    private int computeSlopes(int skipped) {
        int steepest = -1;
        float maxSlope = 0;
        for (int category = 0; category < categories.getSize(); category++) {
            slopes[category] = multiplyJacobian(category, direction, 0);
            if (category != skipped && slopes[category] > maxSlope) {
                steepest = category;
                maxSlope = slopes[category];
            }
        }
        return steepest;
    }

    private float multiplyJacobian(int category, float[] vector, int offset) {
        return VectorMath.computeDotProduct(jacobians, category * JACOBIAN_LENGTH, vector, offset, JACOBIAN_LENGTH);
    }
}
