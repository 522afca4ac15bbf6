package dev.tuvalu.cli.local;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;

/**
 * The defaults of a new local cluster that depend on its machine. When 13 processes share two cores, a healthy node can
 * wait seconds for the CPU, and each needless failover adds to that wait. Each log also appends two heartbeats a
 * second, so the default number of logs alone would occupy the cores. See journal/two-cores.md.
 */
final class MachineDefaults {
    private static final int MAX_CORES_OF_SMALL_MACHINE = 2;

    /** The replicas share the machine's cores, so their warm-ups would add up to minutes. */
    private static final String COMMON_DEFAULTS = "node.warm_up_requests = false\n";

    private static final String SMALL_MACHINE_DEFAULTS = """
            cluster.shards = 4
            cluster.partitions = 2
            controller.failure_timeout = 3s
            controller.replica_timeout = 6s
            storage.election_timeout = 4s
            trainer.batch_interval = 100ms
            trainer.step_interval = 150ms
            """;

    private MachineDefaults() {}

    static Config selectDefaults(int coreCount) {
        return ConfigFactory.parseString(
                COMMON_DEFAULTS + (coreCount <= MAX_CORES_OF_SMALL_MACHINE ? SMALL_MACHINE_DEFAULTS : ""));
    }
}
