package dev.tuvalu.workload;

/**
 * The hidden model that labels synthetic events: a bias per entity plus a rank-4 interaction of user and category.
 *
 * <p>Each parameter is one byte of the entity's scrambled ID, read as a uniform value in (-1, 1).
 */
public final class PreferenceModel {
    private static final int RANK = 4;
    private static final float GLOBAL_BIAS = -0.8f;
    private static final float USER_BIAS_SCALE = 0.8f;
    private static final float CLIP_BIAS_SCALE = 0.8f;
    private static final float AUTHOR_BIAS_SCALE = 0.6f;
    private static final float CATEGORY_BIAS_SCALE = 0.4f;
    private static final float INTERACTION_SCALE = 2f;

    private PreferenceModel() {}

    /** Returns the probability of a positive action. No learned model can predict the labels better. */
    public static float computeProbability(long userId, long clipId, long authorId, long categoryId) {
        float interaction = 0;
        for (int index = 1; index <= RANK; index++) {
            interaction += getParameter(userId, index) * getParameter(categoryId, index);
        }
        float logit = GLOBAL_BIAS
                + USER_BIAS_SCALE * getParameter(userId, 0)
                + CLIP_BIAS_SCALE * getParameter(clipId, 0)
                + AUTHOR_BIAS_SCALE * getParameter(authorId, 0)
                + CATEGORY_BIAS_SCALE * getParameter(categoryId, 0)
                + INTERACTION_SCALE * interaction;
        return 1 / (1 + (float) Math.exp(-logit));
    }

    private static float getParameter(long id, int index) {
        return ((byte) (id >>> (index * Byte.SIZE)) + 0.5f) / 128;
    }
}
