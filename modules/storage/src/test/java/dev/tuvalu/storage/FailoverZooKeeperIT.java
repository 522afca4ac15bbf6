package dev.tuvalu.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.storage.common.StorageSettings;
import dev.tuvalu.storage.zookeeper.FailoverZooKeeper;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class FailoverZooKeeperIT {
    @Test
    void slowCallbackDoesNotReplaceTheSession(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        // With one coordinator, no other server can legitimately respond sooner than the session's own.
        try (var cluster = new TestCluster(directory, 1, 0)) {
            cluster.startAll().connect().metadata().readLinearizable("/any").get();
            try (var zooKeeper = FailoverZooKeeper.open(StorageSettings.fromConfig(cluster.getConfig()))) {
                TestCluster.waitUntil(
                        () -> assertThat(zooKeeper.findServer().isPresent()).isTrue());
                zooKeeper.exists("/", false);
                long sessionId = zooKeeper.getSessionId();
                var finished = new CompletableFuture<Void>();

                zooKeeper.exists(
                        "/",
                        false,
                        (_, _, _, _) -> {
                            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
                            finished.complete(null);
                        },
                        null);
                finished.get();

                zooKeeper.exists("/", false);
                assertThat(zooKeeper.getSessionId()).isEqualTo(sessionId);
            }
        }
    }
}
