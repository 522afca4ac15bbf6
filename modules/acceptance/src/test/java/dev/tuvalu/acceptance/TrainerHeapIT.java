package dev.tuvalu.acceptance;

import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.client.TuvaluClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One trainer runs every worker and owns every shard, and finds a backlog of the largest batches of a wide schema. */
@Timeout(900)
class TrainerHeapIT {
    private static final int LIST_LENGTH = 512;
    private static final int BATCH_COUNT = 80;

    @Test
    void trainsTheBacklogWithinItsHeap(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        Path config = Files.writeString(directory.resolve("wide.conf"), """
                model { features = [user, history, tags], objectives = [a, b, c, d, e, f, g, h] }
                features { history { side = request, max_ids = 512 }, tags.max_ids = 512 }
                cluster.partitions = 16
                """);
        try (var cluster = TestCluster.startCluster(
                        directory.resolve("cluster"), "--trainers=1", "--replicas=1", "--config=" + config);
                TuvaluClient client = cluster.connectClient();
                NodeClient ingest = cluster.connectNode("ingest-0")) {
            int eventCount = ingest.getTopology().join().getMaxEvents();
            SendEventsRequest.Builder batch = createBatch(eventCount);
            cluster.killNode("trainer-0");
            for (int index = 0; index < BATCH_COUNT; index++) {
                client.sendEvents(batch.setBatchId("batch-" + index).build()).join();
            }

            cluster.runCommand("start", "trainer-0").assertSuccess();

            try (NodeClient trainer = cluster.connectNode("trainer-0")) {
                await().atMost(Duration.ofMinutes(10))
                        .failFast(
                                "The trainer has exited",
                                () -> !cluster.getNode("trainer-0").isRunning())
                        .ignoreException(CompletionException.class)
                        .until(
                                () -> trainer.getStatus().join().getDense().getEventCountsList(),
                                List.of((long) BATCH_COUNT * eventCount)::equals);
            }
        }
    }

    private static SendEventsRequest.Builder createBatch(int eventCount) {
        var batch = SendEventsRequest.newBuilder();
        batch.addColumnsBuilder().setFeature("user").addAllIds(Collections.nCopies(eventCount, 1L));
        for (String feature : List.of("history", "tags")) {
            Column.Builder column = batch.addColumnsBuilder()
                    .setFeature(feature)
                    .addAllIdCounts(Collections.nCopies(eventCount, LIST_LENGTH));
            LongStream.range(0, (long) eventCount * LIST_LENGTH).forEach(column::addIds);
        }
        batch.addLabelsBuilder().setObjective("a").setValues(ByteString.copyFrom(new byte[eventCount]));
        return batch;
    }
}
