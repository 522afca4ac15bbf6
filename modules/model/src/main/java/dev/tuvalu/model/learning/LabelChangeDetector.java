package dev.tuvalu.model.learning;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.tuvalu.core.data.EventLabels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Detects a sudden change of an objective's labels in one partition. Thread-safe.
 *
 * <p>Time is divided into buckets of 30 s. The latest two are compared with the <i>baseline</i>: the earlier ones of the last hour, except one in
 * between, in which the change may have begun. A ratio has changed if its confidence interval lies, by {@link #MIN_FACTOR}, outside both that of the
 * baseline's last minute and the range of all its buckets. That range includes any drift and periodic bursts, and the intervals grow with low traffic and rare labels. See journal/label-changes.md.
 */
public final class LabelChangeDetector implements PredictionRecorder {
    public enum Measure {
        /** Labels per event. */
        LABEL_RATE,
        /** Labels per predicted label. */
        CALIBRATION
    }

    private static final long BUCKET_NANOS = Duration.ofSeconds(30).toNanos();
    private static final int MAX_BUCKET_COUNT = 120;
    private static final int RECENT_BUCKET_COUNT = 2;

    /** A change stays reported for 10 minutes, although the baseline soon includes it. */
    private static final int REPORT_BUCKET_COUNT = 20;

    /** After the first late label, their rate is still rising toward its steady value. */
    private static final int LATE_RAMP_BUCKET_COUNT = 30;

    private static final double MIN_FACTOR = 1.15;

    /** Half of the width of a confidence interval, in standard deviations. */
    private static final double DEVIATION_COUNT = 4;

    /** The weighted sums of one objective in one or more buckets. */
    private static final class Sums {
        double events;
        double predictions;
        double immediateLabels;
        double lateLabels;
        double maxWeight;

        /** The late labels of one batch count as one observation, because senders collect them. */
        double maxLateBatch;

        void addSums(Sums other) {
            events += other.events;
            predictions += other.predictions;
            immediateLabels += other.immediateLabels;
            lateLabels += other.lateLabels;
            maxWeight = Math.max(maxWeight, other.maxWeight);
            maxLateBatch = Math.max(maxLateBatch, other.maxLateBatch);
        }

        Ratio divideImmediateLabels() {
            return new Ratio(immediateLabels, events, maxWeight);
        }

        Ratio divideAllLabels(double divisor) {
            return new Ratio(immediateLabels + lateLabels, divisor, Math.max(maxWeight, maxLateBatch));
        }
    }

    /** {@code sum} is of independent observations of at most {@code maxTerm}, so its square root has a variance of at most a quarter of that. */
    private record Ratio(double sum, double divisor, double maxTerm) {
        /** Returns the lower bound for a {@code sign} of -1, the upper one for 1, and the ratio itself for 0. */
        double computeBound(int sign) {
            double root = Math.max(0, Math.sqrt(sum) + sign * DEVIATION_COUNT * Math.sqrt(maxTerm) / 2);
            return root * root / divisor;
        }

        boolean isOutside(double min, double max) {
            return computeBound(-1) > max * MIN_FACTOR || computeBound(1) < min / MIN_FACTOR;
        }
    }

    private record Change(double factor, long endBucket) {}

    private final LongSupplier clock;

    /** By objective, the oldest first. The last bucket is still open. */
    private final List<List<Sums>> buckets = new ArrayList<>();

    private final Table<Integer, Measure, Change> changes = HashBasedTable.create();
    private long startNanos;
    private long closedBucketCount;

    /** {@code clock} returns monotonic nanoseconds. */
    public LabelChangeDetector(LongSupplier clock) {
        this.clock = clock;
        clear();
    }

    /** Discards the baseline and the reported changes. */
    public synchronized void clear() {
        buckets.clear();
        changes.clear();
        startNanos = clock.getAsLong();
        closedBucketCount = 0;
    }

    @Override
    public synchronized void recordPredictions(float[][] probabilities, EventLabels labels) {
        closeBuckets();
        for (int objective = 0; objective < probabilities.length; objective++) {
            if (objective == buckets.size()) {
                buckets.add(new ArrayList<>(List.of(new Sums())));
            }
            buckets.get(objective).getLast().addSums(sumBatch(objective, probabilities[objective], labels));
        }
    }

    /** Returns the factor by which {@code measure} has changed within the last 10 minutes, or 1. */
    public synchronized double getChangeFactor(int objective, Measure measure) {
        closeBuckets();
        Change change = changes.get(objective, measure);
        return change != null && closedBucketCount < change.endBucket() ? change.factor() : 1;
    }

    private static Sums sumBatch(int objective, float[] probabilities, EventLabels labels) {
        var sums = new Sums();
        for (int event = 0; event < labels.getSize(); event++) {
            if (!labels.hasLabel(event, objective)) {
                continue;
            }
            double weight = labels.getWeight(event, objective);
            double label = weight * labels.getLabel(event, objective);
            if (labels.isLate(event)) {
                sums.lateLabels += label;
            } else {
                sums.events += weight;
                sums.predictions += weight * probabilities[event];
                sums.immediateLabels += label;
                sums.maxWeight = Math.max(sums.maxWeight, weight);
            }
        }
        sums.maxLateBatch = sums.lateLabels;
        return sums;
    }

    private void closeBuckets() {
        while (closedBucketCount < (clock.getAsLong() - startNanos) / BUCKET_NANOS) {
            closedBucketCount++;
            for (int objective = 0; objective < buckets.size(); objective++) {
                List<Sums> history = buckets.get(objective);
                if (history.size() > RECENT_BUCKET_COUNT + 1) {
                    checkObjective(objective, history);
                }
                if (history.size() == MAX_BUCKET_COUNT) {
                    history.removeFirst();
                }
                history.add(new Sums());
            }
        }
    }

    private void checkObjective(int objective, List<Sums> history) {
        Sums recent = mergeSums(history.subList(history.size() - RECENT_BUCKET_COUNT, history.size()));
        List<Sums> baseline = history.subList(0, history.size() - RECENT_BUCKET_COUNT - 1).stream()
                .filter(sums -> sums.events > 0)
                .toList();
        if (recent.events == 0 || baseline.isEmpty()) {
            return;
        }
        boolean hasSteadyLateLabels = mergeSums(history).lateLabels == 0
                || baseline.size() > MAX_BUCKET_COUNT / 2
                || mergeSums(history.subList(0, Math.max(0, history.size() - LATE_RAMP_BUCKET_COUNT))).lateLabels > 0;
        if (hasSteadyLateLabels) {
            Function<Sums, Ratio> getCalibration = sums -> sums.divideAllLabels(sums.predictions);
            double factor = computeChange(recent, baseline, getCalibration);
            // A new model's calibration changes too, but toward 1.
            Ratio calibration = getCalibration.apply(recent);
            if (calibration.isOutside(1, 1) && (factor > 1) == (calibration.computeBound(0) > 1)) {
                reportChange(objective, Measure.CALIBRATION, factor);
            }
            reportChange(
                    objective,
                    Measure.LABEL_RATE,
                    computeChange(recent, baseline, sums -> sums.divideAllLabels(sums.events)));
        }
        reportChange(objective, Measure.LABEL_RATE, computeChange(recent, baseline, Sums::divideImmediateLabels));
    }

    /** Returns the recent ratio over that of the baseline's last minute if it has changed, and otherwise 1. */
    private static double computeChange(Sums recent, List<Sums> baseline, Function<Sums, Ratio> getRatio) {
        Ratio previous = getRatio.apply(
                mergeSums(baseline.subList(Math.max(0, baseline.size() - RECENT_BUCKET_COUNT), baseline.size())));
        double min = previous.computeBound(-1);
        double max = previous.computeBound(1);
        for (Sums sums : baseline) {
            min = Math.min(min, getRatio.apply(sums).computeBound(1));
            max = Math.max(max, getRatio.apply(sums).computeBound(-1));
        }
        Ratio ratio = getRatio.apply(recent);
        return ratio.isOutside(min, max) ? ratio.computeBound(0) / previous.computeBound(0) : 1;
    }

    private void reportChange(int objective, Measure measure, double factor) {
        if (factor != 1) {
            changes.put(objective, measure, new Change(factor, closedBucketCount + REPORT_BUCKET_COUNT));
        }
    }

    private static Sums mergeSums(List<Sums> parts) {
        var total = new Sums();
        parts.forEach(total::addSums);
        return total;
    }
}
