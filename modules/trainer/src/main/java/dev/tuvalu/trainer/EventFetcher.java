package dev.tuvalu.trainer;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.IngestMethods;
import dev.tuvalu.core.proto.FetchEventsRequest;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.storage.EventEntryCodec;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads one partition's committed entries from its leader into a bounded queue. Confined to its loop. */
final class EventFetcher {
    private static final int MAX_FETCH_BYTES = 1 << 20;
    private static final int MAX_QUEUED_BYTES = 4 << 20;
    private static final int MAX_WAIT_MILLIS = 300;
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RETRY_DELAY = Duration.ofMillis(25);

    record QueuedEntry(List<StoredBatch> batches, int sizeBytes, long arrivalNanos) {}

    private final Cluster cluster;
    private final int partition;
    private final EventLoop loop;
    private final Consumer<String> onFailure;
    private final LongSupplier trainedOffset;
    private final Runnable onEntries;
    private final Deque<QueuedEntry> queue = new ArrayDeque<>();
    private long nextOffset;
    private long queuedBytes;
    private long requestNumber;

    /** The node that the request in flight, or the retry that is due, belongs to. */
    private @Nullable String pendingLeader;

    private boolean running;

    EventFetcher(
            Cluster cluster,
            int partition,
            EventLoop loop,
            Consumer<String> onFailure,
            LongSupplier trainedOffset,
            Runnable onEntries) {
        this.cluster = cluster;
        this.partition = partition;
        this.loop = loop;
        this.onFailure = onFailure;
        this.trainedOffset = trainedOffset;
        this.onEntries = onEntries;
    }

    void start(long fromOffset) {
        nextOffset = fromOffset;
        running = true;
        fetchEntries();
    }

    void stop() {
        running = false;
        requestNumber++;
    }

    boolean hasEntries() {
        return !queue.isEmpty();
    }

    QueuedEntry removeEntry() {
        QueuedEntry queued = queue.remove();
        queuedBytes -= queued.sizeBytes();
        fetchEntries();
        return queued;
    }

    /** Sends a request unless the queue is full or one is already pending at the current leader. */
    void fetchEntries() {
        String leader = cluster.getView().getPartition(partition).getLeader();
        if (!running || leader.equals(pendingLeader) || queuedBytes >= MAX_QUEUED_BYTES) {
            return;
        }
        pendingLeader = leader;
        long number = ++requestNumber;
        var request = FetchEventsRequest.newBuilder()
                .setPartition(partition)
                .setFromOffset(nextOffset)
                .setMaxBytes(MAX_FETCH_BYTES)
                .setMaxWaitMillis(MAX_WAIT_MILLIS)
                .setTrainedOffset(trainedOffset.getAsLong())
                .build();
        loop.onComplete(
                cluster.call(leader, IngestMethods.FETCH_EVENTS, request, FETCH_TIMEOUT),
                response -> finishRequest(number, response.getEntriesList()),
                error -> {
                    onFailure.accept(leader);
                    loop.schedule(RETRY_DELAY, () -> finishRequest(number, List.of()));
                });
    }

    private void finishRequest(long number, List<ByteString> entries) {
        if (number != requestNumber) {
            return;
        }
        pendingLeader = null;
        for (ByteString bytes : entries) {
            queue.add(new QueuedEntry(EventEntryCodec.decodeEntry(bytes), bytes.size(), loop.getNanos()));
            queuedBytes += bytes.size();
            nextOffset++;
        }
        fetchEntries();
        onEntries.run();
    }
}
