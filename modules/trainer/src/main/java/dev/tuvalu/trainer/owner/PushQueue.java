package dev.tuvalu.trainer.owner;

import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.trainer.proto.Push;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Releases accepted pushes in their order of arrival, except that a push waits until the shard's watermarks reach its
 * {@code after_offsets}, and the later pushes of its partition wait behind it. Not thread-safe.
 */
final class PushQueue {
    /** The partition of an operation that is in no event log. */
    static final int NO_PARTITION = -1;

    /** {@code unloggedOperation} is set only with {@link #NO_PARTITION}, whose {@code push} is empty. */
    record QueuedPush(int partition, Push push, @Nullable RowOperation unloggedOperation) {
        boolean isOperation() {
            return unloggedOperation != null || !push.getOperation().isEmpty();
        }
    }

    private final Deque<QueuedPush> arrived = new ArrayDeque<>();

    /** Has no empty queue, and so is itself empty while only events are trained. */
    private final Map<Integer, Deque<QueuedPush>> waitingByPartition = new LinkedHashMap<>();

    void addPush(int partition, Push push) {
        arrived.add(new QueuedPush(partition, push, null));
    }

    void addUnloggedOperation(RowOperation operation) {
        arrived.add(new QueuedPush(NO_PARTITION, Push.getDefaultInstance(), operation));
    }

    /** Removes the next push that may follow {@code watermarks} and whose partition is not held; returns null if there is none. */
    @Nullable
    QueuedPush pollPush(LogPosition[] watermarks, IntPredicate isHeld) {
        for (var iterator = waitingByPartition.values().iterator(); iterator.hasNext(); ) {
            Deque<QueuedPush> waiting = iterator.next();
            if (!isHeld.test(waiting.element().partition())
                    && isReady(waiting.element().push(), watermarks)) {
                QueuedPush queued = waiting.remove();
                if (waiting.isEmpty()) {
                    iterator.remove();
                }
                return queued;
            }
        }
        for (QueuedPush queued = arrived.poll(); queued != null; queued = arrived.poll()) {
            if (!waitingByPartition.containsKey(queued.partition())
                    && !isHeld.test(queued.partition())
                    && isReady(queued.push(), watermarks)) {
                return queued;
            }
            waitingByPartition
                    .computeIfAbsent(queued.partition(), _ -> new ArrayDeque<>())
                    .add(queued);
        }
        return null;
    }

    private static boolean isReady(Push push, LogPosition[] watermarks) {
        for (int partition = 0; partition < push.getAfterOffsetsCount(); partition++) {
            if (watermarks[partition].offset() < push.getAfterOffsets(partition)) {
                return false;
            }
        }
        return true;
    }
}
