package dev.tuvalu.microbenchmarks;

import static dev.tuvalu.microbenchmarks.TableFixture.SHARD_COUNT;
import static dev.tuvalu.microbenchmarks.TableFixture.STEP_ROW_COUNT;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.table.RowReader;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.step.EncodedStep;
import java.util.SplittableRandom;

/**
 * Times each table operation on uniform keys, in nanoseconds per row. Arguments: the row count and the update encoding.
 *
 * <p>This is not a JMH benchmark because a step is valid for one version only, so every sample needs the previous one's
 * result, and because each fork would fill the tables again.
 */
public final class TableBenchmark {
    private static final int ROUND_COUNT = 4;
    /** The keys of one scoring request with 200 candidates. */
    private static final int REQUEST_KEY_COUNT = 401;

    private static final int REQUEST_COUNT = 20_000;
    private static final int STEP_COUNT = 640;

    private final TableFixture fixture;
    private final SplittableRandom random = new SplittableRandom(2);

    private TableBenchmark(TableFixture fixture) {
        this.fixture = fixture;
    }

    public static void main(String[] arguments) {
        long rowCount = arguments.length > 0 ? Long.parseLong(arguments[0]) : 50_000_000;
        try (var fixture = new TableFixture(rowCount, arguments.length > 1 ? arguments[1] : "int4")) {
            System.out.printf(
                    "bytes per row: trainer %.1f, replica %.1f%n",
                    (double) fixture.ownerMemory.getUsedBytes() / rowCount,
                    (double) fixture.replicaMemory.getUsedBytes() / rowCount);
            var benchmark = new TableBenchmark(fixture);
            for (int round = 0; round < ROUND_COUNT; round++) {
                System.out.print(round == 0 ? "warm-up:" : "ns/row: ");
                benchmark.measureLookups();
                benchmark.measureSteps();
                benchmark.measureCatchUp(round);
                System.out.println();
            }
        }
    }

    private void measureLookups() {
        var reader = new RowReader();
        var drawnKeys = new KeyBatch();
        var keys = new KeyBatch();
        var rows = new RowBatch(TableFixture.DIMENSION);
        rows.reserveRows(REQUEST_KEY_COUNT);
        long[] versions = new long[SHARD_COUNT];
        long nanos = 0;
        for (int request = 0; request < REQUEST_COUNT; request++) {
            fixture.drawKeys(drawnKeys, REQUEST_KEY_COUNT, random);
            // Adding a key hashes it, which is part of a lookup.
            nanos += measureNanos(() -> {
                keys.clear();
                for (int index = 0; index < REQUEST_KEY_COUNT; index++) {
                    keys.add(drawnKeys.getFeature(index), drawnKeys.getId(index));
                }
                reader.readRows(fixture.replicas, keys, rows, versions, false);
            });
        }
        System.out.printf(" lookup %.1f", (double) nanos / REQUEST_COUNT / REQUEST_KEY_COUNT);
    }

    private void measureSteps() {
        long encodeNanos = 0;
        long ownerNanos = 0;
        long replicaNanos = 0;
        long wireBytes = 0;
        for (int index = 0; index < STEP_COUNT; index++) {
            int shard = index % SHARD_COUNT;
            fixture.drawStepKeys(shard);
            long startNanos = System.nanoTime();
            EncodedStep step = fixture.encodeStep(shard);
            encodeNanos += System.nanoTime() - startNanos;
            ownerNanos += measureNanos(() -> TableFixture.applyStep(fixture.owners[shard], step));
            replicaNanos += measureNanos(() -> TableFixture.applyStep(fixture.replicas[shard], step));
            wireBytes += step.rows().size();
        }
        double rowCount = (double) STEP_COUNT * STEP_ROW_COUNT;
        System.out.printf(
                ", encode %.1f (%.1f bytes), owner apply %.1f, replica apply %.1f",
                encodeNanos / rowCount, wireBytes / rowCount, ownerNanos / rowCount, replicaNanos / rowCount);
    }

    private void measureCatchUp(int shard) {
        ShardTable donor = fixture.replicas[shard];
        try (ShardTable copy = ShardTable.createUnloaded(donor.getLayout(), fixture.replicaMemory)) {
            long exportNanos = 0;
            long importNanos = 0;
            for (int segment = 0; segment < donor.getLayout().segmentCount(); segment++) {
                long startNanos = System.nanoTime();
                ByteString bytes = donor.exportSegment(segment, false);
                exportNanos += System.nanoTime() - startNanos;
                importNanos += measureNanos(() -> copy.importSegment(bytes));
            }
            double rowCount = (double) copy.getRowCount();
            System.out.printf(", export %.1f, import %.1f", exportNanos / rowCount, importNanos / rowCount);
        }
    }

    private static long measureNanos(Runnable operation) {
        long startNanos = System.nanoTime();
        operation.run();
        return System.nanoTime() - startNanos;
    }
}
