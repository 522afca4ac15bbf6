package dev.tuvalu.shard;

import com.google.protobuf.ByteString;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.table.SegmentDigest;
import dev.tuvalu.table.ShardTable;
import java.util.List;
import java.util.stream.IntStream;

/** The embedding rows of one shard. */
public record SparseState(ShardTable table) implements ShardState {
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
        table.applyStep(step.getVersion(), step.getClockMillis(), step.getRows(), step.getOptimizer());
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
