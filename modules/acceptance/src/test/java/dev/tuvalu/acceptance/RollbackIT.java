package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.loadgen.connection.Calls;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows the runbook's procedure for bad events, on a cluster with rows on disk that keeps receiving events. */
@Timeout(900)
class RollbackIT {
    private static final int BATCH_SIZE = 1000;
    private static final int OLD_ID_COUNT = 60_000;
    private static final int FIRST_BAD_ID = 50_000;
    private static final int END_BAD_ID = 70_000;
    private static final int FIRST_GOOD_ID = 100_000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private TuvaluClient client;

    @Test
    void undoesOnlyTheBadEventsAlthoughATrainerIsKilled() throws Exception {
        cluster = TestCluster.startCluster(
                directory.resolve("cluster"),
                "--replicas=1",
                "--trainers=3",
                "--set=node.max_warm_up=0s",
                "--set=cluster.shards=3",
                "--set=checkpoint.interval=3s",
                "--set=table.segments=16",
                "--set=table.max_memory=4MiB",
                "--set=table.max_disk=256MiB");
        client = cluster.connectClient();
        sendRange("like", 0, OLD_ID_COUNT);
        List<Long> poisonedIds = listIds(FIRST_BAD_ID, OLD_ID_COUNT);
        List<Float> biases = cluster.readRows("replica-0", "clip", poisonedIds).getBiasesList();
        assertThat(listShards()).anyMatch(shard -> shard.getDormantRowCount() > 0);
        Instant to = readTime();
        sendRange("skip", FIRST_BAD_ID, END_BAD_ID);
        Instant resumeAt = readTime();
        sendRange("like", FIRST_GOOD_ID, FIRST_GOOD_ID + BATCH_SIZE);
        List<Long> deletedUsers = List.of(1L, (long) FIRST_BAD_ID, (long) FIRST_GOOD_ID);
        client.deleteRows(DeleteRowsRequest.newBuilder()
                        .setBatchId("erase")
                        .setFeature("user")
                        .addAllIds(deletedUsers)
                        .build())
                .join();
        cluster.runCommand("rollback", "--to", resumeAt, "--resume-at", to).assertFailure("before --resume-at");
        var isStopped = new AtomicBoolean();
        CompletableFuture<Long> endGoodId =
                CompletableFuture.supplyAsync(() -> sendGoodEvents(isStopped), Thread.ofVirtual()::start);

        Process rollback = CommandResult.prepareTuvalu(
                        "rollback", "--dir", directory.resolve("cluster"), "--to", to, "--resume-at", resumeAt)
                .redirectErrorStream(true)
                .start();
        await().atMost(Duration.ofMinutes(2))
                .pollInterval(Duration.ofMillis(10))
                .until(() -> !rollback.isAlive() || listShards().stream().anyMatch(ShardStatus::getRestoreIncomplete));
        cluster.killNode("trainer-1");
        String output = rollback.inputReader().readAllAsString();
        isStopped.set(true);

        assertThat(rollback.waitFor()).as(output).isZero();
        assertThat(cluster.readRows("replica-0", "clip", poisonedIds).getBiasesList())
                .isEqualTo(biases);
        sendRange("skip", FIRST_BAD_ID, FIRST_BAD_ID + BATCH_SIZE);
        assertThat(readClipCounts(0, OLD_ID_COUNT)).containsExactly(1L);
        assertThat(readClipCounts(OLD_ID_COUNT, END_BAD_ID)).containsExactly(0L);
        assertThat(readClipCounts(FIRST_GOOD_ID, endGoodId.join())).containsExactly(1L);
        assertThat(cluster.readRows("replica-0", "user", deletedUsers).getPresentList())
                .containsOnly(false);
        assertThat(cluster.readRows("trainer-0", "category", List.of(0L)).getEventCounts(0))
                .isEqualTo(OLD_ID_COUNT + endGoodId.join() - FIRST_GOOD_ID);
    }

    /** Returns the end of the IDs. */
    private long sendGoodEvents(AtomicBoolean isStopped) {
        long id = FIRST_GOOD_ID + BATCH_SIZE;
        // However slowly the test runs, its cluster evicts no row.
        for (; !isStopped.get() && id < 2 * FIRST_GOOD_ID; id += 20) {
            sendRange("like", id, id + 20);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
        }
        return id;
    }

    /** Every event has a user and a clip of its own. A repeated call is a retry. */
    private void sendRange(String action, long firstId, long endId) {
        for (List<Long> ids : Lists.partition(listIds(firstId, endId), BATCH_SIZE)) {
            var batch = new EventBatchBuilder(List.of("user", "clip", "author", "category"));
            ids.forEach(id -> batch.addEvent(action, id, id, id % 50, 0));
            SendEventsRequest request = batch.build(action + ids.getFirst());
            Calls.retryUntilSuccess(Duration.ofMinutes(2), () -> Calls.waitForResult(client.sendEvents(request)));
        }
    }

    private Set<Long> readClipCounts(long firstId, long endId) throws IOException {
        var counts = new ArrayList<Long>();
        for (List<Long> ids : Lists.partition(listIds(firstId, endId), Limits.MAX_ROW_IDS)) {
            counts.addAll(cluster.readRows("trainer-0", "clip", ids).getEventCountsList());
        }
        return Set.copyOf(counts);
    }

    private List<ShardStatus> listShards() throws IOException {
        try (NodeClient trainer = cluster.connectNode("trainer-0")) {
            return trainer.getStatus().join().getShardsList();
        }
    }

    private static List<Long> listIds(long firstId, long endId) {
        return LongStream.range(firstId, endId).boxed().toList();
    }

    /** The logs' times are whole milliseconds. */
    private static Instant readTime() {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
        return Instant.now();
    }
}
