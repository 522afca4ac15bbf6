package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.RowValues;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.snapshot.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Kafka records, direct batches and deletions, with a record of their acknowledgements. Every event has a clip and a user of its own, so
 * a snapshot's rows tell which events each shard reflects.
 */
final class CutTraffic implements AutoCloseable {
    static final String TOPIC = "events";
    static final int KAFKA_PARTITION_COUNT = 2;

    private static final int BATCH_SIZE = 20;
    private static final int AUTHOR_COUNT = 50;

    /** However slowly the test runs, it creates at most 960,000 rows, so that its cluster evicts none. */
    private static final int MAX_ACTION_COUNT = 8000;

    /** A record's ID is {@code (partition + 1) << 32 | offset}, and that of a direct event is its index. */
    private static final int PARTITION_SHIFT = 32;

    /** What was acknowledged at one moment. The first user of each of the first {@code deletionCount} batches is deleted. */
    record Progress(long batchCount, long deletionCount) {}

    private final AtomicLong batchCount = new AtomicLong();
    private final AtomicLong deletionCount = new AtomicLong();
    private final AtomicLong recordCount = new AtomicLong();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Future<?>> senders = new ArrayList<>();
    private final TuvaluClient client;
    private final KafkaProducer<String, String> producer;
    private volatile boolean isStopped;

    CutTraffic(TestCluster cluster, KafkaBroker broker) throws IOException {
        client = cluster.connectClient();
        producer = broker.createProducer(Map.of());
        repeatAction(Duration.ofMillis(20), this::sendBatch);
        repeatAction(Duration.ofMillis(20), this::sendRecords);
        repeatAction(Duration.ofMillis(100), this::deleteUser);
    }

    Progress getProgress() {
        return new Progress(batchCount.get(), deletionCount.get());
    }

    List<Long> listRecordIds() {
        return IntStream.range(0, KAFKA_PARTITION_COUNT)
                .boxed()
                .flatMap(partition ->
                        LongStream.range(0, recordCount.get()).mapToObj(offset -> encodeRecordId(partition, offset)))
                .toList();
    }

    /** Asserts that every shard of {@code snapshot} reflects the same events, which include those of {@code before}. */
    void assertIsCut(Snapshot snapshot, Progress before) throws IOException {
        List<Map<Long, Long>> counts =
                Stream.<Map<Long, Long>>generate(TreeMap::new).limit(4).toList();
        snapshot.readOperations(
                "Reading",
                1,
                operation -> {
                    RowValues rows = operation.getWrittenRows();
                    for (int index = 0; index < rows.getEventCountsCount(); index++) {
                        counts.get(rows.getKeys().getFeatures().byteAt(index))
                                .merge(rows.getKeys().getIds(index), rows.getEventCounts(index), Long::sum);
                    }
                },
                _ -> {});
        Map<Long, Long> clips = counts.get(1);
        long cutBatchCount = clips.keySet().stream()
                .filter(id -> id >> PARTITION_SHIFT == 0)
                .map(id -> id / BATCH_SIZE)
                .distinct()
                .count();
        var expectedClips = new TreeSet<Long>();
        // Consecutive batches go to different partitions, so the cut may have a batch without its predecessor.
        clips.keySet().stream()
                .filter(id -> id >> PARTITION_SHIFT == 0)
                .map(id -> id / BATCH_SIZE)
                .distinct()
                .forEach(batch -> expectedClips.addAll(listBatchIds(batch)));
        LongStream.range(0, before.batchCount()).forEach(batch -> expectedClips.addAll(listBatchIds(batch)));
        for (Source source : snapshot.getSources().orElseThrow().before().getSourcesList()) {
            int partition = Integer.parseInt(
                    Splitter.on('/').splitToList(source.getName()).get(2));
            LongStream.range(0, source.getOffset())
                    .forEach(offset -> expectedClips.add(encodeRecordId(partition, offset)));
        }
        assertThat(Sets.symmetricDifference(clips.keySet(), expectedClips))
                .as("clips")
                .isEmpty();
        assertThat(Set.copyOf(clips.values())).containsExactly(1L);
        assertThat(counts.get(2))
                .as("authors")
                .isEqualTo(clips.keySet().stream()
                        .collect(Collectors.groupingBy(id -> id % AUTHOR_COUNT, Collectors.counting())));
        assertThat(snapshot.getDenseModel().getEventCount()).isEqualTo(clips.size());

        // Each deletion follows the previous one and its own batch, so those of a cut are a prefix.
        Set<Long> deletedUsers =
                Sets.symmetricDifference(clips.keySet(), counts.get(0).keySet());
        assertThat((long) deletedUsers.size()).isBetween(before.deletionCount(), cutBatchCount);
        assertThat(deletedUsers)
                .containsExactlyInAnyOrderElementsOf(LongStream.range(0, deletedUsers.size())
                        .mapToObj(batch -> batch * BATCH_SIZE)
                        .toList());
    }

    /** Throws the failure of any sender. */
    void stopSenders() {
        isStopped = true;
        senders.forEach(Futures::getUnchecked);
        producer.flush();
    }

    @Override
    public void close() {
        isStopped = true;
        threads.shutdownNow();
        client.close();
        producer.close(Duration.ZERO);
    }

    private void repeatAction(Duration pause, Runnable action) {
        senders.add(threads.submit(() -> {
            for (int count = 0; count < MAX_ACTION_COUNT && !isStopped; count++) {
                action.run();
                Uninterruptibles.sleepUninterruptibly(pause);
            }
        }));
    }

    private void sendBatch() {
        var batch = new EventBatchBuilder(List.of("user", "clip", "author", "category"));
        listBatchIds(batchCount.get()).forEach(id -> batch.addEvent("like", id, id, id % AUTHOR_COUNT, 0));
        SendEventsRequest request = batch.build("batch-" + batchCount.get());
        retryCall(() -> client.sendEvents(request));
        batchCount.incrementAndGet();
    }

    private void sendRecords() {
        for (int index = 0; index < BATCH_SIZE; index++) {
            long offset = recordCount.getAndIncrement();
            for (int partition = 0; partition < KAFKA_PARTITION_COUNT; partition++) {
                long id = encodeRecordId(partition, offset);
                var _ = producer.send(new ProducerRecord<>(
                        TOPIC,
                        partition,
                        null,
                        "{\"user\": %d, \"clip\": %d, \"author\": %d, \"category\": 0, \"action\": \"like\"}"
                                .formatted(id, id, id % AUTHOR_COUNT)));
            }
        }
    }

    private void deleteUser() {
        long batch = deletionCount.get();
        if (batch < batchCount.get()) {
            var request = DeleteRowsRequest.newBuilder()
                    .setBatchId("deletion-" + batch)
                    .setFeature("user")
                    .addIds(batch * BATCH_SIZE)
                    .build();
            retryCall(() -> client.deleteRows(request));
            deletionCount.incrementAndGet();
        }
    }

    private static void retryCall(Supplier<CompletableFuture<TokenResponse>> call) {
        Calls.retryUntilSuccess(Duration.ofMinutes(2), () -> Calls.waitForResult(call.get()));
    }

    private static List<Long> listBatchIds(long batch) {
        return LongStream.range(batch * BATCH_SIZE, (batch + 1) * BATCH_SIZE)
                .boxed()
                .toList();
    }

    private static long encodeRecordId(int partition, long offset) {
        return (partition + 1L) << PARTITION_SHIFT | offset;
    }
}
