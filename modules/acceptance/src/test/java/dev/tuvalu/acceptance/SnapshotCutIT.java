package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.api.Limits;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.snapshot.Snapshot;
import dev.tuvalu.snapshot.store.DirectoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Snapshots of a cluster with rows on disk, while it trains on Kafka and direct batches, deletes users, and loses nodes. */
@Timeout(900)
class SnapshotCutIT {
    private interface Fault {
        void injectFault() throws IOException;
    }

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @AutoClose
    private KafkaBroker broker;

    @AutoClose
    private S3Server s3;

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private ConsumerProcesses consumers;

    @AutoClose
    private CutTraffic traffic;

    @Test
    void everySnapshotIsOneCutAndTheLastContinuesInANewCluster() throws Exception {
        s3 = new S3Server(directory.resolve("s3"));
        broker = new KafkaBroker(directory.resolve("kafka"));
        broker.createTopic(CutTraffic.TOPIC, CutTraffic.KAFKA_PARTITION_COUNT);
        startCluster(
                "source",
                "--trainers=3",
                "--set=cluster.shards=3",
                "--set=cluster.partitions=3",
                "--set=table.segments=16",
                "--set=table.max_memory=8MiB",
                "--set=table.max_disk=256MiB");
        consumers.startConsumer(CutTraffic.TOPIC, "feed");
        traffic = new CutTraffic(cluster, broker);
        await().atMost(Duration.ofMinutes(3)).until(this::hasDormantRows);

        checkSnapshot("pauses", () -> {
            cluster.pauseNode("trainer-0");
            cluster.pauseNode("ingest-0");
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
            cluster.resumeNode("trainer-0");
            cluster.resumeNode("ingest-0");
        });
        checkSnapshot("kills", () -> {
            cluster.killNode("trainer-1");
            cluster.killNode("ingest-1");
        });
        String location = S3Server.formatLocation("daily/monday");
        runWithS3("snapshot", location, "--dir", cluster.getLocalCluster().getDirectory());
        traffic.stopSenders();
        consumers.close();
        cluster.close();

        startCluster("restored", "--set=cluster.shards=2");
        runWithS3("restore", location, "--dir", cluster.getLocalCluster().getDirectory());
        consumers
                .awaitExit(consumers.startConsumer(CutTraffic.TOPIC, "feed", "--stop-at=end"))
                .assertSuccess();

        for (List<Long> ids : Lists.partition(traffic.listRecordIds(), Limits.MAX_ROW_IDS)) {
            assertThat(Set.copyOf(cluster.readRows("trainer-0", "clip", ids).getEventCountsList()))
                    .containsExactly(1L);
        }
        assertThat(cluster.readRows("replica-0", "user", List.of(0L, 1L)).getPresentList())
                .containsExactly(false, true);
        assertThat(s3.listFiles("daily/monday")).hasSize(12).contains("SHA256SUMS", "fingerprints-2.bin");
    }

    /** Injects the fault once the command has begun to copy. */
    private void checkSnapshot(String name, Fault fault) throws IOException {
        Path snapshot = directory.resolve(name);
        CutTraffic.Progress before = traffic.getProgress();
        CompletableFuture<CommandResult> result = CompletableFuture.supplyAsync(
                () -> Uncheck.get(() -> cluster.runCommand("snapshot", snapshot)), Thread.ofVirtual()::start);
        await().atMost(Duration.ofMinutes(2))
                .pollInterval(Duration.ofMillis(5))
                .until(() -> Files.exists(snapshot) || result.isDone());
        fault.injectFault();
        result.join().assertSuccess();
        traffic.assertIsCut(Snapshot.openSnapshot(new DirectoryStore(snapshot)), before);
    }

    private void startCluster(String name, String... options) throws IOException {
        cluster = TestCluster.startCluster(
                directory.resolve(name),
                Stream.concat(Stream.of(options), Stream.of("--replicas=1", "--set=node.max_warm_up=0s"))
                        .toArray());
        consumers = new ConsumerProcesses(cluster, broker, directory.resolve(name));
        consumers.addKafkaProperties("session.timeout.ms=3000", "heartbeat.interval.ms=300");
    }

    private boolean hasDormantRows() throws IOException {
        try (NodeClient trainer = cluster.connectNode("trainer-0")) {
            return trainer.getStatus().join().getShardsList().stream()
                    .anyMatch(shard -> shard.getDormantRowCount() > 0);
        }
    }

    private void runWithS3(Object... arguments) throws IOException {
        CommandResult.runProcess(s3.configureCommand(CommandResult.prepareTuvalu(arguments)))
                .assertSuccess();
    }
}
