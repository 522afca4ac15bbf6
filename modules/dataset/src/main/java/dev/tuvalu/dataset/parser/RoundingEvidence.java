package dev.tuvalu.dataset.parser;

import java.math.BigInteger;
import java.util.function.Supplier;

/** Counts the distinct IDs of one sample that have the form of a {@link RoundingKind}. */
final class RoundingEvidence {
    /** IDs that end in zero bits end in up to five decimal zeros 32 times as often as random ones. */
    private static final int MAX_STRUCTURE_FACTOR = 32;

    /** One exact ID shows that its writer does not round, so a sample with one needs this much more evidence. */
    private static final int MIXED_SAMPLE_FACTOR = 100;

    private static final double COUNTER_P_VALUE = 0.01;

    /** It is 0.2 for random IDs, and 0.28 for odd ones. */
    private static final double MAX_LOW_END_PROBABILITY = 0.3;

    private final RoundingKind kind;
    private int idCount;
    private int matchCount;

    /** The IDs whose last digit is not 0, and those of them that end in 1 or in 02 to 09. */
    private int nonzeroEndCount;

    private int lowEndCount;

    private double probabilityProduct = 1;
    private double structuredProbabilitySum;
    private String firstOccurrence = "";

    RoundingEvidence(RoundingKind kind) {
        this.kind = kind;
    }

    void addId(BigInteger id, String digits, Supplier<String> occurrence) {
        double probability = kind.computeProbability(id, digits);
        if (probability == 1) {
            return;
        }
        idCount++;
        structuredProbabilitySum += Math.min(MAX_STRUCTURE_FACTOR * probability, Math.sqrt(probability));
        if (kind.matchesId(id, digits)) {
            probabilityProduct *= probability;
            if (matchCount++ == 0) {
                firstOccurrence = occurrence.get();
            }
        }
        if (!digits.endsWith("0")) {
            nonzeroEndCount++;
            lowEndCount += digits.endsWith("1") || digits.charAt(digits.length() - 2) == '0' ? 1 : 0;
        }
    }

    /**
     * Returns a bound of the probability that as many exact IDs match. Beside IDs that do not match, it allows for
     * structured IDs, and it is 1 if the last digits are a counter that starts at 0.
     */
    double computePValue() {
        if (matchCount == idCount) {
            return probabilityProduct;
        }
        return boundBinomialTail(lowEndCount, nonzeroEndCount, MAX_LOW_END_PROBABILITY) < COUNTER_P_VALUE
                ? 1
                : MIXED_SAMPLE_FACTOR * boundBinomialTail(matchCount, idCount, structuredProbabilitySum / idCount);
    }

    String describeMatches() {
        return "%s may have lost digits: %d of %d sampled long IDs of the column %s"
                .formatted(firstOccurrence, matchCount, idCount, kind.getDescription());
    }

    /** The Chernoff bound of the probability of {@code successCount} or more successes. */
    private static double boundBinomialTail(int successCount, int trialCount, double probability) {
        double rate = (double) successCount / trialCount;
        return trialCount == 0 || rate <= probability
                ? 1
                : Math.exp(successCount * Math.log(probability / rate)
                        + (rate == 1 ? 0 : (trialCount - successCount) * Math.log((1 - probability) / (1 - rate))));
    }
}
