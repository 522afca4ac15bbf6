package dev.tuvalu.storage.disk;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.storage.MetadataStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MetadataRollbacksTest {
    private final Map<String, MetadataStore.VersionedValue> values = new HashMap<>();
    private boolean hasConcurrentReport;

    /** With {@code hasConcurrentReport}, another node's report precedes the next write of the list. */
    private final MetadataStore store = new MetadataStore() {
        @Override
        public CompletableFuture<VersionedValue> read(String path) {
            return completedFuture(values.getOrDefault(path, new VersionedValue(ByteString.EMPTY, ABSENT_VERSION)));
        }

        @Override
        public CompletableFuture<VersionedValue> readLinearizable(String path) {
            return read(path);
        }

        @Override
        public CompletableFuture<Long> compareAndSet(String path, long expectedVersion, ByteString value) {
            if (hasConcurrentReport && path.equals("/disks-ahead")) {
                hasConcurrentReport = false;
                VersionedValue stored = read(path).join();
                values.put(
                        path,
                        new VersionedValue(
                                stored.value().concat(ByteString.copyFromUtf8("\nlate=2")), stored.version() + 1));
            }
            if (read(path).join().version() != expectedVersion) {
                return CompletableFuture.failedFuture(new TuvaluException(ErrorCode.UNAVAILABLE, "BadVersion"));
            }
            values.put(path, new VersionedValue(value, expectedVersion + 1));
            return completedFuture(expectedVersion + 1);
        }
    };

    @Test
    void acceptedLossIsUnrepairedUntilARepairCoversItsEpoch() throws Exception {
        var rollbacks = new MetadataRollbacks(store);
        assertThat(rollbacks.hasUnrepairedLoss()).isFalse();
        rollbacks.recordAcceptedLoss(100);
        assertThat(rollbacks.hasUnrepairedLoss()).isTrue();

        rollbacks.recordRepair(90);
        rollbacks.recordAcceptedLoss(100);
        assertThat(rollbacks.hasUnrepairedLoss()).isFalse();

        rollbacks.recordAcceptedLoss(101);
        assertThat(rollbacks.hasUnrepairedLoss()).isTrue();
    }

    @Test
    void acceptanceKeepsAConcurrentReport() throws Exception {
        var rollbacks = new MetadataRollbacks(store);
        rollbacks.reportRollback("early", Duration.ofSeconds(1));
        hasConcurrentReport = true;

        rollbacks.acceptRollbacks();

        assertThat(rollbacks.isAccepted("early")).isTrue();
        assertThat(rollbacks.listRollbacks()).containsOnlyKeys("late");
    }
}
