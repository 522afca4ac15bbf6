package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The runbook's backup, undoing of bad events and deletion of a user, with Kafka as the source and a full table. */
@Timeout(600)
class KafkaRunbookIT {
    private static final String TOPIC = "events";
    private static final int MAX_ROWS = 3000;
    private static final int BULK_COUNT = 4000;
    private static final long DELETED_USER = 1;
    private static final long FIRST_BAD_USER = 20_000;

    /** The records apart from the bad ones and from those of the deleted user that the snapshot lacks. */
    private static final int REPLAYED_COUNT = BULK_COUNT + 4;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @AutoClose
    private KafkaBroker broker;

    @AutoClose
    private TestCluster cluster;

    @Test
    void replaysWithoutBadRecordsOrDeletedUserInTheSameClusterAndInANewOne() throws Exception {
        broker = new KafkaBroker(directory.resolve("kafka"));
        startCluster("old", 2);
        broker.createTopic(TOPIC, 2);
        Instant badTime = Instant.now().minusSeconds(60).truncatedTo(ChronoUnit.SECONDS);
        produceEvents(badTime.minusSeconds(3), LongStream.range(10_000, 10_000 + BULK_COUNT));
        consumeRecords("--stop-at=end");
        produceEvents(badTime.minusSeconds(2), LongStream.of(DELETED_USER, 2));
        consumeRecords("--stop-at=end");
        produceEvents(badTime.minusSeconds(1), LongStream.of(DELETED_USER, 3));
        Path snapshot = directory.resolve("snapshot");
        assertThat(cluster.runCommand("snapshot", snapshot).output()).startsWith(MAX_ROWS + " rows");

        produceEvents(badTime, LongStream.range(FIRST_BAD_USER, FIRST_BAD_USER + BULK_COUNT));
        produceEvents(badTime.plusSeconds(1), LongStream.of(DELETED_USER, 4));
        consumeRecords("--stop-at=end");
        String deletion = "{\"batch_id\": \"erasure\", \"feature\": \"user\", \"ids\": [%d]}".formatted(DELETED_USER);
        assertThat(cluster.postJson("ingest-0", "rows/delete", deletion).statusCode())
                .isEqualTo(200);

        assertThat(cluster.runCommand("restore", snapshot).output())
                .contains((BULK_COUNT + 4) + " offsets past the snapshot");
        cluster.runCommand("restore", snapshot, "--rewind-sources").assertSuccess();
        assertThat(consumeRecords("--stop-at=" + badTime)).contains("1 records were dropped");
        consumeRecords("--skip-to=" + badTime.plusSeconds(1), "--stop-at=end");
        assertTrainedEvents(REPLAYED_COUNT, 0);

        Path deletions = directory.resolve("deletions");
        cluster.runCommand("snapshot", deletions, "--deletions-only").assertSuccess();
        cluster.close();
        startCluster("new", 3);
        cluster.runCommand("restore", snapshot, "--deletions-from", deletions).assertSuccess();
        produceEvents(Instant.now(), LongStream.of(DELETED_USER));
        consumeRecords("--stop-at=0=2001,1=2003");
        consumeRecords("--skip-to=0=4001,1=4003", "--stop-at=end");
        assertTrainedEvents(REPLAYED_COUNT + 1, 1);

        convertToFormatVersion1(snapshot);
        cluster.runCommand("restore", snapshot).assertSuccess();
        try (var consumers = new ConsumerProcesses(cluster, broker, directory)) {
            CommandResult refused = consumers.awaitExit(consumers.startConsumer(TOPIC, "unknown", "--stop-at=end"));
            refused.assertFailure("snapshot without offsets", "--skip-to");
            consumers
                    .awaitExit(consumers.startConsumer(TOPIC, "unknown", "--skip-to=end", "--stop-at=end"))
                    .assertSuccess();
        }
    }

    private static void convertToFormatVersion1(Path snapshot) throws IOException {
        Path manifest = snapshot.resolve("manifest.json");
        Files.writeString(manifest, Files.readString(manifest).replaceFirst("(format_version\\D+)\\d+", "$1 1"));
        CommandResult.runProcess(new ProcessBuilder("sh", "-c", "sha256sum manifest.json >> SHA256SUMS")
                        .directory(snapshot.toFile()))
                .assertSuccess();
    }

    private void startCluster(String name, int partitionCount) throws IOException {
        cluster = TestCluster.startCluster(
                directory.resolve(name),
                "--replicas=1",
                "--set=cluster.shards=2",
                "--set=cluster.partitions=" + partitionCount,
                "--set=node.max_warm_up=0s",
                "--set=table.max_rows=" + MAX_ROWS);
    }

    /** Odd and even users have a partition each. */
    private void produceEvents(Instant time, LongStream users) {
        try (var producer = broker.createProducer(Map.of())) {
            for (long user : users.toArray()) {
                var _ = producer.send(new ProducerRecord<>(
                        TOPIC, (int) (user % 2), time.toEpochMilli(), null, ConsumeIT.formatEvent(user)));
            }
        }
    }

    private String consumeRecords(String... options) throws IOException {
        try (var consumers = new ConsumerProcesses(cluster, broker, directory)) {
            CommandResult result = consumers.awaitExit(consumers.startConsumer(TOPIC, "feed", options));
            result.assertSuccess();
            return result.output();
        }
    }

    private void assertTrainedEvents(long expectedTotal, long expectedOfDeletedUser) throws IOException {
        assertThat(cluster.readRows("trainer-0", "user", List.of(DELETED_USER, 2L, 3L, 4L, FIRST_BAD_USER))
                        .getEventCountsList())
                .containsExactly(expectedOfDeletedUser, 1L, 1L, 1L, 0L);
        // Every event names this category.
        assertThat(cluster.readRows("trainer-0", "category", List.of(4L)).getEventCountsList())
                .containsExactly(expectedTotal);
    }
}
