package dev.tuvalu.core.runtime;

import com.typesafe.config.Config;
import dev.tuvalu.core.data.Schema;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.stream.Stream;

/**
 * The environment of one node, real or simulated.
 *
 * @param controlLoop runs short tasks only, such as heartbeats and placement changes
 * @param dataLoops run partitions, workers and shards
 * @param extraShardLoops run only shards. A copy never changes its loop, so with few loops two of a trainer's owners often share one.
 */
public record NodeContext(
        String name,
        LiveConfig liveConfig,
        EventLoop controlLoop,
        List<EventLoop> dataLoops,
        List<EventLoop> extraShardLoops,
        Transport transport,
        MeterRegistry metrics) {
    public NodeContext(
            String name,
            LiveConfig liveConfig,
            EventLoop controlLoop,
            List<EventLoop> dataLoops,
            Transport transport,
            MeterRegistry metrics) {
        this(name, liveConfig, controlLoop, dataLoops, List.of(), transport, metrics);
    }

    /** Returns the configuration in effect now; see {@link LiveConfig}. */
    public Config config() {
        return liveConfig.getConfig();
    }

    /** Returns the schema in effect now, whose TTLs, actions and disabled features can change, and whose features and objectives can grow. */
    public Schema schema() {
        return liveConfig.getSchema();
    }

    public NodeContext withTransport(Transport newTransport) {
        return new NodeContext(name, liveConfig, controlLoop, dataLoops, extraShardLoops, newTransport, metrics);
    }

    public long getNanos() {
        return controlLoop.getNanos();
    }

    /** Returns the first half of the data loops and the extra ones, which keep shard copies current. */
    public List<EventLoop> getShardLoops() {
        return addExtraLoops(dataLoops.subList(0, (dataLoops.size() + 1) / 2));
    }

    /** Returns every loop other than the control loop. */
    public List<EventLoop> getAllDataLoops() {
        return addExtraLoops(dataLoops);
    }

    /** Returns the second half of the data loops, which run the model without delaying steps. */
    public List<EventLoop> getModelLoops() {
        return dataLoops.subList(dataLoops.size() / 2, dataLoops.size());
    }

    private List<EventLoop> addExtraLoops(List<EventLoop> loops) {
        return Stream.concat(loops.stream(), extraShardLoops.stream()).toList();
    }
}
