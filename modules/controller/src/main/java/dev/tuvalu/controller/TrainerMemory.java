package dev.tuvalu.controller;

import java.util.List;

/**
 * Converts the trainers' {@code table.max_memory} to numbers of sparse shards.
 *
 * @param shardBytes the table memory of the largest shard on a trainer; 0 while no trainer has a complete one
 */
record TrainerMemory(long shardBytes) {
    /** Above what tables take at the row capacity, so a new standby is refused only after a loss of memory. */
    private static final int NEW_STANDBY_PERCENT = 94;

    /** Higher, so that a size near one threshold does not add and remove a standby repeatedly. */
    private static final int MAX_PERCENT = 98;

    static TrainerMemory estimateFromReports(List<LiveNode> nodes) {
        return new TrainerMemory(nodes.stream()
                .mapToLong(node -> node.getReport().getTrainerShardBytes())
                .max()
                .orElse(0));
    }

    /** Returns whether the trainer may keep or own {@code copyCount} shards. */
    boolean canHold(LiveNode trainer, int copyCount) {
        return isWithinLimit(trainer, copyCount, MAX_PERCENT);
    }

    /** Returns whether a trainer with {@code copyCount} shards may load one more as a standby. */
    boolean canAddStandby(LiveNode trainer, int copyCount) {
        return isWithinLimit(trainer, copyCount + 1, NEW_STANDBY_PERCENT);
    }

    /** Explains to an operator why {@code shardCount} shards have no standby. */
    String describeShortage(List<LiveNode> trainers, long shardCount) {
        return ("%d shards have no standby: each takes about %d bytes, and the %d trainers have table.max_memory = %d bytes"
                        + " in total. Training continues, but a failover of those shards loads a checkpoint. Add trainers or memory.")
                .formatted(
                        shardCount,
                        shardBytes,
                        trainers.size(),
                        trainers.stream()
                                .mapToLong(trainer -> trainer.getReport().getMaxTableBytes())
                                .sum());
    }

    private boolean isWithinLimit(LiveNode trainer, int copyCount, int percent) {
        long maxTableBytes = trainer.getReport().getMaxTableBytes();
        return maxTableBytes == 0 || copyCount * shardBytes <= maxTableBytes / 100 * percent;
    }
}
