package dev.tuvalu.table.dormant;

import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.storage.RowFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The disk that all tables of one node share, with the threads that wait for it. Thread-safe. */
public final class DormantDisk {
    /** The time for which a replaced file serves the reads that began earlier. */
    static final Duration RELEASE_DELAY = Duration.ofSeconds(2);

    /** A spare file may hold a deleted ID, which must leave every disk within an hour. */
    private static final Duration MAX_SPARE_AGE = Duration.ofMinutes(20);

    private static final Duration SWEEP_INTERVAL = Duration.ofMinutes(1);

    private static final int READS_PER_TASK = RowFiles.MAX_READ_RANGES;

    private static final int MAX_TASKS_PER_BATCH = 4;

    /**
     * The executors of a disk.
     *
     * @param reads runs the reads that a request or a step waits for
     * @param exports runs the reads of whole files for peers and checkpoints, which must not wait for a hung write
     * @param transfers opens, writes and deletes whole files
     * @param timers runs no file access
     */
    public record Threads(Executor reads, Executor exports, Executor transfers, EventLoop timers) {}

    /**
     * The bounds of a disk.
     *
     * @param maxDiskBytes {@code table.max_disk}
     * @param maxPendingBytes the heap of the rows that wait for their files, at which their tables stop taking steps
     */
    public record Limits(long maxDiskBytes, long maxPendingBytes) {}

    private final FileCatalog catalog;
    private final Threads threads;
    private final Limits limits;
    private final AtomicLong pendingBytes = new AtomicLong();
    private final AtomicLong retiredSummaryBytes = new AtomicLong();
    private final ReadAdmission admission = new ReadAdmission();
    private final LongAdder readCount = new LongAdder();
    private final LongAdder writtenBytes = new LongAdder();
    private final LongAdder failedWriteCount = new LongAdder();
    private final AtomicInteger stagingFileCount = new AtomicInteger();
    private final LongAdder openedFileCount = new LongAdder();
    private volatile String stallError = "";

    /** Lists the existing files, which blocks. */
    public DormantDisk(RowFiles files, Threads threads, Limits limits) throws IOException {
        this.catalog =
                new FileCatalog(files, limits.maxDiskBytes(), threads.timers().getNanos());
        this.threads = threads;
        this.limits = limits;
        threads.timers().schedule(SWEEP_INTERVAL, this::sweepSpareFiles);
    }

    public long getMaxBytes() {
        return limits.maxDiskBytes();
    }

    public long getUsedBytes() {
        return catalog.getUsedBytes();
    }

    /** Returns the memory of the replaced files' summaries: about a 32nd of what is written in {@link #RELEASE_DELAY}. */
    public long getRetiredSummaryBytes() {
        return retiredSummaryBytes.get();
    }

    public long getReadCount() {
        return readCount.sum();
    }

    public long getWrittenBytes() {
        return writtenBytes.sum();
    }

    public long getFailedWriteCount() {
        return failedWriteCount.sum();
    }

    /** Returns the number of files that tables have written or reused. */
    public long getOpenedFileCount() {
        return openedFileCount.sum();
    }

    /** Returns whether a step or a loading copy waits for a file. */
    public boolean hasPendingFile() {
        return pendingBytes.get() > 0 || stagingFileCount.get() > 0;
    }

    /** Sets the error of each table that has none of its own. The empty string clears it. */
    public void setStallError(String stallError) {
        this.stallError = stallError;
    }

    /** Returns whether a read or a write is waiting or running. */
    public boolean isBusy() {
        return !admission.isIdle() || pendingBytes.get() > 0;
    }

    /** Returns whether a further request should be refused, because its reads would be late. */
    public boolean isOverloaded() {
        return admission.isFull();
    }

    /** Returns whether even a worker's pull should be refused. A refused pull is only repeated, on a disk whose cache the owner lacks. */
    public boolean isExhausted() {
        return admission.isExhausted();
    }

    /** Performs one or more reads that need the disk, and then runs {@code onFinished} on a thread of the disk. */
    public void readRows(List<DormantRead> reads, Runnable onFinished) {
        var batch = new ReadBatch(reads, onFinished);
        for (int task = Math.min(MAX_TASKS_PER_BATCH, Math.ceilDiv(reads.size(), READS_PER_TASK)); task > 0; task--) {
            threads.reads().execute(batch);
        }
    }

    FileCatalog getCatalog() {
        return catalog;
    }

    Threads getThreads() {
        return threads;
    }

    void addPendingBytes(long byteCount) {
        pendingBytes.addAndGet(byteCount);
    }

    void addRetiredSummaryBytes(long byteCount) {
        retiredSummaryBytes.addAndGet(byteCount);
    }

    void addWrittenBytes(long byteCount) {
        writtenBytes.add(byteCount);
    }

    void addStagingFiles(int fileCount) {
        stagingFileCount.addAndGet(fileCount);
    }

    void recordOpenedFile() {
        openedFileCount.increment();
    }

    String getStallError() {
        return stallError;
    }

    void recordFailedWrite() {
        failedWriteCount.increment();
    }

    /** Returns whether the rows that wait for their files exceed {@link Limits#maxPendingBytes}. */
    boolean isBacklogged() {
        return pendingBytes.get() > limits.maxPendingBytes();
    }

    private void sweepSpareFiles() {
        long maxSinceNanos = threads.timers().getNanos() - MAX_SPARE_AGE.toNanos();
        threads.transfers().execute(() -> catalog.deleteSpareFiles(_ -> true, maxSinceNanos));
        threads.transfers().execute(catalog::deleteUnknownFiles);
        threads.timers().schedule(SWEEP_INTERVAL, this::sweepSpareFiles);
    }

    /** A task that queues itself again, so that a large batch shares the threads with later small ones. */
    private final class ReadBatch implements Runnable {
        private final ReadAdmission.Ticket ticket;
        private final List<DormantRead> reads;
        private final Runnable onFinished;
        private final AtomicInteger nextIndex = new AtomicInteger();
        private final AtomicInteger remainingCount;

        ReadBatch(List<DormantRead> reads, Runnable onFinished) {
            this.ticket = admission.addBatch(reads.size(), threads.timers().getNanos());
            this.reads = reads;
            this.onFinished = onFinished;
            this.remainingCount = new AtomicInteger(reads.size());
        }

        @Override
        public void run() {
            int start = nextIndex.getAndAdd(READS_PER_TASK);
            int end = Math.min(reads.size(), start + READS_PER_TASK);
            if (start >= end) {
                return;
            }
            DormantRead.readFromDisk(catalog.getFiles(), reads.subList(start, end));
            if (remainingCount.addAndGet(start - end) == 0) {
                readCount.add(reads.size());
                admission.finishBatch(ticket, threads.timers().getNanos());
                onFinished.run();
            } else if (nextIndex.get() < reads.size()) {
                threads.reads().execute(this);
            }
        }
    }
}
