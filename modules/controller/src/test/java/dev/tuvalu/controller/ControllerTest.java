package dev.tuvalu.controller;

import static dev.tuvalu.controller.placement.PlacementQueries.listNames;
import static dev.tuvalu.controller.placement.PlacementQueries.listOwners;
import static dev.tuvalu.controller.placement.PlacementQueries.listTrainerCopies;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.tuvalu.controller.membership.MembershipClient;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.PartitionAssignment;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.WriterState;
import dev.tuvalu.testkit.SimulatedProcess;
import dev.tuvalu.testkit.Simulator;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are simulated. */
final class ControllerTest {
    private static final Duration DETECTION_LIMIT = Duration.ofMillis(1200);

    private final ControllerFixture fixture = ControllerFixture.startSmallCluster(1, "");
    private final Simulator simulator = fixture.simulator;
    private final Placement initial = fixture.getPlacement();
    private final SimulatedProcess acting = fixture.getProcess(initial.getController());

    @Test
    void writesNothingInSteadyState() {
        simulator.runFor(Duration.ofSeconds(30));

        assertThat(fixture.getStoredVersion()).isEqualTo(initial.getVersion());
        assertThat(initial.getShardsList()).allMatch(shard -> shard.getLoadedCount() == 5);
        assertThat(fixture.nodes.values()).allMatch(node -> node.getPlacement().equals(initial));
        assertThat(ControllerFixture.COORDINATORS)
                .filteredOn(name -> fixture.nodes.get(name).controller.isActing())
                .containsExactly(initial.getController());
    }

    @Test
    void startTimeSurvivesATakeoverAndChangesWithARestartOfAllCoordinators() {
        acting.crash();
        fixture.runUntil(() -> !fixture.getPlacement().getController().equals(initial.getController()));
        assertThat(fixture.getPlacement().getStartUnixMillis()).isEqualTo(initial.getStartUnixMillis());

        ControllerFixture.COORDINATORS.forEach(name -> fixture.getProcess(name).crash());
        ControllerFixture.COORDINATORS.forEach(name -> fixture.getProcess(name).restart());
        simulator.runFor(Duration.ofSeconds(10));

        assertThat(fixture.getPlacement().getStartUnixMillis()).isNotEqualTo(initial.getStartUnixMillis());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tellsEveryNodeAboutFailoverWithinTheDetectionLimit(boolean controllerFailsToo) {
        fixture.getProcess("trainer-0").pause();
        if (controllerFailsToo) {
            acting.pause();
        }

        Duration elapsed = fixture.runUntil(() -> fixture.nodes.values().stream()
                .allMatch(node -> node.process.isPaused()
                        || !listOwners(node.getPlacement()).contains("trainer-0")));

        System.out.printf("controllerFailsToo=%s failoverMillis=%d%n", controllerFailsToo, elapsed.toMillis());
        assertThat(elapsed).isBetween(Duration.ofMillis(200), Duration.ofMillis(700));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failsOverAfterRepeatedRollbacksOfTheMetadata(boolean coordinatorsRestart) {
        var backup = simulator.getMetadataStore().getValue(Controller.PLACEMENT_PATH);
        for (String failedTrainer : List.of("trainer-0", "trainer-1")) {
            for (int restart = 0; restart < 5; restart++) {
                fixture.getProcess("trainer-2").crash();
                simulator.runFor(Duration.ofSeconds(3));
                fixture.getProcess("trainer-2").restart();
                simulator.runFor(Duration.ofSeconds(3));
            }
            Placement lost = fixture.getPlacement();
            if (coordinatorsRestart) {
                ControllerFixture.COORDINATORS.forEach(
                        name -> fixture.getProcess(name).crash());
            }
            simulator.getMetadataStore().restoreValue(Controller.PLACEMENT_PATH, backup);
            if (coordinatorsRestart) {
                ControllerFixture.COORDINATORS.forEach(
                        name -> fixture.getProcess(name).restart());
            }
            fixture.getProcess(failedTrainer).crash();

            var survivor = fixture.nodes.get("ingest-0");
            fixture.runUntil(() -> survivor.getPlacement().getVersion() > lost.getVersion()
                    && !listOwners(survivor.getPlacement()).contains(failedTrainer));

            for (int shard = 0; shard < lost.getShardsCount(); shard++) {
                assertThat(survivor.getPlacement().getShards(shard).getEpoch())
                        .isGreaterThan(lost.getShards(shard).getEpoch());
            }
        }
    }

    @Test
    void storedViewAfterARollbackHasTheNodesThatJoinedSinceTheBackup() {
        var backup = simulator.getMetadataStore().getValue(Controller.PLACEMENT_PATH);
        fixture.getProcess("trainer-0").crash();
        fixture.startNode("trainer-3");
        simulator.runFor(Duration.ofSeconds(5));
        ControllerFixture.COORDINATORS.forEach(name -> fixture.getProcess(name).crash());
        simulator.getMetadataStore().restoreValue(Controller.PLACEMENT_PATH, backup);
        ControllerFixture.COORDINATORS.forEach(name -> fixture.getProcess(name).restart());
        simulator.runFor(Duration.ofSeconds(1));

        SimulatedProcess reader = fixture.getProcess("ingest-0");
        var view = Controller.readStoredView(
                reader.getContext(), reader.getStorage().metadata());
        fixture.runUntil(view::isDone);

        assertThat(view.resultNow().findMember("trainer-3")).isNotNull();
    }

    @Test
    void reportedRollbackSupersedesThePlanOnceAlthoughNoNodeKnowsALaterVersion() {
        var transport = fixture.getProcess("ingest-0").getContext().transport();

        for (String coordinator : ControllerFixture.COORDINATORS) {
            var isSuperseded = Controller.reportRollback(transport, coordinator, initial.getVersion());
            simulator.runFor(Duration.ofSeconds(2));
            assertThat(isSuperseded)
                    .isCompletedWithValue(!coordinator.equals(ControllerFixture.COORDINATORS.getFirst()));
        }

        assertThat(new ClusterView(fixture.getPlacement()).getGeneration()).isOne();
    }

    @Test
    void dropsNobodyWhenEveryControllerWasPaused() {
        ControllerFixture.COORDINATORS.forEach(name -> fixture.getProcess(name).pause());
        simulator.runFor(Duration.ofSeconds(10));
        ControllerFixture.COORDINATORS.forEach(name -> fixture.getProcess(name).resume());
        simulator.runFor(Duration.ofSeconds(10));

        assertWorkUnchanged();
    }

    @Test
    void dropsNobodyWhenEveryControllerRestarts() {
        ControllerFixture.COORDINATORS.forEach(name -> fixture.getProcess(name).crash());
        simulator.runFor(Duration.ofSeconds(10));
        assertThat(fixture.nodes.get("replica-0").getPlacement()).isEqualTo(initial);
        ControllerFixture.COORDINATORS.forEach(name -> fixture.getProcess(name).restart());
        simulator.runFor(Duration.ofSeconds(10));

        assertWorkUnchanged();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void movesNoCopyWhenNodesReturnOneByOneAfterLongOutage(boolean controllersRestart) {
        long delayMillis = 30_000;
        for (SimulatedProcess process : simulator.listProcesses()) {
            if (!ControllerFixture.COORDINATORS.contains(process.getName())) {
                process.crash();
                simulator.schedule(Duration.ofMillis(delayMillis), process::restart);
                delayMillis += 600;
            } else if (controllersRestart) {
                process.restart();
            }
        }
        simulator.runFor(Duration.ofSeconds(45));

        assertThat(fixture.listPlacementsSince(initial))
                .allSatisfy(placement -> assertThat(listTrainerCopies(placement))
                        .containsExactlyInAnyOrderElementsOf(listTrainerCopies(initial)));
    }

    @Test
    void replacesIsolatedControllerThatStillReachesTheStore() {
        simulator.getNetwork().setIsolated(acting, true);
        simulator.runFor(Duration.ofSeconds(20));
        simulator.getNetwork().heal();
        simulator.runFor(Duration.ofSeconds(5));

        assertThat(fixture.getPlacement().getController()).isNotEqualTo(acting.getName());
        assertWorkUnchanged();
    }

    @Test
    void keepsActingControllerWhenOnlyAnotherControllerIsCutOffFromIt() {
        String other = ControllerFixture.COORDINATORS.stream()
                .filter(name -> !name.equals(acting.getName()))
                .findFirst()
                .orElseThrow();
        simulator.getNetwork().setPartitioned(acting, fixture.getProcess(other), true);
        simulator.runFor(Duration.ofSeconds(20));

        assertThat(fixture.listPlacementsSince(initial))
                .allMatch(placement -> placement.getController().equals(acting.getName()));
    }

    @Test
    void replacesControllerThatCannotReachTheStore() {
        simulator.getMetadataStore().getConditions().setDisconnected(acting, true);
        fixture.getProcess("trainer-0").crash();

        assertThat(fixture.runUntil(() -> !listOwners(fixture.getPlacement()).contains("trainer-0")))
                .isLessThan(Duration.ofMillis(3500));
    }

    @Test
    void retainsNoMoreObjectsWhileTheStoreHasNoQuorum() throws IllegalAccessException {
        simulator.getMetadataStore().getConditions().setUnavailable(true);
        fixture.getProcess("trainer-0").crash();
        Controller controller = fixture.nodes.get(acting.getName()).controller;
        simulator.runFor(Duration.ofSeconds(30));
        int objectCount = countObjects(controller, Sets.newIdentityHashSet());

        simulator.runFor(Duration.ofMinutes(2));

        assertThat(fixture.getPlacement()).isEqualTo(initial);
        assertThat(countObjects(controller, Sets.newIdentityHashSet())).isLessThan(objectCount * 11 / 10);
    }

    @Test
    void dropsFailedMajorityAfterTheStartupGrace() {
        fixture.startNodes("trainer-extra", 8);
        simulator.runFor(Duration.ofSeconds(20));
        fixture.nodes.values().stream()
                .filter(node -> node.process.getName().startsWith("trainer"))
                .forEach(node -> node.process.crash());

        assertThat(fixture.runUntil(() ->
                        listOwners(fixture.getPlacement()).stream().allMatch(ControllerFixture.COORDINATORS::contains)))
                .isBetween(Duration.ofSeconds(5), Duration.ofSeconds(7));
    }

    @Test
    void keepsPausedReplicasShardsAssignedInItsOwnView() {
        fixture.getProcess("replica-0").pause();
        fixture.runUntil(() -> !listNames(fixture.getPlacement()).contains("replica-0"));
        ControllerFixture.Node replica = fixture.nodes.get("replica-0");
        simulator.addInvariant(
                "ReplicaKeepsShards", () -> assertThat(replica.assignedAtNanos).hasSize(17));
        fixture.getProcess("replica-0").resume();

        fixture.runUntil(() -> replica.getPlacement().getVersion() > initial.getVersion());
    }

    @ParameterizedTest
    @ValueSource(strings = {"ingest-0", "trainer-0", "replica-0"})
    void drainsNode(String name) {
        MembershipClient membership = fixture.nodes.get(name).membership;
        membership.requestDrain();
        assertThat(membership.isDrained()).isFalse();

        fixture.runUntil(membership::isDrained);

        assertThat(fixture.listPlacementsSince(initial))
                .flatExtracting(Placement::getShardsList)
                .allMatch(shard -> shard.getLoadedList().contains(shard.getOwner()) && shard.getLoadedCount() >= 4);
    }

    @Test
    void movesOnlyTheWorkOfTheWriterThatMostPeersCannotReach() {
        List.of("trainer-1", "trainer-2")
                .forEach(name -> simulator
                        .getNetwork()
                        .setPartitioned(fixture.getProcess(name), fixture.getProcess("trainer-0"), true));

        assertThat(fixture.runUntil(() -> !listOwners(fixture.getPlacement()).contains("trainer-0")))
                .isLessThan(DETECTION_LIMIT);
        simulator.runFor(Duration.ofSeconds(10));
        assertThat(listOwners(fixture.getPlacement())).containsOnly("trainer-1", "trainer-2");
    }

    @Test
    void doublesTheProbationOfWriterThatLosesStorageAgain() {
        var failureReasons = fixture.nodes.get("ingest-0").failureReasons;
        for (int partition = 0; partition < initial.getPartitionsCount(); partition++) {
            var writer = WriterState.newBuilder().setIndex(partition).setActive(true);
            failureReasons.addWriters(writer);
            fixture.nodes.get("ingest-1").failureReasons.addWriters(writer);
        }

        for (long expectedSeconds : List.of(15, 30, 60)) {
            failureReasons.setStorageStallMillis(1100);
            fixture.runUntil(() -> !isLeader("ingest-0"));
            failureReasons.clearStorageStallMillis();
            simulator.runFor(Duration.ofSeconds(expectedSeconds - 1));
            assertThat(isLeader("ingest-0")).isFalse();
            assertThat(fixture.runUntil(() -> isLeader("ingest-0"))).isLessThan(Duration.ofSeconds(2));
        }
    }

    @Test
    void returnsNoWorkToWriterThatStillCannotReachStorage() {
        fixture.nodes.get("ingest-0").failureReasons.setStorageStallMillis(1100);
        fixture.runUntil(() -> !isLeader("ingest-0"));
        Placement moved = fixture.getPlacement();

        simulator.runFor(Duration.ofSeconds(60));

        assertThat(fixture.getPlacement().getPartitionsList()).isEqualTo(moved.getPartitionsList());
    }

    @Test
    void movesNothingWhenEveryWriterCannotReachStorage() {
        long delayMillis = 0;
        for (String name : List.of("ingest-0", "ingest-1", "trainer-0", "trainer-1", "trainer-2")) {
            simulator.schedule(
                    Duration.ofMillis(delayMillis),
                    () -> fixture.nodes.get(name).failureReasons.setStorageStallMillis(1100));
            delayMillis += 50;
        }
        simulator.runFor(Duration.ofSeconds(10));

        assertWorkUnchanged();
    }

    /** Counts the references that collections and the membership's own classes reach from {@code value}. */
    private static int countObjects(Object value, Set<Object> visited) throws IllegalAccessException {
        int count = 1;
        if (value == null || !visited.add(value)) {
            return count;
        }
        if ((value instanceof Map<?, ?> map ? map.values() : value) instanceof Collection<?> elements) {
            for (Object element : elements) {
                count += countObjects(element, visited);
            }
        } else if (Set.of(
                        "dev.tuvalu.controller",
                        "dev.tuvalu.controller.membership",
                        "dev.tuvalu.controller.detector",
                        "dev.tuvalu.controller.placement",
                        "dev.tuvalu.controller.capacity",
                        "dev.tuvalu.core.cluster")
                .contains(value.getClass().getPackageName())) {
            for (Field field : value.getClass().getDeclaredFields()) {
                field.setAccessible(true);
                count += countObjects(field.get(value), visited);
            }
        }
        return count;
    }

    private boolean isLeader(String name) {
        return fixture.getPlacement().getPartitionsList().stream()
                .map(PartitionAssignment::getLeader)
                .anyMatch(name::equals);
    }

    private void assertWorkUnchanged() {
        assertThat(fixture.listPlacementsSince(initial)).allSatisfy(placement -> {
            assertThat(placement.getShardsList()).isEqualTo(initial.getShardsList());
            assertThat(placement.getPartitionsList()).isEqualTo(initial.getPartitionsList());
        });
    }
}
