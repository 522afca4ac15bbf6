package dev.tuvalu.microbenchmarks;

import static com.google.common.base.Preconditions.checkState;
import static dev.tuvalu.microbenchmarks.TableFixture.FEATURE;

import com.google.protobuf.ByteString;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.table.RowReader;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.codec.UpdateEncoding;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.table.step.StepEncoder;
import dev.tuvalu.table.step.SyntheticUpdates;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Grows one replica shard to the given row count by steps, then reads every row back. The default of 800 million rows
 * needs 42 GB. A second thread encodes the steps, and all cores verify.
 */
public final class LargeShardCheck {
    private static final int STEP_ROW_COUNT = 50_000;

    private final TableSettings settings = new TableSettings(4096, 0, 0, UpdateEncoding.INT4);
    private final Schema schema = Schema.fromConfig(ConfigFactory.load());
    private final StepEncoder encoder = new StepEncoder(schema, settings);
    private final SyntheticUpdates updates = new SyntheticUpdates(0);
    private final SplittableRandom random = new SplittableRandom(1);
    /** Stays empty, so that every key is encoded as an insertion and the owner's rows need no memory. */
    private final ShardTable owner;

    private final ShardTable replica;

    private LargeShardCheck(TableMemory memory) {
        owner = ShardTable.createEmpty(settings.createLayout(schema, true), memory);
        replica = ShardTable.createEmpty(settings.createLayout(schema, false), memory);
    }

    public static void main(String[] arguments) {
        long stepCount = (arguments.length > 0 ? Long.parseLong(arguments[0]) : 800_000_000L) / STEP_ROW_COUNT;
        long rowCount = stepCount * STEP_ROW_COUNT;
        try (var memory = new TableMemory()) {
            var check = new LargeShardCheck(memory);
            long startNanos = System.nanoTime();
            check.insertRows(stepCount);
            System.out.printf(
                    "inserted %d rows in %.0f s: %d bytes, %.1f per row%n",
                    check.replica.getRowCount(),
                    (System.nanoTime() - startNanos) / 1e9,
                    memory.getUsedBytes(),
                    (double) memory.getUsedBytes() / rowCount);
            // The last range is beyond the inserted IDs.
            LongStream.rangeClosed(0, stepCount).parallel().forEach(step -> check.verifyRows(step, rowCount));
            System.out.printf("verified %d present and %d absent rows%n", rowCount, STEP_ROW_COUNT);
        }
    }

    private void insertRows(long stepCount) {
        ByteString rows = encodeStep(0);
        for (long version = 1; version <= stepCount; version++) {
            long nextStep = version;
            var nextRows = CompletableFuture.supplyAsync(() -> encodeStep(nextStep));
            replica.applyStep(version, 0, rows, ByteString.EMPTY);
            rows = nextRows.join();
        }
    }

    private ByteString encodeStep(long step) {
        listStepKeys(step, updates.getKeys());
        ByteString rows = encoder.encodeStep(owner, updates, 0, random).rows();
        owner.applyStep(step + 1, 0, ByteString.EMPTY, ByteString.EMPTY);
        return rows;
    }

    private void verifyRows(long step, long rowCount) {
        var keys = new KeyBatch();
        listStepKeys(step, keys);
        var rows = new RowBatch(schema.dimension());
        rows.reserveRows(STEP_ROW_COUNT);
        new RowReader().readRows(new ShardTable[] {replica}, keys, rows, new long[1], false);
        for (int index = 0; index < STEP_ROW_COUNT; index++) {
            long id = keys.getId(index);
            long storedId = SyntheticUpdates.decodeId(rows.getWeights(), index * rows.getRowLength());
            checkState(
                    rows.getPresence()[index] == (id < rowCount) && storedId == (id < rowCount ? id : 0),
                    "The row of ID %s has the weights of ID %s",
                    id,
                    storedId);
        }
    }

    private static void listStepKeys(long step, KeyBatch keys) {
        keys.clear();
        for (int index = 0; index < STEP_ROW_COUNT; index++) {
            keys.add(FEATURE, step * STEP_ROW_COUNT + index);
        }
    }
}
