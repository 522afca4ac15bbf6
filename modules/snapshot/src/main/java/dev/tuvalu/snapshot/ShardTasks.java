package dev.tuvalu.snapshot;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Processes the files of a snapshot's shards on a fixed number of threads. */
final class ShardTasks {
    private static final int THREAD_COUNT = 8;

    interface Task {
        void processShard(int shard) throws IOException;
    }

    private ShardTasks() {}

    /** After a failure, it cancels the queued tasks, waits for the running ones, and rethrows. */
    static void runForEachShard(int shardCount, Task task) throws IOException {
        try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
            List<Future<?>> results = IntStream.range(0, shardCount)
                    .<Future<?>>mapToObj(shard -> threads.submit(() -> {
                        task.processShard(shard);
                        return null;
                    }))
                    .toList();
            try {
                for (Future<?> result : results) {
                    Uninterruptibles.getUninterruptibly(result);
                }
            } catch (ExecutionException error) {
                results.forEach(result -> result.cancel(false));
                if (error.getCause() instanceof IOException cause) {
                    throw cause;
                }
                throw new CompletionException(error);
            }
        }
    }
}
