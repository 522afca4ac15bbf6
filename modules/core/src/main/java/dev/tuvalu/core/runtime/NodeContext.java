package dev.tuvalu.core.runtime;

import com.typesafe.config.Config;
import dev.tuvalu.core.data.Schema;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;

/**
 * The environment of one node, real or simulated.
 *
 * @param controlLoop runs short tasks only, such as heartbeats and placement changes
 * @param dataLoops run partitions, workers and shards
 */
public record NodeContext(
        String name,
        LiveConfig liveConfig,
        EventLoop controlLoop,
        List<EventLoop> dataLoops,
        Transport transport,
        MeterRegistry metrics) {
    /** Returns the configuration in effect now; see {@link LiveConfig}. */
    public Config config() {
        return liveConfig.getConfig();
    }

    /** Returns the schema in effect now, whose TTLs and actions can change. */
    public Schema schema() {
        return liveConfig.getSchema();
    }

    public NodeContext withTransport(Transport newTransport) {
        return new NodeContext(name, liveConfig, controlLoop, dataLoops, newTransport, metrics);
    }

    public long getNanos() {
        return controlLoop.getNanos();
    }

    /** Returns the first half of the data loops, which keep shard copies current. */
    public List<EventLoop> getShardLoops() {
        return dataLoops.subList(0, (dataLoops.size() + 1) / 2);
    }

    /** Returns the second half of the data loops, which run the model without delaying steps. */
    public List<EventLoop> getModelLoops() {
        return dataLoops.subList(dataLoops.size() / 2, dataLoops.size());
    }
}
