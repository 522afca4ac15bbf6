package dev.tuvalu.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalMemoryTest {
    @ParameterizedTest
    @CsvSource({"32, 2, 2", "128, 2, 2", "128, 4, 12"})
    void heapsAndTablesTogetherFitTheMachine(long totalGibibytes, int trainerCount, int replicaCount) {
        var memory = new LocalMemory(totalGibibytes << 30, trainerCount, replicaCount);

        long plannedBytes = (2 + trainerCount + replicaCount) * memory.getHeapBytes()
                + trainerCount * memory.getTableBytes(NodeRole.TRAINER)
                + replicaCount * memory.getTableBytes(NodeRole.REPLICA);

        assertThat(plannedBytes).isBetween(memory.totalBytes() * 3 / 4, memory.totalBytes() - (4L << 30));
    }
}
