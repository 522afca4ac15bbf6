package dev.tuvalu.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import com.google.common.base.Splitter;
import dev.tuvalu.api.v1.CheckStopRequest;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Problem;
import dev.tuvalu.core.proto.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three zones, each with two storage nodes and one node of each other role. Trainers 0 and 1 have the only shard. */
class StopCheckTest {
    private final Placement.Builder placement = createPlacement();
    private final List<String> stoppedNames = new ArrayList<>();
    private final List<String> coordinators = new ArrayList<>(List.of("host-0:7400", "host-1:7400", "host-2:7400"));
    private ServerFaults faults = ServerFaults.NONE;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "coordinator-0",
                "storage-0",
                "trainer-0",
                "trainer-0 trainer-2",
                "replica-0 replica-1",
                "coordinator-0 storage-0 storage-3 ingest-0 trainer-0 replica-0"
            })
    void permitsNodesThatOthersReplace(String names) {
        assertThat(listRisks(names)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "coordinator-0 coordinator-1, 1 of 3 coordinators would remain",
        "storage-0 storage-1, 'without storage-0, storage-1'",
        "ingest-0 ingest-1 ingest-2, No other ingest node is ready",
        "trainer-0 trainer-1, No other ready trainer has loaded shard 0",
        "replica-0 replica-1 replica-2, No other ready replica has all rows of shard 0",
        "coordinator-0 ingest-0 ingest-1 trainer-0 trainer-2, controller.startup_grace",
        "replica-9, no node named replica-9"
    })
    void refusesNodesThatAreNeededTogether(String names, String expectedRisk) {
        assertThat(listRisks(names)).singleElement(STRING).contains(expectedRisk);
    }

    @Test
    void countsTheNodesThatAreAlreadyDown() {
        Member missing = placement.getMembers(0);
        placement.removeMembers(0).getRecordBuilder().addMissingMembers(missing);
        placement.getRecordBuilder().getStorageBuilder().getNodesBuilder(0).setState("missing");
        stoppedNames.add("trainer-0");

        assertThat(listRisks("coordinator-0 storage-0 trainer-0")).isEmpty();
        assertThat(listRisks("storage-3")).isEmpty();
        assertThat(listRisks("coordinator-1")).singleElement(STRING).contains("no majority");
        assertThat(listRisks("storage-1")).singleElement(STRING).contains("storage-0, storage-1");
        assertThat(listRisks("trainer-1")).singleElement(STRING).contains("shard 0");
    }

    @Test
    void withoutZonesPermitsTheStorageNodesOfOneMachineOnly() {
        placement
                .getRecordBuilder()
                .getStorageBuilder()
                .getNodesBuilderList()
                .forEach(StorageStatus.Node.Builder::clearZone);
        placement.getRecordBuilder().getStorageBuilder().getNodesBuilder(1).setMachine("storage-0");

        assertThat(listRisks("storage-0 storage-1")).isEmpty();
        assertThat(listRisks("storage-0 storage-3")).singleElement(STRING).contains("one machine at a time");
    }

    @Test
    void refusesAStorageNodeWhileCopiesAreMissing() {
        placement
                .getRecordBuilder()
                .addProblemsBuilder()
                .setCause(Problem.Cause.LEDGERS_UNDER_REPLICATED)
                .setDetail("2 ledgers");

        assertThat(listRisks("storage-0")).containsExactly("2 ledgers");
        assertThat(listRisks("trainer-0")).isEmpty();
    }

    @Test
    void refusesAWriterWhoseSuccessorCouldCreateNoLedger() {
        stoppedNames.addAll(List.of("storage-0", "storage-1", "storage-2", "storage-3"));

        assertThat(listRisks("ingest-0")).singleElement(STRING).startsWith("No ledger could be created");
        assertThat(listRisks("replica-0")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void countsTheStorageNodesThatAWriterSuspects(boolean hasZones) {
        if (!hasZones) {
            placement
                    .getRecordBuilder()
                    .getStorageBuilder()
                    .getNodesBuilderList()
                    .forEach(StorageStatus.Node.Builder::clearZone);
        }
        addSuspicion("ingest-1", "storage-0");

        assertThat(listRisks("storage-1"))
                .singleElement(STRING)
                .contains("without storage-0, storage-1", "Requests to storage-0 fail or are late");
        assertThat(listRisks("storage-0")).isEmpty();
        assertThat(listRisks("trainer-0")).isEmpty();
    }

    @Test
    void refusesASecondZoneWhileAWriterSuspectsTheFirst() {
        addSuspicion("trainer-2", "storage-0", "storage-3");

        assertThat(listRisks("storage-1 storage-4")).first(STRING).startsWith("No ledger could be created");
        assertThat(listRisks("storage-0 storage-3")).isEmpty();
    }

    @Test
    void ignoresTheSuspicionsOfANodeThatStops() {
        addSuspicion("trainer-0", "storage-0", "storage-1", "storage-2", "storage-3");

        assertThat(listRisks("trainer-1")).singleElement(STRING).startsWith("No ledger could be created");
        assertThat(listRisks("trainer-0")).isEmpty();
        stoppedNames.add("trainer-0");
        assertThat(listRisks("storage-4")).isEmpty();
    }

    @Test
    void refusesAStoppedStorageNodeThatMayHaveTheLastCopy() {
        stoppedNames.addAll(List.of("storage-0", "storage-1", "storage-2"));

        assertThat(listRisks("storage-0")).singleElement(STRING).contains("without storage-0, storage-1, storage-2");
    }

    @Test
    void refusesAStoppedCoordinatorWithoutAMajorityOfTheOthers() {
        stoppedNames.addAll(List.of("coordinator-0", "coordinator-1"));

        assertThat(listRisks("coordinator-0")).singleElement(STRING).contains("1 of 3 coordinators");
    }

    @Test
    void countsRemovedCoordinatorsTowardTheQuorumSize() {
        coordinators.addAll(List.of("host-3:7400", "host-4:7400"));

        assertThat(listRisks("coordinator-0")).singleElement(STRING).contains("2 of 5 coordinators");
    }

    @Test
    void countsTheFaultsThatOnlyTheProbeHasFound() {
        faults = new ServerFaults(Set.of("host-1:7400"), Set.of(), Set.of(), "");
        assertThat(listRisks("coordinator-0")).singleElement(STRING).contains("1 of 3 coordinators");
        assertThat(listRisks("coordinator-1")).isEmpty();

        faults = new ServerFaults(Set.of(), Set.of("storage-1"), Set.of(), "");
        assertThat(listRisks("storage-0")).singleElement(STRING).contains("without storage-0, storage-1");
        assertThat(listRisks("storage-1")).isEmpty();

        faults = new ServerFaults(Set.of(), Set.of(), Set.of("storage-1"), "");
        assertThat(listRisks("storage-0")).singleElement(STRING).endsWith("missing: storage-1");

        faults = new ServerFaults(Set.of(), Set.of(), Set.of(), "No quorum");
        assertThat(listRisks("trainer-0")).containsExactly("No quorum");
    }

    @Test
    void refusesEveryNodeWithoutACurrentPlacement() {
        assertThat(listRisks("replica-0", "No acting controller")).containsExactly("No acting controller");
    }

    private void addSuspicion(String observer, String... storageNames) {
        placement
                .getRecordBuilder()
                .addStorageSuspicionsBuilder()
                .setObserver(observer)
                .addAllStorageNodes(List.of(storageNames));
    }

    private List<String> listRisks(String names) {
        return listRisks(names, "");
    }

    private List<String> listRisks(String names, String controllerError) {
        var view = new ClusterView(placement.build());
        var evaluator = new HealthEvaluator(view, coordinators, controllerError, NodeState::fromMember);
        return StopCheck.listRisks(
                view,
                coordinators,
                evaluator.buildHealth().addAllNodes(evaluator.describeNodes()).build(),
                Map.of(),
                faults,
                CheckStopRequest.newBuilder()
                        .addAllNames(Splitter.on(' ').split(names))
                        .addAllStoppedNames(stoppedNames)
                        .build());
    }

    private static Placement.Builder createPlacement() {
        Placement.Builder placement = Placement.newBuilder();
        for (Role role : List.of(Role.COORDINATOR, Role.INGEST, Role.TRAINER, Role.REPLICA)) {
            for (int index = 0; index < 3; index++) {
                placement
                        .addMembersBuilder()
                        .setName(EnumNames.formatName(role) + "-" + index)
                        .setAddress(role == Role.COORDINATOR ? "host-%d:7400".formatted(index) : "")
                        .setRole(role)
                        .setZone("zone-" + index)
                        .setReady(true);
            }
        }
        for (int index = 0; index < 6; index++) {
            placement
                    .getRecordBuilder()
                    .getStorageBuilder()
                    .addNodesBuilder()
                    .setName("storage-" + index)
                    .setMachine("storage-" + index)
                    .setZone("zone-" + index % 3)
                    .setState("writable");
        }
        placement
                .addShardsBuilder()
                .addAllLoaded(List.of("trainer-0", "trainer-1", "replica-0", "replica-1", "replica-2"));
        return placement;
    }
}
