package dev.tuvalu.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tuvalu.core.proto.Role;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Makes replicas measure a long queue wait of scoring requests, and a given CPU time for each step, until it is stopped. */
final class ScoringOverload {
    /** Long enough that the first sample counts as a sustained wait. */
    private static final Duration QUEUE_WAIT = Duration.ofMillis(500);

    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);

    private final Simulator simulator;
    private final List<SimulatedNode> replicas;
    private final Duration stepDuration;
    private boolean isStopped;

    ScoringOverload(Simulator simulator, List<SimulatedNode> replicas, Duration stepDuration) {
        this.simulator = simulator;
        this.replicas = replicas;
        this.stepDuration = stepDuration;
        recordSamples();
    }

    /** Overloads the first replica and about half of the others for a random part of {@code period}. */
    static void scheduleRandomOverload(SimulatedCluster cluster, Duration period) {
        Simulator simulator = cluster.getSimulator();
        RandomGenerator random = simulator.getRandom();
        simulator.schedule(Duration.ofMillis(random.nextLong(period.toMillis() / 4)), () -> {
            List<SimulatedNode> replicas = cluster.listNodes(Role.REPLICA);
            var overload = new ScoringOverload(
                    simulator,
                    replicas.stream()
                            .filter(replica -> replica.equals(replicas.getFirst()) || random.nextBoolean())
                            .toList(),
                    Duration.ofMillis(random.nextLong(1, 20)));
            simulator.schedule(
                    Duration.ofMillis(random.nextLong(period.toMillis() / 4, period.toMillis() * 3 / 4)),
                    overload::stop);
        });
    }

    void stop() {
        isStopped = true;
        replicas.forEach(replica -> replica.getProcess().setWorkDuration(Duration.ZERO));
    }

    private void recordSamples() {
        if (isStopped) {
            return;
        }
        for (SimulatedNode replica : replicas) {
            replica.getProcess().setWorkDuration(stepDuration);
            var _ = replica.callService(services -> {
                requireNonNull(services.scoring()).recordQueueWait(QUEUE_WAIT.toNanos());
                return completedFuture(true);
            });
        }
        simulator.schedule(SAMPLE_INTERVAL, this::recordSamples);
    }
}
