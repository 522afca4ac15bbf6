package dev.tuvalu.frontend.admission;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/**
 * The received part of a request's body, copied to the heap, because a retained slice would pin the whole read buffer. A body that its
 * I/O thread will decode is collected in one of that thread's buffers, which is contiguous and usually cached. Any other, or one that
 * finds no idle buffer, is a list of chunks. Used by one thread at a time, and
 * only the I/O thread appends.
 */
public final class RequestBody {
    /** The reusable buffers of one I/O thread, to which any thread may return one. Their number is fixed, so they are outside every budget. */
    public static final class Buffers {
        static final int MAX_COUNT = 4;

        private final Deque<byte[]> idleBuffers = new ConcurrentLinkedDeque<>();
        private int count;

        private byte @Nullable [] acquireBuffer() {
            if (idleBuffers.isEmpty() && count < MAX_COUNT) {
                count++;
                return new byte[BulkExecutor.MAX_INLINE_BATCH_BYTES];
            }
            return idleBuffers.pollFirst();
        }
    }

    private final Buffers buffers;
    private final int maxBufferedBytes;
    private byte @Nullable [] buffer;
    private ByteString bytes = ByteString.EMPTY;

    /** {@code maxBufferedBytes} is at most {@link BulkExecutor#MAX_INLINE_BATCH_BYTES}. */
    public RequestBody(Buffers buffers, int maxBufferedBytes) {
        this.buffers = buffers;
        this.maxBufferedBytes = maxBufferedBytes;
    }

    public void appendBytes(ByteBuf content) {
        int sizeBytes = bytes.size() + content.readableBytes();
        if (sizeBytes > maxBufferedBytes) {
            bytes = detachBytes();
        } else if (buffer == null && bytes.isEmpty()) {
            buffer = buffers.acquireBuffer();
        }
        if (buffer == null) {
            bytes = bytes.concat(UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(content)));
        } else {
            content.getBytes(content.readerIndex(), buffer, bytes.size(), content.readableBytes());
            bytes = UnsafeByteOperations.unsafeWrap(buffer, 0, sizeBytes);
        }
    }

    /** The result is valid until {@link #clear}. */
    public ByteString getBytes() {
        return bytes;
    }

    /** Like {@link #getBytes}, but the result stays valid, on any thread. */
    public ByteString detachBytes() {
        if (buffer != null) {
            ByteString copy = ByteString.copyFrom(buffer, 0, bytes.size());
            clear();
            bytes = copy;
        }
        return bytes;
    }

    public void clear() {
        bytes = ByteString.EMPTY;
        if (buffer != null) {
            buffers.idleBuffers.addFirst(buffer);
            buffer = null;
        }
    }
}
