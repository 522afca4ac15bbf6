package dev.tuvalu.ingest;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.cluster.IngestMethods;
import dev.tuvalu.core.proto.FetchEventsRequest;
import dev.tuvalu.core.proto.FetchEventsResponse;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.storage.EventEntryCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/** Follows one partition from offset 0 as a worker does, and records every entry. */
final class EventConsumer {
    private final IngestCluster cluster;
    private final EventLoop loop;
    private final int partition;
    private final Duration pollDelay;
    private final LongUnaryOperator getTrainedOffset;
    private final List<ByteString> entries = new ArrayList<>();
    private final Map<Fingerprint, List<Long>> offsetsByBatch = new HashMap<>();

    /** {@code getTrainedOffset} maps the consumer's position to the trained offset that it reports. */
    EventConsumer(IngestCluster cluster, int partition, Duration pollDelay, LongUnaryOperator getTrainedOffset) {
        this.cluster = cluster;
        this.loop = cluster.client.getContext().controlLoop();
        this.partition = partition;
        this.pollDelay = pollDelay;
        this.getTrainedOffset = getTrainedOffset;
        fetchEntries();
    }

    /** Starts a consumer of partition 0 that reports every entry as trained at once. */
    static EventConsumer startTraining(IngestCluster cluster) {
        return new EventConsumer(cluster, 0, Duration.ZERO, LongUnaryOperator.identity());
    }

    List<ByteString> getEntries() {
        return entries;
    }

    List<Long> findOffsets(SendEventsRequest batch) {
        return offsetsByBatch.getOrDefault(Fingerprint.compute(batch), List.of());
    }

    private void fetchEntries() {
        var request = FetchEventsRequest.newBuilder()
                .setPartition(partition)
                .setFromOffset(entries.size())
                .setMaxBytes(1 << 20)
                .setMaxWaitMillis(100)
                .setTrainedOffset(getTrainedOffset.applyAsLong(entries.size()))
                .build();
        loop.onComplete(
                cluster.call(cluster.getLeader(partition), IngestMethods.FETCH_EVENTS, request, Duration.ofMillis(500)),
                this::recordEntries,
                _ -> loop.schedule(Duration.ofMillis(20), this::fetchEntries));
    }

    private void recordEntries(FetchEventsResponse response) {
        for (ByteString entry : response.getEntriesList()) {
            for (StoredBatch batch : EventEntryCodec.decodeEntry(entry)) {
                offsetsByBatch
                        .computeIfAbsent(BatchEncoder.getFingerprint(batch), _ -> new ArrayList<>())
                        .add((long) entries.size());
            }
            entries.add(entry);
        }
        loop.schedule(pollDelay, this::fetchEntries);
    }
}
