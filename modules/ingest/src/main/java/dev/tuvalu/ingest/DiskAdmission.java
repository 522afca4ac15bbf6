package dev.tuvalu.ingest;

import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.log.CheckpointStore;
import dev.tuvalu.log.DiskBudget;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Refuses events while the storage nodes lack the space to train them. Only training frees the event log, and only a
 * checkpoint frees a delta log, so full disks would never empty. Space is therefore reserved for a new copy of every
 * checkpoint, and for the deltas of the backlog. Runs on the control loop; see journal/full-disk.md.
 */
final class DiskAdmission {
    /** The deltas of an event can exceed its own size, which its training frees, by this multiple. */
    private static final int RESERVED_BYTES_PER_BACKLOG_BYTE = 3;

    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(250);

    private final EventLoop loop;
    private final LedgerStore ledgers;
    private final List<CheckpointStore> checkpoints;
    private final long[] checkpointBytes;
    private final LongSupplier estimateBacklogBytes;
    private int nextCheckpointIndex;
    private boolean readingCheckpoint;
    private volatile String error = "";

    DiskAdmission(NodeContext context, Storage storage, LongSupplier estimateBacklogBytes) {
        this.loop = context.controlLoop();
        this.ledgers = storage.ledgers();
        this.checkpoints = Stream.concat(
                        IntStream.rangeClosed(0, context.schema().shardCount()).mapToObj(shard -> "shard-" + shard),
                        IntStream.range(0, context.schema().partitionCount())
                                .mapToObj(partition -> "fingerprints-" + partition))
                .map(name -> new CheckpointStore(name, storage, loop))
                .toList();
        this.checkpointBytes = new long[checkpoints.size()];
        this.estimateBacklogBytes = estimateBacklogBytes;
    }

    /** Returns why events must be refused, or the empty string. Thread-safe. */
    String getError() {
        return error;
    }

    void updatePeriodically() {
        Optional<DiskBudget> budget = DiskBudget.fromStatus(ledgers.getStatus());
        error = budget.map(this::checkBudget).orElse("");
        if (budget.isPresent() && !readingCheckpoint) {
            readNextCheckpointSize();
        }
        loop.schedule(UPDATE_INTERVAL, this::updatePeriodically);
    }

    private String checkBudget(DiskBudget budget) {
        long totalCheckpointBytes = LongStream.of(checkpointBytes).sum();
        long backlogBytes = estimateBacklogBytes.getAsLong();
        long reservedBytes = totalCheckpointBytes + RESERVED_BYTES_PER_BACKLOG_BYTE * backlogBytes;
        if (reservedBytes < budget.availableBytes()) {
            return "";
        }
        return ("The storage nodes are short of disk space: %s has freeBytes=%d and"
                        + " storage.min_free_space=%d. That leaves availableBytes=%d for entries, and %d are reserved for"
                        + " new checkpoints of checkpointBytes=%d and the training of backlogBytes=%d")
                .formatted(
                        budget.limitingNode().getName(),
                        budget.limitingNode().getFreeBytes(),
                        budget.limitingNode().getMinFreeBytes(),
                        budget.availableBytes(),
                        reservedBytes,
                        totalCheckpointBytes,
                        backlogBytes);
    }

    private void readNextCheckpointSize() {
        int index = nextCheckpointIndex;
        nextCheckpointIndex = (index + 1) % checkpoints.size();
        readingCheckpoint = true;
        loop.onComplete(
                checkpoints.get(index).readByteCount(),
                byteCount -> {
                    checkpointBytes[index] = byteCount;
                    readingCheckpoint = false;
                },
                _ -> readingCheckpoint = false);
    }
}
