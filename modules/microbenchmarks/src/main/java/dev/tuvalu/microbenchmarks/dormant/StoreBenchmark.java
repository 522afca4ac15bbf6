package dev.tuvalu.microbenchmarks.dormant;

import static com.google.common.base.Preconditions.checkState;

import com.sun.management.OperatingSystemMXBean;
import dev.tuvalu.core.data.KeyBatch;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures one {@link DormantStore}. The arguments are {@code paged} or {@code rocksdb}, an empty directory, and the number of segments, a power of
 * two. Each segment has 100,000 rows.
 */
public final class StoreBenchmark {
    private static final int ROWS_PER_SEGMENT = 100_000;

    /** A quarter of a segment's memory, if that holds 4% of its rows. */
    private static final int ROWS_PER_DEMOTION = 1000;

    private static final int PROMOTIONS_PER_DEMOTION = 780;
    private static final int DEMOTIONS_PER_SEGMENT = 8;
    private static final int READ_COUNT = 320_000;
    private static final int KEYS_PER_CALL = 8;
    private static final int READ_THREAD_COUNT = 4;
    private static final int ERASURE_COUNT = 20;

    private interface Phase {
        void runPhase() throws Exception;
    }

    private final DormantStore store;
    private final int segmentCount;
    private final long loadedCount;
    private long nextAddedId;
    private long nextRemovedId;

    private StoreBenchmark(DormantStore store, int segmentCount) {
        this.store = store;
        this.segmentCount = segmentCount;
        this.loadedCount = (long) segmentCount * ROWS_PER_SEGMENT;
    }

    public static void main(String[] arguments) throws Exception {
        Path directory = Files.createDirectories(Path.of(arguments[1]));
        int segmentCount = Integer.parseInt(arguments[2]);
        new StoreBenchmark(
                        arguments[0].equals("rocksdb")
                                ? new RocksStore(directory, segmentCount)
                                : new PagedStore(directory, segmentCount),
                        segmentCount)
                .measurePhases();
        System.exit(0);
    }

    private void measurePhases() throws Exception {
        for (long[] ids : createIds(ROWS_PER_SEGMENT)) {
            store.addRows(ids);
        }
        store.finishLoad();
        System.out.printf("memory: %.2f bytes per row%n", (double) store.getMemoryBytes() / loadedCount);
        readRows(loadedCount / 2, loadedCount, KEYS_PER_CALL);
        List<long[]> demotions = new ArrayList<>();
        for (int round = 0; round < DEMOTIONS_PER_SEGMENT; round++) {
            demotions.addAll(createIds(ROWS_PER_DEMOTION));
        }
        measurePhase("demoted row", demotions.size() * ROWS_PER_DEMOTION, () -> {
            for (long[] ids : demotions) {
                store.addRows(ids);
                store.removeRows(LongStream.generate(() -> nextRemovedId++)
                        .limit(PROMOTIONS_PER_DEMOTION)
                        .toArray());
            }
        });
        measurePhase("present key", READ_COUNT, () -> readRows(loadedCount / 2, loadedCount, KEYS_PER_CALL));
        measurePhase("absent key", READ_COUNT, () -> readRows(nextAddedId, Long.MAX_VALUE, 0));
        measurePhase("erased row", ERASURE_COUNT, () -> {
            for (int index = 0; index < ERASURE_COUNT; index++) {
                store.eraseRow(nextRemovedId++);
            }
        });
    }

    /** Returns new IDs by segment, in the order of their hashes. */
    private List<long[]> createIds(int countPerSegment) {
        List<LongStream.Builder> builders =
                Stream.generate(LongStream::builder).limit(segmentCount).toList();
        for (long endId = nextAddedId + (long) countPerSegment * segmentCount; nextAddedId < endId; nextAddedId++) {
            builders.get((int) hashId(nextAddedId) & (segmentCount - 1)).add(nextAddedId);
        }
        return builders.parallelStream()
                .map(ids -> ids.build()
                        .boxed()
                        .sorted((first, second) -> Long.compareUnsigned(hashId(first), hashId(second)))
                        .mapToLong(id -> id)
                        .toArray())
                .toList();
    }

    private void readRows(long startId, long endId, int expectedCount) throws InterruptedException, ExecutionException {
        Callable<Boolean> call = () -> store.readRows(ThreadLocalRandom.current()
                        .longs(KEYS_PER_CALL, startId, endId)
                        .toArray())
                == expectedCount;
        try (ExecutorService threads = Executors.newFixedThreadPool(READ_THREAD_COUNT)) {
            for (Future<Boolean> result : threads.invokeAll(Collections.nCopies(READ_COUNT / KEYS_PER_CALL, call))) {
                boolean isCorrect = result.get();
                checkState(isCorrect, "A call did not return expectedCount=%s rows", expectedCount);
            }
        }
    }

    private void measurePhase(String unit, int count, Phase phase) throws Exception {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long startCpuNanos = system.getProcessCpuTime();
        long startBytes = store.getWrittenBytes();
        phase.runPhase();
        store.awaitWrites();
        System.out.printf(
                "per %s: %.1f us of CPU, %d bytes written%n",
                unit,
                (system.getProcessCpuTime() - startCpuNanos) / 1e3 / count,
                (store.getWrittenBytes() - startBytes) / count);
    }

    private static long hashId(long id) {
        return KeyBatch.hashKey(DormantStore.FEATURE, id);
    }
}
