package dev.tuvalu.shard;

import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.table.dormant.DormantTier;
import dev.tuvalu.table.memory.TableMemory;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one copy within its node's {@code table.max_memory}. The controller's row capacity and placement normally keep a
 * node below these thresholds; they apply until a new placement arrives, and when the node is too small for its copies.
 *
 * <ul>
 *   <li>A follower's copy is discarded at 98% while it loads, and at 100% once it is complete.
 *   <li>An owned copy that is being restored is discarded at 100%, not counting the complete followers, which yield to it.
 *   <li>An owner that is writing steps is not checked, because its table grows only up to the row capacity.
 * </ul>
 *
 * <p>A committed step cannot be refused halfway, so the limit is checked between steps and chunks. Confined to the copy's
 * loop, except for {@link #getError} and {@link #getFollowerBytes}.
 */
public final class MemoryGuard {
    /** The delay before a discarded copy is loaded again. */
    public static final Duration RELOAD_DELAY = Duration.ofSeconds(30);

    /** The interval at which a copy checks whether its disk has caught up. */
    public static final Duration DISK_POLL_INTERVAL = Duration.ofMillis(20);

    private static final Logger LOGGER = LoggerFactory.getLogger(MemoryGuard.class);
    private static final Duration MEMORY_POLL_INTERVAL = Duration.ofMillis(250);
    private static final int LOADING_PERCENT = 98;
    private static final String TRAINER_ADVICE = "Add trainers or memory.";
    private static final String REPLICA_ADVICE = "Set serving.copies and add replicas, or add memory.";

    /**
     * The table memory of one node.
     *
     * @param limitBytes {@code table.max_memory}; 0 is unlimited
     * @param followerBytes the sum of {@link #getFollowerBytes} over the node's copies
     */
    record NodeBudget(TableMemory memory, long limitBytes, LongSupplier followerBytes) {}

    private final ShardCopy copy;
    private final NodeBudget budget;
    private volatile boolean owned;
    private volatile String error = "";
    private long refusedBytes;

    MemoryGuard(ShardCopy copy, NodeBudget budget) {
        this.copy = copy;
        this.budget = budget;
    }

    /** Sets whether the placement names this node as the shard's owner. */
    public void setOwned(boolean owned) {
        this.owned = owned;
    }

    /** Returns why the copy is absent or does not advance, or the empty string. */
    String getError() {
        DormantTier tier = copy.getDormantTier();
        if (tier != null && !tier.getError().isEmpty()) {
            return tier.getError();
        }
        return copy.isComplete() ? "" : error;
    }

    /** Returns the memory of the copy if it is complete and not owned, or else 0. */
    long getFollowerBytes() {
        ShardReadView readView = copy.getReadView();
        return owned || readView == null || readView.table() == null
                ? 0
                : readView.table().getSizeBytes();
    }

    /** Returns whether the copy may keep its state. Otherwise the caller must discard it. */
    public boolean permitsCopy() {
        if (exceedsLimit(0)
                && copy.getState() instanceof SparseState sparse
                && sparse.getTable().getRowCount() > 0) {
            refusedBytes = sparse.getTable().estimateCompleteBytes();
            String message = ("Shard %d does not fit: it needs about %d bytes, and all tables already use %d bytes"
                            + " of table.max_memory = %d. %s")
                    .formatted(
                            copy.getShard(),
                            refusedBytes,
                            budget.memory().getUsedBytes(),
                            budget.limitBytes(),
                            copy.hasOptimizerState() ? TRAINER_ADVICE : REPLICA_ADVICE);
            if (error.isEmpty()) {
                LOGGER.error("{}", message);
            }
            error = message;
            return false;
        }
        if (copy.isComplete()) {
            error = "";
        }
        return true;
    }

    /** Runs {@code action} once the discarded copy would fit, or after {@link #RELOAD_DELAY}, because its size is an estimate. */
    public void waitForMemory(EventLoop scope, Runnable action) {
        pollMemory(scope, scope.getNanos() + RELOAD_DELAY.toNanos(), action);
    }

    private void pollMemory(EventLoop scope, long deadlineNanos, Runnable action) {
        scope.schedule(MEMORY_POLL_INTERVAL, () -> {
            if (exceedsLimit(refusedBytes) && deadlineNanos - scope.getNanos() > 0) {
                pollMemory(scope, deadlineNanos, action);
            } else {
                action.run();
            }
        });
    }

    private boolean exceedsLimit(long addedBytes) {
        long limitBytes = budget.limitBytes();
        long usedBytes = budget.memory().getUsedBytes() + addedBytes;
        if (limitBytes == 0) {
            return false;
        }
        if (owned) {
            return usedBytes - budget.followerBytes().getAsLong() > limitBytes;
        }
        return usedBytes > (copy.isComplete() ? limitBytes : limitBytes / 100 * LOADING_PERCENT);
    }
}
