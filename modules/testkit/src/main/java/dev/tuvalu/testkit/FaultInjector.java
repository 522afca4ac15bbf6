package dev.tuvalu.testkit;

import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Injects random, overlapping faults into a set of processes, their network and the stores, and later undoes each. */
public final class FaultInjector {
    public enum Fault {
        CRASH,
        PAUSE,
        ISOLATION,
        ONE_WAY_PARTITION,
        SLOW_LINK,
        SLOW_CPU,
        SLOW_NETWORK,
        PACKET_LOSS,
        MESSAGE_LOSS,
        STORE_DISCONNECTION,
        STORE_OUTAGE,
        STORE_FAILURES,
        STORAGE_NODE_RESTART
    }

    private final Simulator simulator;
    private final RandomGenerator random;
    private final List<SimulatedProcess> targets;
    private final Duration meanInterval;
    private final Duration maxFaultDuration;
    private final List<Fault> faults;
    private boolean stopped;

    private FaultInjector(
            Simulator simulator,
            List<SimulatedProcess> targets,
            Duration meanInterval,
            Duration maxFaultDuration,
            Set<Fault> faults) {
        this.faults = faults.stream().sorted().toList();
        this.simulator = simulator;
        this.random = simulator.getRandom();
        this.targets = List.copyOf(targets);
        this.meanInterval = meanInterval;
        this.maxFaultDuration = maxFaultDuration;
    }

    public static FaultInjector startFaults(
            Simulator simulator, List<SimulatedProcess> targets, Duration meanInterval, Duration maxFaultDuration) {
        return startFaults(simulator, targets, meanInterval, maxFaultDuration, EnumSet.allOf(Fault.class));
    }

    public static FaultInjector startFaults(
            Simulator simulator,
            List<SimulatedProcess> targets,
            Duration meanInterval,
            Duration maxFaultDuration,
            Set<Fault> faults) {
        var injector = new FaultInjector(simulator, targets, meanInterval, maxFaultDuration, faults);
        injector.scheduleFault();
        return injector;
    }

    /** Heals the network and the stores, and restarts or resumes every target that is not running. */
    public void stopFaults() {
        stopped = true;
        simulator.getNetwork().heal();
        simulator.getMetadataStore().getConditions().heal();
        simulator.getLedgerStore().getConditions().heal();
        for (SimulatedProcess process : targets) {
            process.resume();
            process.throttleCpu(CpuThrottle.NONE);
            setCrashed(process, false);
        }
    }

    private void scheduleFault() {
        runLater(meanInterval.multipliedBy(2), () -> {
            Consumer<Boolean> toggle = createToggle(faults.get(random.nextInt(faults.size())));
            toggle.accept(true);
            runLater(maxFaultDuration, () -> toggle.accept(false));
            scheduleFault();
        });
    }

    /** Draws the parameters of a fault, and returns a function that starts or ends it. */
    private Consumer<Boolean> createToggle(Fault fault) {
        SimulatedNetwork network = simulator.getNetwork();
        SimulatedLedgerStore ledgerStore = simulator.getLedgerStore();
        SimulatedProcess process = targets.get(random.nextInt(targets.size()));
        List<SimulatedProcess> peers = simulator.listProcesses();
        SimulatedProcess peer = peers.get(random.nextInt(peers.size()));
        StoreConditions store = random.nextBoolean()
                ? ledgerStore.getConditions()
                : simulator.getMetadataStore().getConditions();
        return switch (fault) {
            case CRASH -> active -> setCrashed(process, active);
            case PAUSE -> active -> setPaused(process, active);
            case ISOLATION -> active -> network.setIsolated(process, active);
            case ONE_WAY_PARTITION -> active -> network.setBlocked(process, peer, active);
            case SLOW_LINK ->
                active -> network.setExtraDelay(process, peer, active ? drawDuration(maxFaultDuration) : Duration.ZERO);
            case SLOW_CPU ->
                active -> process.throttleCpu(
                        active
                                ? new CpuThrottle(Duration.ofMillis(30), Duration.ofMillis(random.nextInt(60, 600)))
                                : CpuThrottle.NONE);
            case SLOW_NETWORK ->
                active -> network.setSendDelay(process, Duration.ofMillis(active ? random.nextInt(20, 300) : 0));
            case PACKET_LOSS -> active -> network.setPacketLoss(process, active ? 0.05 : 0);
            case MESSAGE_LOSS -> active -> network.setLossProbability(active ? 0.05 : 0);
            case STORE_DISCONNECTION -> active -> store.setDisconnected(process, active);
            case STORE_OUTAGE -> store::setUnavailable;
            case STORE_FAILURES -> active -> store.setFailureProbability(active ? 0.05 : 0);
            case STORAGE_NODE_RESTART ->
                active -> {
                    if (active) {
                        ledgerStore.degradeLedgers();
                    } else {
                        ledgerStore.forgetFences();
                    }
                };
        };
    }

    private static void setCrashed(SimulatedProcess process, boolean crashed) {
        if (crashed) {
            process.crash();
        } else if (!process.isAlive()) {
            process.restart();
        }
    }

    private void setPaused(SimulatedProcess process, boolean paused) {
        if (paused) {
            process.pause();
            return;
        }
        // A writer that resumes after its fence was forgotten is the most dangerous combination.
        simulator.getLedgerStore().forgetFences();
        process.resume();
    }

    private void runLater(Duration maxDelay, Runnable action) {
        simulator.schedule(drawDuration(maxDelay), () -> {
            if (!stopped) {
                action.run();
            }
        });
    }

    private Duration drawDuration(Duration maxDuration) {
        return Duration.ofNanos(random.nextLong(maxDuration.toNanos()));
    }
}
