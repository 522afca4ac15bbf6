package dev.tuvalu.model.late;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.model.WeightLimit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One objective's part of a {@link LateLabelLimiter}. A late label is limited by a viral row for which it is a surplus, or else by such a row with the fewest events, or else by
 * the statistics of all events. The rows with more events then keep their credit, so one clip's labels do not limit those of other clips.
 */
public final class ObjectiveLimiter {
    /** In place of a ratio: the label is trained in full. */
    public static final float UNLIMITED = -1;

    /** A row with fewer events cannot have a large surplus. */
    private static final int MIN_ROW_EVENTS = 64;

    /** A recent mean prediction below this fraction of the counted rate shows that the labels of all rows were held back. */
    private static final double OUTAGE_RATIO = 0.7;

    /** After such an outage, a row's level may reach this multiple of the rate of all events. */
    private static final double MAX_ROW_RATIO = 3;

    /** After so many late labels without a swipe, the recent predictions are outdated. */
    private static final int MAX_LABELS_SINCE_SWIPE = 256;

    private static final double RECENT_SWIPES = 256;
    private static final double RECENT_PREDICTED_MASS = 32;
    private static final Comparator<LabelStatistics> BY_EVENT_COUNT =
            Comparator.comparingLong(LabelStatistics::getEventCount);

    private final LabelStatistics total = LabelStatistics.createForAllEvents();
    private final WeightLimit weightLimit = new WeightLimit();
    private final RequestBiases requestBiases = new RequestBiases();
    private final List<LabelStatistics> eventStatistics = new ArrayList<>();

    /** Null until the first late label. */
    private @Nullable StatisticsCache cache;

    /** By row of the current batch; unused without a cache. */
    private @Nullable LabelStatistics[] statisticsByRow = new LabelStatistics[0];

    private TrainedRows batch = TrainedRows.EMPTY;
    private long batchIndex;
    private long labelsSinceSwipe;
    private double recentPrediction;
    private double recentSwipeCount;
    private double recentImmediateMass;
    private double recentPredictedMass;

    ObjectiveLimiter() {}

    void startBatch(TrainedRows rows) {
        batch = rows;
        batchIndex++;
        weightLimit.startBatch();
        if (cache != null) {
            findRowStatistics(cache);
        }
    }

    /** Takes the swipes that have trained the network. Only those before this worker's first events are used. */
    public void setEarlierSwipes(double count, double rate) {
        total.setEarlierSwipes(count, rate);
    }

    public RequestBiases getRequestBiases() {
        return requestBiases;
    }

    public WeightLimit getWeightLimit() {
        return weightLimit;
    }

    private void findRowStatistics(StatisticsCache source) {
        KeyBatch keys = batch.keys();
        if (keys.getSize() > statisticsByRow.length) {
            statisticsByRow = new LabelStatistics[2 * keys.getSize()];
        }
        for (int row = 0; row < keys.getSize(); row++) {
            statisticsByRow[row] = source.findStatistics(keys.getHash(row));
        }
    }

    /** Adds the swipes of {@code block}. Call it before {@link #limitLateLabel} for the block's late events. */
    public void addSwipes(LabelBlock block) {
        for (int feature = 0; cache != null && feature < batch.getFeatureCount(); feature++) {
            addRowSwipes(block, feature);
        }
        total.countEvents(block.count());
        int count = 0;
        double weightSum = 0;
        double predicted = 0;
        double observed = 0;
        for (int event = 0; event < block.count(); event++) {
            double weight = block.getSwipeWeight(event);
            count += weight > 0 ? 1 : 0;
            weightSum += weight;
            predicted += weight * block.getPrediction(event);
            observed += weight * block.labels()[event];
        }
        if (!(weightSum > 0)) {
            return;
        }
        labelsSinceSwipe = 0;
        int sample = (int) (batchIndex % block.count());
        if (block.getSwipeWeight(sample) > 0) {
            requestBiases.addSwipe(batch, block.first() + sample);
        }
        total.addSwipes(count, weightSum, predicted, observed, block.unit());
        recentSwipeCount = Math.min(RECENT_SWIPES, recentSwipeCount + count);
        recentPrediction += Math.min(1, count / recentSwipeCount) * (predicted / weightSum - recentPrediction);
        double divisor = 1 + predicted / RECENT_PREDICTED_MASS;
        recentImmediateMass = (recentImmediateMass + observed) / divisor;
        recentPredictedMass = (recentPredictedMass + predicted) / divisor;
    }

    private void addRowSwipes(LabelBlock block, int feature) {
        int[] rows = batch.indexes().getIndexes();
        for (int event = 0; event < block.count(); event++) {
            double weight = block.getSwipeWeight(event);
            int end = batch.getEnd(feature, block.first() + event);
            for (int index = batch.getStart(feature, block.first() + event); index != end; index++) {
                LabelStatistics statistics = statisticsByRow[rows[index]];
                if (statistics == null) {
                    continue;
                }
                statistics.countEvents(1);
                if (weight > 0) {
                    statistics.addSwipes(
                            1,
                            weight,
                            weight * block.getPrediction(event),
                            weight * block.labels()[event],
                            block.unit());
                }
            }
        }
    }

    /** Returns the recent swipes' own labels over their predictions, or {@code defaultValue} without swipes. */
    public double getImmediateShare(double defaultValue) {
        return recentPredictedMass > 0 ? recentImmediateMass / recentPredictedMass : defaultValue;
    }

    /** Adds a late event of {@code block}, and returns the ratio of the predictions to the counted rate that limits it, or {@link #UNLIMITED}. */
    public float limitLateLabel(LabelBlock block, int event) {
        double mass = block.getWeight(event) * block.labels()[event];
        if (!(mass > 0)) {
            return UNLIMITED;
        }
        labelsSinceSwipe++;
        collectStatistics(block, event, mass);
        LabelStatistics limiting = null;
        for (LabelStatistics statistics : eventStatistics) {
            statistics.addLateLabel(batchIndex, mass, block.getPrediction(event), block.unit());
            if (limiting == null && !statistics.trySpendCredit(mass, block.unit())) {
                limiting = statistics;
            }
        }
        return limiting == null ? UNLIMITED : limitSurplus(limiting, mass, block.unit());
    }

    private float limitSurplus(LabelStatistics row, double mass, double unit) {
        if (row != total && isViral(row)) {
            double recoveryFactor =
                    labelsSinceSwipe < MAX_LABELS_SINCE_SWIPE ? computeOutageFactor(total.estimateRateWithout(row)) : 1;
            return row.limitViralSurplus(Math.min(LabelStatistics.MAX_OUTAGE_FACTOR, recoveryFactor));
        }
        double totalRate = total.estimateRate();
        // The labels of such a row alone show that its rate is above that of all events.
        if (row == total || row.estimateUnpredictedRate() >= totalRate) {
            return row.limitSurplus();
        }
        if (recentPrediction >= OUTAGE_RATIO * totalRate) {
            float ratio = row.limitSurplus();
            return ratio != UNLIMITED || total.trySpendCredit(mass, unit) ? ratio : total.limitSurplus();
        }
        // An outage has lowered the predictions from which the row's rate is estimated.
        var rowRatio = (float) (row.computeLevel() / (MAX_ROW_RATIO * Math.max(row.estimateRate(), totalRate)));
        return Math.max(total.limitSurplus(), rowRatio > 1 ? rowRatio : UNLIMITED);
    }

    private boolean isViral(LabelStatistics row) {
        double totalRate = total.estimateRate();
        return row.isViral(totalRate, computeOutageFactor(totalRate));
    }

    /** Returns the factor by which the recent predictions are below {@code rate}. It is infinite before the first swipe. */
    private double computeOutageFactor(double rate) {
        return rate > recentPrediction ? rate / recentPrediction : 1;
    }

    /** Lists the statistics of the event's rows, the viral ones first and then by ascending event count, and last those of all events. */
    private void collectStatistics(LabelBlock block, int indexInBlock, double mass) {
        double outageFactor = computeOutageFactor(total.estimateRate());
        int event = block.first() + indexInBlock;
        double requestBias = requestBiases.computeExcess(batch, event);
        if (cache == null) {
            cache = new StatisticsCache();
            findRowStatistics(cache);
        }
        eventStatistics.clear();
        RowBatch rows = batch.rows();
        for (int feature = 0; feature < batch.getFeatureCount(); feature++) {
            for (int index = batch.getStart(feature, event); index != batch.getEnd(feature, event); index++) {
                int row = batch.indexes().getIndexes()[index];
                if (!rows.getPresence()[row] || rows.getEventCounts()[row] < MIN_ROW_EVENTS) {
                    continue;
                }
                LabelStatistics statistics =
                        cache.admitKey(batch.keys().getHash(row), block.getPrediction(indexInBlock), outageFactor);
                statisticsByRow[row] = statistics;
                if (statistics != null) {
                    statistics.setEventCount(rows.getEventCounts()[row]);
                    statistics.addRequestBias(
                            requestBiases.isRequestFeature(feature) ? 0 : requestBias, mass, block.unit());
                    total.raiseEventCount(statistics);
                    eventStatistics.add(statistics);
                }
            }
        }
        eventStatistics.sort(BY_EVENT_COUNT);
        for (int index = 0, viralCount = 0; index < eventStatistics.size(); index++) {
            if (isViral(eventStatistics.get(index))) {
                eventStatistics.add(viralCount++, eventStatistics.remove(index));
            }
        }
        eventStatistics.add(total);
    }
}
