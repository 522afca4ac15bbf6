package dev.tuvalu.request;

import static dev.tuvalu.api.ErrorMessages.createInvalidArgument;

import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.request.JsonReader.Fields;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Reads the event objects of one request. Not thread-safe. */
final class JsonEvents {
    private final Schema schema;
    private final RequestValidator validator;
    private final List<String> fieldNames;
    private final Fields fields;
    private final Fields labelFields;
    private final JsonColumn[] columns;
    private final EventOutcomes outcomes = new EventOutcomes();

    // The event that is being read.
    private String action = EventOutcomes.NO_ACTION;
    private boolean hasLabel;
    private boolean isLate;
    private float weight;
    /** By objective. */
    private final float[] weightFactors;

    /** {@code fieldNames} is the result of {@link #listFieldNames}. */
    JsonEvents(Schema schema, List<String> fieldNames, RequestValidator validator) {
        this.schema = schema;
        this.fieldNames = fieldNames;
        this.validator = validator;
        columns = JsonColumn.createColumns(schema.features());
        fields = new Fields(
                fieldNames,
                field -> field < schema.getFeatureCount()
                        ? !schema.getFeature(field).optional()
                        : fieldNames.get(field).equals("action")
                                && schema.objectives().isEmpty());
        labelFields = new Fields(schema.objectives(), 0);
        weightFactors = new float[schema.objectives().size()];
    }

    /** Returns the features, then the other fields whose names no feature has. */
    static List<String> listFieldNames(Schema schema) {
        List<String> otherNames = schema.objectives().isEmpty()
                ? List.of("action", "late", "skip", "timestamp_ms", "weight")
                : List.of("action", "labels", "late", "skip", "timestamp_ms", "weight", "weights");
        return JsonRequests.listFieldNames(schema.features(), otherNames);
    }

    void readEvent(JsonReader reader) throws IOException {
        action = EventOutcomes.NO_ACTION;
        hasLabel = false;
        isLate = false;
        weight = 1;
        Arrays.fill(weightFactors, 1);
        reader.readObject(fields, field -> readField(reader, field));
        if (isLate && !hasLabel) {
            throw OutcomeValidator.createLateError(reader.getPath());
        }
        for (int objective = 0; objective < weightFactors.length; objective++) {
            String name = schema.objectives().get(objective);
            OutcomeValidator.validateWeightProduct(outcomes.getEventCount(), name, weight, weightFactors[objective]);
        }
        outcomes.addLateFlag(isLate);
        OutcomeValidator.validateOutcome(outcomes.getEventCount(), !action.equals(EventOutcomes.NO_ACTION), hasLabel);
        try {
            outcomes.finishEvent(outcomes.addActionName(action), weight);
        } catch (IllegalArgumentException error) {
            throw createInvalidArgument(reader.getPath(), String.valueOf(error.getMessage()));
        }
    }

    long countIds() {
        return JsonColumn.countIds(columns);
    }

    SendEventsRequest.Builder buildRequest() {
        SendEventsRequest.Builder request = outcomes.buildRequest();
        for (JsonColumn column : columns) {
            request.addColumns(column.buildColumn(outcomes.getEventCount()));
        }
        return request;
    }

    private void readField(JsonReader reader, int field) throws IOException {
        if (field < columns.length) {
            columns[field].readValue(reader, outcomes.getEventCount());
            return;
        }
        switch (fieldNames.get(field)) {
            case "action" -> readAction(reader);
            case "labels" -> reader.readObject(labelFields, objective -> readLabel(reader, objective));
            case "skip" -> outcomes.addSkipFlag(reader.readFlag());
            case "late" -> isLate = reader.readFlag();
            case "weights" -> reader.readObject(labelFields, objective -> readWeightFactor(reader, objective));
            case "weight" -> weight = reader.readWeight();
            // The objects of event files have a timestamp, but events train in order of arrival.
            default -> reader.skipScalar();
        }
    }

    /** A name is validated when it is first seen. */
    private void readAction(JsonReader reader) throws IOException {
        action = reader.readString();
        if (action.equals(EventOutcomes.NO_ACTION) || !outcomes.hasActionName(action)) {
            validator.validateAction(action, reader.getPath());
        }
    }

    private void readWeightFactor(JsonReader reader, int objective) throws IOException {
        weightFactors[objective] = reader.readWeight();
        outcomes.addWeight(schema.objectives().get(objective), weightFactors[objective]);
    }

    private void readLabel(JsonReader reader, int objective) throws IOException {
        String name = schema.objectives().get(objective);
        outcomes.addLabel(name, reader.readLabel(name, schema.isAmount(objective)));
        hasLabel = true;
    }
}
