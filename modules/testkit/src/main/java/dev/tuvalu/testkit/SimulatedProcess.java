package dev.tuvalu.testkit;

import com.typesafe.config.Config;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LiveConfig;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.storage.Storage;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node that is running, paused or crashed. Each restart creates a new context with an unrelated clock origin, which
 * may be negative. After a crash no task, timer or callback of the old context runs, but the messages and storage
 * writes that it has sent may still take effect.
 */
public final class SimulatedProcess {
    private static final long MAX_CLOCK_ORIGIN_NANOS = 1L << 55;

    /** The state that lives from one start to the next crash. */
    private record Incarnation(
            NodeContext context, Storage storage, SimulatedTransport transport, List<SimulatedEventLoop> loops) {}

    private final Simulator simulator;
    private final String name;
    private int maxClusterVersion = Integer.MAX_VALUE;
    private Config config;
    private final int dataLoopCount;
    private final Consumer<SimulatedProcess> main;
    private @Nullable Incarnation incarnation;
    private boolean paused;
    private boolean hasTimers;

    SimulatedProcess(
            Simulator simulator, String name, Config config, int dataLoopCount, Consumer<SimulatedProcess> main) {
        this.simulator = simulator;
        this.name = name;
        this.config = config;

        this.dataLoopCount = dataLoopCount;
        this.main = main;
    }

    /** Returns the node's name, which is also its transport address. */
    public String getName() {
        return name;
    }

    public NodeContext getContext() {
        return getIncarnation().context();
    }

    public Storage getStorage() {
        return getIncarnation().storage();
    }

    /** Returns the highest cluster version of the process's release, which its connections declare. */
    int getMaxClusterVersion() {
        return maxClusterVersion;
    }

    public void setMaxClusterVersion(int version) {
        maxClusterVersion = version;
    }

    /** Returns whether the process exists, paused or not. */
    public boolean isAlive() {
        return incarnation != null;
    }

    public boolean isPaused() {
        return paused;
    }

    public void crash() {
        if (incarnation != null) {
            incarnation.loops().forEach(SimulatedEventLoop::stop);
            incarnation.transport().resetConnections();
        }
        incarnation = null;
        paused = false;
    }

    /** Crashes the process if it is alive, then runs its main function in a new context. */
    public void restart() {
        crash();
        long clockOriginNanos = simulator.getRandom().nextLong(-MAX_CLOCK_ORIGIN_NANOS, MAX_CLOCK_ORIGIN_NANOS);
        List<SimulatedEventLoop> loops = Stream.generate(() -> new SimulatedEventLoop(simulator, clockOriginNanos))
                .limit(dataLoopCount + 2L)
                .toList();
        SimulatedEventLoop ioLoop = loops.getFirst();
        var transport = new SimulatedTransport(simulator.getNetwork(), name, ioLoop);
        List<EventLoop> dataLoops = List.copyOf(loops.subList(2, loops.size()));
        var context =
                new NodeContext(name, new LiveConfig(config), loops.get(1), dataLoops, transport, createMetrics());
        var client = new StoreConditions.Client(name, ioLoop);
        var storage = new Storage(
                simulator.getMetadataStore().connectClient(client),
                simulator.getLedgerStore().connectClient(client));
        incarnation = new Incarnation(context, storage, transport, loops);
        main.accept(this);
    }

    /** Restarts the process with another configuration, which later restarts keep. */
    public void restart(Config newConfig) {
        config = newConfig;
        restart();
    }

    /** Suspends every loop of a live process. Its clock keeps advancing, and its messages and timers accumulate. */
    public void pause() {
        setPaused(true);
    }

    /** Suspends the data loops until {@link #resume}, while the control loop keeps responding. */
    public void pauseDataLoops() {
        Incarnation current = getIncarnation();
        current.loops().stream().filter(current.context().dataLoops()::contains).forEach(loop -> loop.setPaused(true));
    }

    /** Applies until the next call or restart. */
    public void throttleCpu(CpuThrottle throttle) {
        if (incarnation != null) {
            incarnation.loops().forEach(loop -> loop.setThrottle(throttle));
        }
    }

    /** Sets the CPU time that the loops measure for each piece of work, until the process restarts. It is 0 by default. */
    public void setWorkDuration(Duration duration) {
        if (incarnation != null) {
            incarnation.loops().forEach(loop -> loop.setWorkDuration(duration));
        }
    }

    public void resume() {
        setPaused(false);
    }

    @Override
    public String toString() {
        return name;
    }

    SimulatedTransport getTransport() {
        return getIncarnation().transport();
    }

    private void setPaused(boolean paused) {
        if (incarnation != null) {
            this.paused = paused;
            incarnation.loops().forEach(loop -> loop.setPaused(paused));
        }
    }

    private Incarnation getIncarnation() {
        return Objects.requireNonNull(incarnation, () -> "Process has crashed: name=" + name);
    }

    /** From the next start on, timers record. Their histograms are too expensive to allocate in every run. */
    public void enableTimers() {
        hasTimers = true;
    }

    /** Keeps counters and gauges, and timers if they are enabled. */
    private MeterRegistry createMetrics() {
        var metrics = new SimpleMeterRegistry();
        metrics.config()
                .meterFilter(MeterFilter.deny(id -> (id.getType() == Meter.Type.TIMER && !hasTimers)
                        || id.getType() == Meter.Type.DISTRIBUTION_SUMMARY));
        return metrics;
    }
}
