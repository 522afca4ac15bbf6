package dev.tuvalu.table.dormant;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A fixed set of dormant rows of one segment. Thread-safe.
 *
 * <ul>
 *   <li><em>Pending,</em> from the step that begins it: its rows are those of its predecessor and the added ones.
 *   <li><em>Written:</em> its rows are in a file, unless it has none.
 * </ul>
 */
final class Generation {
    /** The ID of every generation without rows. */
    static final long EMPTY_ID = 0;

    static final Generation INITIAL = createWritten(EMPTY_ID, 0, null);

    sealed interface Source {}

    record Pending(DormantSegment predecessor, StoredRows addedRows) implements Source {}

    record Written(@Nullable DormantFile file) implements Source {}

    final long id;
    final int rowCount;

    /** The version that began this generation, or 0 if it was imported. */
    final long version;

    /** Fails if the table is closed first. */
    final CompletableFuture<Written> written = new CompletableFuture<>();

    volatile Source source;

    /** The segment before {@code version}, for reads that began earlier; null once its file is released. */
    volatile @Nullable DormantSegment predecessor;

    Generation(long id, int rowCount, long version, Source source) {
        this.id = id;
        this.rowCount = rowCount;
        this.version = version;
        this.source = source;
        this.predecessor = source instanceof Pending pending ? pending.predecessor() : null;
    }

    static Generation createWritten(long id, int rowCount, @Nullable DormantFile file) {
        var generation = new Generation(id, rowCount, 0, new Written(file));
        generation.written.complete(new Written(file));
        return generation;
    }

    @Nullable
    DormantFile getFile() {
        return source instanceof Written current ? current.file() : null;
    }
}
