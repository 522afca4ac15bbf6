package dev.tuvalu.storage.disk;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.Arrays;

/**
 * Ends the process's run when a write fails, on the thread that saw the error. ZooKeeper and BookKeeper log such an error and
 * continue, although the file may have a partial record, and Linux marks the unwritten pages clean. See journal/failed-writes.md.
 */
public final class DurableWrites {
    public interface Write {
        void run() throws IOException;
    }

    public interface WriteWithResult<T> {
        T call() throws IOException;
    }

    private DurableWrites() {}

    /** Throws only if the channel is closed, which a stop causes by interrupting the writer. */
    public static <T> T callWrite(WriteWithResult<T> write) throws ClosedChannelException {
        try {
            T result = write.call();
            ProcessRestart.blockDuringRestart();
            return result;
        } catch (ClosedChannelException e) {
            throw e;
        } catch (IOException e) {
            throw ProcessRestart.restartProcess(e);
        }
    }

    /** See {@link #callWrite}. */
    public static void runWrite(Write write) throws ClosedChannelException {
        callWrite(() -> {
            write.run();
            return true;
        });
    }

    /**
     * Writes to a file that nothing refers to yet, and that the caller discards after an exception. Only an error of the device ends
     * the run, so a node on a full disk keeps serving reads.
     */
    static <T> T callTemporaryWrite(WriteWithResult<T> write) throws IOException {
        try {
            return write.call();
        } catch (IOException e) {
            if (isDeviceError(e)) {
                throw ProcessRestart.restartProcess(e);
            }
            throw e;
        }
    }

    /** See {@link #callTemporaryWrite}. */
    static void runTemporaryWrite(Write write) throws IOException {
        callTemporaryWrite(() -> {
            write.run();
            return true;
        });
    }

    static boolean isSpaceError(Throwable error) {
        return hasMessage(error, "No space left on device", "Disk quota exceeded");
    }

    /** {@code FileDescriptor.sync} reports every errno as "sync failed". */
    static boolean isDeviceError(Throwable error) {
        return hasMessage(error, "Input/output error", "sync failed");
    }

    /** Java and RocksDB expose an errno only as its text. */
    private static boolean hasMessage(Throwable error, String... messages) {
        return Arrays.stream(messages).anyMatch(Throwables.getStackTraceAsString(error)::contains);
    }
}
