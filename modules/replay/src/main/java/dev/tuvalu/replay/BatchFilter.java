package dev.tuvalu.replay;

import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.DeletionFilter;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.dataset.Event;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.dataset.sort.SortedEvents;
import dev.tuvalu.replay.ReplayCluster.ObservedDeletions;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the batches of one run without the IDs that were deleted after their events. Thread-safe. */
final class BatchFilter {
    private final ReplayCluster cluster;
    private final SortedEvents history;
    private final boolean allowsUnrecordedDeletions;
    private @Nullable ObservedDeletions observed;

    BatchFilter(ReplayCluster cluster, SortedEvents history, boolean allowsUnrecordedDeletions) {
        this.cluster = cluster;
        this.history = history;
        this.allowsUnrecordedDeletions = allowsUnrecordedDeletions;
    }

    /** {@code events} are in time order. The source of the result has only its observed token. */
    SendEventsRequest.Builder encodeRetainedEvents(List<Event> events) throws IOException {
        EventSchema schema = history.getSchema();
        SendEventsRequest.Builder request = EventEncoder.encodeEvents(schema, events);
        if (events.isEmpty()) {
            return request;
        }
        ObservedDeletions current = getDeletions();
        long firstTimestamp = getTimestamp(events.getFirst());
        checkDeletionsAreRecorded(current.deletions(), firstTimestamp);
        if (firstTimestamp <= current.deletions().getLatestTimestamp()) {
            var filter = new DeletionFilter<>(schema.features(), current.deletions(), this::getTimestamp);
            List<Event> retained = filter.selectRetainedRecords(request.build(), events);
            if (retained.size() < events.size()) {
                request = EventEncoder.encodeEvents(schema, retained);
            }
            request = filter.removeDeletedIds(request.build(), retained);
        }
        request.getSourceBuilder().setObservedToken(current.token());
        return request;
    }

    /** Makes the next batch read the record of deletions again. The batches that were fenced with one token share that read. */
    synchronized void discardDeletions(String fencedToken) {
        if (observed != null && observed.token().equals(fencedToken)) {
            observed = null;
        }
    }

    private synchronized ObservedDeletions getDeletions() {
        if (observed == null) {
            observed = cluster.readDeletions();
        }
        return observed;
    }

    private long getTimestamp(Event event) {
        return Math.max(DeletionFilter.MIN_TIMESTAMP, event.hasTimestamp() ? history.getTimestampMillis(event) : 0);
    }

    private void checkDeletionsAreRecorded(DeletionSet deletions, long timestamp) throws IOException {
        if (!allowsUnrecordedDeletions && timestamp <= deletions.getTruncatedTimestamp()) {
            throw new IOException(
                    ("The record of deletions is complete only after %s, and the input has events without a later timestamp,"
                                    + " so deleted rows could return. Pass --allow-unrecorded-deletions, and repeat those deletions")
                            .formatted(Instant.ofEpochMilli(deletions.getTruncatedTimestamp())));
        }
    }
}
