package dev.tuvalu.loadgen.load;

import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.NumericValues;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.ProductionTraffic;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;

/** Creates the requests of the production schema. An event with late labels is followed at once by its late event, which replaces the next one. */
final class ProductionRequests implements RequestFactory {
    private static final String AMOUNT_OBJECTIVE = "watch_time";
    private static final Map<String, Double> LATE_SHARES = Map.of("like", 0.25, "follow", 0.75);
    private static final Map<String, Float> OBJECTIVE_WEIGHTS =
            Map.of("finish", 1f, AMOUNT_OBJECTIVE, 0.02f, "like", 10f, "share", 30f, "follow", 50f);
    private static final int TOP_K = 20;

    private final Schema schema;
    private final ProductionTraffic traffic;
    private final SplittableRandom random;
    private final EventBatch values;
    private final int durationFeature;

    ProductionRequests(Schema schema, ProductionTraffic traffic, long seed) {
        this.schema = schema;
        this.traffic = traffic;
        random = new SplittableRandom(seed).split();
        values = new EventBatch(schema);
        durationFeature = schema.findFeature("duration");
    }

    @Override
    public SendEventsRequest createEventsRequest(String batchId, EventBatch events) {
        values.clear();
        var outcomes = new EventOutcomes();
        int action = outcomes.addActionName(EventOutcomes.NO_ACTION);
        while (values.getSize() < events.getSize()) {
            int event = values.getSize();
            traffic.addEvent(events, event, values);
            int lateMask = addLabels(event, event + 1 < events.getSize(), outcomes);
            outcomes.finishEvent(action, 1);
            if (lateMask != 0) {
                addLateEvent(events, event, lateMask, outcomes);
                outcomes.finishEvent(action, 1);
            }
        }
        SendEventsRequest.Builder request = outcomes.buildRequest().setBatchId(batchId);
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            Column column = createColumn(feature, values.getSize());
            request.addColumns(schema.getFeature(feature).isNumeric() ? column : IdColumns.convertToIds(column));
        }
        return request.build();
    }

    @Override
    public ScoreRequest createScoreRequest(long[][] columns) {
        values.clear();
        traffic.addRequest(columns, values);
        ScoreRequest.Builder request = ScoreRequest.newBuilder();
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            request.addColumns(createColumn(
                    feature, schema.getFeature(feature).side() == Schema.Side.REQUEST ? 1 : values.getSize()));
        }
        return request.build();
    }

    @Override
    public ScoreRequest createRankingRequest(long[][] columns) {
        return createScoreRequest(columns).toBuilder()
                .putAllObjectiveWeights(OBJECTIVE_WEIGHTS)
                .setTopK(TOP_K)
                .build();
    }

    /** Returns a mask of the objectives whose positive label is left to a late event. */
    private int addLabels(int event, boolean mayBeLate, EventOutcomes outcomes) {
        int positiveMask = values.getLabels()[event];
        int lateMask = 0;
        for (int objective = 0; objective < schema.getObjectiveCount(); objective++) {
            String name = schema.objectives().get(objective);
            boolean isPositive = (positiveMask >> objective & 1) != 0;
            if (name.equals(AMOUNT_OBJECTIVE)) {
                double duration = NumericValues.decodeNumber(values.getColumn(durationFeature)[event]);
                outcomes.addLabel(
                        name, (float) ((positiveMask & 1) != 0 ? duration : duration * random.nextDouble() / 2));
            } else if (isPositive && mayBeLate && random.nextDouble() < LATE_SHARES.getOrDefault(name, 0.0)) {
                lateMask |= 1 << objective;
                outcomes.addLabel(name, false);
            } else {
                outcomes.addLabel(name, isPositive);
            }
        }
        return lateMask;
    }

    private void addLateEvent(EventBatch events, int event, int lateMask, EventOutcomes outcomes) {
        for (int feature = 0; feature < schema.getFeatureCount(); feature++) {
            for (int index = values.getIdStart(feature, event);
                    index < values.getIdStart(feature, event + 1);
                    index++) {
                values.addId(feature, values.getColumn(feature)[index]);
            }
        }
        values.finishEvent(lateMask, 0, 1);
        for (int feature = 0; feature < Population.FEATURES.size(); feature++) {
            events.getColumn(feature)[event + 1] = events.getColumn(feature)[event];
        }
        for (int objective = 0; objective < schema.getObjectiveCount(); objective++) {
            if ((lateMask >> objective & 1) != 0) {
                outcomes.addLabel(schema.objectives().get(objective), true);
            }
        }
        outcomes.addLateFlag(true);
    }

    /** Its IDs are packed. */
    private Column createColumn(int feature, int valueCount) {
        Schema.Feature definition = schema.getFeature(feature);
        long[] ids = Arrays.copyOf(values.getColumn(feature), values.getIdStart(feature, valueCount));
        if (definition.isNumeric()) {
            Column.Builder numbers = Column.newBuilder().setFeature(definition.name());
            for (long id : ids) {
                numbers.addNumbers(NumericValues.decodeNumber(id));
            }
            return numbers.build();
        }
        Column.Builder column = IdColumns.createPackedColumn(definition.name(), ids).toBuilder();
        for (int value = 0; definition.isList() && value < valueCount; value++) {
            column.addIdCounts(values.getIdStart(feature, value + 1) - values.getIdStart(feature, value));
        }
        return column.build();
    }
}
