package dev.tuvalu.shard;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.DeletionRecord;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.codec.SegmentDigest;
import java.util.List;
import java.util.stream.IntStream;

/** The embedding rows of one shard and, on a trainer, its record of deletions. */
public final class SparseState implements ShardState {
    private final ShardTable table;
    private final int deletionCapacity;
    private DeletionSet deletions = DeletionSet.EMPTY;

    SparseState(ShardTable table, int shardCount) {
        this.table = table;
        this.deletionCapacity = DeletionSet.computeShardCapacity(shardCount);
    }

    public ShardTable getTable() {
        return table;
    }

    public DeletionSet getDeletions() {
        return deletions;
    }

    public void addDeletions(DeletionRecord record) {
        deletions = deletions.mergeWith(DeletionSet.fromRecord(record)).truncateTo(deletionCapacity);
    }

    @Override
    public int getSegmentCount() {
        return table.getLayout().segmentCount();
    }

    @Override
    public long getSegmentVersion(int segment) {
        return table.getSegmentVersion(segment);
    }

    @Override
    public long getMinVersion() {
        return table.getMinVersion();
    }

    @Override
    public long getMaxVersion() {
        return table.getMaxVersion();
    }

    @Override
    public void applyStep(Step step) {
        applyStep(table, step);
        if (step.hasDeletions()) {
            addDeletions(step.getDeletions());
        }
    }

    static void applyStep(ShardTable table, Step step) {
        table.applyStep(
                step.getVersion(),
                step.getClockMillis(),
                step.getRows(),
                step.getOptimizer(),
                step.getDormant(),
                step.getSkips());
    }

    @Override
    public void skipToVersion(long version) {
        table.skipToVersion(version);
    }

    @Override
    public ByteString exportSegment(int segment, boolean withOptimizer, int activeRowLimit) {
        return table.exportSegment(segment, withOptimizer, activeRowLimit);
    }

    @Override
    public void importSegment(ByteString segment) {
        table.importSegment(segment);
    }

    @Override
    public SegmentDigest digestSegment(int segment, int activeRowLimit) {
        return table.digestSegment(segment, activeRowLimit);
    }

    @Override
    public long getRowCount() {
        return table.getRowCount();
    }

    @Override
    public List<Long> listEventCounts() {
        return IntStream.range(0, table.getLayout().featureCount())
                .mapToObj(table::getEventCount)
                .toList();
    }

    @Override
    public void close() {
        table.close();
    }
}
