package dev.tuvalu.ingest;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import java.util.BitSet;
import java.util.Set;

/** Applies {@code SendEventsRequest.skipped_actions}. */
final class SkippedActionFilter {
    private SkippedActionFilter() {}

    /** Requires a validated request without string_ids. The result may have no events. */
    static SendEventsRequest removeEvents(SendEventsRequest request) {
        if (request.getSkippedActionsCount() == 0 || request.getActions().isEmpty()) {
            return request;
        }
        Set<String> skippedActions = Set.copyOf(request.getSkippedActionsList());
        var retained = new BitSet();
        for (int event = 0; event < request.getActions().size(); event++) {
            String action = request.getActionNames(
                    Byte.toUnsignedInt(request.getActions().byteAt(event)));
            retained.set(event, !skippedActions.contains(action));
        }
        SendEventsRequest.Builder result = request.toBuilder()
                .setActions(selectBytes(request.getActions(), retained))
                .clearColumns()
                .clearWeights();
        request.getColumnsList().forEach(column -> result.addColumns(selectValues(column, retained)));
        result.getLabelsBuilderList().forEach(labels -> labels.setValues(selectBytes(labels.getValues(), retained)));
        if (request.getWeightsCount() > 0) {
            retained.stream().forEach(event -> result.addWeights(request.getWeights(event)));
        }
        return result.build();
    }

    private static Column selectValues(Column column, BitSet retained) {
        Column.Builder result = Column.newBuilder().setFeature(column.getFeature());
        int firstIdIndex = 0;
        for (int event = 0; event < retained.length(); event++) {
            int idCount = IdColumns.getIdCount(column, event);
            if (retained.get(event)) {
                result.addIdCounts(idCount)
                        .addAllIds(column.getIdsList().subList(firstIdIndex, firstIdIndex + idCount));
            }
            firstIdIndex += idCount;
        }
        return result.build();
    }

    private static ByteString selectBytes(ByteString values, BitSet retained) {
        ByteString.Output result = ByteString.newOutput();
        retained.stream().forEach(event -> result.write(values.byteAt(event)));
        return result.toByteString();
    }
}
