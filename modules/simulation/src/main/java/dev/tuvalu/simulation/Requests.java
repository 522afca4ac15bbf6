package dev.tuvalu.simulation;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.Schema;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Builds valid requests for a schema. Random IDs are skewed: low ones are hot, high ones stay idle. */
public final class Requests {
    private static final int CANDIDATE_COUNT = 4;

    private final Schema schema;
    private final int idCount;
    private final RandomGenerator random;
    private int batchCount;

    Requests(Schema schema, int idCount, RandomGenerator random) {
        this.idCount = idCount;
        this.schema = schema;
        this.random = random;
    }

    /** Creates a new batch with one event per ID, in which every feature has that ID. */
    public SendEventsRequest.Builder createBatch(long... ids) {
        return createBatch(ids.length, feature -> createColumn(feature, Longs.asList(ids)));
    }

    public SendEventsRequest.Builder drawBatch(int eventCount) {
        return createBatch(eventCount, feature -> drawColumn(feature, eventCount));
    }

    public ScoreRequest.Builder drawScoreRequest() {
        ScoreRequest.Builder request = createScoreRequest(feature -> drawColumn(feature, CANDIDATE_COUNT));
        if (!schema.objectives().isEmpty() && random.nextBoolean()) {
            schema.objectives().forEach(objective -> request.putObjectiveWeights(objective, random.nextFloat(-1, 2)));
            request.setTopK(random.nextInt(1, 2 * CANDIDATE_COUNT)).setExplain(random.nextInt(8) == 0);
        }
        return request.setIncludePredictions(true);
    }

    /** Creates a request with enough candidates to include each shard. */
    public ScoreRequest.Builder createFullScoreRequest() {
        return createScoreRequest(feature -> createColumn(
                feature, LongStream.range(0, 3L * schema.shardCount()).boxed().toList()));
    }

    public RowsRequest.Builder drawRowsRequest() {
        String feature =
                schema.features().get(random.nextInt(schema.getFeatureCount())).name();
        return RowsRequest.newBuilder().setFeature(feature).addAllIds(drawIds(random.nextInt(1, 12)));
    }

    /** Creates a request for every ID that can be drawn, and for enough others to include each shard. */
    public RowsRequest.Builder createFullRowsRequest(String feature) {
        return RowsRequest.newBuilder()
                .setFeature(feature)
                .addAllIds(LongStream.range(0, idCount + 16L * schema.shardCount())
                        .boxed()
                        .toList());
    }

    private SendEventsRequest.Builder createBatch(
            int eventCount, Function<Schema.Feature, Column.Builder> createColumn) {
        var actions = new byte[eventCount];
        for (int event = 0; event < eventCount; event++) {
            actions[event] = (byte) random.nextInt(2);
        }
        var request = SendEventsRequest.newBuilder()
                .setBatchId("batch-" + batchCount++)
                .addAllActionNames(List.of("skip", "like"))
                .setActions(ByteString.copyFrom(actions));
        for (Schema.Feature feature : schema.features()) {
            request.addColumns(createColumn.apply(feature));
        }
        if (!schema.objectives().isEmpty()) {
            request.clearActions().clearActionNames().mergeFrom(drawOutcomes(eventCount));
        }
        return request;
    }

    private ScoreRequest.Builder createScoreRequest(Function<Schema.Feature, Column.Builder> createColumn) {
        var request = ScoreRequest.newBuilder();
        for (Schema.Feature feature : schema.features()) {
            request.addColumns(
                    feature.side() == Schema.Side.REQUEST ? drawColumn(feature, 1) : createColumn.apply(feature));
        }
        return request;
    }

    private SendEventsRequest drawOutcomes(int eventCount) {
        var outcomes = new EventOutcomes();
        for (int event = 0; event < eventCount; event++) {
            List<String> objectives = schema.objectives().stream()
                    .filter(_ -> random.nextBoolean())
                    .toList();
            for (String objective : objectives) {
                outcomes.addLabel(objective, drawLabel(objective));
                outcomes.addWeight(objective, random.nextInt(1, 3));
            }
            outcomes.addLateFlag(!objectives.isEmpty() && random.nextInt(8) == 0);
            outcomes.finishEvent(
                    outcomes.addActionName(objectives.isEmpty() ? "skip" : EventOutcomes.NO_ACTION),
                    random.nextInt(1, 4));
        }
        return outcomes.buildRequest().build();
    }

    /** Some amounts exceed their {@code max_value}, and some other labels are fractions. */
    private float drawLabel(String objective) {
        Float maxValue = schema.maxValues().get(objective);
        return maxValue == null
                ? Math.clamp(random.nextFloat(-3, 4), 0, 1)
                : random.nextFloat() * random.nextFloat(2 * maxValue);
    }

    private Column.Builder drawColumn(Schema.Feature feature, int valueCount) {
        if (!feature.hasVariableIdCount()) {
            return createColumn(feature, drawIds(valueCount));
        }
        int[] idCounts = random.ints(valueCount, 0, feature.getMaxIdCount() + 1).toArray();
        return createColumn(feature, drawIds(Arrays.stream(idCounts).sum())).addAllIdCounts(Ints.asList(idCounts));
    }

    private static Column.Builder createColumn(Schema.Feature feature, List<Long> ids) {
        Column.Builder column = Column.newBuilder().setFeature(feature.name());
        if (feature.isNumeric()) {
            // These have both signs, and some are knots.
            return column.addAllNumbers(Lists.transform(ids, id -> 2.5 * id * id - 3));
        }
        return feature.hasStringIds()
                ? column.addAllStringIds(Lists.transform(ids, id -> "id-" + id))
                : column.addAllIds(ids);
    }

    private List<Long> drawIds(int count) {
        return Stream.generate(() -> random.nextLong(1 + random.nextLong(idCount)))
                .limit(count)
                .toList();
    }
}
