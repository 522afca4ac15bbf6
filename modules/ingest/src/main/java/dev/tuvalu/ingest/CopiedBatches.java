package dev.tuvalu.ingest;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.NumericValues;
import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.AddFingerprintsRequest;
import dev.tuvalu.api.v1.AppendEventsRequest;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import java.nio.BufferUnderflowException;

/** Prepares the append of events and fingerprints that were read from an event log. */
final class CopiedBatches {
    private CopiedBatches() {}

    /** Refuses each batch that a worker could not train, because a logged one would block its partition forever. */
    static AppendBatchRequest encodeEvents(Schema schema, AppendEventsRequest request) {
        SourceRange source = request.getSource();
        StoredBatch batch;
        try {
            batch = StoredBatch.parseFrom(request.getBatch());
            checkBatch(batch.getControlCase() == StoredBatch.ControlCase.CONTROL_NOT_SET, "is a control record");
            checkBatch(batch.getLabels().size() <= Limits.MAX_EVENTS, "has too many events");
            checkBatch(
                    batch.hasRetraining() != request.hasSource() && !batch.hasSource(),
                    "must either be a rollback's copy, or have the request's source");
            checkBatch(
                    batch.getRetraining().getOmittedShardsList().stream()
                            .allMatch(shard -> shard >= 0 && shard <= schema.getDenseShard()),
                    "omits an unknown shard");
            checkBatch(
                    batch.getLabels().isEmpty()
                            || batch.hasRetraining()
                            || source.getEndOffset() > source.getStartOffset(),
                    "has events in an empty range");
            if (!schema.canRead(batch)) {
                throw new TuvaluException(ErrorCode.UNAVAILABLE, "batch: has fields that this node's schema lacks");
            }
            var events = new EventBatch(schema);
            events.addAll(batch);
            checkBatch(events.countIds() * Long.BYTES == batch.getIds().size(), "has IDs that the schema lacks");
            checkValues(schema, events);
            checkLabels(schema, events.getEventLabels());
        } catch (InvalidProtocolBufferException
                | BufferUnderflowException
                | IndexOutOfBoundsException
                | IllegalArgumentException error) {
            throw ErrorMessages.createInvalidArgument("batch", "is malformed: " + error);
        }
        if (batch.hasRetraining()) {
            return AppendBatchRequest.newBuilder()
                    .setBatch(batch)
                    .setRoutingHashHigh(batch.getFingerprintHigh())
                    .setRoutingHashLow(batch.getFingerprintLow())
                    .build();
        }
        Fingerprint fingerprint = Fingerprint.computeForSource(source.getName());
        RoutingHash routingHash = RoutingHash.computeForSource(source.getName());
        return AppendBatchRequest.newBuilder()
                .setBatch(batch.toBuilder()
                        .setFingerprintHigh(fingerprint.high())
                        .setFingerprintLow(fingerprint.low())
                        .setSource(source.toBuilder().clearObservedToken()))
                .setRoutingHashHigh(routingHash.high())
                .setRoutingHashLow(routingHash.low())
                .setFromFollower(source.getName().startsWith(SourceNames.FOLLOWER_PREFIX))
                .build();
    }

    /** A repetition changes nothing, so the request needs no deadline. */
    static AppendBatchRequest encodeFingerprints(AddFingerprintsRequest request) {
        Fingerprint fingerprint =
                Fingerprint.computeForOperation("fingerprints/" + request.getPartition(), request.getFingerprints());
        return AppendBatchRequest.newBuilder()
                .setBatch(StoredBatch.newBuilder()
                        .setFingerprintHigh(fingerprint.high())
                        .setFingerprintLow(fingerprint.low())
                        .setCarriedFingerprints(request.getFingerprints()))
                .setRoutingHashHigh(request.getPartition())
                .build();
    }

    private static void checkValues(Schema schema, EventBatch events) {
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            Schema.Feature definition = schema.getFeature(feature);
            for (int event = 0; definition.hasVariableIdCount() && event < events.getSize(); event++) {
                int idCount = events.getIdStart(feature, event + 1) - events.getIdStart(feature, event);
                checkBatch(idCount >= 0 && idCount <= definition.getMaxIdCount(), "has a list that exceeds max_ids");
            }
            for (int index = 0;
                    definition.isNumeric() && index < events.getIdStart(feature, events.getSize());
                    index++) {
                checkBatch(
                        Double.isFinite(NumericValues.decodeNumber(events.getColumn(feature)[index])),
                        "has a number that is not finite");
            }
        }
    }

    private static void checkLabels(Schema schema, EventLabels labels) {
        for (int objective = 0; objective < schema.getObjectiveCount(); objective++) {
            for (int event = 0; event < labels.getSize(); event++) {
                checkBatch(
                        Limits.isValidLabel(labels.getLabel(event, objective), /* isAmount= */ false)
                                && Limits.isValidWeight(labels.getWeight(event, objective)),
                        "has an invalid label or weight");
            }
        }
    }

    private static void checkBatch(boolean condition, String problem) {
        if (!condition) {
            throw ErrorMessages.createInvalidArgument("batch", problem);
        }
    }
}
