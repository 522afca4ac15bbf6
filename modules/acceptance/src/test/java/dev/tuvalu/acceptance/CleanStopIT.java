package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.cli.local.LocalNode;
import dev.tuvalu.client.NodeClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Clusters that are stopped with SIGTERM, and start without a coordinator or a storage node. */
class CleanStopIT extends RecoveryFixture {
    private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(8);

    CleanStopIT() {
        super(/* checkpointInterval= */ "1000d", "--replicas=1");
    }

    @Test
    @Order(1)
    void clusterStartsWithoutACoordinatorAndAStorageNode() throws IOException {
        stopAllNodes();
        backUpDisk("coordinator-1");
        // A volume snapshot keeps the file's inode, and the node replaces the file instead of changing it.
        Path record = Path.of("zookeeper/disk-record");
        Path snapshotRecord = Path.of(getDisk("coordinator-1") + ".backup").resolve(record);
        Files.delete(snapshotRecord);
        Files.createLink(snapshotRecord, getDisk("coordinator-1").resolve(record));

        startAllNodesExcept("coordinator-2", "storage-0");

        sendBatch();
        assertThat(readEventCounts()).containsOnly(expectedEventCount);
    }

    /** Neither of the two coordinators' disks shows that the cluster has run since its clean stop. */
    @Test
    @Order(2)
    void snapshotOfTheCleanStopWaitsAndTheVerdictNamesTheAbsentCoordinator() throws IOException {
        cluster.killNode("coordinator-0");
        cluster.killNode("coordinator-1");
        restoreBackup("coordinator-1");

        startAllNodesExcept("coordinator-0");

        await().atMost(TIMEOUT)
                .during(OBSERVATION_PERIOD)
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(describeHealth())
                        .contains(
                                "no quorum, and wait for coordinator-0 at",
                                "coordinator-1 runs and has its own disk, but too few nodes have confirmed",
                                "on an empty directory",
                                "Not ready: coordinator-1"));
        startAllNodes();
        sendBatchAndCheckCounts();
    }

    private String describeHealth() throws IOException {
        try (NodeClient node = cluster.connectNode("ingest-0")) {
            return node.getHealth().join().toString();
        }
    }

    private void stopAllNodes() throws IOException {
        List<LocalNode> nodes = cluster.getLocalCluster().listNodes();
        nodes.forEach(node -> ProcessHandle.of(node.pid()).ifPresent(ProcessHandle::destroy));
        await().atMost(TIMEOUT).until(() -> nodes.stream().noneMatch(LocalNode::isRunning));
    }

    private void startAllNodesExcept(String... absentNames) throws IOException {
        for (LocalNode node : cluster.getLocalCluster().listNodes()) {
            if (!List.of(absentNames).contains(node.name())) {
                cluster.getLocalCluster().startNode(node.name());
            }
        }
    }
}
