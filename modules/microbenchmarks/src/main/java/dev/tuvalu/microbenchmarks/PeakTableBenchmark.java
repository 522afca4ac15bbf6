package dev.tuvalu.microbenchmarks;

import com.google.protobuf.ByteString;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.table.RowReader;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.table.step.EncodedStep;
import dev.tuvalu.table.step.StepEncoder;
import dev.tuvalu.table.step.SyntheticUpdates;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Measures the table's CPU time under the peak's keys. In each round the owners encode and apply half a second of steps.
 * Then one thread applies them to a replica in real time, while another reads one replica's part of the scoring requests.
 *
 * <p>Arguments: the row count, which needs 125 bytes of memory per row, and the number of rounds. System properties
 * override configuration keys, such as {@code cluster.shards} and {@code table.update_encoding}.
 */
public final class PeakTableBenchmark {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long ROUND_NANOS = 500_000_000;
    private static final int TICKS_PER_ROUND = 50;
    private static final int EVENTS_PER_TICK = 20_000;
    private static final int REQUESTS_PER_ROUND = 2500;
    private static final int WARM_UP_ROUNDS = 6;
    private static final int PRELOAD_STEP_ROWS = 7000;

    private final TableMemory ownerMemory = new TableMemory();
    private final TableMemory replicaMemory = new TableMemory();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Schema schema;
    private final PeakKeys peakKeys;
    private final ShardTable[] owners;
    private final ShardTable[] replicas;
    private final StepEncoder[] encoders;

    private PeakTableBenchmark(long rowCount) {
        Config config = ConfigFactory.load();
        schema = Schema.fromConfig(config);
        peakKeys = new PeakKeys(rowCount, schema.shardCount());
        var settings = TableSettings.fromConfig(config);
        owners = new ShardTable[schema.shardCount()];
        replicas = new ShardTable[schema.shardCount()];
        encoders = new StepEncoder[schema.shardCount()];
        Arrays.setAll(owners, _ -> ShardTable.createEmpty(settings.createLayout(schema, true), ownerMemory));
        Arrays.setAll(replicas, _ -> ShardTable.createEmpty(settings.createLayout(schema, false), replicaMemory));
        Arrays.setAll(encoders, _ -> new StepEncoder(schema, settings));
        IntStream.range(0, schema.shardCount()).parallel().forEach(this::preloadShard);
    }

    public static void main(String[] arguments) {
        long rowCount = arguments.length > 0 ? Long.parseLong(arguments[0]) : 200_000_000;
        int roundCount = arguments.length > 1 ? Integer.parseInt(arguments[1]) : 20;
        var benchmark = new PeakTableBenchmark(rowCount);
        var rounds = new ArrayList<double[]>();
        for (int round = 0; round < WARM_UP_ROUNDS + roundCount; round++) {
            var steps = new ArrayList<EncodedStep>();
            double[] owner = benchmark.measureOwners(steps);
            double[] replica = benchmark.measureReplica(steps);
            rounds.add(new double[] {owner[0], owner[1], owner[2], replica[0], replica[1]});
        }
        List<double[]> measured = rounds.subList(WARM_UP_ROUNDS, rounds.size());
        Object[] medians = IntStream.range(0, rounds.getFirst().length)
                .mapToObj(column -> measured.stream()
                        .mapToDouble(round -> round[column])
                        .sorted()
                        .toArray()[roundCount / 2])
                .toArray();
        System.out.printf(
                "Memory per row: trainer %.1f B, replica %.1f B, of which in huge pages %.1f B%n",
                (double) benchmark.ownerMemory.getUsedBytes() / rowCount,
                (double) benchmark.replicaMemory.getUsedBytes() / rowCount,
                (double) benchmark.replicaMemory.getHugePageBytes() / rowCount);
        System.out.printf(
                "Median per row: encode %.1f ns, owner apply %.1f ns, step %.2f B, replica apply %.1f ns, lookup %.1f ns%n",
                medians);
    }

    private void preloadShard(int shard) {
        var updates = new SyntheticUpdates(0.01f);
        var shardRandom = new SplittableRandom(shard);
        peakKeys.preloadShard(shard, updates.getKeys(), PRELOAD_STEP_ROWS, () -> {
            EncodedStep step = encoders[shard].encodeStep(owners[shard], updates, 0, shardRandom);
            TableFixture.applyStep(owners[shard], step);
            TableFixture.applyStep(replicas[shard], step);
        });
    }

    /** Adds a round's steps to {@code steps}, and returns the time to encode and to apply a row, and its size. */
    private double[] measureOwners(List<EncodedStep> steps) {
        var updates = new SyntheticUpdates[owners.length];
        Arrays.setAll(updates, _ -> new SyntheticUpdates(0.01f));
        KeyBatch[] keysByShard =
                Arrays.stream(updates).map(SyntheticUpdates::getKeys).toArray(KeyBatch[]::new);
        long encodeNanos = 0;
        long applyNanos = 0;
        for (int tick = 0; tick < TICKS_PER_ROUND; tick++) {
            peakKeys.drawEventKeys(EVENTS_PER_TICK, keysByShard);
            for (int shard = 0; shard < owners.length; shard++) {
                long startNanos = THREADS.getCurrentThreadCpuTime();
                steps.add(encoders[shard].encodeStep(owners[shard], updates[shard], 0, random));
                encodeNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
            }
            // The other shards' steps come between encoding and applying, as they do while a commit is in flight.
            long startNanos = THREADS.getCurrentThreadCpuTime();
            for (int shard = 0; shard < owners.length; shard++) {
                TableFixture.applyStep(owners[shard], steps.get(tick * owners.length + shard));
            }
            applyNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
        }
        double rowCount = countRows(steps);
        long stepBytes = steps.stream()
                .map(EncodedStep::rows)
                .mapToLong(ByteString::size)
                .sum();
        return new double[] {encodeNanos / rowCount, applyNanos / rowCount, stepBytes / rowCount};
    }

    /** Returns the time to apply a row, and the time to look up a key. */
    private double[] measureReplica(List<EncodedStep> steps) {
        List<KeyBatch> requests = IntStream.range(0, REQUESTS_PER_ROUND)
                .mapToObj(_ -> peakKeys.drawRequestKeys())
                .toList();
        var reader = new RowReader();
        var rows = new RowBatch(schema.dimension());
        rows.reserveRows(requests.stream().mapToInt(KeyBatch::getSize).max().orElseThrow());
        var versions = new long[replicas.length];
        CompletableFuture<Long> applyNanos = CompletableFuture.supplyAsync(() -> measurePacedCalls(
                steps.size(),
                _ -> {},
                index -> TableFixture.applyStep(replicas[index % replicas.length], steps.get(index))));
        var keys = new KeyBatch();
        long lookupNanos = measurePacedCalls(
                requests.size(),
                index -> copyKeys(requests.get(index), keys),
                _ -> reader.readRows(replicas, keys, rows, versions, false));
        double keyCount = requests.stream().mapToInt(KeyBatch::getSize).sum();
        return new double[] {applyNanos.join() / countRows(steps), lookupNanos / keyCount};
    }

    /** Spreads the calls evenly over a round, and returns their CPU time without that of {@code prepare}. */
    private static long measurePacedCalls(int callCount, IntConsumer prepare, IntConsumer call) {
        long roundStartNanos = System.nanoTime();
        long cpuNanos = 0;
        for (int index = 0; index < callCount; index++) {
            LockSupport.parkNanos(roundStartNanos + ROUND_NANOS * index / callCount - System.nanoTime());
            prepare.accept(index);
            long startNanos = THREADS.getCurrentThreadCpuTime();
            call.accept(index);
            cpuNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
        }
        return cpuNanos;
    }

    /** A replica has just parsed the keys that it looks up, so they are in its cache. */
    private static void copyKeys(KeyBatch source, KeyBatch target) {
        target.clear();
        for (int index = 0; index < source.getSize(); index++) {
            target.add(source.getFeature(index), source.getId(index));
        }
    }

    private static double countRows(List<EncodedStep> steps) {
        return steps.stream()
                .mapToLong(step -> step.insertedCount() + step.updatedCount())
                .sum();
    }
}
