package dev.tuvalu.table.dormant;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A fixed set of dormant rows of one segment. Thread-safe.
 *
 * <ul>
 *   <li><em>Pending,</em> from the step that begins it: its rows are those of the levels that it replaces and the added ones.
 *   <li><em>Written:</em> its rows are in a file, unless it has none.
 * </ul>
 */
final class Generation {
    /** The ID of every generation without rows. */
    static final long EMPTY_ID = 0;

    static final Generation INITIAL = createWritten(EMPTY_ID, 0, null);

    sealed interface Source {}

    /** The first of {@code sources} is the previous content of the generation's own level. */
    record Pending(List<Level> sources, StoredRows addedRows) implements Source {
        List<Level> listFurtherSources() {
            return sources.subList(1, sources.size());
        }
    }

    record Written(@Nullable DormantFile file) implements Source {}

    final long id;
    final int rowCount;

    /** Fails if the table is closed first. For a generation that gets no file, it completes without one when its successor is written. */
    final CompletableFuture<Written> written = new CompletableFuture<>();

    /** Completes with {@link #written} at the latest. Valid for a generation without a file only if {@link #isDigestRequested}. */
    final CompletableFuture<DormantDigest> digest = written.thenApply(result ->
            result.file() == null ? DormantDigest.EMPTY : result.file().getDigest());

    volatile Source source;

    /** A later generation has this one as a source. */
    volatile boolean isReplaced;

    /** Set only before {@link #isReplaced}, by the table's writer thread. */
    volatile boolean isDigestRequested;

    Generation(long id, int rowCount, Source source) {
        this.id = id;
        this.rowCount = rowCount;
        this.source = source;
    }

    static Generation createWritten(long id, int rowCount, @Nullable DormantFile file) {
        var generation = new Generation(id, rowCount, new Written(file));
        generation.written.complete(new Written(file));
        return generation;
    }

    @Nullable
    DormantFile getFile() {
        return source instanceof Written current ? current.file() : null;
    }
}
