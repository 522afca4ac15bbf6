package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.client.NodeClient;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Replays one generated file into one cluster, once per test and in order, while other commands act on it. */
@Timeout(600)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ReplayIT {
    private static final List<String> FEATURES = List.of("user", "clip", "author", "category");
    private static final int[] ID_COUNTS = {5000, 30_000, 1000, 20};
    private static final int DIMENSION = 16;
    private static final int EVENT_COUNT = 100_000;
    private static final int EVENTS_PER_SECOND = 10_000;
    private static final List<Multiset<Long>> FILE_COUNTS = Stream.<Multiset<Long>>generate(HashMultiset::create)
            .limit(FEATURES.size())
            .toList();

    private static Path directory;

    @AutoClose
    private static TestCluster cluster;

    private static int replayCount;

    @BeforeAll
    static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path parent) throws IOException {
        directory = parent;
        writeEvents();
        cluster = TestCluster.startCluster(
                directory.resolve("cluster"), "--set", "cluster.shards=2", "--set", "checkpoint.interval=3s");
    }

    @Test
    @Order(1)
    void countsEveryEventOnceWhenATrainerIsKilledMidway() throws Exception {
        FutureTask<CommandResult> replay = startReplay();

        cluster.killNode("trainer-0");
        replay.get().assertSuccess();
        cluster.runCommand("up").assertSuccess();

        assertExactCounts();
        CommandResult verification = cluster.runCommand("verify");
        verification.assertSuccess();
        assertThat(verification.output()).contains("12 copies of 3 shards agree");
    }

    @Test
    @Order(2)
    void exportsEachShardAtOneVersionDuringTrainingAndTheServedValuesAfterwards() throws Exception {
        Path csv = directory.resolve("clips.csv");
        Path jsonLines = directory.resolve("clips.jsonl");
        FutureTask<CommandResult> replay = startReplay();

        cluster.runCommand("export", csv, "--feature", "clip").assertSuccess();
        replay.get().assertSuccess();
        cluster.runCommand("export", jsonLines, "--feature", "clip").assertSuccess();

        List<String> lines = Files.readAllLines(csv);
        assertThat(lines).hasSize(1 + FILE_COUNTS.get(1).elementSet().size());
        assertThat(lines.getFirst())
                .startsWith("id,shard,version,bias,embedding_0,")
                .endsWith(",embedding_15");
        assertThat(lines.stream()
                        .skip(1)
                        .map(line -> List.of(line.split(",")).subList(1, 3))
                        .distinct())
                .as("the pairs of shard and version")
                .hasSize(2);
        assertServedRows(jsonLines);
        cluster.runCommand("export", csv, "--feature", "clips").assertFailure("--feature is \"clips\"");
        cluster.runCommand("export", "clips.txt", "--feature", "clip").assertFailure(".csv or .jsonl");
        assertThat(csv.getParent()).isDirectoryNotContaining("glob:**.tmp");
        assertThat(Files.getPosixFilePermissions(csv)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    @Order(3)
    void losesNothingWhenAStorageNodeIsDrainedMidwayAndRefusesASecondDrain() throws Exception {
        FutureTask<CommandResult> replay = startReplay();

        cluster.runCommand("drain", "storage-1").assertSuccess();
        replay.get().assertSuccess();

        assertThat(cluster.getNode("storage-1").isRunning()).isFalse();
        cluster.runCommand("drain", "storage-2").assertFailure("only 2 other machines");
        cluster.runCommand("drain", "coordinator-0").assertFailure("needs no drain");
        // Without a copy in memory, the trainers must restore every shard from the remaining storage nodes.
        for (String trainer : List.of("trainer-0", "trainer-1")) {
            cluster.killNode(trainer);
        }
        for (String trainer : List.of("trainer-0", "trainer-1")) {
            cluster.runCommand("start", trainer).assertSuccess();
        }
        await().atMost(Duration.ofMinutes(3)).ignoreExceptions().untilAsserted(ReplayIT::assertExactCounts);
    }

    @Test
    @Order(4)
    void resumesAfterAKillInTwoConcurrentRunsAndAfterARewindingRestore() throws Exception {
        Path events = directory.resolve("events.csv");
        Path snapshot = directory.resolve("snapshot");
        long trainedCount = (long) EVENT_COUNT * replayCount++;
        Process killed = CommandResult.prepareTuvalu(
                        "replay",
                        events,
                        "--event-rate",
                        200,
                        "--dir",
                        cluster.getLocalCluster().getDirectory())
                .start();
        try {
            waitForTrainedEvents(trainedCount);
            cluster.runCommand("snapshot", snapshot).assertSuccess();
        } finally {
            killed.destroyForcibly().waitFor();
        }

        var concurrent =
                new FutureTask<>(() -> cluster.runCommand("replay", events, "--event-rate", 4 * EVENTS_PER_SECOND));
        Thread.startVirtualThread(concurrent);
        cluster.runCommand("replay", events, "--event-rate", 3 * EVENTS_PER_SECOND)
                .assertSuccess();
        concurrent.get().assertSuccess();
        assertExactCounts();

        cluster.runCommand("restore", snapshot, "--rewind-sources").assertSuccess();
        CommandResult resumed = cluster.runCommand("replay", events);
        resumed.assertSuccess();
        assertThat(resumed.output()).contains("events are duplicates").doesNotStartWith("0 events");
        assertExactCounts();
    }

    private static void writeEvents() throws IOException {
        var random = new SplittableRandom(1);
        try (Writer output = Files.newBufferedWriter(directory.resolve("events.csv"))) {
            output.write(String.join(",", FEATURES) + ",action\n");
            for (int event = 0; event < EVENT_COUNT; event++) {
                for (int feature = 0; feature < FEATURES.size(); feature++) {
                    // Skewed, and above 2^63 as an unsigned number.
                    long id = -1L - random.nextInt(1 + random.nextInt(ID_COUNTS[feature]));
                    FILE_COUNTS.get(feature).add(id);
                    output.write(Long.toUnsignedString(id) + ",");
                }
                output.write(random.nextBoolean() ? "skip\n" : "like\n");
            }
        }
    }

    /** Returns once a part of the file has been trained. */
    private static FutureTask<CommandResult> startReplay() throws IOException {
        long trainedCount = (long) EVENT_COUNT * replayCount++;
        var replay = new FutureTask<>(() -> cluster.runCommand(
                "replay",
                directory.resolve("events.csv"),
                "--event-rate",
                EVENTS_PER_SECOND,
                "--replay-id",
                replayCount));
        Thread.startVirtualThread(replay);
        waitForTrainedEvents(trainedCount + EVENT_COUNT / 10);
        return replay;
    }

    /** Returns once the cluster has trained more than {@code eventCount} events. */
    private static void waitForTrainedEvents(long eventCount) throws IOException {
        try (NodeClient trainer = cluster.connectNode("trainer-1")) {
            await().atMost(Duration.ofMinutes(3))
                    .ignoreExceptions()
                    .until(() -> trainer.getStatus().join().getDense().getEventCounts(0) > eventCount);
        }
    }

    private static void assertExactCounts() throws IOException {
        for (int feature = 0; feature < FEATURES.size(); feature++) {
            Multiset<Long> counts = FILE_COUNTS.get(feature);
            List<Long> ids = List.copyOf(counts.elementSet());
            assertThat(cluster.readRows("trainer-0", FEATURES.get(feature), ids).getEventCountsList())
                    .isEqualTo(ids.stream()
                            .map(id -> (long) replayCount * counts.count(id))
                            .toList());
        }
    }

    private static void assertServedRows(Path jsonLines) throws IOException {
        List<JsonNode> rows = new JsonMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(jsonLines.toFile())
                .readAll();
        List<Long> ids = rows.stream()
                .map(row -> Long.parseUnsignedLong(row.get("id").textValue()))
                .toList();
        var embeddings = new ArrayList<Float>(DIMENSION * rows.size());
        rows.forEach(row -> row.get("embedding").forEach(value -> embeddings.add(value.floatValue())));

        RowsResponse served = cluster.readRows("replica-0", "clip", ids);

        assertThat(HashMultiset.create(ids))
                .isEqualTo(HashMultiset.create(FILE_COUNTS.get(1).elementSet()));
        assertThat(embeddings).isEqualTo(served.getEmbeddingsList());
        assertThat(rows.stream().map(row -> row.get("bias").floatValue()).toList())
                .isEqualTo(served.getBiasesList());
        assertThat(rows.stream().map(row -> row.get("shard").intValue()).toList())
                .isEqualTo(served.getShardsList());
    }
}
