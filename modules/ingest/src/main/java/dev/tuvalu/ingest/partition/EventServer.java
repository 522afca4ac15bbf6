package dev.tuvalu.ingest.partition;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.proto.EventMessage;
import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.log.EntryWindow;
import java.util.ArrayList;
import java.util.List;

/**
 * Streams a partition's entries to workers: recent ones from memory, older ones from the ledgers. An entry is sent as
 * soon as its append begins, so that the worker pulls and computes during the commit. Confined to the partition's loop.
 */
final class EventServer {
    private static final int WINDOW_ENTRIES = 8192;
    private static final int MAX_MESSAGE_BYTES = 1 << 20;

    /** One worker's stream. */
    static final class Subscriber {
        private final MessageStream<EventMessage> stream;
        private long nextOffset;
        private long creditBytes;
        private long sentCommittedOffset = -1;
        private boolean readingLog;

        Subscriber(MessageStream<EventMessage> stream, long fromOffset) {
            this.stream = stream;
            this.nextOffset = fromOffset;
        }

        private int getMaxMessageBytes() {
            return (int) Math.min(MAX_MESSAGE_BYTES, creditBytes);
        }
    }

    private final PartitionContext context;
    private final EntryWindow<ByteString> window;

    /** The entries from the window's end whose appends are in flight. */
    private final List<ByteString> provisionalEntries = new ArrayList<>();

    private final List<Subscriber> subscribers = new ArrayList<>();

    /** The log's committed end at the latest takeover, which the window reaches only at the end of the recovery. */
    private long takeoverEndOffset;

    EventServer(PartitionContext context) {
        this.context = context;
        this.window = new EntryWindow<>(context.settings().getWindowBytes(), WINDOW_ENTRIES, ByteString::size);
    }

    /** Returns the window, every offset below whose end must be committed. */
    EntryWindow<ByteString> getWindow() {
        return window;
    }

    void addSubscriber(Subscriber subscriber) {
        subscribers.add(subscriber);
    }

    void removeSubscriber(Subscriber subscriber) {
        subscribers.remove(subscriber);
    }

    void addCredit(Subscriber subscriber, int creditBytes) {
        if (subscribers.contains(subscriber)) {
            subscriber.creditBytes += creditBytes;
            sendEntries(subscriber);
        }
    }

    /** Serves the previous leader's last entries from now on, so that their training does not wait for the fingerprints. */
    void recordTakeover(long endOffset) {
        takeoverEndOffset = endOffset;
        subscribers.forEach(this::sendEntries);
    }

    void recordAppend(ByteString entry) {
        provisionalEntries.add(entry);
        subscribers.forEach(this::sendEntries);
    }

    /** Called once the oldest provisional entry is in the window. */
    void recordCommit() {
        provisionalEntries.removeFirst();
        subscribers.forEach(this::sendEntries);
    }

    /** Ends a leadership. Its streams close, because the next leader may commit other entries at the same offsets. */
    void reset() {
        subscribers.forEach(subscriber -> subscriber.stream.close("the leadership has ended"));
        subscribers.clear();
        provisionalEntries.clear();
        window.reset(0);
    }

    private long getCommittedOffset() {
        return Math.max(window.getEndOffset(), takeoverEndOffset);
    }

    private void sendEntries(Subscriber subscriber) {
        while (subscriber.creditBytes > 0 && !subscriber.readingLog) {
            long offset = subscriber.nextOffset;
            long provisionalIndex = offset - window.getEndOffset();
            if (offset >= window.getStartOffset() && provisionalIndex < 0) {
                sendMessage(subscriber, window.readEntries(offset, subscriber.getMaxMessageBytes()));
            } else if (offset < getCommittedOffset()) {
                readLog(subscriber);
            } else if (provisionalIndex < provisionalEntries.size()) {
                sendMessage(subscriber, List.of(provisionalEntries.get((int) provisionalIndex)));
            } else {
                break;
            }
        }
        if (subscriber.sentCommittedOffset != getCommittedOffset()) {
            sendMessage(subscriber, List.of());
        }
    }

    private void readLog(Subscriber subscriber) {
        subscriber.readingLog = true;
        context.loop()
                .onComplete(
                        context.eventLog()
                                .readEntries(
                                        subscriber.nextOffset, getCommittedOffset(), subscriber.getMaxMessageBytes()),
                        entries -> {
                            if (subscribers.contains(subscriber)) {
                                subscriber.readingLog = false;
                                sendMessage(subscriber, entries);
                                sendEntries(subscriber);
                            }
                        },
                        error -> {
                            subscriber.stream.close(String.valueOf(error.getMessage()));
                            removeSubscriber(subscriber);
                        });
    }

    private void sendMessage(Subscriber subscriber, List<ByteString> entries) {
        subscriber.nextOffset += entries.size();
        entries.forEach(entry -> subscriber.creditBytes -= entry.size());
        subscriber.sentCommittedOffset = getCommittedOffset();
        subscriber.stream.send(EventMessage.newBuilder()
                .addAllEntries(entries)
                .setCommittedOffset(subscriber.sentCommittedOffset)
                .build());
    }
}
