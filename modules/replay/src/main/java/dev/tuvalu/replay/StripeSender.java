package dev.tuvalu.replay;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.dataset.Event;
import dev.tuvalu.dataset.EventSchema;
import dev.tuvalu.replay.ReplayCluster.Acknowledgement;
import dev.tuvalu.replay.ReplayCluster.Delivery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Sends one stripe. A source has one batch in flight, so each batch takes all windows that were queued during the previous
 * one. Every batch starts at the offset that the cluster reported last, and so follows a concurrent run.
 */
final class StripeSender {
    /** As many windows again may be in flight, which together bounds how far this stripe lags behind another. */
    static final int MAX_QUEUED_WINDOWS = 32;

    /** A worker trains a larger batch whole, with less current rows. */
    private static final int MAX_BATCH_EVENTS = 8000;

    private static final long QUEUE_TIMEOUT_MILLIS = 100;

    record Entry(long offset, Event event) {}

    /** The stripe's events from the previous window's end until {@code endOffset}. */
    record Window(List<Entry> entries, long endOffset) {}

    private final ReplayCluster cluster;
    private final EventSchema schema;
    private final BatchFilter filter;
    private final ReplayIdentity identity;
    private final String sourceName;
    private final BlockingQueue<Window> queue = new ArrayBlockingQueue<>(MAX_QUEUED_WINDOWS);
    private volatile long sourceOffset;
    private long savedCount;
    private long resentCount;
    private long droppedCount;

    StripeSender(
            ReplayCluster cluster,
            EventSchema schema,
            BatchFilter filter,
            ReplayIdentity identity,
            String sourceName,
            long sourceOffset) {
        this.cluster = cluster;
        this.schema = schema;
        this.filter = filter;
        this.identity = identity;
        this.sourceName = sourceName;
        this.sourceOffset = sourceOffset;
    }

    /** Thread-safe. */
    long getSourceOffset() {
        return sourceOffset;
    }

    /** Returns false if the queue stays full for a short time. Thread-safe. */
    boolean offerWindow(Window window) throws InterruptedException {
        return queue.offer(window, QUEUE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns after the window that ends the replay. */
    FileReplayer.Result sendWindows() throws IOException, InterruptedException {
        for (long endOffset = 0; endOffset < identity.endOffset(); ) {
            var windows = new ArrayList<>(List.of(queue.take()));
            queue.drainTo(windows, MAX_QUEUED_WINDOWS - 1);
            endOffset = windows.getLast().endOffset();
            var entries = new ArrayList<Entry>();
            windows.forEach(window -> entries.addAll(window.entries()));
            if (!entries.isEmpty() || endOffset == identity.endOffset()) {
                sendEntries(entries, endOffset);
            }
        }
        return getResult();
    }

    FileReplayer.Result getResult() {
        return new FileReplayer.Result(savedCount, resentCount, droppedCount);
    }

    /** Advances the source to {@code endOffset}, with those of {@code entries} that it has not passed. */
    void sendEntries(List<Entry> entries, long endOffset) throws IOException {
        int start = 0;
        while (sourceOffset < endOffset) {
            while (start < entries.size() && entries.get(start).offset() < sourceOffset) {
                start++;
            }
            int end = Math.min(entries.size(), start + Math.min(MAX_BATCH_EVENTS, schema.maxEvents()));
            sendBatch(
                    entries.subList(start, end),
                    end < entries.size() ? entries.get(end).offset() : endOffset);
        }
    }

    /** Leaves the source's offset unchanged if the batch is fenced. */
    private void sendBatch(List<Entry> entries, long endOffset) throws IOException {
        SendEventsRequest.Builder request =
                filter.encodeRetainedEvents(entries.stream().map(Entry::event).toList());
        request.getSourceBuilder()
                .setName(sourceName)
                .setStartOffset(sourceOffset)
                .setEndOffset(endOffset)
                .setEpoch(identity.orderChecksum());
        SendEventsRequest batch = request.build();
        Acknowledgement acknowledgement;
        try {
            acknowledgement = cluster.sendBatch(batch);
        } catch (TuvaluException error) {
            if (error.getCode() == ErrorCode.INVALID_ARGUMENT && isRewound()) {
                throw ReplayOffsets.createRewindError();
            }
            throw error;
        }
        if (acknowledgement.delivery() == Delivery.FENCED) {
            filter.discardDeletions(batch.getSource().getObservedToken());
            return;
        }
        if (acknowledgement.delivery() != Delivery.DUPLICATE && acknowledgement.sourceOffset() == endOffset) {
            int eventCount = EventOutcomes.countEvents(batch);
            savedCount += eventCount;
            resentCount += acknowledgement.delivery() == Delivery.RESENT ? eventCount : 0;
            droppedCount += entries.size() - eventCount;
        }
        sourceOffset = acknowledgement.sourceOffset();
    }

    private boolean isRewound() {
        var offsets = new ReplayOffsets(cluster, schema, identity);
        offsets.readSources();
        return offsets.getOffset(sourceName) < sourceOffset;
    }
}
