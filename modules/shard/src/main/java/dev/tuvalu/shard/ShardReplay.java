package dev.tuvalu.shard;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.core.data.KeyRanges;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.table.RangeReader;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.dormant.DormantReplay;
import dev.tuvalu.table.memory.TableMemory;
import java.util.function.Consumer;

/**
 * Brings consecutive {@link SnapshotPart parts} of a sparse shard, which were read at different versions, to one version, and converts
 * them to the row operations that restore them. The caller adds the parts, applies every step from the lowest of their versions, and
 * reads the operations. The rows are off-heap. Not thread-safe.
 */
public final class ShardReplay implements AutoCloseable {
    private final TableMemory memory = new TableMemory();
    private final ShardTable table;
    private final DormantReplay dormant;
    private final KeyRange.Builder range;
    private long minVersion = Long.MAX_VALUE;

    /** {@code layout} has optimizer state, and the first part starts at {@code firstSegment}. */
    public ShardReplay(TableLayout layout, int shard, int shardCount, int firstSegment) {
        this.table = ShardTable.createDetached(layout, memory);
        this.dormant = new DormantReplay(layout.getRowShape(), layout.segmentCount());
        this.range = KeyRange.newBuilder()
                .setMinHash(KeyRanges.computeMinHash(shard, shardCount))
                .setMaxHash(KeyRanges.computeMaxHash(shard, shardCount))
                .setSegmentCount(layout.segmentCount())
                .setFirstSegment(firstSegment)
                .setEndSegment(firstSegment);
    }

    /** Returns whether the last segment of {@code part} has no further dormant rows in the next part. */
    public static boolean completesSegment(SnapshotPart part) {
        return part.getNextRequest().getMinHash() == 0;
    }

    public void addPart(SnapshotPart part) {
        for (ByteString image : part.getSegmentsList()) {
            int segment = table.importSegment(image);
            checkArgument(
                    segment == range.getEndSegment(),
                    "The part has segment %s; expected %s",
                    segment,
                    range.getEndSegment());
            range.setEndSegment(segment + 1);
        }
        int firstSegment = range.getEndSegment() - part.getDormantRowsCount();
        for (int index = 0; index < part.getDormantRowsCount(); index++) {
            dormant.addPage(firstSegment + index, part.getDormantRows(index));
        }
        minVersion = Math.min(minVersion, part.getVersion());
    }

    /** Returns the lowest version of a part. The steps up to it have no effect. */
    public long getMinVersion() {
        return minVersion;
    }

    public int getEndSegment() {
        return range.getEndSegment();
    }

    public void applyStep(Step step) {
        if (step.getVersion() > minVersion) {
            SparseState.applyStep(table, step);
            dormant.addChanges(step.getDormant());
        }
    }

    /** Passes on operations whose ranges cover the parts. Requires that the last step has {@code version} and {@code clockMillis}. */
    public void readOperations(long version, long clockMillis, Consumer<RowOperation> consumer) {
        for (int segment = range.getFirstSegment(); segment < range.getEndSegment(); segment++) {
            checkState(
                    table.getSegmentVersion(segment) == version,
                    "Segment %s is at version %s; expected %s",
                    segment,
                    table.getSegmentVersion(segment),
                    version);
        }
        new RangeReader(table, dormant::buildRows, clockMillis)
                .readRanges(
                        range.build(),
                        RowOperations.computeTargetRowCount(table.getLayout().dimension() + 1),
                        consumer);
    }

    @Override
    public void close() {
        table.close();
        memory.close();
        dormant.close();
    }
}
