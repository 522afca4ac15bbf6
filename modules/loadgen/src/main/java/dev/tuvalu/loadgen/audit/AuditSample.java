package dev.tuvalu.loadgen.audit;

import static dev.tuvalu.workload.Population.CLIP;
import static dev.tuvalu.workload.Population.FEATURES;

import dev.tuvalu.api.v1.Column;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.TrafficGenerator;
import dev.tuvalu.workload.TrafficMix;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The event counters that the audit compares, in an order that every generator derives from the run's settings: the
 * dense shard's count, each feature's total, and then the counts of sampled rows. A second set of these
 * counters has the expected growth from the older IDs of histories, which only a cluster without {@code trained_ids} trains. Immutable.
 *
 * <p>The totals reveal a dropped or a doubled batch. The rows reveal one of each, unless both batches have equal
 * counts on all of them: the viral clips, the categories, and the first 1,024 clips, authors and users by popularity.
 */
public final class AuditSample {
    /** The index of the number of events that the cluster has ever trained. */
    public static final int DENSE_COUNTER = 0;

    /** The {@code trained_ids} of a history in the production benchmark. */
    public static final int TRAINED_HISTORY_IDS = 4;

    static final int FIRST_FEATURE_COUNTER = 1;
    static final int FIRST_ROW_COUNTER = FIRST_FEATURE_COUNTER + FEATURES.size();

    private static final int ROWS_PER_FEATURE = 1_024;
    private static final int SLOT_MASK = (1 << 14) - 1;

    private final List<Row> rows = new ArrayList<>();
    /** For each feature, a direct-mapped index from an ID's low bits to a position in {@code rows}, or -1. */
    private final int[][] slots = new int[FEATURES.size()][SLOT_MASK + 1];

    record Row(int feature, long id) {}

    public AuditSample(Population population, TrafficMix mix, int durationSeconds) {
        Arrays.stream(slots).forEach(featureSlots -> Arrays.fill(featureSlots, -1));
        var generator = new TrafficGenerator(population, mix, 0);
        for (int second = 0; second <= durationSeconds; second++) {
            generator.setElapsedSeconds(second);
            addRowIfSlotIsFree(CLIP, generator.getViralClipId());
        }
        for (int feature = 0; feature < FEATURES.size(); feature++) {
            for (long index = 0; index < Math.min(ROWS_PER_FEATURE, population.getCount(feature)); index++) {
                addRowIfSlotIsFree(feature, population.getId(feature, index));
            }
        }
    }

    public int getCounterCount() {
        return 2 * getHistoryOffset();
    }

    /** Adds the growth that training {@code events} once must cause. */
    public void countEvents(EventBatch events, long[] counters) {
        for (int counter = 0; counter < FIRST_ROW_COUNTER; counter++) {
            counters[counter] += events.getSize();
        }
        for (int feature = 0; feature < FEATURES.size(); feature++) {
            long[] ids = events.getColumn(feature);
            for (int event = 0; event < events.getSize(); event++) {
                countRow(feature, ids[event], counters, 0);
            }
        }
    }

    /** Adds the growth from {@code histories}. An event counts once for each distinct row. */
    public void countHistories(Column clips, Column histories, long[] counters) {
        int start = 0;
        for (int event = 0; event < clips.getIdsCount(); event++) {
            int end = start + histories.getIdCounts(event);
            for (int index = start; index < end; index++) {
                long id = histories.getIds(index);
                boolean isRepeated = id == clips.getIds(event);
                for (int laterIndex = index + 1; laterIndex < end; laterIndex++) {
                    isRepeated |= histories.getIds(laterIndex) == id;
                }
                if (!isRepeated) {
                    int offset = end - index <= TRAINED_HISTORY_IDS ? 0 : getHistoryOffset();
                    counters[offset + FIRST_FEATURE_COUNTER + CLIP]++;
                    countRow(CLIP, id, counters, offset);
                }
            }
            start = end;
        }
    }

    /** Describes each counter that did not grow as expected. Counters of expiring features may grow by less. */
    public List<String> listMismatches(long[] expectedGrowth, long[] actual, List<String> expiringFeatures) {
        int clipCounter = FIRST_FEATURE_COUNTER + CLIP;
        boolean hasTrainedOlderIds = actual[clipCounter] > expectedGrowth[clipCounter];
        long[] expected = new long[getHistoryOffset()];
        Arrays.setAll(
                expected,
                counter -> expectedGrowth[counter]
                        + (hasTrainedOlderIds ? expectedGrowth[getHistoryOffset() + counter] : 0));
        var mismatches = new ArrayList<String>();
        for (int counter = 0; counter < expected.length; counter++) {
            boolean mayExpire = counter != DENSE_COUNTER && expiringFeatures.contains(getFeatureName(counter));
            if (actual[counter] > expected[counter] || (actual[counter] < expected[counter] && !mayExpire)) {
                mismatches.add("The event count of %s grew by %d; expected %d"
                        .formatted(describeCounter(counter), actual[counter], expected[counter]));
            }
        }
        return mismatches;
    }

    List<Row> getRows() {
        return rows;
    }

    private int getHistoryOffset() {
        return FIRST_ROW_COUNTER + rows.size();
    }

    private void countRow(int feature, long id, long[] counters, int offset) {
        int row = slots[feature][(int) id & SLOT_MASK];
        if (row >= 0 && rows.get(row).id() == id) {
            counters[offset + FIRST_ROW_COUNTER + row]++;
        }
    }

    private String describeCounter(int counter) {
        if (counter == DENSE_COUNTER) {
            return "the dense shard";
        }
        return counter < FIRST_ROW_COUNTER
                ? "all %s rows".formatted(getFeatureName(counter))
                : getFeatureName(counter) + " "
                        + Long.toUnsignedString(
                                rows.get(counter - FIRST_ROW_COUNTER).id());
    }

    private String getFeatureName(int counter) {
        return FEATURES.get(
                counter < FIRST_ROW_COUNTER
                        ? counter - FIRST_FEATURE_COUNTER
                        : rows.get(counter - FIRST_ROW_COUNTER).feature());
    }

    private void addRowIfSlotIsFree(int feature, long id) {
        int slot = (int) id & SLOT_MASK;
        if (slots[feature][slot] < 0) {
            slots[feature][slot] = rows.size();
            rows.add(new Row(feature, id));
        }
    }
}
