package dev.tuvalu.snapshot;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** Processes the files of a snapshot's shards in parallel. */
final class ShardTasks {
    /** Bounds the heap, of which a thread takes about 10 MB. */
    static final int MAX_THREAD_COUNT = 16;

    interface Task {
        void processShard(int shard) throws IOException;
    }

    private ShardTasks() {}

    /** After a failure, it starts no further task, waits for the running ones, and rethrows. */
    static void runForEachShard(int shardCount, int threadCount, Task task) throws IOException {
        var hasFailed = new AtomicBoolean();
        try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
            List<Future<?>> results = IntStream.range(0, shardCount)
                    .<Future<?>>mapToObj(shard -> threads.submit(() -> {
                        try {
                            if (!hasFailed.get()) {
                                task.processShard(shard);
                            }
                            return shard;
                        } catch (IOException | RuntimeException | Error error) {
                            hasFailed.set(true);
                            throw error;
                        }
                    }))
                    .toList();
            for (Future<?> result : results) {
                getResult(result);
            }
        }
    }

    /** Waits for a task, and throws its own exception. */
    static <T> T getResult(Future<T> result) throws IOException {
        try {
            return requireNonNull(Uninterruptibles.getUninterruptibly(result));
        } catch (ExecutionException error) {
            Throwable cause = requireNonNull(
                    error.getCause() instanceof UncheckedIOException unchecked
                            ? unchecked.getCause()
                            : error.getCause());
            Throwables.throwIfInstanceOf(cause, IOException.class);
            Throwables.throwIfUnchecked(cause);
            throw new IOException(error);
        }
    }
}
