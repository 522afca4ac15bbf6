package dev.tuvalu.replay;

import com.google.common.collect.ImmutableSortedMap;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.dataset.EventSchema;
import java.util.List;
import java.util.Map;

final class TestSchemas {
    private TestSchemas() {}

    /** Returns a schema in which each feature has one integer ID. */
    static EventSchema createSchema(List<String> features, ImmutableSortedMap<String, Boolean> actionLabels) {
        return new EventSchema(
                features.stream()
                        .map(name -> Topology.Feature.newBuilder().setName(name).build())
                        .toList(),
                actionLabels,
                List.of(),
                Map.of(),
                Limits.MAX_EVENTS);
    }

    static EventSchema parseSchema(String overrides) {
        return EventSchema.fromTopology(
                Schema.fromConfig(ConfigFactory.parseString(overrides).withFallback(ConfigFactory.defaultReference()))
                        .buildTopology()
                        .build());
    }
}
