package dev.tuvalu.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.sun.management.OperatingSystemMXBean;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import com.typesafe.config.ConfigValueFactory;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.security.AnonymousMemory;
import dev.tuvalu.ingest.IngestNode;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.dense.DenseModels;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;

/** Fits the memory settings of a process to its machine and heap. */
public final class MemoryLimit {
    private static final String MEMORY_LIMIT_KEY = "table.max_memory";
    private static final String SKIP_RECORD_KEY = "table.skip_record_memory";
    private static final String WINDOW_SIZE_KEY = "catch_up.window_size";
    private static final String IN_FLIGHT_SIZE_KEY = "frontend.max_in_flight_size";

    /** The heap of an ingest node apart from its fingerprints: the default budgets, and recent entries. */
    private static final long INGEST_WORKING_BYTES = 512L << 20;

    private static final long MIN_RESERVED_BYTES = 768L << 20;

    // The measured copies of the dense network in a trainer; see journal/bugs/restore-of-a-large-network.md.
    private static final int NETWORK_COPIES_PER_WORKER = 4;
    private static final int NETWORK_COPIES_PER_RESTORE = 12;
    private static final int HEAP_PER_NETWORK_COPIES = 2;

    private MemoryLimit() {}

    /**
     * Replaces a {@code table.max_memory} or {@code table.skip_record_memory} of 0 by what this process's machine or container
     * has beside the JVM.
     */
    public static Config resolveMemoryLimit(Config config) {
        long totalBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long maxHeapBytes = Runtime.getRuntime().maxMemory();
        long jvmBytes = maxHeapBytes + estimateDirectBytes(fitToHeap(config, maxHeapBytes));
        Config resolved = replaceZero(config, MEMORY_LIMIT_KEY, computeMemoryLimit(totalBytes, jvmBytes));
        return replaceZero(
                resolved,
                SKIP_RECORD_KEY,
                computeSkipRecordBytes(totalBytes, jvmBytes, resolved.getBytes(MEMORY_LIMIT_KEY)));
    }

    private static Config replaceZero(Config config, String key, long byteCount) {
        return config.getBytes(key) == 0 ? config.withValue(key, ConfigValueFactory.fromAnyRef(byteCount)) : config;
    }

    /** Lowers each budget that lives in the heap to its part of {@code maxHeapBytes}, so that they fit together. */
    static Config fitToHeap(Config config, long maxHeapBytes) {
        // One node leads every partition when it is the first to start or the last to survive.
        long fingerprintBytes = Math.max(maxHeapBytes / 4, (maxHeapBytes - INGEST_WORKING_BYTES) / 4 * 3);
        Map<String, Long> limits = Map.of(
                WINDOW_SIZE_KEY,
                maxHeapBytes / 4,
                IN_FLIGHT_SIZE_KEY,
                maxHeapBytes / 8,
                "ingest.max_pending",
                maxHeapBytes / 8,
                "ingest.max_fingerprints",
                fingerprintBytes / IngestNode.FINGERPRINT_HEAP_BYTES);
        var values = new HashMap<String, Long>();
        limits.forEach((key, limit) -> values.put(key, Math.min(limit, config.getBytes(key))));
        return ConfigFactory.parseMap(values).withFallback(config);
    }

    /**
     * Throws {@link IllegalArgumentException} unless a trainer's heap holds the dense network during a restore. The first trainer
     * to start and the last to survive have every worker.
     */
    static void checkTrainerHeap(Config config, long maxHeapBytes) {
        Schema schema = Schema.fromConfig(config);
        long networkBytes = DenseModels.computeSizeBytes(schema, ModelSettings.fromConfig(config));
        long minHeapBytes = networkBytes
                * (NETWORK_COPIES_PER_WORKER * schema.partitionCount() + NETWORK_COPIES_PER_RESTORE)
                * HEAP_PER_NETWORK_COPIES;
        checkArgument(
                minHeapBytes <= maxHeapBytes,
                "The trainer's heap has %s MiB; a dense network of %s bytes with cluster.partitions=%s requires %s MiB. Raise -Xmx in"
                        + " TUVALU_TRAINER_JAVA_OPTS, or lower model.hidden_units, model.dimension or the number of model.features",
                maxHeapBytes >> 20,
                networkBytes,
                schema.partitionCount(),
                Math.ceilDiv(minHeapBytes, 1 << 20));
    }

    /** Responses wait in direct memory, as do the buffers of the two listeners' anonymous connections. */
    static long estimateDirectBytes(Config config) {
        return config.getBytes(IN_FLIGHT_SIZE_KEY) + 2L * AnonymousMemory.LIMIT_BYTES;
    }

    /** Leaves 5% to the kernel, the JVM and socket buffers. A heap limit near the total still leaves tables a tenth. */
    static long computeMemoryLimit(long totalBytes, long heapAndDirectBytes) {
        return Math.max(totalBytes / 10, totalBytes - heapAndDirectBytes - computeReserve(totalBytes));
    }

    /** Takes at most half of the reserve. A lower table limit would instead evict the rows of a full cluster. */
    static long computeSkipRecordBytes(long totalBytes, long heapAndDirectBytes, long tableBytes) {
        long freeBytes = totalBytes - heapAndDirectBytes - tableBytes - computeReserve(totalBytes) / 2;
        return Math.clamp(freeBytes, 0, tableBytes / 100 * 12);
    }

    private static long computeReserve(long totalBytes) {
        return Math.max(MIN_RESERVED_BYTES, totalBytes / 20);
    }
}
