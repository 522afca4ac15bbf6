package dev.tuvalu.storage.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import org.junit.jupiter.api.Test;

class DoublingAllocatorTest {
    @Test
    void largeReceiveBufferDoublesUpToItsMaximumCapacity() {
        ByteBuf buffer = new DoublingAllocator().ioBuffer(1024, 20 << 20);
        try {
            assertThat(buffer.ensureWritable(9 << 20).capacity()).isEqualTo(16 << 20);
            assertThat(buffer.ensureWritable(17 << 20).capacity()).isEqualTo(20 << 20);
        } finally {
            buffer.release();
        }
    }
}
