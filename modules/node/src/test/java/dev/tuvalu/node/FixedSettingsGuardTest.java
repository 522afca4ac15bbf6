package dev.tuvalu.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.testkit.SimulatedProcess;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FixedSettingsGuardTest {
    @Test
    void coordinatorStartsOnlyInAQuorumAndTellsMembersWhatItWaitsFor() {
        var simulator = new Simulator(1);
        SimulatedProcess coordinator = simulator.startProcess("coordinator-0", ConfigFactory.load(), 0, _ -> {});
        SimulatedProcess member = simulator.startProcess("ingest-0", ConfigFactory.load(), 0, _ -> {});
        var joinedQuorum = new CompletableFuture<Boolean>();
        List<String> errors = new ArrayList<>();
        var started = FixedSettingsGuard.checkCoordinator(
                coordinator.getContext(),
                coordinator.getStorage().metadata(),
                joinedQuorum,
                () -> ClusterVersions.createState(1));
        var admitted = FixedSettingsGuard.checkMember(
                member.getContext(),
                ClusterVersions.OWN_RELEASE,
                List.of(coordinator.getName()),
                error -> errors.add(String.valueOf(error)));

        simulator.runFor(Duration.ofSeconds(5));

        assertThat(started).isNotDone();
        assertThat(errors).last().asString().contains("coordinator-0 waits for a quorum");
        joinedQuorum.complete(true);
        simulator.runUntil(admitted::isDone, Duration.ofSeconds(5));
        assertThat(admitted)
                .isCompletedWithValue(started.resultNow().toBuilder()
                        .setVersions(ClusterVersions.createState(1))
                        .build());
    }
}
