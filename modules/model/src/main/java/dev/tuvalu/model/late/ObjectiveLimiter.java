package dev.tuvalu.model.late;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.model.WeightLimit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One objective's part of a {@link LateLabelLimiter}. A late label is limited by the row with the fewest events for which it is a surplus, or else by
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

    private static final double RECENT_SWIPES = 256;
    private static final double RECENT_PREDICTED_MASS = 32;
    private static final Comparator<LabelStatistics> BY_EVENT_COUNT =
            Comparator.comparingLong(LabelStatistics::getEventCount);

    private final LabelStatistics total = LabelStatistics.createForAllEvents();
    private final WeightLimit weightLimit = new WeightLimit();
    private final List<LabelStatistics> eventStatistics = new ArrayList<>();

    /** Null until the first late label. */
    private @Nullable StatisticsCache cache;

    /** By row of the current batch; unused without a cache. */
    private @Nullable LabelStatistics[] statisticsByRow = new LabelStatistics[0];

    private TrainedRows batch = TrainedRows.EMPTY;
    private long batchIndex;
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
        collectStatistics(block.first() + event, block.getPrediction(event));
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

    /** Lists the statistics of the event's rows by ascending event count, and then those of all events. */
    private void collectStatistics(int event, double prediction) {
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
                LabelStatistics statistics = cache.admitKey(batch.keys().getHash(row), prediction);
                statisticsByRow[row] = statistics;
                if (statistics != null) {
                    statistics.setEventCount(rows.getEventCounts()[row]);
                    total.raiseEventCount(statistics);
                    eventStatistics.add(statistics);
                }
            }
        }
        eventStatistics.sort(BY_EVENT_COUNT);
        eventStatistics.add(total);
    }
}
