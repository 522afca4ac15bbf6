package dev.tuvalu.shard;

import com.google.protobuf.ByteString;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.table.codec.SegmentDigest;
import java.util.List;

/**
 * The parameters of one shard, as a fixed number of segments that each have their own version. A step changes exactly
 * the segments at the version before it, which is the one rule behind following, catch-up and restoring.
 */
public sealed interface ShardState permits SparseState, DenseState {
    /** The version of a segment that has not been loaded. */
    long ABSENT_VERSION = -1;

    int getSegmentCount();

    long getSegmentVersion(int segment);

    long getMinVersion();

    long getMaxVersion();

    void applyStep(Step step);

    /** Gives every segment {@code version} without changing it; an absent one becomes empty. Only a repair may. */
    void skipToVersion(long version);

    ByteString exportSegment(int segment, boolean withOptimizer, int activeRowLimit);

    void importSegment(ByteString segment);

    SegmentDigest digestSegment(int segment, int activeRowLimit);

    long getRowCount();

    /** Returns the event counts that {@code ShardStatus} reports; requires optimizer state. */
    List<Long> listEventCounts();

    void close();
}
