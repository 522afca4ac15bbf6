package dev.tuvalu.node.warmup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.typesafe.config.Config;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.table.RowReader;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.dormant.DormantDisk;
import dev.tuvalu.table.dormant.DormantRead;
import dev.tuvalu.table.dormant.DormantTier;
import dev.tuvalu.table.dormant.StoredRows;
import dev.tuvalu.table.eviction.DormantInput;
import dev.tuvalu.table.eviction.DormantLoader;
import dev.tuvalu.table.eviction.RowLimit;
import dev.tuvalu.table.memory.CacheLimits;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.table.step.EncodedStep;
import dev.tuvalu.table.step.StepEncoder;
import dev.tuvalu.table.step.SyntheticUpdates;
import dev.tuvalu.transport.ThreadEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * A replica's work on a private table that exceeds its memory: applying demotions and promotions, writing files and looking up
 * dormant rows. Otherwise all replicas would interpret that code together, at their first demotion. Not thread-safe.
 */
final class DormantWorkload implements AutoCloseable {
    private static final int MEMORY_CAPACITY = 400;
    private static final int ID_COUNT = 2_000;
    private static final int STEP_COUNT = 12;
    private static final int ROWS_PER_STEP = 150;
    private static final int KEYS_PER_READ = 32;

    /** Holds only a part of the dormant rows, so that some lookups read a page. */
    private static final int CACHE_BYTES = 32 << 10;

    private final ThreadEventLoop timers = new ThreadEventLoop("warm-up-timers");
    private final Queue<Runnable> transfers = new ConcurrentLinkedQueue<>();
    private final HeapRowFiles files = new HeapRowFiles();
    private final TableMemory memory = createMemory();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<EncodedStep> steps = new ArrayList<>();
    private final RowReader reader = new RowReader();
    private final KeyBatch keys = new KeyBatch();
    private final TableLayout layout;
    private final RowBatch rows;
    private int nextShard;

    DormantWorkload(Schema schema, Config config) {
        TableSettings settings = TableSettings.fromConfig(config);
        layout = settings.createLayout(schema, false);
        rows = new RowBatch(schema);
        rows.reserveRows(KEYS_PER_READ);
        try (TableMemory ownerMemory = createMemory();
                ShardTable owner = createTable(settings.createLayout(schema, true), ownerMemory)) {
            encodeSteps(new StepEncoder(schema, settings), new DormantLoader(schema, random), owner);
        }
    }

    /** Replays the steps on a new table, with a read after each. Returns the number of dormant rows that the reads have found. */
    int runRound() {
        files.clearFiles();
        int foundCount = 0;
        try (ShardTable table = createTable(layout, memory)) {
            for (EncodedStep step : steps) {
                table.applyStep(table.getMinVersion() + 1, 0, step.rows(), ByteString.EMPTY, step.dormant());
                foundCount += readRows(table);
                // Some reads thus find a pending generation, and others a file.
                if (random.nextBoolean()) {
                    runTransfers();
                }
            }
            runTransfers();
        }
        return foundCount;
    }

    @Override
    public void close() {
        timers.close();
        memory.close();
    }

    private TableMemory createMemory() {
        try {
            return new TableMemory(
                    new DormantDisk(
                            files,
                            new DormantDisk.Threads(Runnable::run, Runnable::run, transfers::add, timers),
                            new DormantDisk.Limits(Long.MAX_VALUE, Long.MAX_VALUE)),
                    CacheLimits.createFixed(CACHE_BYTES));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Each table has its own shard number, because it would otherwise reuse its predecessor's files. */
    private ShardTable createTable(TableLayout tableLayout, TableMemory tableMemory) {
        return ShardTable.createEmpty(tableLayout, tableMemory, tableMemory.createTier(nextShard++, tableLayout));
    }

    private void encodeSteps(StepEncoder encoder, DormantLoader loader, ShardTable owner) {
        encoder.setMemoryCapacity(MEMORY_CAPACITY);
        for (int version = 1; version <= STEP_COUNT; version++) {
            var updates = new SyntheticUpdates(0.1f);
            random.ints(ROWS_PER_STEP, 0, ID_COUNT)
                    .distinct()
                    .forEach(id -> updates.getKeys().add(0, id));
            var limit = new RowLimit(owner.getRowCount(), Long.MAX_VALUE, Long.MAX_VALUE);
            DormantInput input =
                    loader.loadForTraining(owner, updates.getKeys(), 0, limit).join();
            EncodedStep step = encoder.encodeStep(owner, updates, input, 0, random);
            owner.applyStep(version, 0, step.rows(), step.optimizer(), step.dormant());
            steps.add(step);
            runTransfers();
        }
    }

    private int readRows(ShardTable table) {
        keys.clear();
        random.ints(KEYS_PER_READ, 0, ID_COUNT).forEach(id -> keys.add(0, id));
        reader.readRows(new ShardTable[] {table}, keys, rows, new long[1], false);
        DormantTier tier = requireNonNull(table.getDormantTier());
        int foundCount = 0;
        for (int index = 0; index < keys.getSize(); index++) {
            if (rows.getPresence()[index]) {
                continue;
            }
            DormantRead read = tier.findRow(keys.getHash(index), 0, table.getMinVersion());
            if (read.needsDisk()) {
                tier.getDisk().readRows(List.of(read), () -> {});
            }
            StoredRows row = read.getResult();
            if (row != null && row.getCount() > 0) {
                row.readWeights(0, rows.getWeights(), index * rows.getRowLength());
                foundCount++;
            }
        }
        return foundCount;
    }

    private void runTransfers() {
        for (Runnable task = transfers.poll(); task != null; task = transfers.poll()) {
            task.run();
        }
    }
}
