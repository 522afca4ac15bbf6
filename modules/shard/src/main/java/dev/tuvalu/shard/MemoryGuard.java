package dev.tuvalu.shard;

import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableMemory;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one copy within its node's {@code table.max_memory}. A committed step cannot be refused halfway, so the limit
 * is checked between steps and chunks, at three levels:
 *
 * <ol>
 *   <li>At 90%, an owner accepts no gradients. Events wait in the log, and every committed step still fits on a restart.
 *   <li>At 98%, a loading copy is discarded, before it can displace a complete one.
 *   <li>At 100%, a complete copy that follows another node is discarded.
 * </ol>
 *
 * <p>Confined to the copy's loop, except for {@link #getError}.
 */
public final class MemoryGuard {
    /** The delay before a discarded copy is loaded again. */
    public static final Duration RELOAD_DELAY = Duration.ofSeconds(30);

    private static final Logger LOGGER = LoggerFactory.getLogger(MemoryGuard.class);
    private static final int TRAINING_PERCENT = 90;
    private static final int LOADING_PERCENT = 98;

    /** New rows take free ones first; with this many rows or fewer per free row, a table does not grow. */
    private static final int MAX_ROWS_PER_FREE_ROW = 20;

    private static final String TRAINER_ADVICE = "Add trainers or memory, or set table.max_rows.";
    private static final String REPLICA_ADVICE =
            "Set serving.copies and add replicas, add memory, or set table.max_rows.";

    private final ShardCopy copy;
    private final TableMemory memory;
    private final long limitBytes;
    private volatile String error = "";

    /** Creates a guard that never objects if {@code limitBytes} is 0. */
    MemoryGuard(ShardCopy copy, TableMemory memory, long limitBytes) {
        this.copy = copy;
        this.memory = memory;
        this.limitBytes = limitBytes;
    }

    /** Returns why the copy is absent or untrained, or the empty string. */
    String getError() {
        return error;
    }

    /** Returns whether the owner may accept more gradients. */
    public boolean permitsTraining() {
        if (exceedsLimit(TRAINING_PERCENT)
                && copy.getState() instanceof SparseState(ShardTable table)
                && table.countFreeRows() * MAX_ROWS_PER_FREE_ROW < table.getRowCount()) {
            reportError("Training of shard %d is paused: tables use %d bytes, over %d%% of table.max_memory = %d. %s"
                    .formatted(copy.getShard(), memory.getUsedBytes(), TRAINING_PERCENT, limitBytes, TRAINER_ADVICE));
            return false;
        }
        error = "";
        return true;
    }

    /** Returns whether the copy may keep its state. Otherwise the caller must discard it. */
    public boolean permitsCopy() {
        if (exceedsLimit(copy.isComplete() ? 100 : LOADING_PERCENT)
                && copy.getState() instanceof SparseState(ShardTable table)
                && table.getRowCount() > 0) {
            reportError(("Shard %d does not fit: it needs about %d bytes, and all tables already use %d bytes"
                            + " of table.max_memory = %d. %s")
                    .formatted(
                            copy.getShard(),
                            table.estimateCompleteBytes(),
                            memory.getUsedBytes(),
                            limitBytes,
                            copy.hasOptimizerState() ? TRAINER_ADVICE : REPLICA_ADVICE));
            return false;
        }
        if (copy.isComplete()) {
            error = "";
        }
        return true;
    }

    private boolean exceedsLimit(int percent) {
        return limitBytes > 0 && memory.getUsedBytes() > limitBytes / 100 * percent;
    }

    private void reportError(String message) {
        if (error.isEmpty()) {
            LOGGER.error("{}", message);
        }
        error = message;
    }
}
