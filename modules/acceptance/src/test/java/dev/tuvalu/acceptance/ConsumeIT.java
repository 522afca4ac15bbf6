package dev.tuvalu.acceptance;

import static dev.tuvalu.acceptance.KafkaBroker.readHeader;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.collect.MoreCollectors;
import com.google.common.util.concurrent.RateLimiter;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.kafka.ClusterAssignor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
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

    /** The client's error for a write without a source that takes longer than {@link #RETRY_HORIZON}. */
    private static final String EXPIRED_WRITE_MESSAGE = "its first attempt is older than ingest.retry_horizon";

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
    void prepareConsumers(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        consumers = new ConsumerProcesses(cluster, broker, directory);
        consumers.addKafkaProperties("session.timeout.ms=3000", "heartbeat.interval.ms=300");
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

        CommandResult result = consumeUntil(name, 9);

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
    void ignoresTheGroupsOffsetsInKafka() throws Exception {
        String name = "offsets";
        broker.createTopic(name, 1);
        produceEvents(name, "lz4", 3000, 3001);
        consumeUntil(name, 2);

        broker.getAdmin().deleteConsumerGroups(List.of(name)).all().get();
        produceEvents(name, "snappy", 3002);
        assertThat(consumeUntil(name, 3).output()).contains("1 events are saved");

        produceEvents(name, "gzip", 3003, 3004);
        broker.getAdmin()
                .alterConsumerGroupOffsets(name, Map.of(new TopicPartition(name, 0), new OffsetAndMetadata(4)))
                .all()
                .get();
        consumeUntil(name, 5);

        assertThat(readEventCounts(3000, 5)).containsOnly(1L);
    }

    @Test
    void skipsDeletedRecordsOnlyOnRequestAndCountsThem() throws Exception {
        String name = "retention";
        broker.createTopic(name, 1);
        produceEvents(name, "none", 3100);
        consumeUntil(name, 1);
        produceEvents(name, "none", 3101, 3102, 3103);
        broker.getAdmin()
                .deleteRecords(Map.of(new TopicPartition(name, 0), RecordsToDelete.beforeOffset(3)))
                .all()
                .get();

        consumers.awaitExit(startConsumer(name)).assertFailure("Kafka deleted offsets 1 to 2 of retention-0");
        Process process = startConsumer(name, "--skip-to=start");
        awaitCommittedOffsets(name, 4);

        assertThat(readEventCounts(3100, 4)).containsExactly(1L, 0L, 0L, 1L);
        // The lag has no sample while it is unknown, which it can be until after the first commit.
        await().atMost(Duration.ofSeconds(60))
                .untilAsserted(() -> assertThat(consumers.scrapeMetrics(process))
                        .contains("tuvalu_consumer_skipped_offsets_total 2.0", "tuvalu_consumer_events_total 1.0")
                        .contains(findMatches(
                                "tuvalu_consumer_\\w+", readFile("deploy/alerts.yml") + readFile("docs/data.md"))));
    }

    @Test
    void trainsEveryRecordOfTopicThatIsRecreatedUnderItsConsumer() throws Exception {
        String name = "recreated";
        broker.createTopic(name, 1);
        produceEvents(name, "none", 3200, 3201);
        Process process = startConsumer(name);
        awaitCommittedOffsets(name, 2);

        TestCluster.sendSignal(process.pid(), "STOP");
        broker.getAdmin().deleteTopics(List.of(name)).all().get();
        broker.createTopic(name, 1);
        produceEvents(name, "none", 3202, 3203, 3204);
        TestCluster.sendSignal(process.pid(), "CONT");
        assertThat(consumers.awaitExit(process).errorOutput()).contains("was deleted with its unread records");
        consumeUntil(name, 3);

        assertThat(readEventCounts(3200, 5)).containsOnly(1L);
    }

    @Test
    void detectsTruncationBeforeAndAfterNewRecordsCoverIt() throws Exception {
        String name = "truncated";
        broker.createTopic(name, 1);
        produceEvents(name, "none", 3300);
        long sizeBytes = Files.size(broker.getLogFile(name));
        produceEvents(name, "none", 3301, 3302);
        consumeUntil(name, 3);
        broker.truncateLog(name, sizeBytes);
        CommandResult beforeNewRecords = consumers.awaitExit(startConsumer(name));
        assertThat(beforeNewRecords.exitStatus()).isOne();
        assertThat(beforeNewRecords.errorOutput()).contains("truncated-0 below the consumed offset 3");
        produceEvents(name, "none", 3303, 3304, 3305);

        CommandResult result = consumers.awaitExit(startConsumer(name));
        String source = findSourceName(name);
        assertThat(result.exitStatus()).isOne();
        assertThat(result.errorOutput()).contains("truncated-0 below the consumed offset 3", source + " to offset 1");
        updateSources("--set", source + "=1", () -> findSource(name).getOffset() == 1);
        consumeUntil(name, 4);

        assertThat(readEventCounts(3300, 6)).containsOnly(1L);
    }

    @Test
    void idleConsumerFollowsRewindAndFailsOnRemoval() throws Exception {
        String name = "rewound";
        broker.createTopic(name, 1);
        produceEvents(name, "none", 3400, 3401);
        Process process = startConsumer(name);
        awaitCommittedOffsets(name, 2);
        String source = findSourceName(name);

        Callable<Boolean> isTrained = () -> readEventCounts(3401, 1).getFirst() == 2;
        updateSources("--set", source + "=1", () -> findSource(name).getOffset() == 1 || isTrained.call());
        awaitCondition(isTrained);
        assertThat(updateSources("--remove", source, () -> !listSources().contains(source)))
                .doesNotContain(source);

        consumers.awaitExit(process).assertFailure("that offset was removed or lost");
        consumers.awaitExit(startConsumer(name)).assertFailure("that offset was removed or lost");
        assertThat(readEventCounts(3400, 2)).containsExactly(1L, 2L);
    }

    @Test
    void failsWhenInterruptedBeforeTheStopPositionBehindAnOpenTransaction() throws Exception {
        String name = "interrupted";
        broker.createTopic(name, 1);
        produceEvents(name, "none", 3800);
        try (var producer = broker.createProducer(Map.of("transactional.id", name))) {
            producer.initTransactions();
            producer.beginTransaction();
            sendValues(producer, name, formatEvent(3801));
            produceEvents(name, "none", 3802);
            String afterRecords = Instant.now().plusMillis(1).toString();

            Process process = startConsumer(name, "--stop-at=end");
            awaitCommittedOffsets(name, 1);
            consumers.stopConsumer(process).assertFailure("Interrupted before --stop-at end");
            consumers
                    .awaitExit(startConsumer(name, "--skip-to=" + afterRecords, "--stop-at=end"))
                    .assertSuccess();
            producer.commitTransaction();
        }

        assertThat(findSource(name).getOffset()).isEqualTo(3);
        assertThat(readEventCounts(3800, 3)).containsExactly(1L, 0L, 0L);
    }

    @Test
    void appliesTheSkipPositionOnce() throws Exception {
        String name = "skipped";
        broker.createTopic(name, 1);
        produceEvents(name, "none", 3900, 3901);
        Process process = startConsumer(name, "--skip-to=end");
        awaitCommittedOffsets(name, 2);
        String source = findSourceName(name);

        Callable<Boolean> isTrained = () -> readEventCounts(3901, 1).getFirst() == 1;
        updateSources("--set", source + "=1", () -> findSource(name).getOffset() == 1 || isTrained.call());
        awaitCondition(() -> isTrained.call() && broker.sumCommittedOffsets(name) == 2);
        assertThat(readEventCounts(3900, 1)).containsExactly(0L);
        assertThat(consumers.scrapeMetrics(process)).contains("tuvalu_consumer_skipped_offsets_total 2.0");
    }

    @Test
    void storesAnEpochWithAnOffsetThatWasSkippedToOrSet() throws Exception {
        String name = "epoch";
        broker.createTopic(name, 1);
        produceEvents(name, "none", 4000, 4001);

        consumers
                .awaitExit(startConsumer(name, "--skip-to=0=1", "--stop-at=0=1"))
                .assertSuccess();
        assertThat(findSource(name).hasEpoch()).isTrue();

        String source = findSourceName(name);
        updateSources("--set", source + "=2", () -> findSource(name).getOffset() == 2);
        startConsumer(name);
        awaitCondition(() -> findSource(name).hasEpoch());
    }

    @Test
    void reportsTheDeletedRecordsOfAnAddedPartitionButNotThoseBeforeANewGroup() throws Exception {
        String name = "added";
        broker.createTopic(name, 2);
        produceUsers(name, 2, 4100, 4);
        deleteFirstRecord(name, 1);
        consumers.awaitExit(startConsumer(name, "--stop-at=end")).assertSuccess();
        assertThat(readEventCounts(4100, 4)).containsExactly(1L, 0L, 1L, 1L);

        broker.getAdmin()
                .createPartitions(Map.of(name, NewPartitions.increaseTo(3)))
                .all()
                .get();
        produceUsers(name, 3, 4104, 3);
        deleteFirstRecord(name, 2);

        consumers
                .awaitExit(startConsumer(name, "--stop-at=end"))
                .assertFailure("Kafka deleted offsets 0 to 0 of added-2");
    }

    @Test
    void trainsCompressedRecordsThatExceedTheHeapInOnePoll() throws Exception {
        String name = "large";
        int recordCount = 300;
        broker.createTopic(name, 1);
        String padding = "{\"unknown\": \"%s\", ".formatted("x".repeat(5_000_000));
        try (var producer = broker.createProducer(Map.of("max.request.size", 6_000_000, "compression.type", "zstd"))) {
            for (int index = 0; index < recordCount; index++) {
                var _ = producer.send(new ProducerRecord<>(
                        name, "key", padding + formatEvent(5000L + index).substring(1)));
            }
        }

        CommandResult result = consumers.awaitExit(startConsumer(name, "--stop-at=end"));

        result.assertSuccess();
        assertThat(result.errorOutput()).doesNotContain("Deserializers");
        assertThat(readEventCounts(5000, recordCount)).containsOnly(1L);
    }

    /** The other cluster has this one's ID, as a copy does. */
    @Test
    void trainsAllPartitionsAndAnAddedOneBesideTheConsumerOfAnotherCluster() throws Exception {
        String name = "shared";
        String clusterId;
        try (TuvaluClient client = cluster.connectClient()) {
            clusterId = client.getTopology().getClusterId();
        }
        broker.createTopic(name, 2);
        startConsumer(name);
        Map<String, Object> config = Map.of(
                "bootstrap.servers",
                broker.getAddress(),
                "group.id",
                name,
                "metadata.max.age.ms",
                1000,
                "heartbeat.interval.ms",
                300,
                "partition.assignment.strategy",
                List.of(ClusterAssignor.class.getName(), RangeAssignor.class.getName()),
                "tuvalu.cluster.id",
                clusterId,
                "enable.auto.commit",
                false);
        try (var other = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
            other.subscribe(List.of(name));
            awaitCondition(() -> other.poll(Duration.ZERO).isEmpty()
                    && broker.countAssignedMembers(name) == 2
                    && !other.assignment().isEmpty());
            assertThat(other.assignment()).hasSize(2);

            broker.getAdmin()
                    .createPartitions(Map.of(name, NewPartitions.increaseTo(3)))
                    .all()
                    .get();
            produceUsers(name, 3, 3500, 3);
            awaitCondition(() -> other.poll(Duration.ZERO).isEmpty() && broker.sumCommittedOffsets(name) == 3);
        }

        assertThat(readEventCounts(3500, 3)).containsOnly(1L);
    }

    @Test
    void runningConsumerDropsOlderRecordImmediatelyAfterDeletion() throws Exception {
        String name = "deletion";
        broker.createTopic(name, 1);
        produceEvents(name, "none", 3700);
        Process process = startConsumer(name);
        awaitCommittedOffsets(name, 1);

        long earlierMillis = System.currentTimeMillis();
        try (var client = cluster.connectClient();
                var producer = broker.createProducer(Map.of())) {
            deleteUser(client, 3700);
            producer.send(new ProducerRecord<>(name, 0, earlierMillis, null, formatEvent(3700)))
                    .get();
            producer.send(new ProducerRecord<>(name, 0, earlierMillis, null, formatEvent(3701)))
                    .get();
        }

        awaitCommittedOffsets(name, 3);
        assertThat(readEventCounts(3700, 2)).containsExactly(0L, 1L);
        assertThat(consumers.scrapeMetrics(process)).contains("tuvalu_consumer_dropped_records_total 1.0");
    }

    @Test
    void trainsTheRemainingRecordsOfCompactedTopic() throws Exception {
        String name = "compacted";
        var topic = new NewTopic(name, 1, (short) 1)
                .configs(Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
        broker.getAdmin().createTopics(List.of(topic)).all().get();
        try (var producer = broker.createProducer(Map.of())) {
            List<String> keys = List.of("a", "b", "a", "a", "c");
            for (int index = 0; index < keys.size(); index++) {
                producer.send(new ProducerRecord<>(name, 0, 10L * index, keys.get(index), formatEvent(3600L + index)))
                        .get();
            }
        }
        awaitCondition(() -> broker.readFirstPartition(name).size() == 3);

        consumeUntil(name, 5);

        assertThat(readEventCounts(3600, 5)).containsExactly(0L, 1L, 0L, 1L, 1L);
    }

    @Test
    void namesAnAbsentTopicAnInvalidPositionAndAnUnsafeProperty() throws Exception {
        broker.createTopic("empty", 1);

        Process absent = startConsumer("absent");
        Process malformed = startConsumer("empty", "--stop-at=0=1,0=2");
        Process beyondEnd = startConsumer("empty", "--skip-to=0=9");
        consumers.addKafkaProperties("enable.auto.commit=true");
        Process unsafe = startConsumer("empty");

        consumers.awaitExit(absent).assertFailure("The topic \"absent\" does not exist");
        consumers.awaitExit(malformed).assertFailure("\"0=1,0=2\" is not start, end");
        consumers.awaitExit(beyondEnd).assertFailure("empty-0 is 9; expected at most its end, 0");
        consumers.awaitExit(unsafe).assertFailure("enable.auto.commit is \"true\"");
    }

    @Test
    void hasTheLibraryThatOauthNeeds() throws IOException {
        try (var files = Files.walk(Path.of(System.getProperty("tuvalu.home")))) {
            assertThat(files).anyMatch(file -> file.toString().contains("jose4j"));
        }
    }

    private Process startConsumer(String name, String... options) throws IOException {
        return consumers.startConsumer(name, name, options);
    }

    /** Returns the sources after the update, which is repeated only if it has outlasted the retry horizon without effect. */
    private static String updateSources(String option, String value, Callable<Boolean> isSaved) throws Exception {
        do {
            CommandResult result = cluster.runCommand("sources", option, value);
            if (!result.errorOutput().contains(EXPIRED_WRITE_MESSAGE)) {
                result.assertSuccess();
                return result.output();
            }
            // The deadlines of its attempts pass, and a barrier then follows any that a leader has accepted.
            Thread.sleep(RETRY_HORIZON);
            try (var client = cluster.connectClient()) {
                client.createBarrier().join();
            }
        } while (!isSaved.call());
        return listSources();
    }

    private static void deleteUser(TuvaluClient client, long user) {
        var deletion = DeleteRowsRequest.newBuilder().setBatchId("deletion").setFeature("user");
        try {
            client.deleteRows(deletion.addIds(user).build()).join();
        } catch (CompletionException error) {
            assertThat(error).hasMessageContaining(EXPIRED_WRITE_MESSAGE);
            deleteUser(client, user);
        }
    }

    private static String listSources() throws IOException {
        return cluster.runCommand("sources").output();
    }

    private static String findSourceName(String group) throws IOException {
        return Iterables.getOnlyElement(findMatches("kafka/.+/" + group + "(?=\t)", listSources()));
    }

    private static Source findSource(String group) throws IOException {
        try (var client = cluster.connectClient()) {
            return client.listSources().join().getSourcesList().stream()
                    .filter(source -> source.getName().endsWith("/" + group))
                    .collect(MoreCollectors.onlyElement());
        }
    }

    private static void deleteFirstRecord(String topic, int partition) throws Exception {
        broker.getAdmin()
                .deleteRecords(Map.of(new TopicPartition(topic, partition), RecordsToDelete.beforeOffset(1)))
                .all()
                .get();
    }

    private static String readFile(String path) throws IOException {
        return Files.readString(ExternalTools.REPOSITORY.resolve(path));
    }

    private static List<String> findMatches(String regex, String text) {
        return Pattern.compile(regex)
                .matcher(text)
                .results()
                .map(match -> match.group())
                .toList();
    }

    /** Sends one event per user, to the partitions in turn. */
    private static void produceUsers(String topic, int partitionCount, long firstUser, int userCount) {
        try (var producer = broker.createProducer(Map.of())) {
            for (int index = 0; index < userCount; index++) {
                var _ = producer.send(
                        new ProducerRecord<>(topic, index % partitionCount, null, formatEvent(firstUser + index)));
            }
        }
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

    static String formatEvent(long user) {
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
