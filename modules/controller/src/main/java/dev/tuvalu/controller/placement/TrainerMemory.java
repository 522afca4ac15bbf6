package dev.tuvalu.controller.placement;

import com.google.common.primitives.Ints;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.core.proto.NodeReport;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Converts the trainers' {@code table.max_memory} and {@code table.max_disk} to numbers of sparse shards.
 *
 * @param shardBytes the table memory of the largest shard on a trainer; 0 while no trainer has a complete one
 * @param shardDiskBytes the size of that shard's files; 0 while no complete shard has dormant rows
 */
record TrainerMemory(long shardBytes, long shardDiskBytes) {
    /** Above what tables take at the row capacity, so a new standby is refused only after a loss of memory. */
    private static final int NEW_STANDBY_PERCENT = 94;

    /** Higher, so that a size near one threshold does not add and remove a standby repeatedly. */
    private static final int MAX_PERCENT = 98;

    /** The same two thresholds for a disk, which needs more free space: a file is written before its predecessor is deleted. */
    private static final int NEW_STANDBY_DISK_PERCENT = 92;

    private static final int MAX_DISK_PERCENT = 95;

    static TrainerMemory estimateFromReports(List<LiveNode> nodes) {
        return new TrainerMemory(
                findMaxBytes(nodes, NodeReport::getTrainerShardBytes),
                findMaxBytes(nodes, NodeReport::getTrainerShardDiskBytes));
    }

    /** Returns whether the trainer may keep or own {@code copyCount} shards. */
    boolean canHold(LiveNode trainer, int copyCount) {
        return isWithinLimit(trainer, copyCount, MAX_PERCENT)
                && isWithinDiskLimit(trainer, copyCount, MAX_DISK_PERCENT);
    }

    /** Returns whether a trainer with {@code copyCount} shards may load one more as a standby. */
    boolean canAddStandby(LiveNode trainer, int copyCount) {
        return isWithinLimit(trainer, copyCount + 1, NEW_STANDBY_PERCENT)
                && isWithinDiskLimit(trainer, copyCount + 1, NEW_STANDBY_DISK_PERCENT);
    }

    /** Returns whether shards have dormant rows, and the trainer has no disk. */
    boolean lacksRequiredDisk(LiveNode trainer) {
        return shardDiskBytes > 0 && trainer.getReport().getMaxDiskBytes() == 0;
    }

    /** Explains to an operator why {@code shardCount} shards have no standby. */
    String describeShortage(List<LiveNode> trainers, long shardCount) {
        List<String> namesLimitedByDisk = trainers.stream()
                .filter(this::isLimitedByDisk)
                .map(LiveNode::getName)
                .toList();
        if (!namesLimitedByDisk.isEmpty()) {
            return ("%d shards have no standby: the files of each take about %d bytes, and table.max_disk limits the copies on %s."
                            + " Training continues, but a failover of those shards loads a checkpoint. Add trainers or disk space.")
                    .formatted(shardCount, shardDiskBytes, String.join(", ", namesLimitedByDisk));
        }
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

    private static long findMaxBytes(List<LiveNode> nodes, ToLongFunction<NodeReport> getBytes) {
        return nodes.stream().map(LiveNode::getReport).mapToLong(getBytes).max().orElse(0);
    }

    /** Returns whether the trainer's memory holds more copies than its disk. */
    private boolean isLimitedByDisk(LiveNode trainer) {
        if (shardDiskBytes == 0) {
            return false;
        }
        long copyCount = trainer.getReport().getMaxDiskBytes() / 100 * NEW_STANDBY_DISK_PERCENT / shardDiskBytes;
        return isWithinLimit(trainer, Ints.saturatedCast(copyCount + 1), NEW_STANDBY_PERCENT);
    }

    private boolean isWithinDiskLimit(LiveNode trainer, int copyCount, int percent) {
        return copyCount * shardDiskBytes <= trainer.getReport().getMaxDiskBytes() / 100 * percent;
    }

    private boolean isWithinLimit(LiveNode trainer, int copyCount, int percent) {
        long maxTableBytes = trainer.getReport().getMaxTableBytes();
        return maxTableBytes == 0 || copyCount * shardBytes <= maxTableBytes / 100 * percent;
    }
}
