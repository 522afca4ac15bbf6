package dev.tuvalu.cli.evaluate;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.dataset.Event;
import dev.tuvalu.dataset.sort.SortedEvents;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Assigns each late label to the latest earlier event that has the same features and still has 0 for it, so that it is measured against the
 * prediction that preceded both. Training does not use the result. Memory grows with the events that share their features with a late one.
 */
final class LateLabelJoin {
    /** The value is in the objective's unit. */
    private record Label(int objective, float value) {}

    private final Schema schema;
    /** By the hash of the late events' features and by objective, the numbers of the rows that have 0. */
    private final Map<Long, ListMultimap<Integer, Long>> zeroRows = new HashMap<>();

    private final ListMultimap<Long, Label> addedLabelsByRow = ArrayListMultimap.create(16, 1);
    private long unmatchedCount;

    /** Makes two passes if {@code history} has late events. */
    LateLabelJoin(Schema schema, SortedEvents history) throws IOException {
        this.schema = schema;
        if (history.getSummary().lateCount() > 0) {
            history.forEachEvent("Finding late labels", event -> {
                if (event.getOutcome().details().late()) {
                    zeroRows.computeIfAbsent(hashFeatures(event), _ -> ArrayListMultimap.create(1, 1));
                }
            });
            history.forEachEvent("Joining late labels", this::joinEvent);
            zeroRows.clear();
        }
    }

    /** Returns the number of late labels above 0 without such an earlier event, which are not measured. */
    long getUnmatchedCount() {
        return unmatchedCount;
    }

    /** Replaces the labels of {@code event}, which are at {@code index}, by those that are known at the end of the input. */
    void completeLabels(Event event, EventLabels labels, int index) {
        if (labels.isLate(index)) {
            labels.omitLabels(index);
        } else if (addedLabelsByRow.containsKey(event.getRowNumber())) {
            addedLabelsByRow
                    .get(event.getRowNumber())
                    .forEach(label -> labels.setLabel(
                            index,
                            label.objective,
                            EventLabels.normalizeLabel(label.value, schema.getMaxValue(label.objective))));
        }
    }

    /** Returns the label against which {@code event} is measured, in the objective's unit, or NaN if there is none. */
    float getFinalLabel(Event event, int objective) {
        Event.Outcome outcome = event.getOutcome();
        if (outcome.details().late() || !outcome.hasLabel(objective)) {
            return Float.NaN;
        }
        for (Label label : addedLabelsByRow.get(event.getRowNumber())) {
            if (label.objective == objective) {
                return label.value;
            }
        }
        return outcome.getLabel(objective);
    }

    private void joinEvent(Event event) {
        ListMultimap<Integer, Long> rowsByObjective = zeroRows.get(hashFeatures(event));
        Event.Outcome outcome = event.getOutcome();
        for (int objective = 0; rowsByObjective != null && objective < schema.getObjectiveCount(); objective++) {
            if (!outcome.hasLabel(objective) || outcome.details().late() != outcome.isPositive(objective)) {
                continue;
            }
            List<Long> rows = rowsByObjective.get(objective);
            if (!outcome.details().late()) {
                rows.add(event.getRowNumber());
            } else if (rows.isEmpty()) {
                unmatchedCount++;
            } else {
                addedLabelsByRow.put(rows.removeLast(), new Label(objective, outcome.getLabel(objective)));
            }
        }
    }

    private long hashFeatures(Event event) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            hasher.putInt(event.getIdCount(feature));
        }
        for (long id : event.getIds()) {
            hasher.putLong(id);
        }
        return hasher.hash().asLong();
    }
}
