package dev.tuvalu.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.v1.SendEventsRequest;
import java.util.List;

/** Builds one columnar {@link SendEventsRequest} from single events. */
public final class EventBatchBuilder {
    private final ColumnsBuilder columns;
    private final EventOutcomes outcomes = new EventOutcomes();
    private String previousToken = "";

    /** Creates an empty batch whose events list their IDs in the order of {@code features}. */
    public EventBatchBuilder(List<String> features) {
        columns = new ColumnsBuilder(features);
    }

    @CanIgnoreReturnValue
    public EventBatchBuilder addEvent(String action, long... ids) {
        int actionIndex = outcomes.addActionName(action);
        columns.addRow(ids);
        outcomes.finishEvent(actionIndex, 1);
        return this;
    }

    /** Adds an event that may have lists, missing values, string IDs, labels and a weight. */
    @CanIgnoreReturnValue
    public EventBatchBuilder addEvent(LabeledEvent event) {
        int actionIndex = outcomes.addActionName(event.action());
        columns.addRow(event.values());
        event.labels().forEach(outcomes::addLabel);
        event.weights().forEach(outcomes::addWeight);
        outcomes.addSkipFlag(event.skip());
        outcomes.addLateFlag(event.late());
        outcomes.finishEvent(actionIndex, event.weight());
        return this;
    }

    /** Makes the batch's token also cover the events of an earlier token. */
    @CanIgnoreReturnValue
    public EventBatchBuilder setPreviousToken(String previousToken) {
        this.previousToken = previousToken;
        return this;
    }

    public int getEventCount() {
        return outcomes.getEventCount();
    }

    /** Builds the request. Requests with equal IDs and equal events are trained once. */
    public SendEventsRequest build(String batchId) {
        return outcomes.buildRequest()
                .setBatchId(batchId)
                .addAllColumns(columns.build())
                .setPreviousToken(previousToken)
                .build();
    }
}
