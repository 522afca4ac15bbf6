package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.testkit.SimulatedLedgerStore;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Three storage nodes whose free space follows the stored ledgers. */
class FullDiskTest {
    private static final long DISK_BYTES = 12 << 20;
    private static final long MIN_FREE_BYTES = 2 << 20;
    private static final int BATCH_COUNT = 150;
    private static final long[] IDS = LongStream.range(0, 2_000).toArray();

    private final Scenario scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides(
            "cluster.shards=1", "checkpoint.interval=1000h", "log.ledger_max_age=2s", "log.orphan_delay=6s"));
    private long lowestFreeBytes = DISK_BYTES;

    @Test
    void trainsMoreThanTheDisksHoldAcrossAnOutageWithoutFillingThem() {
        scenario.traffic.repeatAction(ofMillis(50), this::updateFreeSpace);
        scenario.crashNodes(Role.TRAINER);
        SimulatedNode ingest = scenario.cluster.getNode("ingest-0");
        for (int index = 0; index < BATCH_COUNT && getDiskSpaceError(ingest).isEmpty(); index++) {
            var _ = scenario.traffic.sendBatch(
                    scenario.requests.createBatch(IDS).build());
            scenario.simulator.runFor(ofMillis(200));
        }
        assertThat(getDiskSpaceError(ingest)).contains("short of disk space");

        scenario.restartNodes(Role.TRAINER);
        for (int index = 0; index < BATCH_COUNT; index++) {
            scenario.trainRange(0, IDS.length);
            scenario.simulator.runFor(ofMillis(200));
        }
        assertThat(lowestFreeBytes).isGreaterThan(MIN_FREE_BYTES);
    }

    private static String getDiskSpaceError(SimulatedNode ingest) {
        return ingest.getAdmin().getStatus().getStorage().getDiskSpaceError();
    }

    private void updateFreeSpace() {
        SimulatedLedgerStore ledgers = scenario.simulator.getLedgerStore();
        long freeBytes = DISK_BYTES - ledgers.getStoredBytes();
        lowestFreeBytes = Math.min(lowestFreeBytes, freeBytes);
        var status = StorageStatus.newBuilder();
        for (int index = 0; index < LedgerStore.COPY_COUNT; index++) {
            status.addNodes(StorageStatus.Node.newBuilder()
                    .setName("storage-" + index)
                    .setMachine("machine-" + index)
                    .setMinFreeBytes(MIN_FREE_BYTES)
                    .setFreeBytes(freeBytes));
        }
        ledgers.setStatus(status.build());
    }
}
