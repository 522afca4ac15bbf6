package dev.tuvalu.dataset.embedding;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.ExportShardRequest;
import dev.tuvalu.api.v1.ExportShardResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.memory.TableMemory;
import java.util.function.Function;

/** Copies shards that are being trained into local tables, each at exactly one version. */
public record ShardDownloader(Topology topology, TableMemory memory, DormantRowSpool dormantRows) {
    /** Only tables with optimizer state use the shard clock. */
    private static final long CLOCK_MILLIS = 0;

    /** Returns a readable table, which the caller closes, and replaces {@link #dormantRows}. {@code exportShard} makes the blocking call of that name. */
    public ShardTable downloadShard(int shard, Function<ExportShardRequest, ExportShardResponse> exportShard) {
        dormantRows.clearRows();
        var request = ExportShardRequest.newBuilder().setShard(shard);
        ExportShardResponse part = exportShard.apply(request.build());
        var layout = new TableLayout(
                topology.getDimension() + Math.max(0, topology.getObjectivesCount() - 1),
                topology.getFeaturesCount(),
                part.getSegmentCount(),
                false);
        ShardTable table = ShardTable.createUnloaded(layout, memory);
        try {
            while (true) {
                applyPart(table, part);
                request.setFirstSegment(request.getFirstSegment() + part.getSegmentsCount());
                if (request.getFirstSegment() == layout.segmentCount()) {
                    return table;
                }
                part = exportShard.apply(request.setVersion(part.getVersion()).build());
            }
        } catch (RuntimeException error) {
            table.close();
            throw error;
        }
    }

    private void applyPart(ShardTable table, ExportShardResponse part) {
        long version = part.getVersion() - part.getStepsCount();
        for (ByteString rows : part.getStepsList()) {
            table.applyStep(++version, CLOCK_MILLIS, rows, ByteString.EMPTY);
        }
        part.getSegmentsList().forEach(table::importSegment);
        part.getDormantPartsList().forEach(dormantRows::appendPart);
    }
}
