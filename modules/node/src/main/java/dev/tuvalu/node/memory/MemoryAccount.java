package dev.tuvalu.node.memory;

import dev.tuvalu.node.memory.SystemMemory.Scope;
import dev.tuvalu.table.memory.TableMemory;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The account of a process's memory. It exports the parts, and tells the tables what the machine or container can spare.
 *
 * <p>That is measured instead of estimated, so it also covers the JVM's own memory, the kernel's, and that of other processes.
 */
public final class MemoryAccount {
    private static final int FREE_PERCENT = 3;

    /** Covers what grows without asking: direct buffers, the compiler's arenas, and the slabs of one interval. */
    private static final long MARGIN_BYTES = 256L << 20;

    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);

    private final SystemMemory system = new SystemMemory(Path.of("/"));
    private final Map<String, LongSupplier> parts = new LinkedHashMap<>();

    private MemoryAccount() {
        parts.put("heap", Runtime.getRuntime()::totalMemory);
        List<BufferPoolMXBean> directPools = ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .filter(pool -> pool.getName().equals("direct"))
                .toList();
        parts.put(
                "direct",
                () -> directPools.stream()
                        .mapToLong(BufferPoolMXBean::getMemoryUsed)
                        .sum());
    }

    /** Exports the account of a process without tables. */
    public static void registerMeters(MeterRegistry registry) {
        new MemoryAccount().registerGauges(registry);
    }

    /** Exports the account of a trainer or replica, and reports the surplus to its {@code tables} until the result is closed. */
    public static AutoCloseable startAccount(MeterRegistry registry, TableMemory tables) {
        var account = new MemoryAccount();
        account.parts.put("tables", tables::getUsedBytes);
        account.parts.put("skip_records", tables::getSkipRecordBytes);
        account.parts.put("unused_slabs", tables::getUnusedBytes);
        account.parts.put("cache", tables::getCacheBytes);
        account.registerGauges(registry);
        ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name("memory-account").factory());
        var _ = sampler.scheduleWithFixedDelay(
                () -> account.reportSurplus(tables), 0, SAMPLE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        return sampler::shutdownNow;
    }

    /** Returns what the tightest scope can spare once the heap has grown by {@code heapGrowthBytes}, which nothing could refuse. */
    static long computeSurplusBytes(List<Scope> scopes, long heapGrowthBytes) {
        return scopes.stream()
                        .mapToLong(scope -> scope.availableBytes() - scope.totalBytes() / 100 * FREE_PERCENT)
                        .min()
                        .orElse(Long.MAX_VALUE / 2)
                - MARGIN_BYTES
                - heapGrowthBytes;
    }

    private void reportSurplus(TableMemory tables) {
        // A heap that grows before the scopes are read then counts twice instead of not at all.
        long heapGrowthBytes =
                Runtime.getRuntime().maxMemory() - Runtime.getRuntime().totalMemory();
        tables.reportSurplus(computeSurplusBytes(system.readScopes(), heapGrowthBytes));
    }

    private void registerGauges(MeterRegistry registry) {
        parts.forEach((name, part) -> registerPart(registry, name, part));
        registerPart(registry, "other", this::computeOtherBytes);
        Gauge.builder("tuvalu.memory.available", this::readAvailableBytes)
                .description("Memory that the machine or container has left, including the page cache")
                .baseUnit("bytes")
                .register(registry);
    }

    private long computeOtherBytes() {
        long knownBytes =
                parts.values().stream().mapToLong(LongSupplier::getAsLong).sum();
        return Math.max(0, system.readProcessBytes() - knownBytes);
    }

    private double readAvailableBytes() {
        return system.readScopes().stream()
                .mapToDouble(Scope::availableBytes)
                .min()
                .orElse(Double.NaN);
    }

    private static void registerPart(MeterRegistry registry, String name, LongSupplier part) {
        Gauge.builder("tuvalu.memory.used", part::getAsLong)
                .description("One part of this process's memory")
                .baseUnit("bytes")
                .tag("part", name)
                .register(registry);
    }
}
