package dev.tuvalu.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.v1.SendEventsRequest;
import java.util.ArrayList;
import java.util.List;

/** Builds one columnar {@link SendEventsRequest} from single events. */
public final class EventBatchBuilder {
    private final ColumnsBuilder columns;
    private final List<String> actionNames = new ArrayList<>();
    private final ByteString.Output actions = ByteString.newOutput();
    private String previousToken = "";

    /** Creates an empty batch whose events list their IDs in the order of {@code features}. */
    public EventBatchBuilder(List<String> features) {
        columns = new ColumnsBuilder(features);
    }

    @CanIgnoreReturnValue
    public EventBatchBuilder addEvent(String action, long... ids) {
        int actionIndex = actionNames.indexOf(action);
        checkArgument(
                actionIndex >= 0 || actionNames.size() < Limits.MAX_ACTION_NAMES,
                "action \"%s\" exceeds the limit of %s distinct actions in a batch",
                action,
                Limits.MAX_ACTION_NAMES);
        columns.addRow(ids);
        if (actionIndex < 0) {
            actionIndex = actionNames.size();
            actionNames.add(action);
        }
        actions.write(actionIndex);
        return this;
    }

    /** Makes the batch's token also cover the events of an earlier token. */
    @CanIgnoreReturnValue
    public EventBatchBuilder setPreviousToken(String previousToken) {
        this.previousToken = previousToken;
        return this;
    }

    public int getEventCount() {
        return actions.size();
    }

    /** Builds the request. Requests with equal IDs and equal events are trained once. */
    public SendEventsRequest build(String batchId) {
        return SendEventsRequest.newBuilder()
                .setBatchId(batchId)
                .addAllColumns(columns.build())
                .addAllActionNames(actionNames)
                .setActions(actions.toByteString())
                .setPreviousToken(previousToken)
                .build();
    }
}
