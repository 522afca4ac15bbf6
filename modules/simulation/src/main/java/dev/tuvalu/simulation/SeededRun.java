package dev.tuvalu.simulation;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.Release;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.simulation.history.PairCoverage.Mechanism;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One random run: a cluster, traffic and faults that are all drawn from one seed, and then convergence. */
public final class SeededRun {
    private static final Duration FAULT_PERIOD = Duration.ofSeconds(20);

    /** The totals of a run that has passed. Equal seeds give equal results. */
    public record Result(
            long simulatorEventCount,
            long trainedEventCount,
            long completedReadCount,
            ByteString network,
            Set<Set<Mechanism>> coveredPairs) {}

    /**
     * The phases after the last fault.
     *
     * @param loadPeriod how long the traffic continues
     * @param stabilityTimeout how long the cluster may then take to load every copy
     */
    record Recovery(Duration loadPeriod, Duration stabilityTimeout) {
        static final Recovery DEFAULT = new Recovery(RecoveryMonitor.LOAD_PERIOD, Convergence.TIMEOUT);
    }

    private SeededRun() {}

    /** Runs one seed. A failure states the seed and the drawn configuration. */
    public static Result runSeed(long seed, String... overrides) {
        return runSeed(seed, Recovery.DEFAULT, overrides);
    }

    /** Runs one seed at the highest cluster version of {@code release}. {@code observer} gets the cluster before any time passes. */
    public static Result runSeed(long seed, Release release, Consumer<SimulatedCluster> observer) {
        return runSeed(seed, Recovery.DEFAULT, release, observer);
    }

    static Result runSeed(long seed, Recovery recovery, String... overrides) {
        return runSeed(seed, recovery, ClusterVersions.OWN_RELEASE, _ -> {}, overrides);
    }

    private static Result runSeed(
            long seed, Recovery recovery, Release release, Consumer<SimulatedCluster> observer, String... overrides) {
        RandomGenerator random = new SplittableRandom(seed).split();
        ClusterSpec spec =
                ClusterSpec.drawSpec(random).withZones(selectZoneCount(seed)).withOverrides(overrides);
        try {
            var cluster = new SimulatedCluster(seed, spec, release);
            observer.accept(cluster);
            return runCluster(cluster, recovery, seed % 2 != 0, seed % 3 == 0, seed % 4 == 1);
        } catch (RuntimeException | AssertionError error) {
            throw new AssertionError(
                    "Rerun with -Dsimulation.seed=%d: %s\n%s".formatted(seed, error.getMessage(), spec), error);
        }
    }

    /** Two of seven seeds have zones, and a fifth of those only two. */
    private static int selectZoneCount(long seed) {
        if (seed % 7 < 5) {
            return 0;
        }
        return seed % 5 == 2 ? 2 : 3;
    }

    private static Result runCluster(
            SimulatedCluster cluster,
            Recovery recovery,
            boolean hasRowOperations,
            boolean hasSources,
            boolean hasOverload) {
        Simulator simulator = cluster.getSimulator();
        RandomGenerator random = simulator.getRandom();
        simulator
                .getNetwork()
                .setDelayRange(Duration.ofNanos(50_000), Duration.ofMillis(random.nextBoolean() ? 1 : 10));
        var traffic = new Traffic(cluster);
        traffic.start();
        if (hasRowOperations) {
            new LifecycleTraffic(cluster, traffic).start();
        }
        if (hasSources) {
            new SourceTraffic(cluster, traffic).start();
        }
        traffic.startRoutingClient();
        if (cluster.getHistory().getMaxTableBytes() > 0) {
            traffic.startNewIds();
        }
        simulator.runFor(Duration.ofMillis(random.nextLong(4000)));
        var faults = new ClusterFaults(
                cluster, Duration.ofMillis(random.nextLong(300, 2000)), Duration.ofMillis(random.nextLong(500, 8000)));
        if (hasOverload) {
            ScoringOverload.scheduleRandomOverload(cluster, FAULT_PERIOD);
        }
        simulator.runFor(FAULT_PERIOD);
        faults.stopFaults();
        new RecoveryMonitor(cluster).checkPeriodically();
        simulator.runFor(recovery.loadPeriod());
        new Convergence(cluster, recovery.stabilityTimeout()).verifyConvergence(traffic);
        return new Result(
                simulator.getEventCount(),
                traffic.getSentEventCount(),
                traffic.getCompletedReadCount(),
                cluster.getHistory().getEncodedNetwork(Long.MAX_VALUE),
                cluster.getHistory().getCoverage().getPairs());
    }
}
