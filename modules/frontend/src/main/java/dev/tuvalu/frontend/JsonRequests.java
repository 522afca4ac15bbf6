package dev.tuvalu.frontend;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.DigestRequest;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.RequestLimits;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.frontend.JsonReader.Fields;
import dev.tuvalu.frontend.JsonReader.ValueReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decodes JSON bodies into the columnar messages of the gRPC interface, without an object per row. Thread-safe. */
final class JsonRequests {
    private static final List<String> BATCH_FIELDS = List.of("batch_id", "events", "previous_token");
    private static final List<String> ROWS_FIELDS =
            List.of("feature", "ids", "min_token", "max_wait_ms", "allow_stale");
    private static final List<String> DELETION_FIELDS = List.of("batch_id", "feature", "ids");
    private static final List<String> DIGEST_FIELDS = List.of("shard", "start_version");

    /** Accepted because the objects of event files have it, and ignored because events train in order of arrival. */
    private static final String TIMESTAMP_FIELD = "timestamp_ms";

    private final RequestValidator validator;
    private final RequestLimits limits;
    private final List<String> features;
    private final List<String> requestFeatures;
    private final List<String> candidateFeatures;
    private final List<String> eventFields;
    private final List<String> scoreFields;

    JsonRequests(Schema schema, RequestValidator validator) {
        this.validator = validator;
        limits = RequestLimits.fromSchema(schema);
        features = listFeatures(schema, _ -> true);
        requestFeatures = listFeatures(schema, feature -> feature.side() == Schema.Side.REQUEST);
        candidateFeatures = listFeatures(schema, feature -> feature.side() == Schema.Side.CANDIDATE);
        eventFields = features.contains(TIMESTAMP_FIELD)
                ? appendNames(features, "action")
                : appendNames(features, "action", TIMESTAMP_FIELD);
        scoreFields = appendNames(requestFeatures, "candidates", "min_token", "max_wait_ms", "allow_stale");
    }

    SendEventsRequest readEvents(JsonReader reader) throws IOException {
        var request = SendEventsRequest.newBuilder();
        reader.readObject(new Fields(BATCH_FIELDS, 2), field -> {
            switch (BATCH_FIELDS.get(field)) {
                case "batch_id" -> request.setBatchId(reader.readString());
                case "events" -> readEventArray(reader, request);
                default -> request.setPreviousToken(reader.readString());
            }
        });
        return request.build();
    }

    ScoreRequest readScore(JsonReader reader) throws IOException {
        var request = ScoreRequest.newBuilder();
        reader.readObject(new Fields(scoreFields, requestFeatures.size() + 1), field -> {
            switch (scoreFields.get(field)) {
                case "candidates" -> readCandidateArray(reader, request);
                case "min_token" -> request.setMinToken(reader.readString());
                case "max_wait_ms" -> request.setMaxWaitMs(reader.readInteger(Limits.MAX_WAIT_MILLIS));
                case "allow_stale" -> request.setAllowStale(reader.readBoolean());
                case String feature ->
                    request.addColumns(Column.newBuilder().setFeature(feature).addIds(reader.readUnsignedLong()));
            }
        });
        return request.build();
    }

    RowsRequest readRows(JsonReader reader) throws IOException {
        var request = RowsRequest.newBuilder();
        reader.readObject(new Fields(ROWS_FIELDS, 2), field -> {
            switch (ROWS_FIELDS.get(field)) {
                case "feature" -> request.setFeature(reader.readString());
                case "ids" -> reader.readArray(limits.maxRowIds(), _ -> request.addIds(reader.readUnsignedLong()));
                case "min_token" -> request.setMinToken(reader.readString());
                case "max_wait_ms" -> request.setMaxWaitMs(reader.readInteger(Limits.MAX_WAIT_MILLIS));
                default -> request.setAllowStale(reader.readBoolean());
            }
        });
        return request.build();
    }

    DeleteRowsRequest readDeletion(JsonReader reader) throws IOException {
        var request = DeleteRowsRequest.newBuilder();
        reader.readObject(new Fields(DELETION_FIELDS, 3), field -> {
            switch (DELETION_FIELDS.get(field)) {
                case "batch_id" -> request.setBatchId(reader.readString());
                case "feature" -> request.setFeature(reader.readString());
                default -> reader.readArray(limits.maxRowIds(), _ -> request.addIds(reader.readUnsignedLong()));
            }
        });
        return request.build();
    }

    static DigestRequest readDigest(JsonReader reader) throws IOException {
        var request = DigestRequest.newBuilder();
        reader.readObject(new Fields(DIGEST_FIELDS, 2), field -> {
            if (DIGEST_FIELDS.get(field).equals("shard")) {
                request.setShard(reader.readInteger(Integer.MAX_VALUE));
            } else {
                request.setStartVersion(reader.readUnsignedLong());
            }
        });
        return request.build();
    }

    /** Returns a decoder that accepts an empty object or no body, and yields {@code request}. */
    static <Q> JsonReader.Decoder<Q> createEmptyDecoder(Q request) {
        return reader -> {
            if (!reader.isBodyEmpty()) {
                reader.readObject(new Fields(List.of(), 0), _ -> {});
            }
            return request;
        };
    }

    private void readEventArray(JsonReader reader, SendEventsRequest.Builder request) throws IOException {
        Column.Builder[] columns = createColumns(features);
        var actionNames = new ArrayList<String>();
        ByteString.Output actions = ByteString.newOutput();
        var fields = new Fields(eventFields, columns.length + 1);
        ValueReader fieldReader = field -> {
            if (field < columns.length) {
                columns[field].addIds(reader.readUnsignedLong());
            } else if (field == columns.length) {
                actions.write(readActionIndex(reader, actionNames));
            } else {
                reader.skipScalar();
            }
        };
        reader.readArray(limits.maxEvents(), _ -> reader.readObject(fields, fieldReader));
        for (Column.Builder column : columns) {
            request.addColumns(column);
        }
        request.addAllActionNames(actionNames).setActions(actions.toByteString());
    }

    /** A name is validated when it is first seen, which bounds the list of names by the schema. */
    private int readActionIndex(JsonReader reader, List<String> actionNames) throws IOException {
        String action = reader.readString();
        int index = actionNames.indexOf(action);
        if (index >= 0) {
            return index;
        }
        validator.validateAction(action, reader.getPath());
        actionNames.add(action);
        return actionNames.size() - 1;
    }

    private void readCandidateArray(JsonReader reader, ScoreRequest.Builder request) throws IOException {
        Column.Builder[] columns = createColumns(candidateFeatures);
        var fields = new Fields(candidateFeatures, candidateFeatures.size());
        ValueReader fieldReader = field -> columns[field].addIds(reader.readUnsignedLong());
        reader.readArray(limits.maxCandidates(), _ -> reader.readObject(fields, fieldReader));
        for (Column.Builder column : columns) {
            request.addColumns(column);
        }
    }

    private static Column.Builder[] createColumns(List<String> features) {
        return features.stream()
                .map(name -> Column.newBuilder().setFeature(name))
                .toArray(Column.Builder[]::new);
    }

    /** Jackson interns field names, so interned feature names are matched by reference. */
    private static List<String> listFeatures(Schema schema, Predicate<Schema.Feature> filter) {
        return schema.features().stream()
                .filter(filter)
                .map(feature -> feature.name().intern())
                .toList();
    }

    private static List<String> appendNames(List<String> names, String... furtherNames) {
        return Stream.concat(names.stream(), Stream.of(furtherNames)).toList();
    }
}
