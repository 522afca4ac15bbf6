package dev.tuvalu.ingest;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.cluster.IngestMethods;
import dev.tuvalu.core.proto.EventMessage;
import dev.tuvalu.core.proto.EventRequest;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.core.runtime.Scope;
import dev.tuvalu.core.runtime.StreamListener;
import dev.tuvalu.core.storage.EventEntryCodec;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/** Follows one partition from offset 0 as a worker does, and records every committed entry. */
public final class EventConsumer {
    private static final int CREDIT_BYTES = 1 << 20;

    private final IngestCluster cluster;
    private final EventLoop loop;
    private final int partition;
    private final Duration pollDelay;
    private final LongUnaryOperator getTrainedOffset;
    private final List<ByteString> entries = new ArrayList<>();
    private final Map<Fingerprint, List<Long>> offsetsByBatch = new HashMap<>();

    /** {@code getTrainedOffset} maps the consumer's position to the trained offset that it reports. */
    public EventConsumer(IngestCluster cluster, int partition, Duration pollDelay, LongUnaryOperator getTrainedOffset) {
        this.cluster = cluster;
        this.loop = cluster.client.getContext().controlLoop();
        this.partition = partition;
        this.pollDelay = pollDelay;
        this.getTrainedOffset = getTrainedOffset;
        fetchEntries();
    }

    /** Starts a consumer of partition 0 that reports every entry as trained at once. */
    public static EventConsumer startTraining(IngestCluster cluster) {
        return new EventConsumer(cluster, 0, Duration.ZERO, LongUnaryOperator.identity());
    }

    public List<ByteString> getEntries() {
        return entries;
    }

    public List<Long> findOffsets(SendEventsRequest batch) {
        return offsetsByBatch.getOrDefault(Fingerprint.compute(batch), List.of());
    }

    /** Reads from a new stream until it delivers committed entries, or for 100 ms. */
    private void fetchEntries() {
        var request = EventRequest.newBuilder()
                .setPartition(partition)
                .setFromOffset(entries.size())
                .setCreditBytes(CREDIT_BYTES)
                .setTrainedOffset(getTrainedOffset.applyAsLong(entries.size()))
                .build();
        var attempt = new Scope(loop);
        var received = new ArrayDeque<ByteString>();
        var finished = new CompletableFuture<Duration>();
        Consumer<EventMessage> recordEntries = message -> {
            received.addAll(message.getEntriesList());
            while (!received.isEmpty() && entries.size() < message.getCommittedOffset()) {
                recordEntry(received.remove());
                finished.complete(pollDelay);
            }
        };
        MessageStream<EventRequest> stream = cluster.client
                .getContext()
                .transport()
                .openStream(
                        cluster.getLeader(partition).process.getName(),
                        IngestMethods.FOLLOW_EVENTS,
                        request,
                        StreamListener.runOnLoop(
                                attempt, recordEntries, _ -> finished.complete(Duration.ofMillis(20))));
        attempt.schedule(Duration.ofMillis(100), () -> finished.complete(pollDelay));
        loop.onComplete(
                finished,
                delay -> {
                    attempt.cancel();
                    stream.close("finished");
                    loop.schedule(delay, this::fetchEntries);
                },
                _ -> {});
    }

    private void recordEntry(ByteString entry) {
        for (StoredBatch batch : EventEntryCodec.decodeEntry(entry)) {
            offsetsByBatch
                    .computeIfAbsent(BatchEncoder.getFingerprint(batch), _ -> new ArrayList<>())
                    .add((long) entries.size());
        }
        entries.add(entry);
    }
}
