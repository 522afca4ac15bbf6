package dev.tuvalu.shard.read;

import dev.tuvalu.api.StringIds;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.VersionVector;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.runtime.NodeContext;
import java.util.BitSet;

/** Converts between a {@link RowRead} and the messages of the public interface. */
public final class PublicRows {
    private PublicRows() {}

    /** Starts {@code read} for the IDs of a validated request. */
    public static void beginRead(RowRead read, RowsRequest request, NodeContext context, ReadOptions options) {
        int feature = context.schema().findTable(request.getFeature());
        for (int index = 0; index < request.getIdsCount(); index++) {
            read.getKeys().add(feature, request.getIds(index));
        }
        request.getStringIdsList().forEach(id -> read.getKeys().add(feature, StringIds.hashId(id)));
        read.begin(options, false, context.getNanos());
    }

    public static RowsResponse.Builder buildResponse(RowRead read, Schema schema) {
        RowBatch rows = read.getRows();
        var response = RowsResponse.newBuilder()
                .setVersions(buildVersionVector(read, schema))
                .setTokenReflected(read.isTokenReflected());
        for (int index = 0; index < read.getKeys().getSize(); index++) {
            int offset = index * rows.getRowLength();
            for (int element = 0; element < schema.dimension(); element++) {
                response.addEmbeddings(rows.getWeights()[offset + element] * RowBatch.WEIGHT_UNIT);
            }
            for (int element = schema.dimension(); element < rows.getRowLength(); element++) {
                response.addBiases(rows.getWeights()[offset + element] * RowBatch.WEIGHT_UNIT);
            }
            response.addShards(read.getKeyShard(index)).addPresent(rows.getPresence()[index]);
            if (read.getOptions().withEventCounts()) {
                response.addEventCounts(rows.getEventCounts()[index]);
            }
        }
        return response;
    }

    /** Returns the versions of the sparse shards that were read. */
    public static VersionVector.Builder buildVersionVector(RowRead read, Schema schema) {
        var vector = VersionVector.newBuilder();
        BitSet shards = read.getSelectedShards();
        for (int shard = shards.nextSetBit(0);
                shard >= 0 && shard < schema.shardCount();
                shard = shards.nextSetBit(shard + 1)) {
            vector.addShards(shard).addVersions(read.getVersion(shard));
        }
        return vector;
    }
}
