package dev.tuvalu.simulation.history;

import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.NumberKnots;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.model.ModelSettings;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/** A batch in a partition's event log; {@code endOffset} is one past the offset of its entry. Its events or its operation, or both, are empty. */
public record CommittedBatch(
        Fingerprint fingerprint,
        int partition,
        long endOffset,
        StoredBatch stored,
        EventBatch events,
        RowOperation operation) {
    public boolean hasSource() {
        return !stored.getSource().getName().isEmpty();
    }

    /** Returns the distinct rows that each event trains, one event after the other. */
    public List<RowKey> listEventKeys(Schema schema, ModelSettings settings) {
        var keys = new ArrayList<RowKey>();
        for (int event = 0; event < events.getSize(); event++) {
            var eventKeys = new LinkedHashSet<RowKey>();
            for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
                int end = events.getIdStart(feature, event + 1);
                int limit = settings.features().get(feature).trainedIds();
                for (int index = Math.max(events.getIdStart(feature, event), end - limit); index < end; index++) {
                    eventKeys.addAll(listValueKeys(schema.getFeature(feature), events.getColumn(feature)[index]));
                }
            }
            keys.addAll(eventKeys);
        }
        return keys;
    }

    private static List<RowKey> listValueKeys(Schema.Feature feature, long value) {
        if (!feature.isNumeric()) {
            return List.of(new RowKey(feature.table(), value));
        }
        var inner = new RowKey(feature.table(), NumberKnots.getRowId(NumberKnots.getInnerKnot(value)));
        var outer = new RowKey(feature.table(), NumberKnots.getRowId(NumberKnots.getOuterKnot(value)));
        return NumberKnots.getOuterShare(value) == 0 ? List.of(inner) : List.of(inner, outer);
    }

    CommittedBatch withOperation(RowOperation effectiveOperation) {
        return new CommittedBatch(fingerprint, partition, endOffset, stored, events, effectiveOperation);
    }

    CommittedBatch withEvents(EventBatch selectedEvents) {
        return new CommittedBatch(fingerprint, partition, endOffset, stored, selectedEvents, operation);
    }
}
