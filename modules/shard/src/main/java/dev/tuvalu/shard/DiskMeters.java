package dev.tuvalu.shard;

import dev.tuvalu.table.dormant.DormantDisk;
import dev.tuvalu.table.dormant.RowCache;
import dev.tuvalu.table.memory.TableMemory;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Supplier;

/** The meters of a node's dormant rows. */
final class DiskMeters {
    private DiskMeters() {}

    static void registerMeters(
            MeterRegistry registry, DormantDisk disk, TableMemory memory, Supplier<Number> countRows) {
        Gauge.builder("tuvalu.table.dormant.rows", countRows)
                .description("Rows of this node's complete shard copies that are only on its disk")
                .register(registry);
        Gauge.builder("tuvalu.table.disk", disk::getUsedBytes)
                .description("Size of this node's files of dormant rows")
                .baseUnit("bytes")
                .register(registry);
        Gauge.builder("tuvalu.table.disk.limit", disk::getMaxBytes)
                .description("The value of table.max_disk, or the one derived from the free space")
                .baseUnit("bytes")
                .register(registry);
        FunctionCounter.builder("tuvalu.table.disk.reads", disk, DormantDisk::getReadCount)
                .description("Pages read to look up single dormant rows")
                .register(registry);
        Gauge.builder(
                        "tuvalu.table.disk.cache",
                        () -> memory.getCache().map(RowCache::getSizeBytes).orElse(0L))
                .description("Size of the cache of dormant rows")
                .baseUnit("bytes")
                .register(registry);
        FunctionCounter.builder(
                        "tuvalu.table.disk.cache.hits",
                        memory,
                        pool -> pool.getCache().map(RowCache::getHitCount).orElse(0L))
                .description("Lookups of single dormant rows that the cache served")
                .register(registry);
        FunctionCounter.builder("tuvalu.table.disk.written", disk, DormantDisk::getWrittenBytes)
                .description("Size of the files of dormant rows that were written")
                .baseUnit("bytes")
                .register(registry);
    }
}
