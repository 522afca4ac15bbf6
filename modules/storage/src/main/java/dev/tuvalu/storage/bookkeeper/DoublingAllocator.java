package dev.tuvalu.storage.bookkeeper;

import com.google.common.math.LongMath;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.buffer.UnpooledUnsafeDirectByteBuf;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.internal.PlatformDependent;

/**
 * The BookKeeper client's allocator, whose direct buffers grow by doubling. Netty's allocators grow in steps of 4 MiB,
 * so receiving one 60 MiB entry zeroes and copies about 500 MiB. See journal/streams-and-placement.md.
 *
 * <p>Buffers are not pooled, because pooled ones would leak when a connection closes during its handshake.
 */
final class DoublingAllocator extends AbstractByteBufAllocator {
    DoublingAllocator() {
        super(/* preferDirect= */ false);
        // BookKeeper's own allocator does the same: sampled stack traces cost CPU on the data path.
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    }

    @Override
    public int calculateNewCapacity(int minNewCapacity, int maxCapacity) {
        int steppedCapacity = super.calculateNewCapacity(minNewCapacity, maxCapacity);
        return (int) Math.min(LongMath.ceilingPowerOfTwo(steppedCapacity), maxCapacity);
    }

    @Override
    public boolean isDirectBufferPooled() {
        return false;
    }

    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
        return UnpooledByteBufAllocator.DEFAULT.heapBuffer(initialCapacity, maxCapacity);
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
        return PlatformDependent.hasUnsafe()
                ? new UnpooledUnsafeDirectByteBuf(this, initialCapacity, maxCapacity)
                : new UnpooledDirectByteBuf(this, initialCapacity, maxCapacity);
    }
}
