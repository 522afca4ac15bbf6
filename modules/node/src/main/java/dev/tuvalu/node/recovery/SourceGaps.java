package dev.tuvalu.node.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import dev.tuvalu.core.proto.StoredBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the records that lost entries of an event log may have held, and that no consumer reads again, because a later
 * batch of their source survives. It receives the entries in the log's order.
 */
final class SourceGaps {
    /** A source's last batch, and the number of lost entries before it. */
    private record Progress(long endOffset, long lostEntryCount) {}

    private final Map<ByteString, Progress> progressByName = new HashMap<>();
    private final List<Finding> findings = new ArrayList<>();
    private long lostEntryCount;

    void addLostEntry() {
        lostEntryCount++;
    }

    void addBatch(StoredBatch batch) {
        ByteString name = batch.getSource().getNameBytes();
        Progress previous = progressByName.getOrDefault(name, new Progress(0, 0));
        progressByName.put(name, new Progress(batch.getSource().getEndOffset(), lostEntryCount));
        if (!name.isEmpty()
                && previous.lostEntryCount() < lostEntryCount
                && previous.endOffset() < batch.getSource().getStartOffset()) {
            findings.add(new Finding(
                    "POSSIBLY LOST: records of source \"%s\" from %s to offset %d."
                            .formatted(
                                    TextFormat.escapeBytes(name),
                                    previous.endOffset() == 0 ? "an unknown offset" : "offset " + previous.endOffset(),
                                    batch.getSource().getStartOffset() - 1),
                    Loss.EVENTS));
        }
    }

    List<Finding> getFindings() {
        return List.copyOf(findings);
    }
}
