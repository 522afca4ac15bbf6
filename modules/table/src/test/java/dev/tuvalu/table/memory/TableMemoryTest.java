package dev.tuvalu.table.memory;

import static dev.tuvalu.table.memory.TableMemory.BlockKind.INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class TableMemoryTest {
    @AutoClose
    private final TableMemory memory = new TableMemory();

    @Test
    void reusesAdjacentFreedBlocksAsOneZeroedBlock() {
        long first = memory.allocateBlock(INDEX, 128);
        long second = memory.allocateBlock(INDEX, 64);
        long third = memory.allocateBlock(INDEX, 256);
        memory.allocateBlock(INDEX, 64);
        NativeMemory.putLong(second, -1);
        memory.freeBlock(INDEX, first, 128);
        memory.freeBlock(INDEX, third, 256);
        memory.freeBlock(INDEX, second, 64);

        assertThat(memory.getUsedBytes()).isEqualTo(64);
        assertThat(memory.allocateBlock(INDEX, 448)).isEqualTo(first);
        assertThat(NativeMemory.getLong(second)).isZero();
    }

    @Test
    void allocatesABlockLargerThanTheNextSlab() {
        long address = memory.allocateBlock(INDEX, 3 << 20);
        NativeMemory.putLong(address + (3 << 20) - Long.BYTES, 7);

        assertThat(memory.getUsedBytes()).isEqualTo(3 << 20);
    }
}
