package dev.tuvalu.frontend.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.google.common.primitives.Ints;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.MapEntry;
import com.google.protobuf.Message;
import dev.tuvalu.api.v1.ObjectiveScores;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.VersionVector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Encodes responses as JSON. IDs and digests are decimal strings, because JavaScript rounds large numbers. */
final class JsonResponses {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
            .build();

    /** Writes the fields of a response object. */
    interface Encoder<Q, R> {
        void writeFields(JsonGenerator json, Q request, R response) throws IOException;
    }

    private JsonResponses() {}

    static <Q, R> byte[] encodeResponse(Encoder<Q, R> encoder, Q request, R response) {
        var output = new ByteArrayBuilder();
        try (JsonGenerator json = FACTORY.createGenerator(output)) {
            json.writeStartObject();
            encoder.writeFields(json, request, response);
            json.writeEndObject();
            json.writeRaw('\n');
        } catch (IOException error) {
            throw new UncheckedIOException("Cannot encode a response in memory", error);
        }
        return output.toByteArray();
    }

    static byte[] encodeError(String code, String message) {
        return encodeResponse(JsonResponses::writeError, code, message);
    }

    static void writeScores(JsonGenerator json, ScoreRequest request, ScoreResponse response) throws IOException {
        if (request.hasTopK()) {
            json.writeFieldName("indexes");
            json.writeArray(Ints.toArray(response.getIndexesList()), 0, response.getIndexesCount());
        }
        writeFloats(json, "scores", response.getScoresList());
        writeObjectives(json, "objective_scores", response.getObjectiveScoresList());
        if (request.getIncludePredictions()) {
            writeFloats(json, "predictions", response.getPredictionsList());
            writeObjectives(json, "objective_predictions", response.getObjectivePredictionsList());
        }
        if (request.getExplain()) {
            JsonExplanations.writeExplanations(json, response);
        }
        writeVersions(json, response.getVersions());
        json.writeNumberField("dense_version", response.getDenseVersion());
        json.writeFieldName("age_ms");
        json.writeNumber(Long.toUnsignedString(response.getAgeMs()));
        json.writeBooleanField("stale", response.getStale());
        json.writeBooleanField("token_reflected", response.getTokenReflected());
        json.writeStringField("replica", response.getReplica());
    }

    private static void writeObjectives(JsonGenerator json, String name, List<ObjectiveScores> objectives)
            throws IOException {
        if (!objectives.isEmpty()) {
            json.writeObjectFieldStart(name);
            for (ObjectiveScores objective : objectives) {
                writeFloats(json, objective.getObjective(), objective.getScoresList());
            }
            json.writeEndObject();
        }
    }

    private static void writeFloats(JsonGenerator json, String name, List<Float> values) throws IOException {
        json.writeArrayFieldStart(name);
        for (float value : values) {
            json.writeNumber(value);
        }
        json.writeEndArray();
    }

    static Encoder<RowsRequest, RowsResponse> createRowsEncoder(List<String> objectives) {
        return (json, request, response) -> writeRows(json, objectives, request, response);
    }

    private static void writeRows(
            JsonGenerator json, List<String> objectives, RowsRequest request, RowsResponse response)
            throws IOException {
        int rowCount = response.getPresentCount();
        int dimension = response.getEmbeddingsCount() / rowCount;
        json.writeArrayFieldStart("rows");
        for (int row = 0; row < rowCount; row++) {
            json.writeStartObject();
            json.writeStringField(
                    "id",
                    request.getStringIdsCount() > 0
                            ? request.getStringIds(row)
                            : Long.toUnsignedString(request.getIds(row)));
            json.writeNumberField("shard", response.getShards(row));
            json.writeBooleanField("present", response.getPresent(row));
            json.writeArrayFieldStart("embedding");
            for (int index = row * dimension; index < (row + 1) * dimension; index++) {
                json.writeNumber(response.getEmbeddings(index));
            }
            json.writeEndArray();
            json.writeNumberField("bias", response.getBiases(row * Math.max(1, objectives.size())));
            for (int objective = 1; objective < objectives.size(); objective++) {
                json.writeNumberField(
                        "bias_" + objectives.get(objective), response.getBiases(row * objectives.size() + objective));
            }
            if (response.getEventCountsCount() > 0) {
                json.writeNumberField("event_count", response.getEventCounts(row));
            }
            json.writeEndObject();
        }
        json.writeEndArray();
        writeVersions(json, response.getVersions());
        json.writeBooleanField("token_reflected", response.getTokenReflected());
        json.writeBooleanField("stale", response.getStale());
    }

    /** Writes any message under its declared field names. Unlike protobuf's mapping, uint64 values are numbers. */
    static void writeMessage(JsonGenerator json, Object unusedRequest, Message message) throws IOException {
        writeFields(json, message);
    }

    private static void writeFields(JsonGenerator json, Message message) throws IOException {
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (field.isMapField()) {
                json.writeObjectFieldStart(field.getName());
                for (Object element : (List<?>) message.getField(field)) {
                    var entry = (MapEntry<?, ?>) element;
                    json.writeFieldName(entry.getKey().toString());
                    writeValue(json, field.getMessageType().findFieldByName("value"), entry.getValue());
                }
                json.writeEndObject();
            } else if (field.isRepeated()) {
                json.writeArrayFieldStart(field.getName());
                for (Object element : (List<?>) message.getField(field)) {
                    writeValue(json, field, element);
                }
                json.writeEndArray();
            } else if (!field.hasPresence() || message.hasField(field)) {
                json.writeFieldName(field.getName());
                writeValue(json, field, message.getField(field));
            }
        }
    }

    private static void writeValue(JsonGenerator json, FieldDescriptor field, Object value) throws IOException {
        switch (field.getType()) {
            case MESSAGE -> {
                json.writeStartObject();
                writeFields(json, (Message) value);
                json.writeEndObject();
            }
            case FIXED64 -> json.writeString(Long.toUnsignedString((Long) value));
            case UINT64 -> json.writeNumber(Long.toUnsignedString((Long) value));
            // Strings, booleans and the other numbers need no codec.
            default -> json.writeObject(value);
        }
    }

    private static void writeVersions(JsonGenerator json, VersionVector versions) throws IOException {
        json.writeObjectFieldStart("versions");
        for (int index = 0; index < versions.getShardsCount(); index++) {
            json.writeFieldId(versions.getShards(index));
            json.writeNumber(versions.getVersions(index));
        }
        json.writeEndObject();
    }

    private static void writeError(JsonGenerator json, String code, String message) throws IOException {
        json.writeObjectFieldStart("error");
        json.writeStringField("code", code);
        json.writeStringField("message", message);
        json.writeEndObject();
    }
}
