package dev.tuvalu.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.client.TuvaluClient;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A replica with dormant rows runs in a memory cgroup, which has less left than its {@code table.max_memory} assumes. */
@Timeout(900)
class ContainerMemoryIT {
    private static final String REPLICA = "replica-0";
    private static final String CACHE_METRIC = "tuvalu_table_disk_cache_bytes";
    private static final long MIN_CACHE_BYTES = 8 << 20;
    private static final long LIMIT_BYTES = 4L << 30;
    private static final long HEAP_BYTES = 512 << 20;
    private static final long REMAINING_BYTES = 192 << 20;
    private static final int USER_COUNT = 180_000;
    private static final int BATCH_SIZE = 5000;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    @Test
    void cacheGrowsWithItsUseAndYieldsToTheLimit(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        try (var cgroup = new MemoryCgroup(LIMIT_BYTES);
                var cluster = TestCluster.startCluster(
                        directory,
                        "--trainers=1",
                        "--replicas=1",
                        "--set=cluster.shards=1",
                        "--set=table.segments=16",
                        "--set=table.max_memory=32M")) {
            cluster.killNode(REPLICA);
            ProcessBuilder start = CommandResult.prepareTuvalu("start", "--dir", directory, REPLICA);
            start.environment()
                    .put("TUVALU_REPLICA_JAVA_OPTS", "-Xms%d -Xmx%1$d -XX:+AlwaysPreTouch".formatted(HEAP_BYTES));
            cgroup.runProcess(start).assertSuccess();
            cluster.getLocalCluster().awaitReady();
            sendNewIds(cluster);
            // Each event has a user, a clip and an author of its own, and all have one category.
            await().atMost(TIMEOUT)
                    .pollInterval(POLL_INTERVAL)
                    .until(() -> readMetric(cluster, "tuvalu_table_rows") == 3L * USER_COUNT + 1);
            assertRowsArePresent(cluster);
            await().atMost(TIMEOUT)
                    .pollInterval(POLL_INTERVAL)
                    .until(() -> readMetric(cluster, CACHE_METRIC) > MIN_CACHE_BYTES);

            cgroup.setLimit(cgroup.readUsedBytes() + REMAINING_BYTES);

            await().atMost(TIMEOUT)
                    .pollInterval(POLL_INTERVAL)
                    .until(() -> readMetric(cluster, CACHE_METRIC) == MIN_CACHE_BYTES);
            assertThat(readMetric(cluster, "tuvalu_memory_available_bytes")).isBetween(1L, 2 * REMAINING_BYTES);
            assertRowsArePresent(cluster);
        }
    }

    private static void sendNewIds(TestCluster cluster) throws IOException {
        try (TuvaluClient client = cluster.connectClient()) {
            for (long firstId = 0; firstId < USER_COUNT; firstId += BATCH_SIZE) {
                var batch = new EventBatchBuilder(List.of("user", "clip", "author", "category"));
                LongStream.range(firstId, firstId + BATCH_SIZE).forEach(id -> batch.addEvent("like", id, id, id, 1));
                client.sendEvents(batch.build("batch-" + firstId)).join();
            }
        }
    }

    private static void assertRowsArePresent(TestCluster cluster) throws IOException {
        List<Long> ids = LongStream.range(0, 500)
                .map(index -> index * (USER_COUNT / 500))
                .boxed()
                .toList();
        assertThat(cluster.readRows(REPLICA, "clip", ids).getPresentList())
                .hasSameSizeAs(ids)
                .containsOnly(true);
    }

    private static long readMetric(TestCluster cluster, String name) throws IOException {
        try (InputStream body =
                URI.create(cluster.getNode(REPLICA).url() + "/metrics").toURL().openStream()) {
            return new String(body.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith(name + " "))
                    .mapToLong(line -> (long) Double.parseDouble(line.substring(name.length())))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
