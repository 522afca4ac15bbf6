package dev.tuvalu.storage.disk;

import static dev.tuvalu.storage.disk.DiskStalls.OWN_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.tuvalu.api.v1.StorageStatus;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DiskStallsTest {
    private static final StorageStatus STATUS = StorageStatus.newBuilder()
            .addNodes(StorageStatus.Node.newBuilder().setName("storage-0").setState("writable"))
            .addNodes(StorageStatus.Node.newBuilder().setName("storage-1").setState("missing"))
            .build();

    private long nowNanos;

    private final DiskStalls stalls = new DiskStalls(new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @Test
    void reportsTheOwnDiskAfterTenSecondsWithoutACompletedPoll() {
        stalls.recordPoll(Map.of(OWN_NAME, 0L), /* isInQuorum= */ true);
        nowNanos += Duration.ofSeconds(9).toNanos();
        assertThat(stalls.isOwnDiskStalled()).isFalse();

        nowNanos += Duration.ofSeconds(1).toNanos();
        assertThat(stalls.isOwnDiskStalled()).isTrue();

        stalls.recordPoll(Map.of(OWN_NAME, 1L), /* isInQuorum= */ true);
        assertThat(stalls.isOwnDiskStalled()).isFalse();
    }

    @Test
    void reportsTheOwnDiskFromTheTenthStalledPollUntilItsCounterAdvances() {
        for (long poll = 0; poll <= 10; poll++) {
            stalls.recordPoll(Map.of(OWN_NAME, 0L, "storage-0", poll), /* isInQuorum= */ true);
            assertThat(stalls.isOwnDiskStalled()).isEqualTo(poll == 10);
        }
        assertThat(stalls.addReplicationError(STATUS)).isEqualTo(STATUS);

        stalls.recordPoll(Map.of(OWN_NAME, 1L, "storage-0", 10L), /* isInQuorum= */ true);

        assertThat(stalls.isOwnDiskStalled()).isFalse();
    }

    @Test
    void reportsTheOwnDiskFromTheFifthPollOutsideTheQuorumUntilItRejoins() {
        for (long poll = 0; poll <= 5; poll++) {
            stalls.recordPoll(Map.of(OWN_NAME, poll, "storage-0", poll), /* isInQuorum= */ poll == 0);
            assertThat(stalls.isOwnDiskStalled()).isEqualTo(poll == 5);
        }

        stalls.recordPoll(Map.of(OWN_NAME, 6L, "storage-0", 6L), /* isInQuorum= */ true);

        assertThat(stalls.isOwnDiskStalled()).isFalse();
    }

    @Test
    void reportsNothingWhileNoQuorumExists() {
        for (int poll = 0; poll < 100; poll++) {
            stalls.recordPoll(Map.of(OWN_NAME, 0L, "storage-0", 0L), /* isInQuorum= */ false);
        }

        assertThat(stalls.isOwnDiskStalled()).isFalse();
    }

    @Test
    void namesOnlyTheStalledStorageNodesThatAreWritable() {
        for (long poll = 0; poll <= 10; poll++) {
            stalls.recordPoll(Map.of(OWN_NAME, poll, "storage-0", 0L, "storage-1", 0L), /* isInQuorum= */ true);
        }

        assertThat(stalls.addReplicationError(STATUS).getReplicationError()).endsWith(": storage-0");
    }

    @Test
    void marksAWritableNodeAsSlowFromTheThirdStalledPoll() {
        for (long poll = 0; poll <= 3; poll++) {
            stalls.recordPoll(Map.of(OWN_NAME, poll, "storage-0", 0L, "storage-1", 0L), /* isInQuorum= */ true);
            assertThat(stalls.markSlowNodes(STATUS).getNodesList())
                    .extracting(StorageStatus.Node::getSlow)
                    .containsExactly(poll == 3, false);
        }
    }

    @Test
    void reportsNothingWhileNoCounterAdvances() {
        for (int poll = 0; poll < 100; poll++) {
            stalls.recordPoll(Map.of(OWN_NAME, 0L, "storage-0", 0L), /* isInQuorum= */ true);
        }

        assertThat(stalls.isOwnDiskStalled()).isFalse();
        assertThat(stalls.addReplicationError(STATUS)).isEqualTo(STATUS);
    }
}
