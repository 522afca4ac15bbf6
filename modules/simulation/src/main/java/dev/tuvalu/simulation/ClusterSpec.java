package dev.tuvalu.simulation;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The size and configuration of a simulated cluster, which always has three coordinators.
 *
 * @param zoneCount 0 for none; otherwise a node is in the zone of its index modulo this number
 * @param overrides {@code KEY=VALUE} pairs; a later pair wins
 */
public record ClusterSpec(int ingestCount, int trainerCount, int replicaCount, int zoneCount, List<String> overrides) {
    /** Production timeouts and small tables. */
    public static final ClusterSpec DEFAULT = new ClusterSpec(
            2, 3, 3, List.of("cluster.shards=4", "cluster.partitions=2", "table.segments=4", "model.dimension=4"));

    public ClusterSpec(int ingestCount, int trainerCount, int replicaCount, List<String> overrides) {
        this(ingestCount, trainerCount, replicaCount, 0, overrides);
    }

    /** Draws a cluster whose limits are often low enough for a short run to reach them. */
    public static ClusterSpec drawSpec(RandomGenerator random) {
        var spec = new ClusterSpec(
                random.nextInt(2, 4),
                random.nextInt(2, 4),
                random.nextInt(3, random.nextInt(4) == 0 ? 13 : 6),
                DEFAULT.overrides);
        spec = spec.withOverrides(
                drawOverride(random, "cluster.shards", "1", "2", "3", "5"),
                drawOverride(random, "cluster.partitions", "1", "2", "3"),
                drawOverride(random, "table.segments", "1", "4", "16"),
                drawOverride(random, "table.update_encoding", "int2", "int4", "int8", "absolute"),
                drawOverride(random, "table.max_rows", "0", "0", "0", "40"),
                drawOverride(random, "features.clip.ttl", "1s", "3s", "30d"),
                drawOverride(random, "serving.relay_fanout", "0", "2"),
                drawOverride(random, "serving.copies", "0", "0", "1", "2"),
                drawOverride(random, "serving.max_lag", "2s", "5s", "30s"),
                drawOverride(random, "catch_up.window_size", "1", "8KiB", "512MiB"),
                drawOverride(random, "catch_up.max_replay_steps", "4", "32", "4096"),
                drawOverride(random, "catch_up.donor_rate", "16KiB", "256MiB"),
                drawOverride(random, "checkpoint.interval", "300ms", "2s", "5m"),
                drawOverride(random, "trainer.step_size", "3KiB", "4MiB"),
                drawOverride(random, "trainer.resend_buffer_size", "1", "16KiB", "16MiB"),
                drawOverride(random, "ingest.checkpoint_interval", "500ms", "10s"),
                drawOverride(random, "ingest.max_backlog", "8KiB", "10GiB", "10GiB"),
                drawOverride(random, "log.ledger_max_age", "500ms", "3s", "30s"),
                drawOverride(random, "log.orphan_delay", "6s", "3m"),
                drawOverride(random, "controller.replica_grace", "3s", "20s"),
                drawOverride(random, "serving.scorers", "\"\"", "\"replica-[1358]\""),
                drawOverride(random, "serving.active_rows", "0", "10", "40", "100", "auto"));
        if (random.nextInt(3) == 0) {
            spec = spec.withOverrides(
                    "model.features=[history,user,clip,tags,duration]",
                    "model.objectives=[watch,like,share]",
                    "objectives.watch={max_value=60,skip_below=20}",
                    "features.history={side=request,table=clip,max_ids=6,trained_ids=4}",
                    "features.user.optional=true",
                    "features.tags={id_type=string,max_ids=3}",
                    "features.duration={type=number,optional=true}",
                    "trainer.dense_rate=32KiB");
        }
        if (random.nextInt(4) == 0) {
            // The low catch_up.donor_rate scales with the shards, which reach 485 KB each. At 16 KiB/s,
            // one donor needs 59 s for the two standbys alone, and Convergence allows 60 s for all copies.
            return spec.withDormantRows()
                    .withOverrides(
                            drawOverride(random, "catch_up.donor_rate", "256KiB", "256MiB"),
                            drawOverride(random, "table.max_rows", "0", "0", "3000"));
        }
        // One or two pages of rows per shard, at which two of three trainers cannot hold every standby.
        return random.nextInt(8) == 0
                ? spec.withOverrides(
                        "cluster.shards=12", "table.segments=1", "table.max_rows=0", "table.max_memory=130000")
                : spec;
    }

    /** Leaves memory for several hundred rows, and gives the nodes disks. */
    public ClusterSpec withDormantRows() {
        return withOverrides("cluster.shards=2", "table.segments=2", "table.max_memory=110000", "table.max_disk=64MiB");
    }

    public ClusterSpec withReplicas(int count) {
        return new ClusterSpec(ingestCount, trainerCount, count, zoneCount, overrides);
    }

    public ClusterSpec withZones(int count) {
        return new ClusterSpec(ingestCount, trainerCount, replicaCount, count, overrides);
    }

    public ClusterSpec withOverrides(String... added) {
        return new ClusterSpec(
                ingestCount,
                trainerCount,
                replicaCount,
                zoneCount,
                Stream.concat(overrides.stream(), Stream.of(added)).toList());
    }

    private static String drawOverride(RandomGenerator random, String key, String... values) {
        return key + "=" + values[random.nextInt(values.length)];
    }
}
