package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.loadgen.connection.Calls;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows the runbook's procedure for resharding, with direct writes and a topic, while an ingest node of each cluster and the follower are killed. */
@Timeout(900)
class FollowIT {
    private static final List<String> FEATURES = List.of("user", "clip", "author", "category");
    private static final List<Long> IDS = LongStream.range(0, 7).boxed().toList();
    private static final String TOPIC = "events";
    private static final long TOPIC_USER = 100;
    private static final long DELETED_TOPIC_USER = 101;
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @AutoClose
    private TestCluster source;

    @AutoClose
    private TestCluster target;

    @AutoClose
    private TuvaluClient sourceClient;

    @AutoClose
    private KafkaBroker broker;

    private Process follower;

    private final List<SendEventsRequest> savedBatches = new ArrayList<>();
    private final long[] expectedUserCounts = new long[IDS.size()];

    @AfterEach
    void killFollower() {
        if (follower != null) {
            follower.destroyForcibly();
        }
    }

    @Test
    void promotedClusterHasEveryEventAndDeletionOnce() throws Exception {
        var startedTarget = new FutureTask<>(() -> startCluster("new", 3, 2));
        Thread.startVirtualThread(startedTarget);
        broker = new KafkaBroker(directory.resolve("kafka"));
        source = startCluster("old", 2, 3);
        broker.createTopic(TOPIC, 2);
        target = startedTarget.get();
        sourceClient = source.connectClient();
        sendWrites();
        source.runCommand("snapshot", directory.resolve("move")).assertSuccess();
        sendWrites();
        target.runCommand("restore", directory.resolve("move")).assertSuccess();

        startFollower();
        produceRecords(TOPIC_USER);
        consumeRecords(source);
        produceRecords(TOPIC_USER);
        produceRecords(DELETED_TOPIC_USER);
        deleteUser("erase", DELETED_TOPIC_USER);
        sendWrites();
        source.killNode("ingest-1");
        sendWrites();
        follower.destroyForcibly().waitFor();
        startFollower();
        target.killNode("ingest-1");
        sendWrites();
        target.runCommand("follow", "--from-dir", directory.resolve("old"), "--promote")
                .assertSuccess();
        follower.destroy();
        assertThat(follower.waitFor()).isZero();

        String batch = """
                {"batch_id": "new", "events": [{"user": 9, "clip": 9, "author": 9, "category": 9, "action": "like"}]}""";
        HttpResponse<String> refusal = source.postJson("ingest-0", "events", batch);
        assertThat(refusal.statusCode()).isEqualTo(503);
        assertThat(refusal.body()).contains(target.getNode("ingest-0").url());
        assertThat(target.postJson("ingest-0", "events", batch).statusCode()).isEqualTo(200);
        try (TuvaluClient client = target.connectClient()) {
            assertThat(savedBatches)
                    .allMatch(saved -> retryCall(() -> client.sendEvents(saved)).getDuplicate());
        }
        assertThat(target.readRows("trainer-0", "user", IDS).getEventCountsList())
                .isEqualTo(LongStream.of(expectedUserCounts).boxed().toList());
        assertThat(target.readRows("trainer-0", "clip", List.of(1L)).getEventCounts(0))
                .isEqualTo(savedBatches.size());

        consumeRecords(target);
        assertThat(target.readRows("trainer-0", "user", List.of(TOPIC_USER, DELETED_TOPIC_USER))
                        .getEventCountsList())
                .containsExactly(4L, 0L);

        source.runCommand("sources", "--remove", "#promoted").assertSuccess();
        assertThat(source.postJson("ingest-0", "events", batch).statusCode()).isEqualTo(200);
    }

    private TestCluster startCluster(String name, int shardCount, int partitionCount) throws IOException {
        return TestCluster.startCluster(
                directory.resolve(name),
                "--replicas=1",
                "--set=cluster.shards=" + shardCount,
                "--set=cluster.partitions=" + partitionCount,
                "--set=node.max_warm_up=0s");
    }

    private void startFollower() throws IOException {
        Path output = Files.createTempFile(directory, "follow", ".log");
        follower = CommandResult.prepareTuvalu(
                        "follow", "--from-dir", directory.resolve("old"), "--dir", directory.resolve("new"))
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        await().atMost(TIMEOUT).untilAsserted(() -> assertThat(output).content().contains("Following cluster"));
    }

    private void sendWrites() {
        for (int count = 0; count < 40; count++) {
            String batchId = "write-" + savedBatches.size();
            int user = savedBatches.size() % IDS.size();
            if (count % 13 == 0) {
                deleteUser(batchId, user);
                expectedUserCounts[user] = 0;
            }
            SendEventsRequest batch = new EventBatchBuilder(FEATURES)
                    .addEvent("like", user, 1, 1, 1)
                    .build(batchId);
            retryCall(() -> sourceClient.sendEvents(batch));
            savedBatches.add(batch);
            expectedUserCounts[user]++;
        }
    }

    private void deleteUser(String batchId, long user) {
        var deletion = DeleteRowsRequest.newBuilder()
                .setBatchId(batchId)
                .setFeature("user")
                .addIds(user)
                .build();
        retryCall(() -> sourceClient.deleteRows(deletion));
    }

    /** Sends one record to each partition. */
    private void produceRecords(long user) throws Exception {
        String event =
                "{\"user\": %d, \"clip\": 2, \"author\": 2, \"category\": 2, \"action\": \"like\"}".formatted(user);
        try (var producer = broker.createProducer(Map.of())) {
            for (int partition = 0; partition < 2; partition++) {
                producer.send(new ProducerRecord<>(TOPIC, partition, null, event))
                        .get();
            }
        }
    }

    private void consumeRecords(TestCluster cluster) throws IOException {
        cluster.runCommand(
                        "consume",
                        "--bootstrap-servers",
                        broker.getAddress(),
                        "--topic",
                        TOPIC,
                        "--group=feed",
                        "--stop-at=end")
                .assertSuccess();
    }

    private static <T> T retryCall(Supplier<CompletableFuture<T>> call) {
        return Calls.retryUntilSuccess(TIMEOUT, () -> Calls.waitForResult(call.get()));
    }
}
