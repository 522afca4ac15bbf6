package dev.tuvalu.snapshot;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.ShardLifecycle;
import dev.tuvalu.api.v1.UndoneRange;
import dev.tuvalu.core.data.DeletionSet;
import java.io.IOException;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The lifecycle of every shard of a cluster or a snapshot, with the dense shard last. A snapshot of format version 1 has none. */
public record ModelLifecycle(List<ShardLifecycle> shards) {
    public DeletionSet collectDeletions() {
        return DeletionSet.fromRecords(Lists.transform(shards, ShardLifecycle::getDeletions));
    }

    /** Keeps each shard's latest and truncated timestamps. A full record takes about 50 MB. */
    ModelLifecycle removeDeletions() {
        return new ModelLifecycle(shards.stream()
                .map(shard -> shard.toBuilder()
                        .setDeletions(shard.getDeletions().toBuilder()
                                .clearDigests()
                                .clearTimestamps()
                                .clearTimestampLeads())
                        .build())
                .toList());
    }

    /** Keeps each shard's latest and truncated timestamps. */
    ModelLifecycle selectDeletionsMissingFrom(DeletionSet known) {
        return new ModelLifecycle(shards.stream()
                .map(shard -> shard.toBuilder()
                        .setDeletions(DeletionSet.fromRecord(shard.getDeletions())
                                .selectMissingFrom(known)
                                .toRecord())
                        .build())
                .toList());
    }

    /** Returns whether the records may lack a deletion that followed {@code earlier}. */
    boolean isTruncatedAfter(ModelLifecycle earlier) {
        long commonTimestamp = earlier.getCommonTimestamp();
        // A restore of the earlier snapshot copies its truncation to every shard.
        long earlierTruncation = earlier.removeDeletions().collectDeletions().getTruncatedTimestamp();
        return IntStream.range(0, shards.size())
                .filter(shard -> shards.get(shard).getDeletions().getTruncatedTimestamp() != earlierTruncation)
                .anyMatch(shard -> shards.get(shard).getDeletions().getTruncatedTimestamp()
                        > (earlier.shards.size() == shards.size()
                                ? earlier.shards.get(shard).getDeletions().getLatestTimestamp()
                                : commonTimestamp));
    }

    /** Returns a timestamp below that of every later deletion, in any shard. */
    long getCommonTimestamp() {
        return streamSparseShards()
                .mapToLong(shard -> shard.getDeletions().getLatestTimestamp())
                .min()
                .orElse(0);
    }

    Stream<ShardLifecycle> streamSparseShards() {
        return shards.stream().limit(Math.max(0, shards.size() - 1));
    }

    /** Returns the increase of one of the shards' totals since {@code earlier}. */
    long countSince(ModelLifecycle earlier, ToLongFunction<OperationState> getTotal) {
        return streamStates().mapToLong(getTotal).sum()
                - earlier.streamStates().mapToLong(getTotal).sum();
    }

    Stream<OperationState> streamStates() {
        return shards.stream().map(ShardLifecycle::getOperationState);
    }

    List<UndoneRange> listUndoneRanges() {
        return streamStates()
                .flatMap(state -> state.getUndoneRangesList().stream())
                .distinct()
                .toList();
    }

    boolean hasGrowthLimit() {
        return shards.stream().anyMatch(shard -> shard.getGrowthLimit() > 0);
    }

    /** Throws {@link IllegalArgumentException} if {@code shard} would pause with {@code rowCount} rows. It evicts none at that limit. */
    void checkGrowthLimit(int shard, long rowCount) {
        long growthLimit = shards.get(shard).getGrowthLimit();
        checkArgument(
                growthLimit == 0 || rowCount < growthLimit,
                "Shard %s would pause, because the remaining trainers' table.max_memory holds only %s rows per shard. Start or add"
                        + " trainers, or run \"tuvalu remove\" for the missing and the drained ones",
                shard,
                growthLimit);
    }

    void checkNoIncompleteRestore() throws IOException {
        if (streamStates().anyMatch(OperationState::hasIncompleteRestore)) {
            throw new IOException(
                    "A restore is incomplete (restore_incomplete); wait for it, or run it again if its command has ended");
        }
    }

    void checkNoRestoreSince(ModelLifecycle earlier) throws IOException {
        if (!listRestoreIds().equals(earlier.listRestoreIds())) {
            throw new IOException("A restore began while this command ran; run the command again after that restore");
        }
    }

    private List<Long> listRestoreIds() {
        return streamStates().map(OperationState::getRestoreId).toList();
    }
}
