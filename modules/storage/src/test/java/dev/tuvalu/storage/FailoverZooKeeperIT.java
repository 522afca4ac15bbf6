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

    @Test
    void sessionOnASlowServerIsKeptWhileTheOthersRefuse(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        try (var cluster = new TestCluster(directory, 1, 0)) {
            cluster.startAll().connect().metadata().readLinearizable("/any").get();
            String coordinators = "cluster.coordinators = [\"%1$s:%2$d\", \"%1$s:%3$d\", \"%1$s:%4$d\"]"
                    .formatted(
                            TestCluster.HOST,
                            cluster.getCoordinators().getFirst().getPort(),
                            cluster.getSparePort(),
                            cluster.getSparePort() + 4);
            StorageSettings settings = StorageSettings.fromConfig(cluster.getConfig(coordinators));
            try (var zooKeeper = FailoverZooKeeper.open(settings)) {
                zooKeeper.setSlowServers(settings.zooKeeperServers().subList(0, 1));

                // A pause of this process may still cost one session.
                TestCluster.waitUntil(() -> {
                    assertThat(zooKeeper.findServer()).isPresent();
                    long sessionId = zooKeeper.getSessionId();
                    Thread.sleep(Duration.ofSeconds(3));
                    assertThat(zooKeeper.findServer()).isPresent();
                    assertThat(zooKeeper.getSessionId()).isEqualTo(sessionId);
                });
            }
        }
    }
}
