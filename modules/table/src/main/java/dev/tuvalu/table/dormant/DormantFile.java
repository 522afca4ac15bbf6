package dev.tuvalu.table.dormant;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.function.Consumer;

/** The open file of one generation, with its summary in memory. Thread-safe. */
final class DormantFile {
    private final PageCodec pages;
    private final FilterMemory memory;
    private final FileSummary summary;
    private final Consumer<IOException> onDamage;
    private final DormantDigest digest;

    /** Set before the summary's memory is reused, so a result that precedes a read of false is valid. */
    private volatile boolean isReleased;

    DormantFile(PageCodec pages, byte[] encodedSummary, FilterMemory memory, Consumer<IOException> onDamage) {
        this.pages = pages;
        this.memory = memory;
        this.summary = new FileSummary(
                pages.layout(),
                memory.allocateFilter(encodedSummary.length).copyFrom(MemorySegment.ofArray(encodedSummary)));
        this.onDamage = onDamage;
        this.digest = DormantDigest.readDigest(summary);
    }

    String getName() {
        return pages.name();
    }

    long getGeneration() {
        return pages.generation();
    }

    /** Includes the padding to a whole cache line. */
    int getSummaryBytes() {
        return Math.ceilDiv(pages.layout().getSummaryBytes(), FileLayout.BLOCK_BYTES) * FileLayout.BLOCK_BYTES;
    }

    DormantDigest getDigest() {
        return digest;
    }

    /** Returns {@code Long.MAX_VALUE} without a row of the feature. Requires a file that is not released. */
    long getMinUpdateMillis(int feature) {
        return summary.getField(FileLayout.UPDATE_TIMES_OFFSET + feature * Long.BYTES);
    }

    boolean mayContain(long hash) {
        return summary.mayContain(hash) || wasReleased();
    }

    /** Returns an upper bound of the rows in a range of hashes. Requires a file that is not released. */
    int estimateRowCount(long minHash, long maxHash) {
        int pageCount = summary.findPage(maxHash, Integer.MAX_VALUE) - summary.findPage(minHash, 0) + 1;
        return Math.min(pages.layout().rowCount(), pageCount * pages.layout().getRowsPerPage());
    }

    /** Returns the page that has the key's row, if there is one. */
    int findPage(long hash, int feature) throws IOException {
        int page = summary.findPage(hash, feature);
        checkRetained();
        return page;
    }

    PageCodec getPages() {
        return pages;
    }

    /** Reports damage, unless the read has failed because the file was replaced. */
    void reportFailure(IOException error) {
        if (!isReleased) {
            onDamage.accept(error);
        }
    }

    /** Blocks. */
    StoredRows readRows(long minHash, long maxHash) throws IOException {
        return readPages(summary.findPage(minHash, 0), summary.findPage(maxHash, Integer.MAX_VALUE))
                .selectHashes(minHash, maxHash);
    }

    /** Frees the summary. Later reads fail. Called once. */
    void releaseFile() {
        isReleased = true;
        memory.freeFilter(summary.getMemory());
    }

    private StoredRows readPages(int firstPage, int lastPage) throws IOException {
        checkRetained();
        try {
            return pages.readRows(firstPage, lastPage);
        } catch (IOException error) {
            reportFailure(error);
            throw error;
        }
    }

    private void checkRetained() throws IOException {
        if (wasReleased()) {
            throw new IOException(getName() + " was replaced during the read");
        }
    }

    private boolean wasReleased() {
        VarHandle.loadLoadFence();
        return isReleased;
    }
}
