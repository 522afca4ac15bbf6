package dev.tuvalu.acceptance;

import static dev.tuvalu.acceptance.KafkaBroker.readHeader;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** {@code tuvalu consume} between a real broker and a real cluster. Each test has its own topic, group and users. */
@Timeout(600)
class ConsumeIT {
    private static final Duration RETRY_HORIZON = Duration.ofSeconds(2);
    private static final int USER_COUNT = 1000;
    private static final int PARTITION_COUNT = 4;

    @AutoClose
    private static KafkaBroker broker;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private ConsumerProcesses consumers;

    @BeforeAll
    static void startServers(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        broker = new KafkaBroker(directory.resolve("kafka"));
        cluster = TestCluster.startCluster(
                directory.resolve("cluster"),
                "--replicas=1",
                "--set=cluster.shards=2",
                "--set=cluster.partitions=2",
                "--set=node.max_warm_up=0s",
                "--set=ingest.checkpoint_interval=1s",
                "--set=ingest.retry_horizon=" + RETRY_HORIZON.toMillis() + "ms");
    }

    @BeforeEach
    void prepareConsumers(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        consumers = new ConsumerProcesses(cluster, broker, directory);
    }

    @Test
    void trainsEachRecordOnceThroughRebalancesKillsAndPauses() throws Exception {
        String name = "faults";
        broker.createTopic(name, PARTITION_COUNT);
        var isProducing = new AtomicBoolean(true);
        CompletableFuture<Long> rounds =
                CompletableFuture.supplyAsync(() -> produceRounds(name, isProducing), Thread::startVirtualThread);
        try {
            Process killed = startConsumer(name);
            Process paused = startConsumer(name);
            awaitProgress(name, 2);

            // The paused consumer loses its partitions, and then sends the batches that it had read.
            TestCluster.sendSignal(paused.pid(), "STOP");
            awaitProgress(name, 1);
            TestCluster.sendSignal(paused.pid(), "CONT");
            awaitProgress(name, 2);

            cluster.killNode("ingest-0");
            killed.destroyForcibly();
            cluster.runCommand("start", "ingest-0").assertSuccess();
            awaitProgress(name, 1);

            paused.destroyForcibly();
            Thread.sleep(RETRY_HORIZON.multipliedBy(2));
            startConsumer(name);
            awaitProgress(name, 1);
        } finally {
            isProducing.set(false);
        }
        long roundCount = rounds.join();
        awaitCommittedOffsets(name, roundCount * (USER_COUNT + 1));

        assertThat(readEventCounts(0, USER_COUNT)).containsOnly(roundCount);
        assertThat(broker.readFirstPartition("faults.invalid").stream()
                        .map(ConsumerRecord::value)
                        .distinct())
                .hasSize((int) roundCount);
    }

    @Test
    void setsInvalidRecordsAsideAndSkipsAbortedTransactions() throws Exception {
        String name = "mixed";
        broker.createTopic(name, 1);
        String unknownAction = formatEvent(2002).replace("like", "love");
        try (var producer = broker.createProducer(
                Map.of("transactional.id", name, "max.request.size", 3_000_000, "compression.type", "zstd"))) {
            producer.initTransactions();
            producer.beginTransaction();
            sendValues(producer, name, formatEvent(2002));
            producer.abortTransaction();
            producer.beginTransaction();
            sendValues(
                    producer,
                    name,
                    formatEvent(2000),
                    "{",
                    null,
                    "x".repeat(2_000_000),
                    formatEvent(2001),
                    unknownAction);
            producer.commitTransaction();
        }

        CommandResult result = consumeUntil(name, 8);

        assertThat(result.output()).endsWith("2 events are saved, and 4 invalid records are in mixed.invalid.\n");
        assertThat(result.errorOutput()).contains("Invalid record in partition 0, offset 3");
        assertThat(readEventCounts(2000, 3)).containsExactly(1L, 1L, 0L);
        List<ConsumerRecord<String, String>> deadLetters = broker.readFirstPartition("mixed.invalid");
        assertThat(deadLetters).map(ConsumerRecord::value).containsExactlyInAnyOrder("{", null, null, unknownAction);
        assertThat(deadLetters)
                .map(record -> readHeader(record, "tuvalu.offset"))
                .containsExactlyInAnyOrder("3", "4", "5", "7");
        assertThat(deadLetters)
                .anyMatch(record -> readHeader(record, "tuvalu.error").startsWith("action: \"love\" is not one of"));
    }

    @Test
    void trainsNothingTwiceWhenKafkaLosesOffsetsRecordsOrTheTopic() throws Exception {
        String name = "offsets";
        var partition = new TopicPartition(name, 0);
        broker.createTopic(name, 1);
        produceEvents(name, "lz4", 3000, 3001);
        consumeUntil(name, 2);

        broker.getAdmin().deleteConsumerGroups(List.of(name)).all().get();
        produceEvents(name, "snappy", 3002);
        assertThat(consumeUntil(name, 3).output()).startsWith("1 events are saved");

        produceEvents(name, "gzip", 3003, 3004, 3005);
        broker.getAdmin()
                .alterConsumerGroupOffsets(name, Map.of(partition, new OffsetAndMetadata(4)))
                .all()
                .get();
        broker.getAdmin()
                .deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(5)))
                .all()
                .get();
        assertThat(consumeUntil(name, 6).errorOutput()).contains("Kafka deleted offsets 4 to 4 of offsets-0");

        broker.getAdmin().deleteTopics(List.of(name)).all().get();
        awaitCommittedOffsets(name, 0);
        broker.createTopic(name, 1);
        produceEvents(name, "none", 3006);
        consumeUntil(name, 1);

        assertThat(readEventCounts(3000, 7)).containsExactly(1L, 1L, 1L, 0L, 0L, 1L, 1L);
    }

    @Test
    void namesAnAbsentTopicAnUnsafePropertyAndAnOffsetBeyondTheLog() throws Exception {
        broker.createTopic("truncated", 1);
        broker.getAdmin()
                .alterConsumerGroupOffsets(
                        "truncated", Map.of(new TopicPartition("truncated", 0), new OffsetAndMetadata(9)))
                .all()
                .get();

        Process absent = startConsumer("absent");
        Process unsafe = consumers.startConsumer("truncated", "unsafe", "enable.auto.commit=true");
        Process truncated = startConsumer("truncated");

        consumers.awaitExit(absent).assertFailure("The topic \"absent\" does not exist");
        consumers.awaitExit(unsafe).assertFailure("enable.auto.commit is \"true\"");
        consumers.awaitExit(truncated).assertFailure("truncated-0 below the consumed offset 9");
    }

    private Process startConsumer(String name) throws IOException {
        return consumers.startConsumer(name, name, "session.timeout.ms=3000", "heartbeat.interval.ms=300");
    }

    private CommandResult consumeUntil(String name, long endOffset) throws IOException {
        Process process = startConsumer(name);
        awaitCommittedOffsets(name, endOffset);
        CommandResult result = consumers.stopConsumer(process);
        result.assertSuccess();
        return result;
    }

    /** Returns the number of rounds, each of which has one event per user and one invalid record. */
    private static long produceRounds(String topic, AtomicBoolean isProducing) {
        var rate = RateLimiter.create(5000);
        long roundCount = 0;
        try (var producer = broker.createProducer(Map.of())) {
            for (; isProducing.get(); roundCount++) {
                for (int user = 0; user <= USER_COUNT; user++) {
                    rate.acquire();
                    String value = user < USER_COUNT ? formatEvent(user) : "invalid " + roundCount;
                    var _ = producer.send(new ProducerRecord<>(topic, user % PARTITION_COUNT, "key", value));
                }
            }
        }
        return roundCount;
    }

    private static void produceEvents(String topic, String compression, long... users) {
        try (var producer = broker.createProducer(Map.of("compression.type", compression))) {
            sendValues(
                    producer,
                    topic,
                    LongStream.of(users).mapToObj(ConsumeIT::formatEvent).toArray(String[]::new));
        }
    }

    private static void sendValues(Producer<String, String> producer, String topic, String... values) {
        for (String value : values) {
            var _ = producer.send(new ProducerRecord<>(topic, value));
        }
        producer.flush();
    }

    private static String formatEvent(long user) {
        return "{\"user\": %d, \"clip\": 2, \"author\": 3, \"category\": 4, \"action\": \"like\"}".formatted(user);
    }

    private static void awaitProgress(String group, int memberCount) throws Exception {
        awaitCondition(() -> broker.countAssignedMembers(group) == memberCount);
        long offsetSum = broker.sumCommittedOffsets(group);
        awaitCondition(() -> broker.sumCommittedOffsets(group) > offsetSum);
        // The next fault then finds batches that the cluster has saved and Kafka has not committed.
        Thread.sleep(Duration.ofMillis(400));
    }

    private static void awaitCommittedOffsets(String group, long expectedSum) {
        awaitCondition(() -> broker.sumCommittedOffsets(group) == expectedSum);
    }

    private static void awaitCondition(Callable<Boolean> condition) {
        await().atMost(Duration.ofMinutes(2)).ignoreExceptions().until(condition);
    }

    private static List<Long> readEventCounts(long firstUser, int userCount) throws IOException {
        List<Long> users =
                LongStream.range(firstUser, firstUser + userCount).boxed().toList();
        return cluster.readRows("trainer-0", "user", users).getEventCountsList();
    }
}
