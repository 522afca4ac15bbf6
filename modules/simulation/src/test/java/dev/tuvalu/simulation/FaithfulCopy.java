package dev.tuvalu.simulation;

import static com.google.common.base.Verify.verify;

import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.storage.ControlRecords;
import dev.tuvalu.simulation.history.CommittedBatch;
import dev.tuvalu.simulation.history.History;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Each batch of a follower has exactly the events, with their labels and times, that the source has committed in its range. The target has by
 * then committed everything that those entries must follow. The target's own invariants make the ranges contiguous, and train each once.
 */
final class FaithfulCopy {
    private final History source;
    private final History target;
    private final int[] checkedOffsets;
    /** By the name of a follower's source, up to its restore ID, and then by the source cluster's partition. */
    private final Map<String, long[]> copiedOffsets = new HashMap<>();

    FaithfulCopy(History source, History target) {
        this.source = source;
        this.target = target;
        checkedOffsets = new int[target.getSchema().partitionCount()];
    }

    void checkNewEntries() {
        var copies = new ArrayList<CommittedBatch>();
        for (int partition = 0; partition < checkedOffsets.length; partition++) {
            List<List<CommittedBatch>> entries = target.getEvents().listEntries(partition);
            entries.subList(checkedOffsets[partition], entries.size()).forEach(copies::addAll);
            checkedOffsets[partition] = entries.size();
        }
        copies.removeIf(batch -> !batch.stored().getSource().getName().startsWith(SourceNames.FOLLOWER_PREFIX));
        copies.forEach(this::checkBatch);
    }

    private void checkBatch(CommittedBatch copy) {
        SourceRange range = copy.stored().getSource();
        String[] name = range.getName().split("/", -1);
        int partition = Integer.parseInt(name[3]);
        long[] offsets = copiedOffsets.computeIfAbsent(
                name[2], _ -> new long[source.getSchema().partitionCount()]);
        List<List<CommittedBatch>> entries = source.getEvents().listEntries(partition);
        verify(range.getEndOffset() <= entries.size(), "An uncommitted entry was copied: range=%s", range);
        offsets[partition] = range.getEndOffset();
        boolean skipsSnapshot = range.getStartOffset() == 0 && Long.parseUnsignedLong(name[2], 16) != 0;
        var originals = new EventBatch(source.getSchema());
        for (long offset = range.getStartOffset(); offset < range.getEndOffset() && !skipsSnapshot; offset++) {
            for (CommittedBatch original : entries.get((int) offset)) {
                originals.addAll(original.stored());
                List<Long> afterOffsets = ControlRecords.listAfterOffsets(original.stored());
                for (int other = 0; other < afterOffsets.size(); other++) {
                    verify(
                            offsets[other] >= afterOffsets.get(other),
                            "An entry was copied before its afterOffsets=%s: range=%s",
                            afterOffsets,
                            range);
                }
            }
        }
        verify(
                describeEvents(source.getSchema(), originals).equals(describeEvents(target.getSchema(), copy.events())),
                "The copy has other events than the source: range=%s",
                range);
    }

    /** Describes the features that both clusters have, and the first objective. */
    private List<String> describeEvents(Schema schema, EventBatch events) {
        var descriptions = new ArrayList<String>();
        for (int event = 0; event < events.getSize(); event++) {
            descriptions.add(events.getEventLabels().getLabel(event, 0) + "@"
                    + events.getEventLabels().getAppendTime(event));
            for (Schema.Feature feature : source.getSchema().features()) {
                if (target.getSchema().findFeature(feature.name()) >= 0) {
                    int id = schema.findFeature(feature.name());
                    descriptions.add(Arrays.toString(Arrays.copyOfRange(
                            events.getColumn(id), events.getIdStart(id, event), events.getIdStart(id, event + 1))));
                }
            }
        }
        return descriptions;
    }
}
