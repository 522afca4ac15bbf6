package dev.tuvalu.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.StorageStatus;
import org.junit.jupiter.api.Test;

class DiskBudgetTest {
    private final StorageStatus.Builder status = StorageStatus.newBuilder();

    @Test
    void fullNodesAddNoSpace() {
        addMachines(11, 0);
        addMachines(3, 1_200);
        assertThat(getAvailableBytes()).isEqualTo(1_200);
    }

    @Test
    void twoLargeDisksAddNoMoreThanTheThirdLargest() {
        addMachines(2, 1_000_000);
        addMachines(1, 0);
        assertThat(getAvailableBytes()).isZero();
        addMachines(2, 1_200);
        assertThat(getAvailableBytes()).isEqualTo(1_600);
    }

    @Test
    void hostsOfOneMachineHoldOneCopy() {
        addMachines(2, 1_200);
        addNode("rack", "first-host", 1_200);
        addNode("rack", "second-host", 1_200);
        assertThat(getAvailableBytes()).isEqualTo(1_200);
    }

    @Test
    void machinesOnOneHostShareItsDisk() {
        for (int index = 0; index < 4; index++) {
            addNode("machine-" + index, "host", 1_200);
        }
        assertThat(getAvailableBytes()).isEqualTo(400);
    }

    @Test
    void largeZoneAddsNoMoreThanTheOthersCanCopy() {
        addMachines(3, 1_000_000);
        addMachines(2, 600);
        for (int index = 0; index < status.getNodesCount(); index++) {
            status.getNodesBuilder(index).setZone(index < 3 ? "large" : "small");
        }
        assertThat(getAvailableBytes()).isEqualTo(1_200);
    }

    private long getAvailableBytes() {
        return DiskBudget.fromStatus(status.build()).orElseThrow().availableBytes();
    }

    private void addMachines(int machineCount, long freeBytes) {
        for (int index = 0; index < machineCount; index++) {
            addNode("machine-" + status.getNodesCount(), "host-" + status.getNodesCount(), freeBytes);
        }
    }

    private void addNode(String machine, String host, long freeBytes) {
        status.addNodes(StorageStatus.Node.newBuilder()
                .setMachine(machine)
                .setAddress(host + ":7000")
                .setFreeBytes(freeBytes));
    }
}
