package dev.tuvalu.node.disk;

import static com.google.common.base.Preconditions.checkState;
import static dev.tuvalu.core.storage.RowFiles.MAX_READ_RANGES;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * A context of Linux's asynchronous I/O, which gives the disk several reads with one notification and one wake-up. Six pages take
 * a third of the time and the CPU of six blocking reads; see journal/dormant-rows.md. Used by one thread at a time.
 */
final class AsyncReads {
    // The layouts of struct iocb and struct io_event. An iocb's other fields are zero for a read.
    private static final long REQUEST_BYTES = 64;
    private static final long DESCRIPTOR_OFFSET = 20;
    private static final long ADDRESS_OFFSET = 24;
    private static final long SIZE_OFFSET = 32;
    private static final long POSITION_OFFSET = 40;
    private static final long EVENT_BYTES = 32;
    private static final long RESULT_OFFSET = 16;

    private final Arena arena = Arena.ofAuto();
    private final MemorySegment requests = arena.allocate(MAX_READ_RANGES * REQUEST_BYTES, Long.BYTES);
    private final MemorySegment requestAddresses = arena.allocate(JAVA_LONG, MAX_READ_RANGES);
    private final MemorySegment events = arena.allocate(MAX_READ_RANGES * EVENT_BYTES, Long.BYTES);
    private final long contextId;
    private int requestCount;
    private long submittedCount;
    private long submitResult;

    /** The context lasts as long as the process. */
    AsyncReads() throws IOException {
        MemorySegment id = arena.allocate(JAVA_LONG);
        long result = SystemCall.IO_SETUP.invokeCall(MAX_READ_RANGES, id.address());
        if (result < 0) {
            throw new IOException("io_setup failed with errno %d; check fs.aio-max-nr".formatted(-result));
        }
        contextId = id.get(JAVA_LONG, 0);
    }

    /** Sets the read at {@code index}, which fills the direct buffer {@code target}, and removes those after it. */
    void setRead(int index, int descriptor, long position, ByteBuffer target) {
        MemorySegment request = requests.asSlice(index * REQUEST_BYTES);
        // The kernel copies the first field to the read's event.
        request.set(JAVA_LONG, 0, target.remaining());
        request.set(JAVA_INT, DESCRIPTOR_OFFSET, descriptor);
        request.set(JAVA_LONG, ADDRESS_OFFSET, MemorySegment.ofBuffer(target).address());
        request.set(JAVA_LONG, SIZE_OFFSET, target.remaining());
        request.set(JAVA_LONG, POSITION_OFFSET, position);
        requestAddresses.setAtIndex(JAVA_LONG, index, request.address());
        requestCount = index + 1;
    }

    /** Starts the reads, after which their descriptors may be closed. {@link #awaitReads} must follow. */
    void submitReads() {
        submittedCount = 0;
        do {
            submitResult = SystemCall.IO_SUBMIT.invokeCall(
                    contextId, requestCount - submittedCount, requestAddresses.address() + submittedCount * Long.BYTES);
            submittedCount += Math.max(0, submitResult);
        } while (submitResult > 0 && submittedCount < requestCount);
    }

    /** Blocks until no read is in flight, and then fails unless each one has filled its buffer. */
    void awaitReads() throws IOException {
        for (long eventCount = 0; eventCount < submittedCount; ) {
            long remainingCount = submittedCount - eventCount;
            long result = SystemCall.IO_GETEVENTS.invokeCall(
                    contextId, remainingCount, remainingCount, events.address() + eventCount * EVENT_BYTES);
            checkState(result >= 0, "io_getevents failed with errno %s", -result);
            eventCount += result;
        }
        if (submittedCount < requestCount) {
            throw new IOException("io_submit failed with errno " + -submitResult);
        }
        for (long offset = 0; offset < submittedCount * EVENT_BYTES; offset += EVENT_BYTES) {
            long result = events.get(JAVA_LONG, offset + RESULT_OFFSET);
            if (result != events.get(JAVA_LONG, offset)) {
                throw new IOException(result < 0 ? "A read failed with errno " + -result : "A file is too short");
            }
        }
    }
}
