package dev.tuvalu.workload;

/**
 * Maps random bits to ranks whose probability is proportional to {@code (rank + 1)^-exponent}.
 *
 * <p>Interpolates a small table of the continuous inverse distribution, so that a sample costs no power function and
 * no cache miss at any rank count.
 */
final class ZipfDistribution {
    private static final int INDEX_BITS = 10;
    private static final int INTERVAL_COUNT = 1 << INDEX_BITS;

    private final double[] quantiles = new double[INTERVAL_COUNT + 1];
    private final long lastRank;

    /** The exponent is in [0, 1); 0 is the uniform distribution. */
    ZipfDistribution(long rankCount, double exponent) {
        lastRank = rankCount - 1;
        double power = 1 - exponent;
        // Rank r covers [r + 0.5, r + 1.5), except that the lower bound gives rank 0 its exact weight of 1.
        double lower = Math.pow(1.5, power) - power;
        double upper = Math.pow(rankCount + 0.5, power);
        for (int index = 0; index <= INTERVAL_COUNT; index++) {
            quantiles[index] = Math.pow(lower + (upper - lower) * index / INTERVAL_COUNT, 1 / power) - 0.5;
        }
    }

    long selectRank(long randomBits) {
        int index = (int) (randomBits >>> (Long.SIZE - INDEX_BITS));
        double fraction = ((randomBits << INDEX_BITS) >>> 11) * 0x1p-53;
        double rank = quantiles[index] + fraction * (quantiles[index + 1] - quantiles[index]);
        return Math.min((long) rank, lastRank);
    }
}
