package dev.tuvalu.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.table.codec.UpdateEncoding;
import dev.tuvalu.table.dormant.DormantDisk;
import dev.tuvalu.table.eviction.DormantInput;
import dev.tuvalu.table.eviction.MemoryShare;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.table.step.EncodedStep;
import dev.tuvalu.table.step.StepEncoder;
import dev.tuvalu.table.step.SyntheticUpdates;
import dev.tuvalu.testkit.SimulatedRowFiles;
import dev.tuvalu.testkit.Simulator;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Grows a table whose segments all fill at the same time through its first demotions. */
class FirstDemotionTest {
    private static final int SEGMENT_COUNT = 64;
    private static final int ROWS_PER_STEP = 100;

    @AutoClose
    private final TestShard shard = new TestShard(1, new TableSettings(SEGMENT_COUNT, 0, 0, UpdateEncoding.ABSOLUTE));

    private final EventLoop loop = new Simulator(1)
            .startProcess("node", ConfigFactory.load(), 1, _ -> {})
            .getContext()
            .controlLoop();

    @AutoClose
    private final TableMemory memory = new TableMemory(new DormantDisk(
            new SimulatedRowFiles(),
            new DormantDisk.Threads(loop, loop, loop, loop),
            new DormantDisk.Limits(Long.MAX_VALUE, Long.MAX_VALUE)));

    private final TableLayout layout = shard.owner.getLayout();
    private final ShardTable table = ShardTable.createEmpty(layout, memory, memory.createTier(0, layout));
    private final StepEncoder encoder = new StepEncoder(shard.schema, shard.settings);

    FirstDemotionTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(ints = {12_000, 48_000})
    void demotesAtMostTwiceTheNewRowsAndKeepsTheSegmentsWithinTheirMemory(int rowsPerSegment) {
        int capacity = rowsPerSegment * SEGMENT_COUNT;
        encoder.setMemoryCapacity(capacity);
        insertRows(capacity, 100_000);
        assertThat(table.getDormantRowCount()).isZero();

        int windowRowCount = capacity / 200;
        for (int window = 0; window < 20; window++) {
            long previousCount = table.getDormantRowCount();
            insertRows(windowRowCount, ROWS_PER_STEP);

            assertThat(table.getDormantRowCount() - previousCount).isLessThanOrEqualTo(2L * windowRowCount);
            assertThat(table.getStore().getRowCount()).isLessThanOrEqualTo(capacity);
        }
        assertThat(table.getStore().getRowCount()).isBetween(capacity * 96L / 100, capacity * 97L / 100);
        assertThat(table.getStore().getMaxRowIndexLimit())
                .isLessThanOrEqualTo(new MemoryShare(capacity, SEGMENT_COUNT).getPeakCount() + ROWS_PER_STEP);
    }

    private void insertRows(int rowCount, int rowsPerStep) {
        long endId = table.getRowCount() + rowCount;
        while (table.getRowCount() < endId) {
            var updates = new SyntheticUpdates(0.1f);
            for (long id = table.getRowCount(); id < Math.min(endId, table.getRowCount() + rowsPerStep); id++) {
                updates.getKeys().add(1, id);
            }
            EncodedStep step = encoder.encodeStep(table, updates, new DormantInput(), 0, loop.getRandom());
            table.applyStep(table.getMinVersion() + 1, 0, step.rows(), step.optimizer(), step.dormant());
        }
    }
}
