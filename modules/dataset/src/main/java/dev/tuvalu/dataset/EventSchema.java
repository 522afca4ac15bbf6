package dev.tuvalu.dataset;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import java.util.List;

/**
 * The names that an event file must use.
 *
 * @param features the ID columns, in the order of {@link Event#getIds}
 * @param actionLabels the permitted values of the action column, and whether each is positive
 */
public record EventSchema(List<String> features, ImmutableSortedMap<String, Boolean> actionLabels) {
    /** Returns the action names in the order to which {@link Event#getActionIndex} refers. */
    public ImmutableList<String> getActionNames() {
        return actionLabels.keySet().asList();
    }

    public boolean isPositive(Event event) {
        return actionLabels.values().asList().get(event.getActionIndex());
    }
}
