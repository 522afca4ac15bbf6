package dev.tuvalu.loadgen.load;

import com.google.common.base.Ascii;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.loadgen.audit.AuditSample;
import dev.tuvalu.workload.Population;
import dev.tuvalu.workload.ProductionTraffic;

/** The features and objectives of a benchmark. Every schema begins with {@link Population#FEATURES}. */
public enum BenchSchema {
    DEFAULT("", 1, 1),
    PRODUCTION(
            ProductionTraffic.CONFIG
                    + "objectives.watch_time.max_value = 300\nfeatures.history.trained_ids = %d\n"
                            .formatted(AuditSample.TRAINED_HISTORY_IDS),
            8,
            4);

    private final String config;
    private final int eventCost;
    private final int candidateCost;

    BenchSchema(String config, int eventCost, int candidateCost) {
        this.config = config;
        this.eventCost = eventCost;
        this.candidateCost = candidateCost;
    }

    /** Returns the HOCON that a cluster needs. */
    public String getConfig() {
        return config;
    }

    public Schema createSchema() {
        return Schema.fromConfig(ConfigFactory.parseString(config).withFallback(ConfigFactory.defaultReference()));
    }

    /** Returns a factory for one thread. Without {@code hasHistories}, an event names no clip but its own. */
    public RequestFactory createFactory(Population population, long seed, boolean hasHistories) {
        return this == DEFAULT
                ? new RequestFactory() {}
                : new ProductionRequests(createSchema(), new ProductionTraffic(population, seed, hasHistories), seed);
    }

    /** Returns the generator's time and memory per event, relative to the default schema. */
    int getEventCost() {
        return eventCost;
    }

    /** The same per candidate. */
    int getCandidateCost() {
        return candidateCost;
    }

    /** Returns the value of {@code --schema}. */
    @Override
    public String toString() {
        return Ascii.toLowerCase(name());
    }
}
