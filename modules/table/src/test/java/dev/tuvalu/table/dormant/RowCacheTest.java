package dev.tuvalu.table.dormant;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.memory.CacheLimits;
import dev.tuvalu.table.memory.TableAllocator;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.testkit.SimulatedRowFiles;
import dev.tuvalu.testkit.Simulator;
import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RowCacheTest {
    private static final long MIB = 1 << 20;
    private static final long MIN_BYTES = MIB;
    private static final long MAX_MEMORY_BYTES = 128 * MIB;
    private static final int TABLE_ID = 1;
    private static final TableLayout LAYOUT = new TableLayout(16, 1, 4, /* hasOptimizerState= */ true);

    @AutoClose
    private final TableMemory memory;

    private final TableAllocator pages;
    private final RowCache cache;

    RowCacheTest() throws IOException {
        EventLoop loop = new Simulator(1)
                .startProcess("node", ConfigFactory.load(), 1, _ -> {})
                .getContext()
                .controlLoop();
        var disk = new DormantDisk(
                new SimulatedRowFiles(),
                new DormantDisk.Threads(loop, loop, loop, loop),
                new DormantDisk.Limits(Long.MAX_VALUE, Long.MAX_VALUE));
        memory = new TableMemory(disk, new CacheLimits(MIN_BYTES, MAX_MEMORY_BYTES, Runnable::run));
        var _ = memory.createTier(0, LAYOUT);
        cache = memory.getCache().orElseThrow();
        pages = new TableAllocator(memory, TableMemory.BlockKind.PAGE);
    }

    @Test
    void firstDemotionBesideLargeTablesTakesOnlyTheMinimum() {
        pages.allocateBlock(32 * MIB);

        demoteRows(0, 1);

        assertThat(cache.getSizeBytes()).isEqualTo(MIN_BYTES);
    }

    @Test
    void growsWithItsEntriesAndKeepsThem() {
        demoteRows(0, 100_000);

        assertThat(cache.getSizeBytes()).isEqualTo(16 * MIB);
        assertThat(countCachedRows(0, 100_000)).isGreaterThan(90_000);
    }

    @Test
    void yieldsToGrowingTablesAndKeepsTheRowsInUse() {
        demoteRows(0, 100_000);
        long readCount = countCachedRows(0, 5000);

        pages.allocateBlock(MAX_MEMORY_BYTES - 4 * MIB);

        assertThat(cache.getSizeBytes()).isEqualTo(4 * MIB);
        assertThat(countCachedRows(0, 5000)).isGreaterThan(readCount * 9 / 10);
    }

    @Test
    void returnsWhatTheMachineLacksAndGrowsAgainAfterwards() {
        demoteRows(0, 100_000);

        memory.reportSurplus(-6 * MIB);
        assertThat(cache.getSizeBytes()).isEqualTo(10 * MIB);
        demoteRows(100_000, 200_000);
        assertThat(cache.getSizeBytes()).isEqualTo(10 * MIB);
        memory.reportSurplus(MIB);
        demoteRows(300_000, 400_000);
        assertThat(cache.getSizeBytes()).isEqualTo(10 * MIB);

        memory.reportSurplus(-100 * MIB);
        assertThat(cache.getSizeBytes()).isEqualTo(MIN_BYTES);

        memory.reportSurplus(100 * MIB);
        demoteRows(200_000, 300_000);
        assertThat(cache.getSizeBytes()).isEqualTo(16 * MIB);
    }

    @Test
    void yieldsToANewSlabBeforeTheNextReport() {
        demoteRows(0, 100_000);
        memory.reportSurplus(0);

        new TableAllocator(memory, TableMemory.BlockKind.SKIP_RECORD).allocateBlock(8 * MIB);

        assertThat(cache.getSizeBytes()).isEqualTo(8 * MIB);
    }

    private void demoteRows(long firstId, long endId) {
        for (long id = firstId; id < endId; id++) {
            var weights = new short[LAYOUT.dimension() + 1];
            cache.addDemotedRows(TABLE_ID, StoredRows.createRow(LAYOUT.getRowShape(), 0, id, weights, 0, 2 * id, 0), 1);
        }
    }

    /** Also checks the contents of each cached row. */
    private long countCachedRows(long firstId, long endId) {
        return LongStream.range(firstId, endId)
                .filter(id -> {
                    StoredRows row = cache.findRow(TABLE_ID, LAYOUT.getRowShape(), KeyBatch.hashKey(0, id), 0, 1);
                    assertThat(row == null || row.getEventCount(0) == 2 * id).isTrue();
                    return row != null;
                })
                .count();
    }
}
