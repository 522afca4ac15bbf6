package dev.tuvalu.frontend.admission;

import com.google.protobuf.Message;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.Rankings;
import dev.tuvalu.core.data.RequestLimits;
import dev.tuvalu.core.data.Schema;

/** Estimates the memory that a valid request takes beside its body and its parsed form, from its decoding until its response is sent. */
public record RequestMemory(Schema schema) {
    /** The decoded ID, and a read's key, hash, shard, index and presence flag. */
    private static final int KEY_BYTES = 40;

    /** The floats of a response are in a list that grows by half, and then in the serialized message. */
    private static final int RESPONSE_WEIGHT_BYTES = 14;

    /** In JSON a term has the names of two features, in a chunk and in the joined response; the first objective's appear twice. */
    private static final int EXPLAINED_TERM_BYTES = 128;

    /** Above the batch_id, token and names of any valid request. */
    private static final int MAX_TEXT_BYTES = 1 << 20;

    /** Returns a size that no valid gRPC message exceeds, even with unpacked IDs. */
    public int computeMaxMessageBytes() {
        RequestLimits limits = RequestLimits.fromSchema(schema);
        long maxIdCount = Math.max((long) limits.maxEvents() * schema.getMaxIdsPerEvent(), limits.maxRowIds());
        maxIdCount = Math.max(
                maxIdCount,
                schema.features().stream()
                        .mapToLong(feature -> feature.getMaxIdCount()
                                * (feature.side() == Schema.Side.REQUEST ? 1L : limits.maxCandidates()))
                        .sum());
        maxIdCount = Math.min(maxIdCount, Math.max(limits.maxIds(), limits.maxRowIds()));
        long idBytes = schema.hasStringIds() ? 3 + Limits.MAX_STRING_ID_BYTES : Byte.BYTES + Long.BYTES;
        // An unpacked element of id_counts has up to 3 bytes, a weight or a label's number 5, and a flag or a label's
        // value 1.
        long valueBytes =
                3L * schema.getFeatureCount() + 8 + 11L * schema.objectives().size();
        return (int) Math.min(
                Limits.MAX_REQUEST_BYTES,
                maxIdCount * idBytes
                        + Math.max(limits.maxEvents(), limits.maxCandidates()) * valueBytes
                        + MAX_TEXT_BYTES);
    }

    /** The stored form of the batch is not included, because ingest.max_pending bounds it. */
    public static long estimateEvents(SendEventsRequest request) {
        return request.getSerializedSize();
    }

    /** The decoded request and its stored form, which waits for a barrier before ingest.max_pending counts it. */
    public static long estimateOperation(Message request) {
        return 2L * request.getSerializedSize();
    }

    public long estimateScore(ScoreRequest request) {
        long resultCount = Rankings.countResults(request, schema.countCandidates(request));
        long scoreCount = schema.objectives().size() * resultCount;
        if (request.getIncludePredictions()) {
            scoreCount += scoreCount + resultCount;
        }
        long termCount = request.getExplain() ? resultCount * Rankings.countTerms(schema) : 0;
        return countIds(request) * computeReadBytes()
                + scoreCount * RESPONSE_WEIGHT_BYTES
                + termCount * EXPLAINED_TERM_BYTES;
    }

    /** Counts a missing value as one ID. */
    public static long countIds(ScoreRequest request) {
        long idCount = 0;
        for (Column column : request.getColumnsList()) {
            idCount += Math.max(IdColumns.countIds(column), column.getIdCountsCount());
        }
        return idCount;
    }

    /** JSON is encoded into chunks, which are then joined. */
    public long estimateRows(RowsRequest request, boolean isJson) {
        long responseBytes = (schema.getTableDimension() + 1L) * RESPONSE_WEIGHT_BYTES
                + (isJson ? 2 * RequestLimits.computeMaxJsonRowBytes(schema) : 0);
        return (request.getIdsCount() + request.getStringIdsCount()) * (computeReadBytes() + responseBytes);
    }

    private int computeReadBytes() {
        return KEY_BYTES + (schema.getTableDimension() + 1) * Short.BYTES;
    }
}
