package dev.tuvalu.table.dormant;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One of a {@link DormantSegment}'s two sets of rows: a generation, less the keys that were removed from it. Immutable.
 *
 * <p>Pending generations form a chain through their first sources, which is as long as the disk's backlog. The methods therefore
 * iterate over it, and recurse only into the other sources.
 */
record Level(Generation generation, RemovalLog removals) {
    static final Level EMPTY = new Level(Generation.INITIAL, RemovalLog.EMPTY);

    int getRowCount() {
        return generation.rowCount - removals.getSize();
    }

    boolean isPending() {
        return generation.source instanceof Generation.Pending;
    }

    /** Returns {@code Long.MAX_VALUE} while the file is pending. */
    long getMinUpdateMillis(int feature) {
        DormantFile file = generation.getFile();
        return file == null ? Long.MAX_VALUE : file.getMinUpdateMillis(feature);
    }

    /** Returns an upper bound of the rows in a range of unsigned hashes. */
    int estimateRowCount(long minHash, long maxHash) {
        int rowCount = 0;
        Generation oldest = generation;
        while (oldest.source instanceof Generation.Pending pending) {
            rowCount += pending.addedRows().selectHashes(minHash, maxHash).getCount();
            for (Level source : pending.listFurtherSources()) {
                rowCount += source.estimateRowCount(minHash, maxHash);
            }
            oldest = pending.sources().getFirst().generation;
        }
        DormantFile file = oldest.getFile();
        return rowCount + (file == null ? 0 : file.estimateRowCount(minHash, maxHash));
    }

    /** Completes once the generation is written, skipped or refused by the disk, so it does not wait for space. */
    CompletableFuture<DormantDigest> computeDigest() {
        generation.isDigestRequested = true;
        return generation.digest.thenApply(
                stored -> new DormantDigest(stored.rowDigest() + removals.computeDigest(), stored.optimizerDigest()));
    }

    /** Returns the key's row as of {@code version} if it waits for its file. Otherwise adds the files that may have it to {@code files}. */
    @Nullable
    StoredRows findRow(long hash, int feature, long version, List<DormantFile> files) {
        Level level = this;
        while (level.generation.source instanceof Generation.Pending pending) {
            if (level.removals.containsKey(hash, feature, version)) {
                return null;
            }
            int index = pending.addedRows().findIndex(hash, feature);
            if (index >= 0) {
                return pending.addedRows().copyRange(index, index + 1);
            }
            for (Level source : pending.listFurtherSources()) {
                StoredRows row = source.findRow(hash, feature, version, files);
                if (row != null) {
                    return row;
                }
            }
            level = pending.sources().getFirst();
        }
        DormantFile file = level.generation.getFile();
        if (file != null && file.mayContain(hash) && !level.removals.containsKey(hash, feature, version)) {
            files.add(file);
        }
        return null;
    }

    /** Returns the rows in a range of unsigned hashes. Blocks. */
    StoredRows readRows(RowShape shape, long minHash, long maxHash) throws IOException {
        Deque<Generation.Pending> chain = new ArrayDeque<>();
        Generation oldest = generation;
        while (oldest.source instanceof Generation.Pending pending) {
            chain.push(pending);
            oldest = pending.sources().getFirst().generation;
        }
        var noRows = new StoredRows(shape, new byte[0]);
        DormantFile file = oldest.getFile();
        StoredRows rows = file == null ? noRows : file.readRows(minHash, maxHash);
        for (Generation.Pending pending : chain) {
            StoredRows added = pending.addedRows().selectHashes(minHash, maxHash);
            for (Level source : pending.listFurtherSources()) {
                added = source.readRows(shape, minHash, maxHash).mergeRows(added);
            }
            rows = rows.mergeRows(pending.sources().getFirst().removals.findIndexes(rows), added);
        }
        return rows.mergeRows(removals.findIndexes(rows), noRows);
    }

    /** Returns all rows of the generation, including the removed ones. Blocks. */
    StoredRows readGeneration(RowShape shape) throws IOException {
        return new Level(generation, RemovalLog.EMPTY).readRows(shape, 0, DormantSegment.MAX_HASH);
    }
}
