package dev.tuvalu.shard;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.testkit.SimulatedProcess;
import dev.tuvalu.testkit.Simulator;

/** Starts simulated processes that have the default configuration and small tables. */
public final class TestNodes {
    static final Config CONFIG = ConfigFactory.parseString("cluster.shards=2, table.segments=2, catch_up.window_size=1")
            .withFallback(ConfigFactory.defaultReference());

    private TestNodes() {}

    public static NodeContext startNode(Simulator simulator, String name) {
        return startProcess(simulator, name).getContext();
    }

    public static SimulatedProcess startProcess(Simulator simulator, String name) {
        return simulator.startProcess(name, CONFIG, 2, _ -> {});
    }
}
