package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultiset;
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
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Kafka records, direct batches and deletions, with a record of their acknowledgements. An event's IDs follow from its position, and no two
 * events have both the same clip and the same category, so a snapshot's event counts tell which events it reflects.
 */
final class CutTraffic implements AutoCloseable {
    static final String TOPIC = "events";
    static final int KAFKA_PARTITION_COUNT = 2;

    private static final int BATCH_SIZE = 20;
    private static final int AUTHOR_COUNT = 50;

    private static final int MAX_BATCH_COUNT = 4000;

    /** Later records repeat the IDs of earlier ones, whose rows are on disk by then. */
    private static final int RECORD_ID_COUNT = 10_000;

    /** Consecutive records share a category, so a lost record and a duplicate with the same clip do not cancel. */
    private static final int RECORDS_PER_CATEGORY = 100;

    /** What a partition gets within the test's timeout. */
    private static final int MAX_RECORD_COUNT = 900_000;

    /** However slowly the test runs, it creates no more rows, so that its cluster evicts none. */
    static final int MAX_ROW_COUNT = 2 * (MAX_BATCH_COUNT * BATCH_SIZE + KAFKA_PARTITION_COUNT * RECORD_ID_COUNT)
            + KAFKA_PARTITION_COUNT * MAX_RECORD_COUNT / RECORDS_PER_CATEGORY
            + AUTHOR_COUNT
            + 1;

    /** A record's IDs have its partition plus one above this bit. A direct event's user and clip are its index, and its category is 0. */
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

    /** {@code encodeId} is {@link #encodeRecordId} or {@link #encodeCategory}. */
    Multiset<Long> countRecordIds(BiFunction<Integer, Long, Long> encodeId) {
        return IntStream.range(0, KAFKA_PARTITION_COUNT)
                .boxed()
                .flatMap(partition ->
                        LongStream.range(0, recordCount.get()).mapToObj(offset -> encodeId.apply(partition, offset)))
                .collect(Collectors.toCollection(TreeMultiset::create));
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
        var directClips = new TreeSet<Long>();
        // Consecutive batches go to different partitions, so the cut may have a batch without its predecessor.
        clips.keySet().stream()
                .filter(id -> id >> PARTITION_SHIFT == 0)
                .map(id -> id / BATCH_SIZE)
                .distinct()
                .forEach(batch -> directClips.addAll(listBatchIds(batch)));
        LongStream.range(0, before.batchCount()).forEach(batch -> directClips.addAll(listBatchIds(batch)));
        Multiset<Long> expectedClips = TreeMultiset.create(directClips);
        Multiset<Long> expectedCategories = TreeMultiset.create();
        expectedCategories.add(0L, directClips.size());
        for (Source source : snapshot.getSources().orElseThrow().before().getSourcesList()) {
            int partition = Integer.parseInt(
                    Splitter.on('/').splitToList(source.getName()).get(2));
            for (long offset = 0; offset < source.getOffset(); offset++) {
                expectedClips.add(encodeRecordId(partition, offset));
                expectedCategories.add(encodeCategory(partition, offset));
            }
        }
        assertEventCounts("clips", clips, expectedClips);
        assertEventCounts("categories", counts.get(3), expectedCategories);
        assertThat(counts.get(2))
                .as("authors")
                .isEqualTo(expectedClips.stream()
                        .collect(Collectors.groupingBy(id -> id % AUTHOR_COUNT, Collectors.counting())));
        assertThat(snapshot.getDenseModel().getEventCount()).isEqualTo(expectedClips.size());

        // Each deletion follows the previous one and its own batch, so those of a cut are a prefix.
        Set<Long> deletedUsers =
                Sets.symmetricDifference(clips.keySet(), counts.get(0).keySet());
        assertThat((long) deletedUsers.size()).isBetween(before.deletionCount(), cutBatchCount);
        assertThat(deletedUsers)
                .containsExactlyInAnyOrderElementsOf(LongStream.range(0, deletedUsers.size())
                        .mapToObj(batch -> batch * BATCH_SIZE)
                        .toList());
        assertEventCounts("users", counts.get(0), Multisets.filter(expectedClips, id -> !deletedUsers.contains(id)));
    }

    private static void assertEventCounts(String name, Map<Long, Long> counts, Multiset<Long> expected) {
        assertThat(Maps.difference(counts, Maps.asMap(expected.elementSet(), id -> (long) expected.count(id))))
                .as(name)
                .matches(MapDifference::areEqual);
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
            while (!isStopped) {
                action.run();
                Uninterruptibles.sleepUninterruptibly(pause);
            }
        }));
    }

    private void sendBatch() {
        if (batchCount.get() == MAX_BATCH_COUNT) {
            return;
        }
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
                        "{\"user\": %d, \"clip\": %d, \"author\": %d, \"category\": %d, \"action\": \"like\"}"
                                .formatted(id, id, id % AUTHOR_COUNT, encodeCategory(partition, offset))));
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

    static long encodeCategory(int partition, long offset) {
        return (partition + 1L) << PARTITION_SHIFT | offset / RECORDS_PER_CATEGORY;
    }

    /** Returns a record's user and clip. */
    static long encodeRecordId(int partition, long offset) {
        return (partition + 1L) << PARTITION_SHIFT | offset % RECORD_ID_COUNT;
    }
}
