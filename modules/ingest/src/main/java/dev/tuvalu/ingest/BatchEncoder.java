package dev.tuvalu.ingest;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.StoredBatch;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Converts a validated request to the form in which the event log stores it. */
final class BatchEncoder {
    private BatchEncoder() {}

    static StoredBatch encodeBatch(Schema schema, SendEventsRequest request) {
        Fingerprint fingerprint = Fingerprint.compute(request);
        RoutingHash routingHash = RoutingHash.compute(request);
        return StoredBatch.newBuilder()
                .setRoutingHashHigh(routingHash.high())
                .setRoutingHashLow(routingHash.low())
                .setFingerprintHigh(fingerprint.high())
                .setFingerprintLow(fingerprint.low())
                .setIds(encodeIds(schema, request))
                .setLabels(encodeLabels(schema, request))
                .build();
    }

    static Fingerprint getFingerprint(StoredBatch batch) {
        return new Fingerprint(batch.getFingerprintHigh(), batch.getFingerprintLow());
    }

    private static ByteString encodeIds(Schema schema, SendEventsRequest request) {
        int eventCount = request.getActions().size();
        var ids = ByteBuffer.allocate(eventCount * schema.getFeatureCount() * Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
        for (Column column : request.getColumnsList()) {
            int firstIndex = schema.findFeature(column.getFeature()) * eventCount;
            for (int event = 0; event < eventCount; event++) {
                ids.putLong((firstIndex + event) * Long.BYTES, column.getIds(event));
            }
        }
        return UnsafeByteOperations.unsafeWrap(ids.array());
    }

    private static ByteString encodeLabels(Schema schema, SendEventsRequest request) {
        var labelsByAction = new byte[request.getActionNamesCount()];
        for (int action = 0; action < labelsByAction.length; action++) {
            String name = request.getActionNames(action);
            Boolean positive = schema.actionLabels().get(name);
            if (positive == null) {
                throw new TuvaluException(
                        ErrorCode.INVALID_ARGUMENT,
                        "action_names[%d]: the action has just been removed".formatted(action));
            }
            labelsByAction[action] = (byte) (positive ? 1 : 0);
        }
        byte[] labels = request.getActions().toByteArray();
        for (int event = 0; event < labels.length; event++) {
            labels[event] = labelsByAction[Byte.toUnsignedInt(labels[event])];
        }
        return UnsafeByteOperations.unsafeWrap(labels);
    }
}
