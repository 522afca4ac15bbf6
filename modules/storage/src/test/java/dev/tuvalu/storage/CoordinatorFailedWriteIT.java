package dev.tuvalu.storage;

import static dev.tuvalu.storage.FailedWriteFixture.runWithEachFault;
import static dev.tuvalu.storage.TestCluster.retryUntilSuccess;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.storage.FailedWriteFixture.Restart;
import dev.tuvalu.storage.FaultyDisk.Fault;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorFailedWriteIT {
    /** Exceeds the buffer of ZooKeeper's log, so that a record takes several writes. */
    private static final ByteString VALUE = ByteString.copyFromUtf8("value".repeat(4_000));

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @Test
    void keepsAcknowledgedValuesAfterEachFailedWrite() throws Exception {
        runWithEachFault(directory, (clusterDirectory, fault) -> {
            try (var coordinator = new Coordinator(new TestCluster(clusterDirectory, 1, 0), fault)) {
                coordinator.cluster.startAll();
                coordinator.failWhileRunning("*:log.N", Restart.ALWAYS);
                coordinator.failWhileRunning("*:disk-record.tmp", Restart.ONLY_AFTER_IO_ERROR);
                assertThat(coordinator.failWhileStarting())
                        .contains(
                                "zookeeper:version-N:acceptedEpoch.tmp",
                                "zookeeper:version-N:currentEpoch.tmp",
                                "zookeeper:version-N:incomplete-snapshot.tmp");
                coordinator.failWhileStopping();
            }
        });
    }

    @Test
    void restartedNodeWaitsForItsUnmountedDisk() throws Exception {
        try (var coordinator = new Coordinator(new TestCluster(directory, 1, 0), Fault.WRITE_IO_ERROR)) {
            coordinator.cluster.startAll();
            coordinator.failWhileUnmounted("*:log.N");
        }
    }

    private static final class Coordinator extends FailedWriteFixture {
        private final List<String> acknowledgedPaths = new ArrayList<>();
        private final MetadataStore metadata;
        private int attemptCount;

        Coordinator(TestCluster cluster, Fault fault) throws Exception {
            super(cluster, cluster.getCoordinators().getFirst(), fault);
            metadata = cluster.connect().metadata();
        }

        @Override
        void writeData() throws Exception {
            String path = "/test/" + attemptCount++;
            metadata.compareAndSet(path, MetadataStore.ABSENT_VERSION, VALUE).get();
            acknowledgedPaths.add(path);
        }

        @Override
        void assertHasAcknowledgedData() {
            for (String path : acknowledgedPaths) {
                assertThat(retryUntilSuccess(() -> metadata.readLinearizable(path))
                                .value()
                                .equals(VALUE))
                        .as("%s has its value after %s", path, fault)
                        .isTrue();
            }
        }
    }
}
