package dev.tuvalu.model.late;

/**
 * What one worker has seen of one objective's swipes and late labels, for one row or for all events. A <i>mass</i> is a sum of labels or of
 * predictions, each times its normalized weight. The <i>unit</i> is the mass that is as informative as one binary label.
 *
 * <p>Swipes earn a credit of predicted mass, which late labels spend. Labels beyond the credit are a <i>surplus</i>: no recent zeros oppose them,
 * so their loss has no minimum. The row's event count supplies one, the {@linkplain #estimateRate counted rate}. That is a mean over the row's lifetime, so a
 * higher {@link SustainedRate} replaces it.
 *
 * <p>A row is <i>viral</i> if most of its swipes preceded these statistics, and its labels since then exceed what was predicted for those. Its labels
 * alone then give its rate.
 */
final class LabelStatistics {
    /** The credit per predicted mass. Its excess over 1 lets ordinary training follow a rising rate. */
    private static final double CREDIT_FACTOR = 1.5;

    /** The units by which late labels may exceed the credit by chance. */
    private static final double CREDIT_TOLERANCE = 8;

    /** A surplus is limited from this ratio of the level to the counted rate, until swipes have restored the credit. */
    private static final double LIMIT_RATIO = 1.5;

    /** The units of late labels over which the level is averaged. */
    private static final double LEVEL_MEMORY = 8;

    /** A surplus that persists through this many batches with swipes, 5 minutes of default ticks, is a real change of the rate. */
    private static final int MAX_LIMITED_BATCHES = 30_000;

    /** A row's initial rate is the mean prediction of this many swipes. Later ones would have learned from the labels of earlier swipes. */
    private static final int INITIAL_SWIPE_COUNT = 16;

    /** The part of a request's bias that reaches the prediction of a viral clip, whose own labels have trained their interaction. */
    private static final double REQUEST_BIAS_FRACTION = 0.5;

    /** A deeper outage has lowered the rows so unevenly that their predictions say nothing about their rates. */
    static final double MAX_OUTAGE_FACTOR = 3;

    private static final double MIN_RATE = 1e-9;

    /**
     * The <i>level</i> is a mean prediction of the recent late events. Their harmonic mean equals the rate of a calibrated model, but is too noisy for a
     * row, which uses the geometric one.
     */
    private final boolean hasHarmonicLevel;

    private final SustainedRate sustainedRate = new SustainedRate();

    private double swipeWeight;
    private double predictedMass;
    private double labelMass;
    private double lateMass;
    private long localSwipeCount;
    /** Includes late events, and those without a label for the objective, as a row's event count does. */
    private long localEventCount;

    /** The events of all workers, at the first and at the latest late label. */
    private long firstEventCount = -1;

    private long eventCount;
    /** The events of all workers per event of this one. */
    private double workerRatio = 1;

    // Only for the statistics of all events.
    private long largestRowCount;
    private long eventsBeforeLateLabels;
    private double earlierSwipeCount;
    private double earlierRate;

    // Only for a row.
    private double initialRate;
    private double initialOutageFactor;
    /** The mean {@link RequestBiases#computeExcess} of the late events of the level. */
    private double requestBias;

    private double credit;
    /** The part of the credit that was earned since the latest batch with late labels. */
    private double newCredit;
    /** The part of the credit that was earned before the previous batch with late labels. */
    private double oldCredit;

    private long lateBatchIndex = -1;
    /** The reciprocal or the logarithm of the level. */
    private double transformedLevel;

    private boolean isLimited;
    private int limitedBatchCount;

    private LabelStatistics(boolean hasHarmonicLevel) {
        this.hasHarmonicLevel = hasHarmonicLevel;
    }

    static LabelStatistics createForAllEvents() {
        return new LabelStatistics(/* hasHarmonicLevel= */ true);
    }

    /** Until swipes are added, {@code priorRate} is the rate of the row's earlier events. An outage may have divided it by {@code outageFactor}. */
    static LabelStatistics createForRow(double priorRate, double outageFactor) {
        var statistics = new LabelStatistics(/* hasHarmonicLevel= */ false);
        statistics.swipeWeight = 1;
        statistics.predictedMass = priorRate;
        statistics.labelMass = priorRate;
        statistics.initialRate = priorRate;
        statistics.initialOutageFactor = outageFactor;
        return statistics;
    }

    /** For the statistics of all events; has no effect after the first {@link #countEvents}. */
    void setEarlierSwipes(double count, double rate) {
        if (localEventCount == 0) {
            earlierSwipeCount = count;
            earlierRate = rate;
        }
    }

    void countEvents(int count) {
        eventsBeforeLateLabels = lateMass == 0 ? localEventCount : eventsBeforeLateLabels;
        localEventCount += count;
    }

    void addSwipes(int count, double weight, double predicted, double observed, double unit) {
        localSwipeCount += count;
        swipeWeight += weight;
        predictedMass += predicted;
        labelMass += observed;
        initialRate = localSwipeCount <= INITIAL_SWIPE_COUNT ? predictedMass / swipeWeight : initialRate;
        sustainedRate.addSwipes(weight, predicted, observed, unit, Math.max(swipeWeight, eventCount / workerRatio));
        double earned = CREDIT_FACTOR * predicted - observed;
        newCredit += earned;
        credit = Math.max(-CREDIT_TOLERANCE * unit, credit + earned);
        if (credit >= 0) {
            isLimited = false;
            limitedBatchCount = 0;
        }
    }

    /** Takes the row's committed event count, which includes those of other workers and of this one's predecessors. */
    void setEventCount(long count) {
        firstEventCount = firstEventCount < 0 ? count : firstEventCount;
        eventCount = count;
        workerRatio = Math.max(1, (count - firstEventCount) / (localEventCount + 1.0));
    }

    /** For the statistics of all events: estimates their count from the largest row's count and its share of the local events. */
    void raiseEventCount(LabelStatistics row) {
        if (row.eventCount >= largestRowCount) {
            largestRowCount = row.eventCount;
            double inverseShare = (localEventCount - eventsBeforeLateLabels) / (row.localEventCount + 1.0);
            eventCount = (long) (row.eventCount * Math.max(1, inverseShare));
            workerRatio = row.workerRatio;
        }
    }

    long getEventCount() {
        return eventCount;
    }

    /** Precedes {@link #addLateLabel} for the same event. */
    void addRequestBias(double excess, double mass, double unit) {
        requestBias += Math.min(1, mass / Math.min(lateMass + mass, LEVEL_MEMORY * unit)) * (excess - requestBias);
    }

    void addLateLabel(long batchIndex, double mass, double prediction, double unit) {
        if (batchIndex != lateBatchIndex) {
            lateBatchIndex = batchIndex;
            limitedBatchCount += isLimited && newCredit > 0 && limitedBatchCount < MAX_LIMITED_BATCHES ? 1 : 0;
            oldCredit = Math.max(0, credit - newCredit);
            newCredit = 0;
        }
        labelMass += mass;
        lateMass += mass;
        sustainedRate.addLateLabel(mass);
        double fraction = Math.min(1, mass / Math.min(lateMass, LEVEL_MEMORY * unit));
        double bounded = Math.max(MIN_RATE, prediction);
        transformedLevel += fraction * ((hasHarmonicLevel ? 1 / bounded : StrictMath.log(bounded)) - transformedLevel);
        // Unspent credit covers uneven batches, but grows without bound in balanced traffic.
        if (oldCredit > 0 && computeLevelRatio() > LIMIT_RATIO) {
            credit = Math.max(Math.min(0, credit), credit - oldCredit);
            oldCredit = 0;
        }
    }

    /** Returns false, and changes nothing, if {@code mass} is a surplus. */
    boolean trySpendCredit(double mass, double unit) {
        boolean hasCredit = credit - mass >= -CREDIT_TOLERANCE * unit;
        credit -= hasCredit ? mass : 0;
        return hasCredit;
    }

    /** Returns the ratio of the level to the counted rate with which a surplus label is trained, or {@link ObjectiveLimiter#UNLIMITED}. */
    float limitSurplus() {
        return limitRatio(computeLevelRatio(), LIMIT_RATIO);
    }

    /** {@code outageFactor} is {@code totalRate}, that of all events, over their recent predictions. */
    boolean isViral(double totalRate, double outageFactor) {
        double factor = Math.max(outageFactor, initialOutageFactor);
        double swipeCount = estimateSwipeCount();
        return 2 * workerRatio * swipeWeight < swipeCount
                && estimateLabelCount()
                        > swipeCount * (initialOutageFactor > MAX_OUTAGE_FACTOR ? totalRate : initialRate * factor);
    }

    /** Like {@link #limitSurplus}, for a viral row whose predictions will still rise with those of all events, by {@code recoveryFactor}. */
    float limitViralSurplus(double recoveryFactor) {
        double rate = initialRate + estimateLabelCount() / estimateSwipeCount();
        double level =
                computeLevel() * recoveryFactor / StrictMath.exp(REQUEST_BIAS_FRACTION * Math.max(0, requestBias));
        return limitRatio(level / Math.max(rate, sustainedRate.computeRate()), /* minRatio= */ 1);
    }

    /** Returns the rate of all events but those of {@code row}. */
    double estimateRateWithout(LabelStatistics row) {
        return estimateRate() - row.estimateLabelCount() / estimateSwipeCount();
    }

    private float limitRatio(double ratio, double minRatio) {
        isLimited |= ratio > minRatio;
        if (!isLimited) {
            return ObjectiveLimiter.UNLIMITED;
        }
        // At most 1 lowers no prediction, so the credited labels raise it to the new rate.
        return (float) (limitedBatchCount < MAX_LIMITED_BATCHES ? ratio : Math.min(1, ratio));
    }

    /** Returns the positive labels per swipe. */
    double estimateRate() {
        return Math.max(MIN_RATE, estimatePredictedRate() + estimateUnpredictedRate());
    }

    /** Returns the mean prediction of this worker's swipes, which represent those of the others, and of the earlier ones with their own rate. */
    private double estimatePredictedRate() {
        return Math.max(
                MIN_RATE,
                (earlierSwipeCount * earlierRate + workerRatio * predictedMass)
                        / Math.max(MIN_RATE, earlierSwipeCount + workerRatio * swipeWeight));
    }

    /** Returns the part of {@link #estimateRate} that the predictions of the swipes lacked. */
    double estimateUnpredictedRate() {
        return workerRatio * (labelMass - predictedMass) / estimateSwipeCount();
    }

    private double estimateLabelCount() {
        return workerRatio * labelMass;
    }

    private double estimateSwipeCount() {
        return Math.max(
                earlierSwipeCount + workerRatio * Math.max(1, swipeWeight),
                eventCount - workerRatio * (localEventCount - localSwipeCount));
    }

    double computeLevel() {
        return hasHarmonicLevel ? 1 / transformedLevel : StrictMath.exp(transformedLevel);
    }

    private double computeLevelRatio() {
        return computeLevel() / Math.max(estimateRate(), sustainedRate.computeRate());
    }
}
