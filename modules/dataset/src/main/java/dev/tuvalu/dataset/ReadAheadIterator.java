package dev.tuvalu.dataset;

import com.google.common.collect.AbstractIterator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Advances an iterator on a second thread, one chunk ahead of the caller. An exception of the source is thrown after the elements
 * that precede it. The source must not block indefinitely, and belongs to that thread until {@link #close} returns.
 */
public final class ReadAheadIterator<T> extends AbstractIterator<T> implements AutoCloseable {
    private static final int CHUNK_BYTES = 1 << 20;

    private record Chunk<T>(
            List<T> elements, boolean isLast, @Nullable RuntimeException error) {}

    private final Iterator<T> source;
    private final ToIntFunction<T> estimateHeapBytes;
    private final ExecutorService executor = Executors.newSingleThreadExecutor();
    private Chunk<T> chunk = new Chunk<>(List.of(), false, null);
    private Iterator<T> elements = Collections.emptyIterator();
    private CompletableFuture<Chunk<T>> nextChunk;

    public ReadAheadIterator(Iterator<T> source, ToIntFunction<T> estimateHeapBytes) {
        this.source = source;
        this.estimateHeapBytes = estimateHeapBytes;
        nextChunk = CompletableFuture.supplyAsync(this::readChunk, executor);
    }

    @Override
    protected @Nullable T computeNext() {
        while (!elements.hasNext()) {
            if (chunk.error() != null) {
                throw chunk.error();
            }
            if (chunk.isLast()) {
                return endOfData();
            }
            chunk = nextChunk.join();
            elements = chunk.elements().iterator();
            if (!chunk.isLast()) {
                nextChunk = CompletableFuture.supplyAsync(this::readChunk, executor);
            }
        }
        return elements.next();
    }

    @Override
    public void close() {
        executor.close();
    }

    private Chunk<T> readChunk() {
        var read = new ArrayList<T>();
        try {
            for (long sizeBytes = 0; sizeBytes < CHUNK_BYTES && source.hasNext(); ) {
                read.add(source.next());
                sizeBytes += estimateHeapBytes.applyAsInt(read.getLast());
            }
            return new Chunk<>(read, !source.hasNext(), null);
        } catch (RuntimeException error) {
            return new Chunk<>(read, true, error);
        }
    }
}
