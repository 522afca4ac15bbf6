package dev.tuvalu.ingest;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts a validated request to the form in which the event log stores it. */
public final class BatchEncoder {
    private BatchEncoder() {}

    /** The result must not be logged if {@link #checkActions} refuses the request. */
    public static AppendBatchRequest encodeBatch(Schema schema, SendEventsRequest request) {
        Column[] columns = sortColumns(schema, request);
        SendEventsRequest hashed = request.toBuilder()
                .clearColumns()
                .addAllColumns(Arrays.asList(columns))
                .build();
        Fingerprint fingerprint = Fingerprint.compute(hashed);
        RoutingHash routingHash = RoutingHash.compute(hashed);
        var batch = StoredBatch.newBuilder()
                .setFingerprintHigh(fingerprint.high())
                .setFingerprintLow(fingerprint.low())
                .setIds(encodeIds(columns))
                .setIdCounts(encodeIdCounts(schema, columns, EventOutcomes.countEvents(request)));
        if (request.hasSource()) {
            batch.setSource(request.getSource().toBuilder()
                    .clearObservedToken()
                    .setUnknownFields(UnknownFieldSet.getDefaultInstance()));
        }
        OutcomeEncoder.encodeOutcomes(schema, request, batch);
        return AppendBatchRequest.newBuilder()
                .setBatch(batch)
                .setRoutingHashHigh(routingHash.high())
                .setRoutingHashLow(routingHash.low())
                .build();
    }

    /** Returns the error for a request with an action that {@code schema} lacks, or null. */
    static @Nullable TuvaluException checkActions(Schema schema, SendEventsRequest request) {
        for (int action = 0; action < request.getActionNamesCount(); action++) {
            String name = request.getActionNames(action);
            if (!name.equals(EventOutcomes.NO_ACTION) && !schema.actionLabels().containsKey(name)) {
                int event = Bytes.indexOf(request.getActions().toByteArray(), (byte) action);
                return ErrorMessages.createInvalidArgument(
                        event < 0 ? "action_names[" + action + "]" : "events[" + event + "].action",
                        ErrorMessages.quoteValue(name) + " is not one of "
                                + schema.actionLabels().keySet());
            }
        }
        return null;
    }

    public static Fingerprint getFingerprint(StoredBatch batch) {
        return new Fingerprint(batch.getFingerprintHigh(), batch.getFingerprintLow());
    }

    /** Returns the columns by feature ID, with ids only, and with an empty one for an omitted feature. */
    private static Column[] sortColumns(Schema schema, SendEventsRequest request) {
        var columns = new Column[schema.getFeatureCount()];
        Arrays.fill(columns, Column.getDefaultInstance());
        request.getColumnsList()
                .forEach(column -> columns[schema.findFeature(column.getFeature())] = IdColumns.convertToIds(column));
        return columns;
    }

    private static ByteString encodeIds(Column[] columns) {
        return encodeBytes(Arrays.stream(columns).mapToInt(Column::getIdsCount).sum() * Long.BYTES, ids -> {
            for (Column column : columns) {
                for (int index = 0; index < column.getIdsCount(); index++) {
                    ids.putLong(column.getIds(index));
                }
            }
        });
    }

    private static ByteString encodeIdCounts(Schema schema, Column[] columns, int eventCount) {
        int[] features = IntStream.range(0, columns.length)
                .filter(feature -> schema.getFeature(feature).hasVariableIdCount())
                .toArray();
        return encodeBytes(features.length * eventCount * Short.BYTES, counts -> {
            for (int feature : features) {
                for (int event = 0; event < eventCount; event++) {
                    counts.putShort((short) IdColumns.getIdCount(columns[feature], event));
                }
            }
        });
    }

    static ByteString encodeBytes(int sizeBytes, Consumer<ByteBuffer> writeValues) {
        var bytes = new byte[sizeBytes];
        writeValues.accept(ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN));
        return UnsafeByteOperations.unsafeWrap(bytes);
    }
}
