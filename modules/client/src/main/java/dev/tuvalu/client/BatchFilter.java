package dev.tuvalu.client;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** Selects the events of a batch by their actions. */
final class BatchFilter {
    private BatchFilter() {}

    /** Requires a batch in which some event has an action. An event with labels has the empty one. */
    static SendEventsRequest selectEvents(SendEventsRequest batch, Predicate<String> isSelected) {
        List<String> names =
                batch.getActionNamesList().stream().filter(isSelected).toList();
        var events = new BitSet();
        ByteString.Output actions = ByteString.newOutput();
        for (int event = 0; event < batch.getActions().size(); event++) {
            int action = names.indexOf(
                    batch.getActionNames(Byte.toUnsignedInt(batch.getActions().byteAt(event))));
            if (action >= 0) {
                events.set(event);
                actions.write(action);
            }
        }
        SendEventsRequest.Builder selected = SendEventsRequest.newBuilder()
                .setBatchId(batch.getBatchId())
                .addAllActionNames(names)
                .setActions(actions.toByteString());
        batch.getColumnsList().forEach(column -> selected.addColumns(selectIds(column, events)));
        batch.getLabelsList()
                .forEach(labels -> selected.addLabelsBuilder()
                        .setObjective(labels.getObjective())
                        .setValues(selectBytes(labels.getValues(), events))
                        .addAllNumbers(selectFloats(labels.getNumbersList(), events))
                        .addAllWeights(selectFloats(labels.getWeightsList(), events)));
        return selected.setSkips(selectBytes(batch.getSkips(), events))
                .setLate(selectBytes(batch.getLate(), events))
                .addAllWeights(selectFloats(batch.getWeightsList(), events))
                .build();
    }

    /** An empty column stays empty. */
    private static ByteString selectBytes(ByteString values, BitSet events) {
        ByteString.Output selected = ByteString.newOutput();
        if (!values.isEmpty()) {
            events.stream().forEach(event -> selected.write(values.byteAt(event)));
        }
        return selected.toByteString();
    }

    private static List<Float> selectFloats(List<Float> values, BitSet events) {
        return values.isEmpty() ? values : events.stream().mapToObj(values::get).toList();
    }

    private static Column.Builder selectIds(Column column, BitSet events) {
        Column.Builder selected = Column.newBuilder().setFeature(column.getFeature());
        for (int event = 0, startIndex = 0; event < events.length(); event++) {
            int endIndex = startIndex + IdColumns.getIdCount(column, event);
            if (events.get(event)) {
                if (column.getIdCountsCount() > 0) {
                    selected.addIdCounts(endIndex - startIndex);
                }
                if (column.getStringIdsCount() > 0) {
                    selected.addAllStringIds(column.getStringIdsList().subList(startIndex, endIndex));
                } else if (column.getNumbersCount() > 0) {
                    selected.addAllNumbers(column.getNumbersList().subList(startIndex, endIndex));
                } else {
                    selected.addAllIds(column.getIdsList().subList(startIndex, endIndex));
                }
            }
            startIndex = endIndex;
        }
        return selected;
    }
}
