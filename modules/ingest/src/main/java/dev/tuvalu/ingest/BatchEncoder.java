package dev.tuvalu.ingest;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.EncodedColumn;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Converts a validated request to the form in which the event log stores it. */
public final class BatchEncoder {
    private static final EncodedColumn EMPTY_COLUMN = new EncodedColumn(Column.getDefaultInstance(), new byte[0]);

    private BatchEncoder() {}

    /** The result must not be logged if {@link #checkActions} refuses the request. */
    public static AppendBatchRequest encodeBatch(Schema schema, SendEventsRequest request) {
        List<EncodedColumn> sortedColumns = EncodedColumn.encodeColumns(request);
        Fingerprint fingerprint = Fingerprint.compute(request, sortedColumns);
        RoutingHash routingHash = RoutingHash.compute(request, sortedColumns);
        var columns = new EncodedColumn[schema.getFeatureCount()];
        Arrays.fill(columns, EMPTY_COLUMN);
        for (EncodedColumn column : sortedColumns) {
            columns[schema.findFeature(column.getFeature())] = column;
        }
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

    private static ByteString encodeIds(EncodedColumn[] columns) {
        var idBytes = new byte[columns.length][];
        Arrays.setAll(idBytes, feature -> columns[feature].idBytes());
        return UnsafeByteOperations.unsafeWrap(Bytes.concat(idBytes));
    }

    private static ByteString encodeIdCounts(Schema schema, EncodedColumn[] columns, int eventCount) {
        var variableColumns = new ArrayList<Column>();
        for (int feature = 0; feature < columns.length; feature++) {
            if (schema.getFeature(feature).hasVariableIdCount()) {
                variableColumns.add(columns[feature].column());
            }
        }
        return encodeBytes(variableColumns.size() * eventCount * Short.BYTES, counts -> {
            for (Column column : variableColumns) {
                for (int event = 0; event < eventCount; event++) {
                    counts.putShort((short) IdColumns.getIdCount(column, event));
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
