package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.retryUntilSuccess;
import static dev.tuvalu.storage.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class DiskProbeIT {
    @Test
    void firstProbeAfterAPauseNamesThePausedNodes(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        try (var cluster = new TestCluster(directory, 3, 1)) {
            cluster.startAll();
            var probe = new DiskProbe(cluster.getConfig());
            waitUntil(() ->
                    assertThat(probe.probeDisks().get()).isEqualTo(new DiskProbe.Result(Set.of(), Set.of(), Set.of())));
            NodeProcess coordinator = cluster.getCoordinators().getFirst();

            coordinator.pause();
            cluster.getStorageNodes().getFirst().pause();

            DiskProbe.Result result = retryUntilSuccess(probe::probeDisks);
            assertThat(result.stalledCoordinators()).contains(TestCluster.HOST + ":" + coordinator.getPort());
            assertThat(result.stalledStorageNodes()).containsExactly("storage-0");
        }
    }
}
