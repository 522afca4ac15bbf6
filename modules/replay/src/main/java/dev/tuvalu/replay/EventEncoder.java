package dev.tuvalu.replay;

import dev.tuvalu.api.EventOutcomes;
import dev.tuvalu.api.NumericValues;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.dataset.Event;
import dev.tuvalu.dataset.EventSchema;
import java.util.List;

/** Converts events to the columns of a request. */
final class EventEncoder {
    private EventEncoder() {}

    /** Returns a request that lacks only its source. */
    static SendEventsRequest.Builder encodeEvents(EventSchema schema, List<Event> events) {
        var outcomes = new EventOutcomes();
        events.forEach(event -> addOutcome(schema, outcomes, event.getOutcome()));
        SendEventsRequest.Builder batch = outcomes.buildRequest();
        var nextIdIndexes = new int[events.size()];
        for (int feature = 0; feature < schema.features().size(); feature++) {
            Column.Builder column = Column.newBuilder()
                    .setFeature(schema.features().get(feature).getName());
            boolean isNumeric = schema.features().get(feature).getNumeric();
            boolean hasSingleIds = true;
            for (int index = 0; index < events.size(); index++) {
                Event event = events.get(index);
                int idCount = event.getIdCount(feature);
                hasSingleIds &= idCount == 1;
                column.addIdCounts(idCount);
                for (int count = 0; count < idCount; count++) {
                    long id = event.getIds()[nextIdIndexes[index]++];
                    if (isNumeric) {
                        column.addNumbers(NumericValues.decodeNumber(id));
                    } else {
                        column.addIds(id);
                    }
                }
            }
            batch.addColumns(hasSingleIds ? column.clearIdCounts() : column);
        }
        return batch;
    }

    private static void addOutcome(EventSchema schema, EventOutcomes outcomes, Event.Outcome outcome) {
        for (int objective = 0;
                !outcome.hasAction() && objective < schema.objectives().size();
                objective++) {
            if (outcome.hasLabel(objective)) {
                outcomes.addLabel(schema.objectives().get(objective), outcome.getLabel(objective));
            }
        }
        for (int objective = 0; objective < outcome.details().weights().length(); objective++) {
            outcomes.addWeight(schema.objectives().get(objective), (float)
                    outcome.details().weights().get(objective));
        }
        outcomes.addLateFlag(outcome.details().late());
        String action =
                outcome.hasAction() ? schema.getActionNames().get(outcome.actionIndex()) : EventOutcomes.NO_ACTION;
        outcomes.addSkipFlag(outcome.skip());
        outcomes.finishEvent(outcomes.addActionName(action), outcome.weight());
    }
}
