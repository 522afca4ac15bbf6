package dev.tuvalu.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.client.TuvaluClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Headers;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Dead letters on a real broker, with consumers that are killed at each step of their protocol. */
@Timeout(600)
class DeadLetterIT {
    private static final int USER_COUNT = 600;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @AutoClose
    private KafkaBroker broker;

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private ConsumerProcesses consumers;

    @Test
    void trainsEachRecordOnceThroughKillsAndDeadLettersOfDeadLetters() throws Exception {
        broker = new KafkaBroker(directory.resolve("kafka"));
        cluster = TestCluster.startCluster(
                directory.resolve("cluster"),
                "--replicas=1",
                "--set=cluster.shards=2",
                "--set=cluster.partitions=2",
                "--set=node.max_warm_up=0s");
        consumers = new ConsumerProcesses(cluster, broker, directory);
        consumers.addKafkaProperties("session.timeout.ms=3000", "heartbeat.interval.ms=300");
        broker.createTopic("events", 2);
        broker.createTopic("events.invalid", 3);
        try (var producer = broker.createProducer(Map.of())) {
            for (int user = 0; user < USER_COUNT; user++) {
                String event = ConsumeIT.formatEvent(user);
                var _ = producer.send(new ProducerRecord<>(
                        "events", user % 2, null, user % 3 == 0 ? event : event.replace("like", "love")));
            }
        }

        consumeWithKills("events");
        int invalidCount = USER_COUNT * 2 / 3;
        assertThat(broker.readFirstPartition("events.invalid")).hasSizeGreaterThan(invalidCount);
        consumeWithKills("events.invalid");
        List<ConsumerRecord<String, String>> deadLetters = broker.readFirstPartition("events.invalid.invalid");
        assertThat(deadLetters).hasSizeGreaterThan(invalidCount);
        assertThat(readEventCounts()).filteredOn(count -> count > 0).hasSize(USER_COUNT - invalidCount);

        addAction("love");
        consumeUntil("events.invalid.invalid", "0=" + invalidCount / 2);
        consumeUntil("events.invalid.invalid", "end");
        assertThat(readEventCounts()).containsOnly(1L);

        // Late copies, after retention has deleted the first ones.
        broker.getAdmin()
                .deleteRecords(
                        Map.of(new TopicPartition("events.invalid.invalid", 0), RecordsToDelete.beforeOffset(-1)))
                .all()
                .get();
        try (var producer = broker.createProducer(Map.of())) {
            for (var copy : deadLetters.reversed()) {
                var _ = producer.send(new ProducerRecord<>(copy.topic(), 0, copy.key(), copy.value(), copy.headers()));
            }
        }
        for (String topic : List.of("events.invalid.invalid", "events.invalid", "events")) {
            consumeUntil(topic, "end");
        }
        assertThat(readEventCounts()).containsOnly(1L);

        // Another cluster in the same group has rejected a record that this one has trained.
        Headers headers = broker.readFirstPartition("events.invalid").getFirst().headers();
        String trainedEvent = ConsumeIT.formatEvent(0);
        // With another value's checksum, the record would be a correction.
        int checksum = Hashing.crc32c()
                .newHasher()
                .putLong(0)
                .putString(trainedEvent, UTF_8)
                .hash()
                .asInt();
        Map.of(
                        "offset",
                        "0",
                        "partition",
                        "0",
                        "cluster",
                        "other",
                        "span",
                        "1",
                        "checksum",
                        Integer.toHexString(checksum))
                .forEach(
                        (name, value) -> headers.remove("tuvalu." + name).add("tuvalu." + name, value.getBytes(UTF_8)));
        try (var producer = broker.createProducer(Map.of())) {
            var _ = producer.send(new ProducerRecord<>("events.invalid", 0, "key", trainedEvent, headers));
        }
        assertThat(consumers
                        .awaitExit(consumers.startConsumer("events.invalid", "feed", "--stop-at=end"))
                        .output())
                .contains("1 dead letters were skipped");
        assertThat(readEventCounts()).containsOnly(1L);
    }

    /** Kills one consumer after its batch and before its dead letters, and undoes the confirmation with which the next one follows those. */
    private void consumeWithKills(String topic) throws Exception {
        // No dead letter is sent for as long as its producer lingers.
        consumers.addKafkaProperties("linger.ms=600000", "delivery.timeout.ms=900000", "batch.size=1000000");
        Process beforeWrite = consumers.startConsumer(topic, "feed", "--skip-invalid");
        await().atMost(Duration.ofMinutes(2)).until(() -> countUnreportedRecords() > 0);
        beforeWrite.destroyForcibly().onExit().join();
        int unreportedCount = countUnreportedRecords();
        assertThat(broker.readFirstPartition(topic + ".invalid")).isEmpty();

        consumers.addKafkaProperties("linger.ms=0");
        try (TuvaluClient client = cluster.connectClient()) {
            List<Source> unconfirmed = client.listSources().join().getSourcesList().stream()
                    .filter(source -> source.getRejectedRecordsCount() > 0)
                    .toList();
            consumeUntil(
                    topic,
                    unconfirmed.stream()
                            .map(source -> Splitter.on('/')
                                            .splitToList(source.getName())
                                            .get(2) + "=" + source.getOffset())
                            .collect(Collectors.joining(",")));
            assertThat(broker.readFirstPartition(topic + ".invalid")).hasSizeGreaterThanOrEqualTo(unreportedCount);
            client.updateSources(UpdateSourcesRequest.newBuilder()
                            .setBatchId("unconfirm-" + topic)
                            .addAllSources(unconfirmed)
                            .build())
                    .join();
            assertThat(countUnreportedRecords()).isEqualTo(unreportedCount);
        }

        consumeUntil(topic, "end");
        assertThat(countUnreportedRecords()).isZero();
    }

    private void consumeUntil(String topic, String position) throws IOException {
        consumers
                .awaitExit(consumers.startConsumer(topic, "feed", "--skip-invalid", "--stop-at=" + position))
                .assertSuccess();
    }

    private void addAction(String name) throws IOException {
        cluster.runCommand("down").assertSuccess();
        cluster.runCommand("up", "--set=actions.%s=true".formatted(name)).assertSuccess();
    }

    private int countUnreportedRecords() throws IOException {
        try (TuvaluClient client = cluster.connectClient()) {
            return client.listSources().join().getSourcesList().stream()
                    .mapToInt(Source::getRejectedRecordsCount)
                    .sum();
        }
    }

    private List<Long> readEventCounts() throws IOException {
        return cluster.readRows(
                        "trainer-0",
                        "user",
                        LongStream.range(0, USER_COUNT).boxed().toList())
                .getEventCountsList();
    }
}
