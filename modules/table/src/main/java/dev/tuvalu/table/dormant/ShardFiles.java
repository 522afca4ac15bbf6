package dev.tuvalu.table.dormant;

import static com.google.common.base.Preconditions.checkState;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.storage.RowFiles;
import dev.tuvalu.table.dormant.RewriteQueue.Ancestry;
import dev.tuvalu.table.dormant.RewriteQueue.Rewrite;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes, opens and releases the files of one table on the threads of its disk. Thread-safe. */
final class ShardFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardFiles.class);
    private static final Duration WRITE_RETRY_DELAY = Duration.ofSeconds(1);

    interface DiskTask<T> {
        T runTask() throws IOException;
    }

    private final int shard;
    private final RowShape shape;
    private final DormantDisk disk;
    private final FileCatalog catalog;
    private final FilterMemory memory;
    private final Map<String, DormantFile> openFiles = new LinkedHashMap<>();
    private final Map<Integer, RewriteQueue> queuesBySegment = new ConcurrentHashMap<>();
    private final Set<String> damagedNames = ConcurrentHashMap.newKeySet();
    private final AtomicLong pendingBytes = new AtomicLong();
    private volatile boolean isClosed;
    private volatile String writeError = "";
    private volatile String readError = "";

    ShardFiles(int shard, RowShape shape, DormantDisk disk, FilterMemory memory) {
        this.shard = shard;
        this.shape = shape;
        this.disk = disk;
        this.catalog = disk.getCatalog();
        this.memory = memory;
    }

    /** Runs {@code task} on {@code executor}. An {@link IOException} becomes {@code UNAVAILABLE}, and any other exception is fatal. */
    <T> CompletableFuture<T> submitTask(Executor executor, DiskTask<T> task) {
        var result = new CompletableFuture<T>();
        executor.execute(() -> {
            try {
                result.complete(task.runTask());
            } catch (IOException error) {
                result.completeExceptionally(createFailure(error.getMessage()));
            }
        });
        return result;
    }

    /** Writes a pending generation or a successor, after the segment's earlier ones, and repeats that until it succeeds. */
    void writeGeneration(int segment, Rewrite rewrite) {
        addPendingBytes(measureBytes(rewrite.pending()));
        RewriteQueue queue = queuesBySegment.computeIfAbsent(segment, _ -> new RewriteQueue());
        if (queue.addRewrite(rewrite)) {
            submitWrite(queue);
        }
    }

    /** Opens a spare file of a generation, or else writes the rows that {@code rowSource} supplies. A copy that loads has no {@code replacement}. Blocks. */
    DormantFile obtainFile(
            int slot,
            long generation,
            int rowCount,
            FileCatalog.@Nullable Replacement replacement,
            DiskTask<StoredRows> rowSource)
            throws IOException {
        var layout = new FileLayout(shape, rowCount);
        Optional<String> spareName = catalog.claimSpareFile(shard, slot, generation, layout.getFileBytes());
        if (spareName.isPresent()) {
            var pages = new PageCodec(catalog.getFiles(), spareName.get(), generation, layout);
            try {
                return addFile(pages, pages.readSummary());
            } catch (IOException error) {
                LOGGER.warn("Ignoring a file of shard {}: {}", shard, error.getMessage());
                catalog.deleteFile(spareName.get());
            }
        }
        catalog.deleteSpareFiles(shard, slot);
        StoredRows rows = rowSource.runTask();
        checkState(
                rows.getCount() == rowCount,
                "This copy has diverged from its log: slot %s of shard %s has %s dormant rows; expected %s",
                slot,
                shard,
                rows.getCount(),
                rowCount);
        byte[] summary = FileSummary.encodeSummary(layout, rows);
        return addFile(writeFile(slot, generation, layout, summary, rows, replacement), summary);
    }

    /** Deletes the file of a generation that the table has replaced, once it is written and no read needs it. */
    void retireGeneration(Generation generation) {
        var _ = generation.written.thenAccept(written -> {
            DormantFile file = written.file();
            if (file != null) {
                catalog.markReplaced(file.getName());
                disk.addRetiredSummaryBytes(file.getSummaryBytes());
                disk.getThreads().timers().schedule(DormantDisk.RELEASE_DELAY, () -> {
                    deleteFile(file);
                    disk.addRetiredSummaryBytes(-file.getSummaryBytes());
                });
            }
        });
    }

    synchronized void deleteFile(DormantFile file) {
        if (openFiles.remove(file.getName()) != null) {
            file.releaseFile();
            disk.getThreads().transfers().execute(() -> catalog.deleteFile(file.getName()));
        }
    }

    /** Releases every file, and leaves the intact ones to the shard's next table. */
    synchronized void closeFiles() {
        isClosed = true;
        for (DormantFile file : List.copyOf(openFiles.values())) {
            if (damagedNames.contains(file.getName())) {
                deleteFile(file);
            } else {
                file.releaseFile();
                catalog.markSpare(file.getName(), disk.getThreads().timers().getNanos());
            }
        }
        openFiles.clear();
    }

    boolean isBacklogged() {
        return pendingBytes.get() > 0 && disk.isBacklogged();
    }

    boolean isDamaged() {
        return !readError.isEmpty();
    }

    String getError() {
        String error = isDamaged() ? readError : writeError;
        return error.isEmpty() ? disk.getStallError() : error;
    }

    private void submitWrite(RewriteQueue queue) {
        disk.getThreads()
                .transfers()
                .execute(() -> queue.findNextRewrite().ifPresent(rewrite -> {
                    try {
                        completeWrite(queue, rewrite);
                        submitWrite(queue);
                    } catch (IOException _) {
                        completeBlockedDigests(queue);
                        disk.getThreads().timers().schedule(WRITE_RETRY_DELAY, () -> submitWrite(queue));
                    }
                }));
    }

    private void completeWrite(RewriteQueue queue, Rewrite rewrite) throws IOException {
        Generation generation = rewrite.generation();
        Ancestry ancestry = Ancestry.collectAncestry(generation);
        if (isClosed || isDamaged()) {
            releaseRewrites(queue, ancestry)
                    .forEach(abandoned ->
                            abandoned.written.completeExceptionally(createFailure("the copy is damaged or discarded")));
            return;
        }
        for (Generation requested : queue.listDigestRequests()) {
            if (requested.isReplaced && !requested.equals(generation)) {
                completeDigest(requested);
            }
        }
        DormantFile file = generation.rowCount == 0
                ? null
                : obtainFile(
                        rewrite.slot(),
                        generation.id,
                        generation.rowCount,
                        new FileCatalog.Replacement(queue, ancestry.sumFileBytes(shape)),
                        () -> new Level(generation, RemovalLog.EMPTY).readGeneration(shape));
        var written = new Generation.Written(file);
        generation.source = written;
        for (Generation released : releaseRewrites(queue, ancestry)) {
            released.written.complete(released.equals(generation) ? written : new Generation.Written(null));
        }
        ancestry.written().forEach(this::retireGeneration);
        if (file != null) {
            catalog.finishRewrite(file.getName());
        }
    }

    /** At {@code table.max_disk}, other segments' rewrites can take the free space for as long as new rows arrive. */
    private void completeBlockedDigests(RewriteQueue queue) {
        try {
            for (Generation requested : queue.listDigestRequests()) {
                completeDigest(requested);
            }
        } catch (IOException error) {
            // The file has reported the damage, so the next attempt fails the remaining digests.
            LOGGER.debug("Cannot compute a digest of shard {}: {}", shard, error.getMessage());
        }
    }

    /** Computes a pending generation's digest from its rows. Only the queue's task may call it, because that task retires their files. */
    private void completeDigest(Generation generation) throws IOException {
        StoredRows rows = new Level(generation, RemovalLog.EMPTY).readGeneration(shape);
        generation.digest.complete(DormantDigest.computeDigest(shape, rows));
    }

    private List<Generation> releaseRewrites(RewriteQueue queue, Ancestry ancestry) {
        catalog.stopWaiting(queue);
        List<Rewrite> released = queue.removeRewrites(ancestry.pending());
        released.forEach(rewrite -> addPendingBytes(-measureBytes(rewrite.pending())));
        return released.stream().map(Rewrite::generation).toList();
    }

    private PageCodec writeFile(
            int slot,
            long generation,
            FileLayout layout,
            byte[] summary,
            StoredRows rows,
            FileCatalog.@Nullable Replacement replacement)
            throws IOException {
        String name = null;
        try {
            name = catalog.claimNewFile(shard, slot, generation, layout.getFileBytes(), replacement);
            var pages = new PageCodec(catalog.getFiles(), name, generation, layout);
            pages.writeFile(summary, rows);
            disk.addWrittenBytes(layout.getFileBytes());
            writeError = "";
            return pages;
        } catch (FileCatalog.PendingDeletionException error) {
            // The pending rows bound this wait, as they do on a slow disk.
            catalog.deleteSpareFiles(_ -> true, disk.getThreads().timers().getNanos());
            throw error;
        } catch (IOException error) {
            disk.recordFailedWrite();
            if (writeError.isEmpty()) {
                LOGGER.error("Cannot write the dormant rows of shard {}; retrying: {}", shard, error.getMessage());
            }
            writeError = "Cannot write the dormant rows of shard %d: %s".formatted(shard, error.getMessage());
            if (name != null) {
                catalog.deleteFile(name);
            }
            catalog.deleteSpareFiles(_ -> true, disk.getThreads().timers().getNanos());
            throw error;
        }
    }

    private synchronized DormantFile addFile(PageCodec pages, byte[] summary) {
        var file = new DormantFile(pages, summary, memory, error -> {
            if (damagedNames.add(pages.name())) {
                readError = "Cannot read the dormant rows of shard %d: %s".formatted(shard, error.getMessage());
                LOGGER.error("{}. The shard is loaded again", readError);
            }
        });
        openFiles.put(pages.name(), file);
        disk.recordOpenedFile();
        if (isClosed) {
            closeFiles();
        }
        return file;
    }

    private void addPendingBytes(long byteCount) {
        pendingBytes.addAndGet(byteCount);
        disk.addPendingBytes(byteCount);
    }

    /** The page also bounds the number of pending generations, and so the length of their chains. */
    private static long measureBytes(Generation.Pending pending) {
        return pending.addedRows().getSizeBytes() + (long) RowFiles.PAGE_BYTES;
    }

    private TuvaluException createFailure(@Nullable String reason) {
        return new TuvaluException(
                ErrorCode.UNAVAILABLE, "The dormant rows of shard %d are unavailable: %s".formatted(shard, reason));
    }
}
