package dev.tuvalu.dataset;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import dev.tuvalu.api.v1.Topology;
import java.util.List;
import java.util.Map;

/**
 * What an event file must contain.
 *
 * @param features the ID columns, in the order of {@link Event#getIds}
 * @param actionLabels the permitted values of the action column, and whether each is positive
 * @param objectives the label columns
 * @param maxValues by name, for each objective whose label is an amount
 * @param maxEvents the most events of a batch
 */
public record EventSchema(
        List<Topology.Feature> features,
        ImmutableSortedMap<String, Boolean> actionLabels,
        List<String> objectives,
        Map<String, Float> maxValues,
        int maxEvents) {
    public static EventSchema fromTopology(Topology topology) {
        return new EventSchema(
                topology.getFeaturesList(),
                ImmutableSortedMap.copyOf(topology.getActionLabelsMap()),
                List.copyOf(topology.getObjectivesList()),
                topology.getMaxValuesMap(),
                topology.getMaxEvents());
    }

    /** Returns the action names in the order to which {@link Event.Outcome#actionIndex} refers. */
    public ImmutableList<String> getActionNames() {
        return actionLabels.keySet().asList();
    }
}
