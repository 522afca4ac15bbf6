package dev.tuvalu.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.table.codec.UpdateEncoding;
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
import dev.tuvalu.testkit.SimulatedRowFiles;
import dev.tuvalu.testkit.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replays steps that promote and demote rows, while another thread writes and releases files. Readers compare each row with
 * that of a table in memory at the same version.
 */
class DormantReadStressTest {
    private static final List<Key> KEYS = TestShard.createKeys(1, 0, 800);
    private static final int MEMORY_CAPACITY = 200;
    private static final int STEP_COUNT = 200;
    private static final int MIN_ROUND_COUNT = Integer.getInteger("tuvalu.stressRounds", 20);
    private static final int MIN_OVERLAPPING_READS = 1000;

    private final KeyBatch keys = Key.createBatch(KEYS);
    private final List<EncodedStep> steps = new ArrayList<>();
    private final List<RowBatch> expectedRowsByVersion = new ArrayList<>();

    /** Counts the dormant rows that were read at a version that the writer had passed. */
    private final AtomicInteger overlappingReadCount = new AtomicInteger();

    @AutoClose
    private final TestShard reference = new TestShard(UpdateEncoding.ABSOLUTE);

    @AutoClose("shutdownNow")
    private final ExecutorService executor = Executors.newCachedThreadPool();

    private volatile ShardTable currentTable;
    private volatile boolean finished;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsTheRowsOfTheReportedVersionDuringPromotionsAndDemotions(boolean isBatch) throws Exception {
        recordHistory();
        var simulator = new Simulator(1);
        var transfers = new LinkedBlockingQueue<Runnable>();
        TableMemory memory = createMemory(simulator, transfers::add);
        currentTable = createTable(memory);
        List<Future<?>> threads = List.of(
                executor.submit(() -> runTransfers(transfers, simulator)),
                startReader(isBatch ? this::verifyBatch : table -> verifySingleRows(table, Long.MAX_VALUE)),
                startReader(isBatch ? this::verifyBatch : table -> verifySingleRows(table, table.getMinVersion())));
        try {
            for (int round = 0;
                    (round < MIN_ROUND_COUNT || overlappingReadCount.get() < MIN_OVERLAPPING_READS)
                            && threads.stream().noneMatch(Future::isDone);
                    round++) {
                ShardTable previous = currentTable;
                currentTable = createTable(memory);
                previous.close();
                for (EncodedStep step : steps) {
                    applyStep(currentTable, step);
                    while (currentTable.getDormantTier().isBacklogged()
                            && !threads.getFirst().isDone()) {
                        Thread.sleep(1);
                    }
                }
            }
        } finally {
            finished = true;
        }
        for (Future<?> thread : threads) {
            thread.get(60, TimeUnit.SECONDS);
        }
    }

    private void recordHistory() throws IOException {
        var random = new SplittableRandom(3);
        ShardTable owner = createTable(createMemory(new Simulator(1), Runnable::run));
        var loader = new DormantLoader(reference.schema, random);
        var encoder = new StepEncoder(reference.schema, reference.settings);
        encoder.setMemoryCapacity(MEMORY_CAPACITY);
        expectedRowsByVersion.add(TestShard.readRows(reference.owner, KEYS));
        while (steps.size() < STEP_COUNT) {
            List<Key> trainedKeys = random.ints(random.nextInt(60), 0, KEYS.size())
                    .distinct()
                    .mapToObj(KEYS::get)
                    .toList();
            var updates = new FixedUpdates(trainedKeys, _ -> 3);
            var limit = new RowLimit(owner.getRowCount(), Long.MAX_VALUE, Long.MAX_VALUE);
            long clockMillis = owner.getMinVersion();
            DormantInput input = loader.loadForTraining(owner, updates.getKeys(), clockMillis, limit)
                    .join();
            steps.add(encoder.encodeStep(owner, updates, input, clockMillis, random));
            applyStep(owner, steps.getLast());
            reference.commitStep(trainedKeys);
            expectedRowsByVersion.add(TestShard.readRows(reference.owner, KEYS));
        }
    }

    /** Advances the disk's clock, so that a replaced file is released a few tasks later. */
    private boolean runTransfers(LinkedBlockingQueue<Runnable> transfers, Simulator simulator)
            throws InterruptedException {
        while (!finished) {
            Runnable task = transfers.poll(1, TimeUnit.MILLISECONDS);
            if (task != null) {
                task.run();
            }
            simulator.runFor(Duration.ofMillis(200));
        }
        return true;
    }

    private Future<?> startReader(Consumer<ShardTable> verifier) {
        return executor.submit(() -> {
            while (!finished) {
                verifier.accept(currentTable);
            }
        });
    }

    private void verifyBatch(ShardTable table) {
        RowBatch rows = createRows();
        var versions = new long[1];
        new RowReader().readRows(new ShardTable[] {table}, keys, rows, versions, false);
        for (int index = 0; index < keys.getSize(); index++) {
            verifyRow(table, versions[0], rows, index);
        }
    }

    private void verifySingleRows(ShardTable table, long maxVersion) {
        RowBatch rows = createRows();
        for (int index = 0; index < keys.getSize(); index++) {
            verifyRow(table, RowReader.readRow(table, maxVersion, keys, rows, index), rows, index);
        }
    }

    /** Completes a read of the memory from the dormant rows. A read may fail, but may not be wrong. */
    private void verifyRow(ShardTable table, long version, RowBatch rows, int index) {
        if (version == ShardTable.NO_VERSION) {
            return;
        }
        if (!rows.getPresence()[index]) {
            DormantTier tier = table.getDormantTier();
            DormantRead read = tier.findRow(keys.getHash(index), keys.getFeature(index), version);
            if (read.needsDisk()) {
                tier.getDisk().readRows(List.of(read), () -> {});
            }
            StoredRows result = read.getResult();
            if (result == null) {
                return;
            }
            if (result.getCount() > 0) {
                rows.getPresence()[index] = true;
                result.readWeights(0, rows.getWeights(), index * rows.getRowLength());
                overlappingReadCount.addAndGet(table.getMinVersion() > version ? 1 : 0);
            }
        }
        RowBatch expected = expectedRowsByVersion.get((int) version);
        assertThat(rows.getPresence()[index])
                .as("presence of id=%d at version=%d", index, version)
                .isEqualTo(expected.getPresence()[index]);
        assertThat(TestShard.getWeights(rows, index)).isEqualTo(TestShard.getWeights(expected, index));
    }

    private RowBatch createRows() {
        var rows = new RowBatch(reference.schema.dimension());
        rows.reserveRows(keys.getSize());
        return rows;
    }

    private ShardTable createTable(TableMemory memory) {
        TableLayout layout = reference.owner.getLayout();
        return ShardTable.createEmpty(layout, memory, memory.createTier(0, layout));
    }

    /** The disk reads a page on the thread that requests it. */
    private static TableMemory createMemory(Simulator simulator, Executor transfers) throws IOException {
        EventLoop timers = simulator
                .startProcess("node", ConfigFactory.load(), 1, _ -> {})
                .getContext()
                .controlLoop();
        return new TableMemory(
                new DormantDisk(
                        new SimulatedRowFiles(),
                        new DormantDisk.Threads(Runnable::run, transfers, transfers, timers),
                        new DormantDisk.Limits(Long.MAX_VALUE, 64 << 10)),
                CacheLimits.createFixed(20_000));
    }

    private static void applyStep(ShardTable table, EncodedStep step) {
        table.applyStep(
                table.getMinVersion() + 1, table.getMinVersion(), step.rows(), step.optimizer(), step.dormant());
    }
}
