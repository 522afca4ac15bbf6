package dev.tuvalu.workload;

import static dev.tuvalu.workload.Population.AUTHOR;
import static dev.tuvalu.workload.Population.CATEGORY;
import static dev.tuvalu.workload.Population.CLIP;
import static dev.tuvalu.workload.Population.USER;

import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.workload.TrafficMix.Popularity;
import java.util.SplittableRandom;

/**
 * Generates events and scoring requests without allocating. Columns are in the order of {@link Population#FEATURES}.
 * The output depends only on the constructor's arguments and the sequence of calls. Not thread-safe.
 */
public final class TrafficGenerator {
    private static final double CLIP_EXPONENT = 0.93;
    private static final long SHIFT_PERIOD_SECONDS = 10;
    /** Users and clips arrive in their resident proportion. */
    private static final double NEW_USER_SHARE = 2.0 / 9;

    private final Population population;
    private final TrafficMix mix;
    private final SplittableRandom random;
    private final ZipfDistribution clipDistribution;
    private final long clipCount;
    private final boolean hasActiveSet;
    private final long[] ids = new long[Population.FEATURES.size()];
    private long topClipIndex;
    private double uniformShare;

    public TrafficGenerator(Population population, TrafficMix mix, long seed) {
        this.population = population;
        this.mix = mix;
        this.uniformShare = mix.uniformShare();
        this.random = new SplittableRandom(seed);
        this.clipCount = population.getCount(CLIP);
        this.hasActiveSet = mix.popularity() == Popularity.ACTIVE_SET;
        this.clipDistribution = new ZipfDistribution(
                hasActiveSet ? population.getActiveSetCount(CLIP) : clipCount,
                mix.popularity() == Popularity.UNIFORM ? 0 : CLIP_EXPONENT);
    }

    /** Sets the time since the start of the run, which selects the popular clips under shifting popularity. */
    public void setElapsedSeconds(long elapsedSeconds) {
        if (mix.popularity() == Popularity.SHIFTING) {
            long period = elapsedSeconds / SHIFT_PERIOD_SECONDS;
            topClipIndex = period == 0 ? 0 : Long.remainderUnsigned(KeyBatch.hashKey(CLIP, period), clipCount);
        }
    }

    /** Appends {@code count} events of the steady-state stream. */
    public void addEvents(EventBatch batch, int count) {
        for (int event = 0; event < count; event++) {
            long userIndex = selectUserIndex();
            long clipIndex = selectClipIndex();
            double kind = random.nextDouble();
            if (kind < mix.newIdShare() * NEW_USER_SHARE) {
                userIndex = createNewIndex();
            } else if (kind < mix.newIdShare()) {
                clipIndex = createNewIndex();
            } else if (kind < mix.newIdShare() + mix.viralShare()) {
                clipIndex = getViralClipIndex();
            }
            setClipIds(clipIndex);
            addEvent(batch, userIndex);
        }
    }

    /** Appends the preload's events from {@code fromIndex} up to, but not including, {@code toIndex}. */
    public void addPreloadEvents(EventBatch batch, long fromIndex, long toIndex) {
        for (long index = fromIndex; index < toIndex; index++) {
            long clipId = population.getId(CLIP, index);
            setClipIds(index, clipId, population.getAuthorIndex(index, clipId));
            addEvent(batch, index % population.getCount(USER));
        }
    }

    /**
     * Appends one event for each clip in a range, with the user and the author at the same fraction of their indexes. The events of
     * a row are therefore consecutive, and those of the active clips touch exactly the active set.
     */
    public void addOrderedEvents(EventBatch batch, long fromIndex, long toIndex) {
        for (long index = fromIndex; index < toIndex; index++) {
            double fraction = (double) index / population.getCount(CLIP);
            setClipIds(index, population.getId(CLIP, index), (long) (fraction * population.getCount(AUTHOR)));
            addEvent(batch, (long) (fraction * population.getCount(USER)));
        }
    }

    /** Appends one event of a user and a clip that no other event has. */
    public void addUniqueEvent(EventBatch batch) {
        long userIndex = createNewIndex();
        setClipIds(createNewIndex());
        addEvent(batch, userIndex);
    }

    /** Returns the ID of a random active user. */
    public long selectUserId() {
        return population.getId(USER, selectUserIndex());
    }

    /** Fills three columns of equal length with resident candidates, which have the same skew as events. */
    public void fillCandidates(long[] clipIds, long[] authorIds, long[] categoryIds) {
        // The processor overlaps the iterations of short loops. Until its last loop, a column holds indexes.
        long[] clipIndexes = categoryIds;
        for (int index = 0; index < clipIds.length; index++) {
            clipIndexes[index] = random.nextDouble() < mix.viralShare() ? getViralClipIndex() : selectClipIndex();
        }
        for (int index = 0; index < clipIds.length; index++) {
            clipIds[index] = population.getId(CLIP, clipIndexes[index]);
        }
        for (int index = 0; index < clipIds.length; index++) {
            authorIds[index] = selectAuthorIndex(clipIndexes[index], clipIds[index]);
        }
        for (int index = 0; index < clipIds.length; index++) {
            categoryIds[index] = population.getCategoryIndex(clipIndexes[index], clipIds[index]);
        }
        for (int index = 0; index < clipIds.length; index++) {
            authorIds[index] = population.getId(AUTHOR, authorIds[index]);
            categoryIds[index] = population.getId(CATEGORY, categoryIds[index]);
        }
    }

    public long getViralClipId() {
        return population.getId(CLIP, getViralClipIndex());
    }

    public void setUniformShare(double uniformShare) {
        this.uniformShare = uniformShare;
    }

    /** The viral clip is the one that would otherwise be the least popular. */
    private long getViralClipIndex() {
        return (topClipIndex == 0 ? clipCount : topClipIndex) - 1;
    }

    private boolean drawIsUniform() {
        return hasActiveSet && random.nextDouble() < uniformShare;
    }

    private long selectUserIndex() {
        if (drawIsUniform()) {
            return random.nextLong(population.getCount(USER));
        }
        return random.nextLong(hasActiveSet ? population.getActiveSetCount(USER) : population.getActiveUserCount());
    }

    private long selectAuthorIndex(long clipIndex, long clipId) {
        if (drawIsUniform()) {
            return random.nextLong(population.getCount(AUTHOR));
        }
        return hasActiveSet ? population.getActiveAuthorIndex(clipId) : population.getAuthorIndex(clipIndex, clipId);
    }

    private long selectClipIndex() {
        if (drawIsUniform()) {
            return random.nextLong(clipCount);
        }
        long index = topClipIndex + clipDistribution.selectRank(random.nextLong());
        return index < clipCount ? index : index - clipCount;
    }

    private long createNewIndex() {
        return random.nextLong() | Long.MIN_VALUE;
    }

    private void addEvent(EventBatch batch, long userIndex) {
        ids[USER] = population.getId(USER, userIndex);
        float probability = PreferenceModel.computeProbability(ids[USER], ids[CLIP], ids[AUTHOR], ids[CATEGORY]);
        batch.add(ids, random.nextFloat() < probability);
    }

    private void setClipIds(long clipIndex) {
        long clipId = population.getId(CLIP, clipIndex);
        setClipIds(clipIndex, clipId, selectAuthorIndex(clipIndex, clipId));
    }

    private void setClipIds(long clipIndex, long clipId, long authorIndex) {
        ids[CLIP] = clipId;
        ids[AUTHOR] = population.getId(AUTHOR, authorIndex);
        ids[CATEGORY] = population.getId(CATEGORY, population.getCategoryIndex(clipIndex, clipId));
    }
}
