package dev.tuvalu.trainer.worker;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.Token;
import dev.tuvalu.core.cluster.StreamClient;
import dev.tuvalu.core.proto.EventMessage;
import dev.tuvalu.core.proto.EventRequest;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.storage.ControlRecords;
import dev.tuvalu.core.storage.EventEntryCodec;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One stream of a partition's entries, as a queue that the stream's credit bounds. The entries from {@link
 * #getCommittedOffset} on are provisional, and void if the stream ends. Confined to its loop.
 */
final class EventFeed {
    private static final int CREDITS_PER_WINDOW = 4;

    /** {@code predecessors} covers the {@code after_offsets} of the entry's batches. */
    record QueuedEntry(
            List<StoredBatch> batches, BatchSize size, Token predecessors, int sizeBytes, long arrivalNanos) {
        int getEventCount() {
            return (int) size.eventCount();
        }

        /** Returns the serialized row operation, which is empty in any other entry. */
        ByteString getOperation() {
            return batches.isEmpty() ? ByteString.EMPTY : ControlRecords.getRowOperation(batches.getFirst());
        }

        /** Returns whether a range must start here, because its predecessors may wait for the preceding entries. */
        boolean startsRange() {
            return !predecessors.isEmpty() || !getOperation().isEmpty();
        }
    }

    private final StreamClient<EventRequest, EventMessage> stream;
    private final IntSupplier windowBytes;
    private final Deque<QueuedEntry> queue = new ArrayDeque<>();
    private long committedOffset;
    private BatchSize queuedSize = BatchSize.ZERO;
    private int queuedRangeStartCount;

    /** The credit that the leader was given, less the removed entries. It is negative after an entry that exceeded it. */
    private int grantedBytes;

    private long trainedOffset;

    EventFeed(
            StreamClient<EventRequest, EventMessage> stream,
            String leader,
            int partition,
            long fromOffset,
            long trainedOffset,
            IntSupplier windowBytes) {
        this.stream = stream;
        this.windowBytes = windowBytes;
        this.grantedBytes = windowBytes.getAsInt();
        this.trainedOffset = trainedOffset;
        stream.open(
                leader,
                EventRequest.newBuilder()
                        .setPartition(partition)
                        .setFromOffset(fromOffset)
                        .setCreditBytes(grantedBytes)
                        .setTrainedOffset(trainedOffset)
                        .build());
    }

    void addMessage(EventMessage message, long nowNanos) {
        committedOffset = message.getCommittedOffset();
        for (ByteString entry : message.getEntriesList()) {
            List<StoredBatch> batches = EventEntryCodec.decodeEntry(entry);
            BatchSize size = BatchSize.ZERO;
            for (StoredBatch batch : batches) {
                size = size.addSize(BatchSize.measureBatch(batch));
            }
            queue.add(new QueuedEntry(batches, size, mergePredecessors(batches), entry.size(), nowNanos));
            queuedRangeStartCount += queue.getLast().startsRange() ? 1 : 0;
            queuedSize = queuedSize.addSize(size);
            stream.resetBackoff();
        }
    }

    long getCommittedOffset() {
        return committedOffset;
    }

    boolean hasQueuedRangeStart() {
        return queuedRangeStartCount > 0;
    }

    BatchSize getQueuedSize() {
        return queuedSize;
    }

    @Nullable
    QueuedEntry peekEntry() {
        return queue.peek();
    }

    void removeEntry() {
        QueuedEntry queued = queue.remove();
        queuedSize = queuedSize.subtractSize(queued.size());
        queuedRangeStartCount -= queued.startsRange() ? 1 : 0;
        grantedBytes -= queued.sizeBytes();
        if (computeFreeBytes() >= windowBytes.getAsInt() / CREDITS_PER_WINDOW) {
            sendRequest();
        }
    }

    /** Tells the leader that every shard has committed the events below {@code offset}. */
    void reportTrainedOffset(long offset) {
        if (offset > trainedOffset) {
            trainedOffset = offset;
            sendRequest();
        }
    }

    /** The window shrinks when the trainer gets further workers. */
    private int computeFreeBytes() {
        return Math.max(0, windowBytes.getAsInt() - grantedBytes);
    }

    private void sendRequest() {
        int creditBytes = computeFreeBytes();
        grantedBytes += creditBytes;
        stream.send(EventRequest.newBuilder()
                .setCreditBytes(creditBytes)
                .setTrainedOffset(trainedOffset)
                .build());
    }

    private static Token mergePredecessors(List<StoredBatch> batches) {
        Token predecessors = Token.EMPTY;
        for (StoredBatch batch : batches) {
            List<Long> afterOffsets = ControlRecords.listAfterOffsets(batch);
            if (!afterOffsets.isEmpty()) {
                predecessors = predecessors.merge(Token.ofOffsets(Longs.toArray(afterOffsets)));
            }
        }
        return predecessors;
    }
}
