package dev.tuvalu.table;

import static dev.tuvalu.table.TestShard.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.table.TestShard.Step;
import dev.tuvalu.table.codec.UpdateEncoding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replays recorded steps at full speed while readers compare what they read with the recorded state of its version. */
class AtomicReadStressTest {
    private static final int ID_COUNT = 3000;
    private static final int STEP_COUNT = 150;
    private static final int MIN_ROUND_COUNT = Integer.getInteger("tuvalu.stressRounds", 60);
    private static final int MIN_OVERLAPPING_READS = 200;

    private final List<Step> steps = new ArrayList<>();
    private final List<KeyBatch> batches = new ArrayList<>();
    /** The hash of each batch's rows at each version. */
    private final List<int[]> expectedHashes = new ArrayList<>();

    private final AtomicReference<ShardTable> currentTable = new AtomicReference<>();
    private final AtomicInteger overlappingReadCount = new AtomicInteger();

    @AutoClose("shutdownNow")
    private final ExecutorService executor = Executors.newCachedThreadPool();

    private volatile boolean finished;

    @ParameterizedTest
    @CsvSource({"INT4, 0, false", "ABSOLUTE, 0, false", "INT4, 200, false", "INT4, 0, true"})
    void readsExactlyOneVersionDuringUpdateGrowthExpiryReuseAndClose(
            UpdateEncoding encoding, int activeRowLimit, boolean hasRelocations) throws Exception {
        try (var shard = new TestShard(16, new TableSettings(2, 0, 0, encoding))) {
            shard.getEncoder().setActiveRowLimit(ShardTable.decodeActiveRowLimit(activeRowLimit));
            shard.getEncoder().setRowCapacity(hasRelocations ? 1500 : Long.MAX_VALUE);
            recordHistory(shard, hasRelocations);
            currentTable.set(shard.createUnloadedCopy(true));
            List<Future<?>> readers = new ArrayList<>();
            for (int batch = 0; batch < batches.size(); batch++) {
                int readerBatch = batch;
                readers.add(executor.submit(() -> verifyReads(readerBatch)));
            }
            try {
                for (int round = 0;
                        (round < MIN_ROUND_COUNT || overlappingReadCount.get() < MIN_OVERLAPPING_READS)
                                && readers.stream().noneMatch(Future::isDone);
                        round++) {
                    // Each table reuses the pages of the previous one, which readers may still be reading.
                    ShardTable table = ShardTable.createEmpty(shard.owner.getLayout(), shard.memory);
                    currentTable.getAndSet(table).close();
                    steps.forEach(step -> step.applyTo(table));
                }
            } finally {
                finished = true;
            }
            for (Future<?> reader : readers) {
                reader.get(60, TimeUnit.SECONDS);
            }
        }
    }

    @Test
    void readsThePreviousVersionWhileTheWriterIsSuspendedWithinAStep() throws Exception {
        try (var shard = new TestShard(UpdateEncoding.INT4)) {
            shard.commitStep(createKeys(0, 0, 200));
            shard.clockMillis = 2 * TestShard.SHORT_TTL_MILLIS;
            Step step = shard.encodeStep(createKeys(0, 100, 3000), _ -> 5);
            List<Key> keys = createKeys(0, 0, 3000);
            int expectedHash = hashRows(TestShard.readRows(shard.owner, keys));
            Future<?> writer;
            // The writer blocks on the pool's monitor at its first allocation, after the updates and tombstones.
            synchronized (shard.memory) {
                var writerThread = new CompletableFuture<Thread>();
                writer = executor.submit(() -> {
                    writerThread.complete(Thread.currentThread());
                    step.applyTo(shard.owner);
                });
                while (writerThread.get().getState() != Thread.State.BLOCKED && !writer.isDone()) {
                    Thread.sleep(1);
                }
                assertThat(hashRows(TestShard.readRows(shard.owner, keys))).isEqualTo(expectedHash);
            }
            writer.get(60, TimeUnit.SECONDS);
            assertThat(hashRows(TestShard.readRows(shard.owner, keys))).isNotEqualTo(expectedHash);
        }
    }

    private void recordHistory(TestShard shard, boolean alternatesSegments) {
        var random = new SplittableRandom(3);
        List<List<Key>> keyLists = new ArrayList<>();
        for (int size : new int[] {16, 400, 5000}) {
            keyLists.add(random.ints(size, 0, ID_COUNT)
                    .mapToObj(id -> new Key(random.nextInt(2), id))
                    .toList());
            batches.add(Key.createBatch(keyLists.getLast()));
        }
        while (true) {
            expectedHashes.add(keyLists.stream()
                    .mapToInt(keys -> hashRows(TestShard.readRows(shard.owner, keys)))
                    .toArray());
            if (steps.size() == STEP_COUNT) {
                return;
            }
            shard.clockMillis += random.nextInt(4000);
            Set<Key> keys = new LinkedHashSet<>();
            random.ints(random.nextInt(50 + 4 * steps.size()), 0, ID_COUNT)
                    .forEach(id -> keys.add(new Key(random.nextInt(4) / 3, id)));
            keys.removeIf(key ->
                    alternatesSegments && (KeyBatch.hashKey(key.feature(), key.id()) & 1) == steps.size() / 20 % 2);
            steps.add(shard.commitStep(keys, _ -> random.nextInt(-50, 50)));
        }
    }

    private void verifyReads(int batch) {
        var reader = new RowReader();
        var rows = new RowBatch(16);
        rows.reserveRows(batches.get(batch).getSize());
        long[] versions = new long[1];
        while (!finished) {
            ShardTable table = currentTable.get();
            long versionBefore = table.getMinVersion();
            reader.readRows(new ShardTable[] {table}, batches.get(batch), rows, versions, true);
            if (table.getMinVersion() != versionBefore) {
                overlappingReadCount.incrementAndGet();
            }
            if (versions[0] != ShardTable.NO_VERSION) {
                assertThat(versions[0]).isGreaterThanOrEqualTo(versionBefore);
                assertThat(hashRows(rows)).isEqualTo(expectedHashes.get((int) versions[0])[batch]);
            } else if (versionBefore != ShardTable.NO_VERSION) {
                assertThat(currentTable.get())
                        .as("only a replaced table is closed")
                        .isNotSameAs(table);
            }
        }
    }

    private static int hashRows(RowBatch rows) {
        return Objects.hash(
                Arrays.hashCode(rows.getWeights()),
                Arrays.hashCode(rows.getPresence()),
                Arrays.hashCode(rows.getEventCounts()));
    }
}
