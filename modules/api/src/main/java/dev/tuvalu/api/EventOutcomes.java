package dev.tuvalu.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.LabelColumn;
import dev.tuvalu.api.v1.SendEventsRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects the action or the labels, the weight and the skip flag of each event of a {@link SendEventsRequest}. Not thread-safe. */
public final class EventOutcomes {
    /** The value in a {@link LabelColumn} of an event without that label. */
    public static final byte OMITTED_LABEL = 2;

    /** The action name of an event that has labels. */
    public static final String NO_ACTION = "";

    private final List<String> actionNames = new ArrayList<>();
    private final ByteString.Output actions = ByteString.newOutput();
    private final Map<String, ByteString.Output> labels = new LinkedHashMap<>();

    /** In the encoding of a {@link LabelColumn}. Empty while no event has the flag. */
    private final ByteString.Output skips = ByteString.newOutput();

    /** Empty while every weight is 1. */
    private final List<Float> weights = new ArrayList<>();

    private int eventCount;

    public static int countEvents(SendEventsRequest request) {
        return request.getActions().isEmpty() && request.getLabelsCount() > 0
                ? request.getLabels(0).getValues().size()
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
        padLabels(labels.computeIfAbsent(objective, name -> ByteString.newOutput()))
                .write(positive ? 1 : 0);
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
        labels.forEach((objective, values) -> request.addLabels(LabelColumn.newBuilder()
                .setObjective(objective)
                .setValues(padLabels(values).toByteString())));
        return skips.size() == 0 ? request : request.setSkips(padLabels(skips).toByteString());
    }

    private ByteString.Output padLabels(ByteString.Output values) {
        while (values.size() < eventCount) {
            values.write(OMITTED_LABEL);
        }
        return values;
    }
}
