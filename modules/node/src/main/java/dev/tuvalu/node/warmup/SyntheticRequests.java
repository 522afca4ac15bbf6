package dev.tuvalu.node.warmup;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.IngestGrpc;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoringGrpc;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.RequestLimits;
import dev.tuvalu.core.data.Schema;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws the requests of the warm-up. Not thread-safe. */
final class SyntheticRequests {
    private static final int TYPICAL_CANDIDATE_COUNT = 200;

    /** The loops over events compile early, so small batches suffice. */
    private static final int MAX_BATCH_EVENTS = 100;

    private final Schema schema;
    private final SplittableRandom random = new SplittableRandom(1);

    SyntheticRequests(Schema schema) {
        this.schema = schema;
    }

    SyntheticRequest drawScoreRequest() {
        ScoreRequest request = createScoreRequest();
        return new SyntheticRequest(
                channel -> ScoringGrpc.newFutureStub(channel).score(request), "/v1/score", formatJson(request));
    }

    SyntheticRequest drawBatch() {
        int eventCount = 1
                + random.nextInt(Math.min(
                        MAX_BATCH_EVENTS, RequestLimits.fromSchema(schema).guaranteedEvents()));
        List<String> actionNames = List.copyOf(schema.actionLabels().keySet());
        String action = actionNames.get(random.nextInt(actionNames.size()));
        var batch = SendEventsRequest.newBuilder()
                .setBatchId(Long.toHexString(random.nextLong()))
                .addActionNames(action)
                .setActions(ByteString.copyFrom(new byte[eventCount]));
        schema.features().forEach(feature -> batch.addColumns(drawColumn(feature, eventCount)));
        SendEventsRequest request = batch.build();
        String json = IntStream.range(0, eventCount)
                .mapToObj(index -> request.getColumnsList().stream()
                        .map(column -> formatField(column, index))
                        .collect(Collectors.joining(", ", "{\"action\": \"%s\", ".formatted(action), "}")))
                .collect(Collectors.joining(
                        ", ", "{\"batch_id\": \"%s\", \"events\": [".formatted(request.getBatchId()), "]}"));
        return new SyntheticRequest(
                channel -> IngestGrpc.newFutureStub(channel).sendEvents(request), "/v1/events", json);
    }

    /** The IDs vary in length, because a branch that the warm-up never took discards compiled code. */
    private Column drawColumn(Schema.Feature feature, int idCount) {
        Column.Builder column = Column.newBuilder().setFeature(feature.name());
        if (feature.isNumeric()) {
            random.doubles(idCount, -10, 1000)
                    .forEach(number -> column.addNumbers(random.nextBoolean() ? number : Math.rint(number)));
        } else {
            random.longs(idCount).forEach(id -> column.addIds(id >>> random.nextInt(Long.SIZE)));
        }
        return column.build();
    }

    private ScoreRequest createScoreRequest() {
        int candidateCount =
                random.nextBoolean() ? TYPICAL_CANDIDATE_COUNT : random.nextInt(1, ReplicaWorkload.MAX_CANDIDATES);
        candidateCount =
                Math.min(candidateCount, RequestLimits.fromSchema(schema).guaranteedCandidates());
        var request = ScoreRequest.newBuilder().setAllowStale(random.nextInt(8) == 0);
        if (random.nextBoolean()) {
            request.setMinToken(Token.of(0, random.nextInt(1, 1 << 20)).encode())
                    .setMaxWaitMs(40);
        }
        for (Schema.Feature feature : schema.features()) {
            request.addColumns(drawColumn(feature, feature.side() == Schema.Side.CANDIDATE ? candidateCount : 1));
        }
        return request.build();
    }

    /** Feature names and tokens contain no character that JSON escapes. */
    private String formatJson(ScoreRequest request) {
        Map<Boolean, List<Column>> columnsByIsCandidate = request.getColumnsList().stream()
                .collect(Collectors.partitioningBy(column -> schema.features()
                                .get(schema.findFeature(column.getFeature()))
                                .side()
                        == Schema.Side.CANDIDATE));
        List<Column> candidateColumns = requireNonNull(columnsByIsCandidate.get(true));
        var json = new StringJoiner(", ", "{", "}");
        requireNonNull(columnsByIsCandidate.get(false)).forEach(column -> json.add(formatField(column, 0)));
        json.add(IntStream.range(0, IdColumns.countIds(candidateColumns.getFirst()))
                .mapToObj(index -> candidateColumns.stream()
                        .map(column -> formatField(column, index))
                        .collect(Collectors.joining(", ", "{", "}")))
                .collect(Collectors.joining(", ", "\"candidates\": [", "]")));
        if (request.hasMaxWaitMs()) {
            json.add("\"min_token\": \"%s\", \"max_wait_ms\": %d"
                    .formatted(request.getMinToken(), request.getMaxWaitMs()));
        }
        return json.add("\"allow_stale\": " + request.getAllowStale()).toString();
    }

    /** Writes IDs above 2^53 as strings, as a JavaScript client must. */
    private String formatField(Column column, int index) {
        if (column.getNumbersCount() > 0) {
            return '"' + column.getFeature() + "\": " + column.getNumbers(index);
        }
        long id = column.getIds(index);
        String quote = id >>> 53 == 0 ? "" : "\"";
        String value = quote + Long.toUnsignedString(id) + quote;
        boolean isList =
                schema.getFeature(schema.findFeature(column.getFeature())).isList();
        return '"' + column.getFeature() + "\": " + (isList ? "[" + value + "]" : value);
    }
}
