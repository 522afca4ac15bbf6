package dev.tuvalu.model.learning;

import java.util.Arrays;
import java.util.function.LongToDoubleFunction;
import java.util.stream.IntStream;

/** A snapshot of one user's logits for an absent clip and author in each category. Rank 0 is the highest logit. */
final class CategoryRanking {
    static final long ABSENT_ID = -1;

    private final double[] logits;

    CategoryRanking(TestTrainer trainer, long user, long[] categories) {
        this(categories, category -> trainer.rankEvent(user, ABSENT_ID, ABSENT_ID, category));
    }

    CategoryRanking(long[] categories, LongToDoubleFunction scorer) {
        logits = Arrays.stream(categories)
                .mapToDouble(scorer)
                .map(score -> Math.log(score / (1 - score)))
                .toArray();
    }

    /** Returns the index of the category at {@code rank}, or 0 if ties leave that rank unused. */
    int findCategory(int rank) {
        return IntStream.range(0, logits.length)
                .filter(category -> computeRank(category) == rank)
                .findFirst()
                .orElse(0);
    }

    long computeRank(int category) {
        return Arrays.stream(logits).filter(logit -> logit > logits[category]).count();
    }

    /** Returns the category's rank in a request with only the categories {@code others} beside it. */
    long computeRank(int category, int[] others) {
        return Arrays.stream(others)
                .filter(other -> logits[other] > logits[category])
                .count();
    }

    /** Returns the category's logit minus the mean logit. */
    double computeAdvantage(int category) {
        return logits[category] - Arrays.stream(logits).average().orElseThrow();
    }
}
