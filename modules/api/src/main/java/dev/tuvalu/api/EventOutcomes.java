package dev.tuvalu.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.LabelColumn;
import dev.tuvalu.api.v1.SendEventsRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects the action or the labels, the weights and the flags of each event of a {@link SendEventsRequest}. Not thread-safe. */
public final class EventOutcomes {
    /** The value in a {@link LabelColumn} of an event without that label. */
    public static final byte OMITTED_LABEL = 2;

    /** The action name of an event that has labels. */
    public static final String NO_ACTION = "";

    /** The numbers and weights of {@code message} end at the last event that needs one. */
    private record ObjectiveColumn(ByteString.Output values, LabelColumn.Builder message) {}

    private final List<String> actionNames = new ArrayList<>();
    private final ByteString.Output actions = ByteString.newOutput();
    private final Map<String, ObjectiveColumn> labels = new LinkedHashMap<>();

    /** In the encoding of a {@link LabelColumn}. Empty while no event has the flag. */
    private final ByteString.Output skips = ByteString.newOutput();

    /** Ends at the last late event. */
    private final ByteString.Output late = ByteString.newOutput();
    /** Empty while every weight is 1. */
    private final List<Float> weights = new ArrayList<>();

    private int eventCount;

    public static int countEvents(SendEventsRequest request) {
        return request.getActions().isEmpty() && request.getLabelsCount() > 0
                ? LabelColumns.countEvents(request.getLabels(0))
                : request.getActions().size();
    }

    /** Returns the index of {@code action} among the batch's names, which must stay within their limit. */
    public int addActionName(String action) {
        int index = actionNames.indexOf(action);
        if (index >= 0) {
            return index;
        }
        checkArgument(
                actionNames.size() < Limits.MAX_ACTION_NAMES,
                "action \"%s\" exceeds the limit of %s distinct actions in a batch",
                action,
                Limits.MAX_ACTION_NAMES);
        actionNames.add(action);
        return actionNames.size() - 1;
    }

    public boolean hasActionName(String action) {
        return actionNames.contains(action);
    }

    /** Adds a label, at most one per objective, to the event that the next {@link #finishEvent} completes. */
    public void addLabel(String objective, boolean positive) {
        addLabel(objective, positive ? 1 : 0);
    }

    /** The same for a fraction or an amount. */
    public void addLabel(String objective, float label) {
        ObjectiveColumn column = getColumn(objective);
        padLabels(column.values()).write(LabelColumns.encodeLabel(label));
        if (!LabelColumns.isBinary(label)) {
            padNumbers(column.message()).addNumbers(label);
        }
    }

    /** Multiplies the weight of the event that the next {@link #finishEvent} completes, at most once per objective. */
    public void addWeight(String objective, float weight) {
        if (weight != 1) {
            padWeights(getColumn(objective).message()).addWeights(weight);
        }
    }

    /** States, at most once, whether the event that the next {@link #finishEvent} completes is late. */
    public void addLateFlag(boolean isLate) {
        if (isLate) {
            padBytes(late, 0).write(1);
        }
    }

    /** States whether the event that the next {@link #finishEvent} completes is a skip. Null leaves that to its labels. */
    public void addSkipFlag(@Nullable Boolean skip) {
        if (skip != null) {
            padLabels(skips).write(skip ? 1 : 0);
        }
    }

    /** Completes an event with a result of {@link #addActionName}. */
    public void finishEvent(int actionIndex, float weight) {
        actions.write(actionIndex);
        if (weight != 1 || !weights.isEmpty()) {
            weights.addAll(Collections.nCopies(eventCount - weights.size(), 1f));
            weights.add(weight);
        }
        eventCount++;
    }

    public int getEventCount() {
        return eventCount;
    }

    /** Returns a request that lacks only its batch_id, columns and previous_token. */
    public SendEventsRequest.Builder buildRequest() {
        var request = SendEventsRequest.newBuilder().addAllWeights(weights);
        if (!actionNames.equals(List.of(NO_ACTION))) {
            request.addAllActionNames(actionNames).setActions(actions.toByteString());
        }
        labels.values().forEach(column -> request.addLabels(buildColumn(column)));
        if (late.size() > 0) {
            request.setLate(padBytes(late, 0).toByteString());
        }
        return skips.size() == 0 ? request : request.setSkips(padLabels(skips).toByteString());
    }

    private ObjectiveColumn getColumn(String objective) {
        return labels.computeIfAbsent(
                objective,
                name -> new ObjectiveColumn(
                        ByteString.newOutput(), LabelColumn.newBuilder().setObjective(name)));
    }

    private LabelColumn buildColumn(ObjectiveColumn column) {
        LabelColumn.Builder message = column.message();
        if (message.getNumbersCount() > 0) {
            padNumbers(message);
        }
        if (message.getWeightsCount() > 0) {
            padWeights(message);
        }
        return message.setValues(padLabels(column.values()).toByteString()).build();
    }

    @CanIgnoreReturnValue
    private LabelColumn.Builder padNumbers(LabelColumn.Builder column) {
        while (column.getNumbersCount() < eventCount) {
            column.addNumbers(0);
        }
        return column;
    }

    @CanIgnoreReturnValue
    private LabelColumn.Builder padWeights(LabelColumn.Builder column) {
        while (column.getWeightsCount() < eventCount) {
            column.addWeights(1);
        }
        return column;
    }

    private ByteString.Output padLabels(ByteString.Output values) {
        return padBytes(values, OMITTED_LABEL);
    }

    private ByteString.Output padBytes(ByteString.Output values, int defaultValue) {
        for (int size = values.size(); size < eventCount; size++) {
            values.write(defaultValue);
        }
        return values;
    }
}
