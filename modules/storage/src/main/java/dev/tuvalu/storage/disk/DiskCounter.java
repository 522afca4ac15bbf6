package dev.tuvalu.storage.disk;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.storage.proto.StorageStop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * A counter that a running server increments first on its disk and then in ZooKeeper, where it is the version of an
 * empty value. For an intact disk and an intact ZooKeeper, {@code recorded <= disk <= recorded + 1} holds even after a
 * power loss. A lower value on the disk proves that the disk is old; a higher one proves that ZooKeeper is.
 */
public final class DiskCounter {
    public static final Duration INTERVAL = Duration.ofMillis(500);

    private static final String STOP_FILE_NAME = "clean-stop";

    private final Path directory;
    private final MetadataStore metadata;
    private DiskRecord record;
    private boolean lastIncrementSucceeded;

    public DiskCounter(Path directory, DiskRecord record, MetadataStore metadata) {
        this.directory = directory;
        this.record = record;
        this.metadata = metadata;
    }

    public static String getMetadataPath(String node) {
        return "/disks/" + node;
    }

    /** Returns ZooKeeper's value, or -1 for a disk that has never served. */
    public static long readRecordedCounter(MetadataStore metadata, String node) throws Exception {
        return await(metadata.readLinearizable(getMetadataPath(node))).version();
    }

    public static long readPossiblyStaleCounter(MetadataStore metadata, String node) throws Exception {
        return await(metadata.read(getMetadataPath(node))).version();
    }

    /** Returns the clean stop that wrote {@code record}, if {@code recordedCounter} shows that no process has served since. */
    public static Optional<StorageStop> readCleanStop(Path directory, DiskRecord record, long recordedCounter)
            throws IOException {
        return MessageFiles.readMessage(directory.resolve(STOP_FILE_NAME), StorageStop.parser())
                .filter(stop -> record.stopped()
                        && stop.getCounter() == record.counter()
                        && agreesWith(record, recordedCounter));
    }

    /** Continues from ZooKeeper's value, so the caller must have classified the disk. */
    public synchronized void increment() throws Exception {
        incrementFrom(readOwnCounter());
    }

    /** Increments only when the disk and ZooKeeper still agree, and returns whether they do. */
    public synchronized boolean verifyAndIncrement() throws Exception {
        long recorded = readOwnCounter();
        boolean agrees = agreesWith(record, recorded);
        if (agrees) {
            incrementFrom(recorded);
        }
        return agrees;
    }

    public synchronized DiskHistory getHistory() {
        return record.history();
    }

    /** Records that the server has stopped, so that even a copy of this disk is known to be complete. */
    public synchronized void markStopped(StorageStop stop) throws IOException {
        MessageFiles.writeMessage(
                directory.resolve(STOP_FILE_NAME),
                stop.toBuilder().setCounter(record.counter()).build());
        writeRecord(record.counter(), true);
    }

    /**
     * A linearizable read costs a synced transaction on every coordinator. A plain read suffices if it confirms this
     * process's own latest write, because the next write is conditional on that value.
     */
    private long readOwnCounter() throws Exception {
        boolean expectsOwnWrite = lastIncrementSucceeded;
        lastIncrementSucceeded = false;
        return expectsOwnWrite && readPossiblyStaleCounter(metadata, record.node()) == record.counter()
                ? record.counter()
                : readRecordedCounter(metadata, record.node());
    }

    private static boolean agreesWith(DiskRecord record, long recorded) {
        return record.counter() == recorded || record.counter() == recorded + 1;
    }

    private void incrementFrom(long recorded) throws Exception {
        writeRecord(recorded + 1, false);
        await(metadata.compareAndSet(getMetadataPath(record.node()), recorded, ByteString.EMPTY));
        lastIncrementSucceeded = true;
    }

    private void writeRecord(long counter, boolean stopped) throws IOException {
        record = record.withProgress(counter, stopped);
        record.write(directory);
    }
}
