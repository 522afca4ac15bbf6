package dev.tuvalu.table.dormant;

import java.util.concurrent.CompletableFuture;

/** The dormant rows of one segment at one version. Immutable; its files stay readable for a short time after they are replaced. */
public final class DormantSegment {
    /** The highest unsigned key hash. */
    public static final long MAX_HASH = -1;

    static final DormantSegment EMPTY = new DormantSegment(Generation.INITIAL, RemovalLog.EMPTY);

    final Generation generation;
    final RemovalLog removals;

    DormantSegment(Generation generation, RemovalLog removals) {
        this.generation = generation;
        this.removals = removals;
    }

    public int getRowCount() {
        return generation.rowCount - removals.getSize();
    }

    public long getGeneration() {
        return generation.id;
    }

    /** Returns whether the generation has a row of the key that no longer counts. */
    public boolean hasRemovedRow(long hash, int feature) {
        return removals.containsKey(hash, feature, Long.MAX_VALUE);
    }

    /** Returns whether the segment has a file, but no row. */
    public boolean hasOnlyRemovedRows() {
        return generation.rowCount > 0 && getRowCount() == 0;
    }

    /** Returns whether the generation is not written yet. */
    public boolean isPending() {
        return generation.source instanceof Generation.Pending;
    }

    /** Returns a lower bound of the update times of a feature's rows, or {@code Long.MAX_VALUE} while the file is pending. */
    public long getMinUpdateMillis(int feature) {
        DormantFile file = generation.getFile();
        return file == null ? Long.MAX_VALUE : file.getMinUpdateMillis(feature);
    }

    /** Returns an upper bound of the rows in a range of unsigned hashes. */
    public int estimateRowCount(long minHash, long maxHash) {
        int rowCount = 0;
        Generation base = generation;
        while (base.source instanceof Generation.Pending pending) {
            rowCount += pending.addedRows().selectHashes(minHash, maxHash).getCount();
            base = pending.predecessor().generation;
        }
        DormantFile file = base.getFile();
        return rowCount + (file == null ? 0 : file.estimateRowCount(minHash, maxHash));
    }

    /** Completes once the generation is written, because the digest is that of the bytes in its file. */
    public CompletableFuture<DormantDigest> computeDigest() {
        return generation.written.thenApply(written -> {
            DormantDigest stored = written.file() == null
                    ? new DormantDigest(0, 0)
                    : written.file().getDigest();
            return new DormantDigest(stored.rowDigest() + removals.computeDigest(), stored.optimizerDigest());
        });
    }

    /** Looks a key up as of {@code version}, which is not above this segment's. */
    DormantRead findRow(long hash, int feature, long version, DormantDisk disk) {
        DormantSegment segment = this;
        while (segment.generation.version > version) {
            segment = segment.generation.predecessor;
            if (segment == null) {
                return DormantRead.NOT_RETAINED;
            }
        }
        while (segment.generation.source instanceof Generation.Pending pending) {
            if (segment.removals.containsKey(hash, feature, version)) {
                return DormantRead.ABSENT;
            }
            int index = pending.addedRows().findIndex(hash, feature);
            if (index >= 0) {
                return new DormantRead(null, hash, feature, pending.addedRows().copyRange(index, index + 1));
            }
            segment = pending.predecessor();
        }
        DormantFile file = segment.generation.getFile();
        return file == null || !file.mayContain(hash) || segment.removals.containsKey(hash, feature, version)
                ? DormantRead.ABSENT
                : disk.createRead(file, hash, feature);
    }
}
