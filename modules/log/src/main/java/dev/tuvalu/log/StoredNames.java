package dev.tuvalu.log;

/** The names of a cluster's logs and checkpoints, which are part of their paths in the metadata store. */
public final class StoredNames {
    private StoredNames() {}

    public static String getEventLogName(int partition) {
        return "events-" + partition;
    }

    public static String getFingerprintCheckpointName(int partition) {
        return "fingerprints-" + partition;
    }

    public static String getDeltaLogName(int shard) {
        return "deltas-" + shard;
    }

    public static String getShardCheckpointName(int shard) {
        return "shard-" + shard;
    }
}
