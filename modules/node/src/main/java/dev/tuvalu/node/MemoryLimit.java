package dev.tuvalu.node;

import com.sun.management.OperatingSystemMXBean;
import com.typesafe.config.Config;
import com.typesafe.config.ConfigValueFactory;
import java.lang.management.ManagementFactory;

/** Fits the memory settings of a process to its machine and heap. */
public final class MemoryLimit {
    private static final String MEMORY_LIMIT_KEY = "table.max_memory";
    private static final String WINDOW_SIZE_KEY = "catch_up.window_size";
    private static final long MIN_RESERVED_BYTES = 768L << 20;

    private MemoryLimit() {}

    /** Replaces a {@code table.max_memory} of 0 by what this process's machine or container has beside the heap. */
    public static Config resolveMemoryLimit(Config config) {
        if (config.getBytes(MEMORY_LIMIT_KEY) != 0) {
            return config;
        }
        long totalBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long limitBytes = computeMemoryLimit(totalBytes, Runtime.getRuntime().maxMemory());
        return config.withValue(MEMORY_LIMIT_KEY, ConfigValueFactory.fromAnyRef(limitBytes));
    }

    /** Limits {@code catch_up.window_size} to a quarter of the heap, which also holds requests and garbage. */
    static Config limitStepWindow(Config config, long maxHeapBytes) {
        long windowBytes = Math.min(config.getBytes(WINDOW_SIZE_KEY), maxHeapBytes / 4);
        return config.withValue(WINDOW_SIZE_KEY, ConfigValueFactory.fromAnyRef(windowBytes));
    }

    /** Leaves 5% to the kernel, the JVM and socket buffers. A heap limit near the total still leaves tables a tenth. */
    static long computeMemoryLimit(long totalBytes, long maxHeapBytes) {
        long reservedBytes = Math.max(MIN_RESERVED_BYTES, totalBytes / 20);
        return Math.max(totalBytes / 10, totalBytes - maxHeapBytes - reservedBytes);
    }
}
