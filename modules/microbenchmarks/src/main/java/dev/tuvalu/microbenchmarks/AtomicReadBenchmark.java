package dev.tuvalu.microbenchmarks;

import static dev.tuvalu.microbenchmarks.TableFixture.SHARD_COUNT;

import com.google.common.math.Quantiles;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.table.RowReader;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.step.EncodedStep;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.StampedLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the read latency of three atomic-read schemes while one writer applies the peak's steps and three threads
 * read. The alternatives wrap the table in one lock per shard, so that its undo log is never needed. Run it on fewer
 * cores than threads to see the effect of a descheduled writer. See journal/atomic-reads.md.
 */
public final class AtomicReadBenchmark {
    private static final int READER_COUNT = 3;
    private static final int STEP_COUNT = 1280;
    private static final long STEP_INTERVAL_NANOS = 25_000_000 / SHARD_COUNT;
    private static final long REQUEST_INTERVAL_NANOS = 500_000;
    private static final int REQUEST_KEY_COUNT = 401;

    private enum Scheme {
        UNDO_LOG,
        SEQLOCK,
        READ_WRITE_LOCK
    }

    private final TableFixture fixture;
    private final Scheme scheme;
    private final StampedLock[] locks = new StampedLock[SHARD_COUNT];
    private volatile boolean finished;

    private AtomicReadBenchmark(TableFixture fixture, Scheme scheme) {
        this.fixture = fixture;
        this.scheme = scheme;
        Arrays.setAll(locks, _ -> new StampedLock());
    }

    public static void main(String[] arguments) {
        try (var fixture = new TableFixture(5_000_000, "int4")) {
            for (int round = 0; round < 4; round++) {
                for (Scheme scheme : Scheme.values()) {
                    Map<Integer, Double> micros = Quantiles.scale(1000)
                            .indexes(500, 990, 999)
                            .compute(new AtomicReadBenchmark(fixture, scheme).measureReads());
                    System.out.printf(
                            "%s %s: p50 %.0f us, p99 %.0f us, p99.9 %.0f us%n",
                            round == 0 ? "warm-up" : "read", scheme, micros.get(500), micros.get(990), micros.get(999));
                }
            }
        }
    }

    private List<Double> measureReads() {
        List<EncodedStep> steps = new ArrayList<>();
        for (int index = 0; index < STEP_COUNT; index++) {
            fixture.drawStepKeys(index % SHARD_COUNT);
            steps.add(fixture.encodeStep(index % SHARD_COUNT));
            TableFixture.applyStep(fixture.owners[index % SHARD_COUNT], steps.getLast());
        }
        try (var executor = Executors.newFixedThreadPool(READER_COUNT)) {
            var readers = Stream.generate(() -> CompletableFuture.supplyAsync(this::runReader, executor))
                    .limit(READER_COUNT)
                    .toList();
            applySteps(steps);
            finished = true;
            return readers.stream().flatMap(reader -> reader.join().stream()).toList();
        }
    }

    private void applySteps(List<EncodedStep> steps) {
        long startNanos = System.nanoTime();
        for (int index = 0; index < steps.size(); index++) {
            LockSupport.parkNanos(startNanos + index * STEP_INTERVAL_NANOS - System.nanoTime());
            int shard = index % SHARD_COUNT;
            long stamp = locks[shard].writeLock();
            TableFixture.applyStep(fixture.replicas[shard], steps.get(index));
            locks[shard].unlockWrite(stamp);
        }
    }

    private List<Double> runReader() {
        var reader = new RowReader();
        var keys = new KeyBatch();
        var rows = new RowBatch(TableFixture.DIMENSION);
        rows.reserveRows(REQUEST_KEY_COUNT);
        var random = new SplittableRandom();
        List<Double> latencyMicros = new ArrayList<>();
        while (!finished) {
            LockSupport.parkNanos(REQUEST_INTERVAL_NANOS);
            fixture.drawKeys(keys, REQUEST_KEY_COUNT, random);
            long startNanos = System.nanoTime();
            switch (scheme) {
                case UNDO_LOG -> reader.readRows(fixture.replicas, keys, rows, new long[SHARD_COUNT], false);
                case SEQLOCK -> readWithSeqlocks(reader, keys, rows);
                case READ_WRITE_LOCK -> readWithLocks(reader, keys, rows);
            }
            latencyMicros.add((System.nanoTime() - startNanos) / 1e3);
        }
        return latencyMicros;
    }

    /** Reads the shards that are not being written, and repeats for the others. */
    private void readWithSeqlocks(RowReader reader, KeyBatch keys, RowBatch rows) {
        long[] stamps = new long[SHARD_COUNT];
        boolean[] completed = new boolean[SHARD_COUNT];
        @Nullable ShardTable[] tables = new ShardTable[SHARD_COUNT];
        for (int completedCount = 0; completedCount < SHARD_COUNT; Thread.onSpinWait()) {
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                stamps[shard] = completed[shard] ? 0 : locks[shard].tryOptimisticRead();
                tables[shard] = stamps[shard] == 0 ? null : fixture.replicas[shard];
            }
            reader.readRows(tables, keys, rows, new long[SHARD_COUNT], false);
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                if (locks[shard].validate(stamps[shard])) {
                    completed[shard] = true;
                    completedCount++;
                }
            }
        }
    }

    private void readWithLocks(RowReader reader, KeyBatch keys, RowBatch rows) {
        long[] stamps = Arrays.stream(locks).mapToLong(StampedLock::readLock).toArray();
        reader.readRows(fixture.replicas, keys, rows, new long[SHARD_COUNT], false);
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            locks[shard].unlockRead(stamps[shard]);
        }
    }
}
