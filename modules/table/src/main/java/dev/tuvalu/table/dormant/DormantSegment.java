package dev.tuvalu.table.dormant;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The dormant rows of one segment at one version, in two levels without a common row. A demotion rewrites only the small
 * <em>recent</em> level, which an occasional <em>merge</em> moves into the <em>base</em>. The recent level is empty while the base has no file.
 *
 * <p>Immutable; its files stay readable for a short time after they are replaced.
 */
public final class DormantSegment {
    /** The highest unsigned key hash. */
    public static final long MAX_HASH = -1;

    static final int BASE = 0;
    static final int RECENT = 1;
    static final int LEVEL_COUNT = 2;

    static final DormantSegment EMPTY = createImported(Level.EMPTY, Level.EMPTY);

    /** The latest step that began a generation. Its removals and all later ones are in the levels, with their versions. */
    static final class Rewrite {
        final long version;

        /** The segment before the step's generations, for reads that began earlier; null once its files are released. */
        volatile @Nullable DormantSegment predecessor;

        Rewrite(long version, @Nullable DormantSegment predecessor) {
            this.version = version;
            this.predecessor = predecessor;
        }
    }

    final Level base;
    final Level recent;
    final Rewrite rewrite;

    /** The version of the latest merge, or 0 if there was none since the import. */
    final long mergeVersion;

    DormantSegment(Level base, Level recent, Rewrite rewrite, long mergeVersion) {
        this.base = base;
        this.recent = recent;
        this.rewrite = rewrite;
        this.mergeVersion = mergeVersion;
    }

    static DormantSegment createImported(Level base, Level recent) {
        return new DormantSegment(base, recent, new Rewrite(0, null), 0);
    }

    public int getRowCount() {
        return base.getRowCount() + recent.getRowCount();
    }

    /** Returns the rows of the levels whose generations are not among {@code omittedGenerations}. */
    public int countRows(Set<Long> omittedGenerations) {
        return listLevels().stream()
                .filter(level -> !omittedGenerations.contains(level.generation().id))
                .mapToInt(Level::getRowCount)
                .sum();
    }

    /** Returns the level of a row that was read from this segment or an earlier one, and that no step has removed since. */
    public int findLevel(StoredRows row) {
        return row.getRecentVersion() >= mergeVersion ? RECENT : BASE;
    }

    /** Returns whether a generation has a row of the key that no longer counts. */
    public boolean hasRemovedRow(long hash, int feature) {
        return listLevels().stream().anyMatch(level -> level.removals().containsKey(hash, feature, Long.MAX_VALUE));
    }

    /** Returns whether the segment has a file, but no row. */
    public boolean hasOnlyRemovedRows() {
        return getStoredCount() > 0 && getRowCount() == 0;
    }

    /** Returns whether a generation is not written yet. */
    public boolean isPending() {
        return base.isPending() || recent.isPending();
    }

    /** Returns a lower bound of the update times of a feature's rows, apart from those of pending generations. */
    public long getMinUpdateMillis(int feature) {
        return Math.min(base.getMinUpdateMillis(feature), recent.getMinUpdateMillis(feature));
    }

    /** Returns an upper bound of the rows in a range of unsigned hashes. */
    public int estimateRowCount(long minHash, long maxHash) {
        return base.estimateRowCount(minHash, maxHash) + recent.estimateRowCount(minHash, maxHash);
    }

    /** Completes once the disk has tried to write the generations or their successors. */
    public CompletableFuture<DormantDigest> computeDigest() {
        return base.computeDigest()
                .thenCombine(
                        recent.computeDigest(),
                        (first, second) -> new DormantDigest(
                                first.rowDigest() + second.rowDigest(),
                                first.optimizerDigest() + second.optimizerDigest()));
    }

    Level getLevel(int level) {
        return level == BASE ? base : recent;
    }

    List<Level> listLevels() {
        return List.of(base, recent);
    }

    /** Includes the removed rows. */
    int getStoredCount() {
        return base.generation().rowCount + recent.generation().rowCount;
    }

    int getRemovedCount() {
        return base.removals().getSize() + recent.removals().getSize();
    }

    /** Returns this segment without a key of one level. May be called once per instance. */
    DormantSegment removeKey(int level, long hash, int feature, long version) {
        Level previous = getLevel(level);
        var next = new Level(previous.generation(), previous.removals().appendKey(hash, feature, version));
        return new DormantSegment(level == BASE ? next : base, level == BASE ? recent : next, rewrite, mergeVersion);
    }

    /** Returns the segment that has the generations of {@code version}, or null if they are released. */
    @Nullable
    DormantSegment findVersion(long version) {
        DormantSegment segment = this;
        while (segment != null && segment.rewrite.version > version) {
            segment = segment.rewrite.predecessor;
        }
        return segment;
    }
}
