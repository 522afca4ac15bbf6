package dev.tuvalu.workload;

import com.google.common.collect.ImmutableList;
import dev.tuvalu.core.data.KeyBatch;

/**
 * The users, clips, authors and categories of a synthetic app: 20%, 70% and 10% of the rows, and 64 categories.
 *
 * <p>Nothing is stored per entity. An entity is an index, from which its ID and its attributes are hashed. Indexes from
 * 0 to the feature's count are resident after the preload; negative indexes are entities that arrive later.
 */
public final class Population {
    /** The features in column order. */
    public static final ImmutableList<String> FEATURES = ImmutableList.of("user", "clip", "author", "category");

    public static final int USER = 0;
    public static final int CLIP = 1;
    public static final int AUTHOR = 2;
    public static final int CATEGORY = 3;
    public static final int CATEGORY_COUNT = 64;
    public static final long MIN_ROW_COUNT = 1_000;

    private static final int ROWS_PER_ACTIVE_ROW = 10;
    private static final double AUTHOR_EXPONENT = 0.99;
    private static final double CATEGORY_EXPONENT = 0.8;

    private final long[] counts;
    private final long salt;
    private final ZipfDistribution authorDistribution;
    private final ZipfDistribution activeAuthorDistribution;
    private final ZipfDistribution categoryDistribution = new ZipfDistribution(CATEGORY_COUNT, CATEGORY_EXPONENT);

    /** Creates {@code rowCount} users, clips and authors in all. Different seeds give unrelated IDs and preferences. */
    public Population(long rowCount, long seed) {
        if (rowCount < MIN_ROW_COUNT) {
            throw new IllegalArgumentException("rows is %d; expected at least %d".formatted(rowCount, MIN_ROW_COUNT));
        }
        long userCount = rowCount / 5;
        long authorCount = rowCount / 10;
        counts = new long[] {userCount, rowCount - userCount - authorCount, authorCount, CATEGORY_COUNT};
        salt = KeyBatch.hashKey(0, seed);
        authorDistribution = new ZipfDistribution(authorCount, AUTHOR_EXPONENT);
        activeAuthorDistribution = new ZipfDistribution(authorCount / ROWS_PER_ACTIVE_ROW, AUTHOR_EXPONENT);
    }

    /** Returns the number of a feature's rows that the preload allocates. */
    public long getCount(int feature) {
        return counts[feature];
    }

    /** Returns the number of users that send events and requests after the preload. */
    public long getActiveUserCount() {
        return counts[USER] / 2;
    }

    /** Returns the size of a feature's part of the active set, which consists of its lowest indexes. */
    public long getActiveSetCount(int feature) {
        return counts[feature] / ROWS_PER_ACTIVE_ROW;
    }

    /** Returns the length of the preload: each clip once, which is the shortest sequence that touches every row. */
    public long getPreloadEventCount() {
        return counts[CLIP];
    }

    /** Returns the scrambled ID of an entity. The mapping is a bijection within each feature. */
    public long getId(int feature, long index) {
        return KeyBatch.hashKey(feature, index + salt);
    }

    /** Returns the index of a clip's author. The last resident clips have one author each, so that none is unused. */
    long getAuthorIndex(long clipIndex, long clipId) {
        long distanceFromEnd = counts[CLIP] - 1 - clipIndex;
        return clipIndex >= 0 && distanceFromEnd < counts[AUTHOR]
                ? distanceFromEnd
                : authorDistribution.selectRank(KeyBatch.hashKey(AUTHOR, clipId));
    }

    /** Returns the index of a clip's author within the active set. */
    long getActiveAuthorIndex(long clipId) {
        return activeAuthorDistribution.selectRank(KeyBatch.hashKey(AUTHOR, clipId));
    }

    /** Returns the index of a clip's category. The last resident clips have one category each. */
    int getCategoryIndex(long clipIndex, long clipId) {
        long distanceFromEnd = counts[CLIP] - 1 - clipIndex;
        return (int)
                (clipIndex >= 0 && distanceFromEnd < CATEGORY_COUNT
                        ? distanceFromEnd
                        : categoryDistribution.selectRank(KeyBatch.hashKey(CATEGORY, clipId)));
    }
}
