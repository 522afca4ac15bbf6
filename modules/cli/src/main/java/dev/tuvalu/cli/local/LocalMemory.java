package dev.tuvalu.cli.local;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Divides a machine's memory among the nodes of a local cluster, each of which would otherwise plan with all of it. */
record LocalMemory(long totalBytes, int trainerCount, int replicaCount) {
    /** Six nodes of the default cluster have large heaps, which together may take half of the machine's memory. */
    private static final int HEAPS_PER_MACHINE = 12;

    private static final long MIN_HEAP_BYTES = 1536L << 20;
    private static final long MAX_HEAP_BYTES = 2048L << 20;

    /** The coordinators, the storage nodes, the JVMs beside their heaps, and the kernel. */
    private static final long RESERVED_BYTES = 6L << 30;

    /** The tables get at least this fraction, because heaps on a small machine rarely reach their maximum together. */
    private static final int MIN_TABLE_DIVISOR = 3;

    /** The ratio of a row's size on a trainer and on a replica. */
    private static final int TRAINER_WEIGHT = 7;

    private static final int REPLICA_WEIGHT = 5;

    static LocalMemory readMachine(int trainerCount, int replicaCount) {
        return new LocalMemory(
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
                trainerCount,
                replicaCount);
    }

    /** Returns the maximum heap of an ingest node, trainer or replica. */
    long getHeapBytes() {
        return Math.clamp(totalBytes / HEAPS_PER_MACHINE, MIN_HEAP_BYTES, MAX_HEAP_BYTES);
    }

    /** Returns the default {@code table.max_memory} of a trainer or a replica. */
    long getTableBytes(NodeRole role) {
        long heapBytes = (NodeRole.INGEST.defaultNodeCount + trainerCount + replicaCount) * getHeapBytes();
        long tableBytes = Math.max(totalBytes / MIN_TABLE_DIVISOR, totalBytes - heapBytes - RESERVED_BYTES);
        return tableBytes
                / (trainerCount * TRAINER_WEIGHT + replicaCount * REPLICA_WEIGHT)
                * (role == NodeRole.TRAINER ? TRAINER_WEIGHT : REPLICA_WEIGHT);
    }
}
