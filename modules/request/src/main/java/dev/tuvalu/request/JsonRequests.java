package dev.tuvalu.request;

import dev.tuvalu.api.Limits;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.DigestRequest;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.RequestLimits;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.request.JsonReader.Fields;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Decodes JSON bodies into the columnar messages of the gRPC interface, without an object per row. Thread-safe. */
public final class JsonRequests {
    private static final List<String> BATCH_FIELDS =
            List.of("batch_id", "events", "previous_token", "deadline_unix_ms");
    private static final List<String> ROWS_FIELDS =
            List.of("feature", "ids", "min_token", "max_wait_ms", "allow_stale");
    private static final List<String> DELETION_FIELDS =
            List.of("batch_id", "feature", "ids", "id_hashes", "deadline_unix_ms");
    private static final List<String> DIGEST_FIELDS = List.of("shard", "start_version", "active_row_limit");

    private final Schema schema;
    private final RequestValidator validator;
    private final RequestLimits limits;
    private final List<Schema.Feature> requestFeatures;
    private final List<Schema.Feature> candidateFeatures;
    private final List<String> candidateFields;
    private final List<String> eventFields;
    private final List<String> scoreFields;

    public JsonRequests(Schema schema, RequestValidator validator) {
        this.validator = validator;
        limits = RequestLimits.fromSchema(schema);
        this.schema = schema;
        requestFeatures = listFeatures(schema, Schema.Side.REQUEST);
        candidateFeatures = listFeatures(schema, Schema.Side.CANDIDATE);
        candidateFields = listFieldNames(candidateFeatures, List.of());
        eventFields = JsonEvents.listFieldNames(schema);
        scoreFields = listFieldNames(
                requestFeatures,
                List.of(
                        "candidates",
                        "min_token",
                        "max_wait_ms",
                        "allow_stale",
                        "include_predictions",
                        "objective_weights",
                        "top_k",
                        "explain"));
    }

    public Schema getSchema() {
        return schema;
    }

    public SendEventsRequest readEvents(JsonReader reader) throws IOException {
        var events = new JsonEvents(schema, eventFields, validator);
        var header = SendEventsRequest.newBuilder();
        reader.readObject(new Fields(BATCH_FIELDS, 2), field -> {
            switch (BATCH_FIELDS.get(field)) {
                case "batch_id" -> header.setBatchId(reader.readString());
                case "events" ->
                    reader.readArray(limits.maxEvents(), _ -> {
                        events.readEvent(reader);
                        validator.validateIdCount("events", events.countIds());
                    });
                case "deadline_unix_ms" -> header.setDeadlineUnixMs(reader.readUnsignedLong());
                default -> header.setPreviousToken(reader.readString());
            }
        });
        return events.buildRequest().mergeFrom(header.build()).build();
    }

    public ScoreRequest readScore(JsonReader reader) throws IOException {
        var request = ScoreRequest.newBuilder();
        var fields = new Fields(
                scoreFields,
                field -> field < requestFeatures.size()
                        ? !requestFeatures.get(field).optional()
                        : field == requestFeatures.size());
        reader.readObject(fields, field -> {
            // A feature keeps its name, even if a later release has added a field of that name.
            switch (field < requestFeatures.size() ? "" : scoreFields.get(field)) {
                case "candidates" -> readCandidateArray(reader, request);
                case "min_token" -> request.setMinToken(reader.readString());
                case "max_wait_ms" -> request.setMaxWaitMs(reader.readInteger(Limits.MAX_WAIT_MILLIS));
                case "allow_stale" -> request.setAllowStale(reader.readBoolean());
                case "include_predictions" -> request.setIncludePredictions(reader.readBoolean());
                case "objective_weights" -> readObjectiveWeights(reader, request);
                case "top_k" -> request.setTopK(reader.readInteger(Integer.MAX_VALUE));
                case "explain" -> request.setExplain(reader.readBoolean());
                default -> {
                    var column = new JsonColumn(requestFeatures.get(field));
                    column.readValue(reader, 0);
                    request.addColumns(column.buildColumn(1));
                }
            }
        });
        return request.build();
    }

    public RowsRequest readRows(JsonReader reader) throws IOException {
        var request = RowsRequest.newBuilder();
        var ids = new JsonRowIds(schema);
        reader.readObject(new Fields(ROWS_FIELDS, 2), field -> {
            switch (ROWS_FIELDS.get(field)) {
                case "feature" -> request.setFeature(reader.readString());
                case "ids" -> ids.readIds(reader, limits.maxRowIds());
                case "min_token" -> request.setMinToken(reader.readString());
                case "max_wait_ms" -> request.setMaxWaitMs(reader.readInteger(Limits.MAX_WAIT_MILLIS));
                default -> request.setAllowStale(reader.readBoolean());
            }
        });
        ids.addIds(request.getFeature(), request::addIds, request::addStringIds);
        return request.build();
    }

    public DeleteRowsRequest readDeletion(JsonReader reader) throws IOException {
        var request = DeleteRowsRequest.newBuilder();
        var ids = new JsonRowIds(schema);
        reader.readObject(new Fields(DELETION_FIELDS, 2), field -> {
            switch (DELETION_FIELDS.get(field)) {
                case "batch_id" -> request.setBatchId(reader.readString());
                case "feature" -> request.setFeature(reader.readString());
                case "deadline_unix_ms" -> request.setDeadlineUnixMs(reader.readUnsignedLong());
                case "id_hashes" ->
                    reader.readArray(limits.maxRowIds(), _ -> request.addIds(reader.readUnsignedLong()));
                default -> ids.readIds(reader, limits.maxRowIds());
            }
        });
        ids.addIds(request.getFeature(), request::addIds, request::addStringIds);
        return request.build();
    }

    public static DigestRequest readDigest(JsonReader reader) throws IOException {
        var request = DigestRequest.newBuilder();
        reader.readObject(new Fields(DIGEST_FIELDS, 2), field -> {
            switch (DIGEST_FIELDS.get(field)) {
                case "shard" -> request.setShard(reader.readInteger(Integer.MAX_VALUE));
                case "start_version" -> request.setStartVersion(reader.readUnsignedLong());
                default -> request.setActiveRowLimit(reader.readInteger(Integer.MAX_VALUE));
            }
        });
        return request.build();
    }

    /** Returns a decoder that accepts an empty object or no body, and yields {@code request}. */
    public static <Q> JsonReader.Decoder<Q> createEmptyDecoder(Q request) {
        return reader -> {
            if (!reader.isBodyEmpty()) {
                reader.readObject(new Fields(List.of(), 0), _ -> {});
            }
            return request;
        };
    }

    /** Jackson interns field names, so interned feature names are matched by reference. */
    static List<String> listFieldNames(List<Schema.Feature> features, List<String> otherNames) {
        return Stream.concat(features.stream().map(feature -> feature.name().intern()), otherNames.stream())
                .distinct()
                .toList();
    }

    private void readObjectiveWeights(JsonReader reader, ScoreRequest.Builder request) throws IOException {
        reader.readObject(
                new Fields(schema.objectives(), 0),
                objective -> request.putObjectiveWeights(
                        schema.objectives().get(objective), reader.readFloat(RankingValidator.WEIGHT_RANGE)));
    }

    private void readCandidateArray(JsonReader reader, ScoreRequest.Builder request) throws IOException {
        JsonColumn[] columns = JsonColumn.createColumns(candidateFeatures);
        var fields = new Fields(
                candidateFields, field -> !candidateFeatures.get(field).optional());
        int candidateCount = reader.readArray(limits.maxCandidates(), candidate -> {
            reader.readObject(fields, field -> columns[field].readValue(reader, candidate));
            validator.validateIdCount("candidates", JsonColumn.countIds(columns));
        });
        for (JsonColumn column : columns) {
            request.addColumns(column.buildColumn(candidateCount));
        }
    }

    private static List<Schema.Feature> listFeatures(Schema schema, Schema.Side side) {
        return schema.features().stream()
                .filter(feature -> feature.side() == side)
                .toList();
    }
}
