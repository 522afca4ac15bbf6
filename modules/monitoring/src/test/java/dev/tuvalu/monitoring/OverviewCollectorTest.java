package dev.tuvalu.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.Lists;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.proto.ClusterRecord;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Overview;
import dev.tuvalu.core.proto.Overview.ReplicaLag;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.testkit.SimulatedProcess;
import dev.tuvalu.testkit.Simulator;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverviewCollectorTest {
    private static final int SHARD_COUNT = 256;
    private static final int ROWS_PER_SHARD = 1_000;

    private final Simulator simulator = new Simulator(1);
    private final Map<String, Member> members = new LinkedHashMap<>();
    private final SimulatedProcess viewer = startProcess("viewer", _ -> {});
    private final Cluster cluster = new Cluster(viewer.getContext().transport());
    private final OverviewCollector collector =
            new OverviewCollector(viewer.getContext(), cluster, new HealthMonitor(cluster, List.of(), () -> ""));
    private final ClusterRecord.Builder record = ClusterRecord.newBuilder();
    private int sampleCount;

    @Test
    void respondsBeforeTheFirstPlacement() {
        assertThat(collectOverview().getRolesList()).allMatch(role -> role.getNodeCount() == 0);
    }

    @Test
    void sharesOneRoundAmongTheRequestsOfAnInterval() {
        addNode("replica-0", Role.REPLICA, 10);

        var _ = collector.getOverview();
        collectOverview();
        simulator.runFor(OverviewCollector.MIN_REFRESH_INTERVAL.dividedBy(2));
        collectOverview();
        assertThat(sampleCount).isEqualTo(1);

        collectNextOverview();
        assertThat(sampleCount).isEqualTo(2);
    }

    @Test
    void computesRatesWithoutSpikesFromJoiningOrRestartedNodes() {
        SimulatedProcess steady = addNode("trainer-0", Role.TRAINER, 0);
        SimulatedProcess restarted = addNode("trainer-1", Role.TRAINER, 0);
        recordTraining(steady, 5_000, 0.7);
        recordTraining(restarted, 5_000, 0.5);
        assertThat(collectOverview().getActivity().getRatesMap()).isEmpty();

        recordTraining(steady, 1_000, 0.7);
        restarted.restart();
        recordTraining(addNode("trainer-2", Role.TRAINER, 0), 9_000, 0.5);

        assertThat(collectNextOverview().getActivity().getRatesOrThrow(NodeSampler.TRAINED_EVENTS))
                .isCloseTo(1_000, within(50.0));
    }

    @Test
    void omitsRatesAfterLongTimeWithoutRequests() {
        addNode("trainer-0", Role.TRAINER, 0);
        collectOverview();
        simulator.runFor(OverviewCollector.MAX_SAMPLE_AGE);

        assertThat(collectNextOverview().getActivity().getRatesMap()).isEmpty();
    }

    @Test
    void weightsAucByTrainedEvents() {
        SimulatedProcess first = addNode("trainer-0", Role.TRAINER, 0);
        SimulatedProcess second = addNode("trainer-1", Role.TRAINER, 0);
        collectOverview();
        recordTraining(first, 300, 0.8);
        recordTraining(second, 100, 0.4);

        assertThat(collectNextOverview().getActivity().getAuc()).isCloseTo(0.7, within(1e-9));
        assertThat(collectNextOverview().getActivity().getAuc())
                .as("without new events")
                .isCloseTo(0.6, within(1e-9));
    }

    @Test
    void omitsTheAucOfATrainerWithFewEvents() {
        SimulatedProcess established = addNode("trainer-0", Role.TRAINER, 0);
        SimulatedProcess restarted = addNode("trainer-1", Role.TRAINER, 0);
        recordTraining(established, 5_000, 0.7);
        collectOverview();
        recordTraining(restarted, 3, 1);

        assertThat(collectNextOverview().getActivity().getAuc()).isCloseTo(0.7, within(1e-9));
    }

    @Test
    void verdictReportsALagThatTheSameOverviewShows() {
        addNode("replica-0", Role.REPLICA, 41_000);

        assertThat(collectOverview().getHealth().getReasonsList()).anyMatch(HealthCause.REPLICA_LAGGING::matches);
    }

    @ParameterizedTest
    @CsvSource({"41000, 10, REPLICA_LAGGING", "41000, 41000, TRAINING_BEHIND", "5000, 10,", "2147483647, 10,"})
    void verdictReportsAnAgeThatTheSameOverviewShows(long firstAgeMillis, long secondAgeMillis, HealthCause cause) {
        addNode("replica-0", Role.REPLICA, 10, firstAgeMillis);
        addNode("replica-1", Role.REPLICA, 10, secondAgeMillis);

        List<ClusterHealth.Reason> reasons = collectOverview().getHealth().getReasonsList();

        for (HealthCause delay : List.of(HealthCause.REPLICA_LAGGING, HealthCause.TRAINING_BEHIND)) {
            assertThat(reasons).filteredOn(delay::matches).hasSize(delay == cause ? 1 : 0);
        }
    }

    @Test
    void keepsPausedReplicaInTheLagMapAsUnreachableAndThenAsMissing() {
        addNode("replica-0", Role.REPLICA, 10);
        addNode("replica-1", Role.REPLICA, 10).pause();

        Overview overview = collectOverview();
        assertThat(listMessages(overview)).contains("Not responding: replica-1");
        assertThat(overview.getReplicasList())
                .extracting(ReplicaLag::getState, ReplicaLag::getShardsCount)
                .containsExactly(tuple("unreachable", 0), tuple("ready", SHARD_COUNT));

        record.addMissingMembers(members.remove("replica-1"));
        assertThat(collectNextOverview().getReplicasList())
                .extracting(ReplicaLag::getState)
                .containsExactly("missing", "ready");
    }

    @Test
    void reportsCrashedCoordinatorThatThePlacementStillLists() {
        addNode("coordinator-0", Role.COORDINATOR, 0).crash();

        assertThat(listMessages(collectOverview())).contains("Not responding: coordinator-0");
    }

    @Test
    void boundsCallRateAndSizeAtThousandNodes() {
        for (int index = 0; index < 1_000; index++) {
            addNode("replica-" + index, Role.REPLICA, index);
        }
        Overview overview = collectOverview();
        assertThat(overview.getRefreshIntervalMs()).isEqualTo(5_000);
        assertThat(overview.getHealth().getRowCount()).isEqualTo(SHARD_COUNT * ROWS_PER_SHARD);
        assertThat(overview.getReplicas(0).getName()).isEqualTo("replica-999");
        assertThat(overview.getReplicasCount() * SHARD_COUNT).isLessThanOrEqualTo(ClusterSnapshot.MAX_MAP_CELLS);
        collectNextOverview();
        assertThat(sampleCount).isEqualTo(1_000);

        simulator.listProcesses().stream()
                .filter(process -> !process.equals(viewer))
                .forEach(SimulatedProcess::crash);
        simulator.runFor(Duration.ofMillis(overview.getRefreshIntervalMs()));
        Overview outage = collectOverview();
        assertThat(listMessages(outage)).anyMatch(message -> message.endsWith("replica-9 and 990 more"));
        assertThat(outage.getHealth().hasRowCount()).isFalse();
        assertThat(outage.getSerializedSize()).isLessThan(4096);
    }

    private SimulatedProcess addNode(String name, Role role, long lagMillis) {
        return addNode(name, role, lagMillis, 0);
    }

    private SimulatedProcess addNode(String name, Role role, long lagMillis, long ageMillis) {
        members.put(
                name,
                Member.newBuilder().setName(name).setAddress(name).setRole(role).build());
        var status =
                StatusResponse.newBuilder().setRole(EnumNames.formatName(role)).setReady(true);
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            status.addShards(ShardStatus.newBuilder()
                    .setShard(shard)
                    .setState("serving")
                    .setRowCount(ROWS_PER_SHARD)
                    .setLagMs(lagMillis)
                    .setAgeMs(ageMillis));
        }
        return startProcess(
                name,
                process -> NodeSampler.registerHandler(process.getContext(), () -> {
                    sampleCount++;
                    return status.build();
                }));
    }

    private SimulatedProcess startProcess(String name, Consumer<SimulatedProcess> main) {
        var config =
                ConfigFactory.parseMap(Map.of("cluster.shards", SHARD_COUNT)).withFallback(ConfigFactory.load());
        return simulator.startProcess(name, config, 1, main);
    }

    @Test
    void reportsTheAucOfEachNamedObjective() {
        SimulatedProcess trainer = addNode("trainer-0", Role.TRAINER, 0);
        collectOverview();
        trainer.getContext().metrics().counter("tuvalu.worker.events").increment(1_000);
        Map.of("like", Double.NaN, "finish", 0.75)
                .forEach((objective, auc) -> Gauge.builder("tuvalu.model.auc", () -> auc)
                        .tag("objective", objective)
                        .register(trainer.getContext().metrics()));

        List<Overview.Objective> objectives =
                collectNextOverview().getActivity().getObjectivesList();

        assertThat(objectives).extracting(Overview.Objective::getName).containsExactly("finish", "like");
        assertThat(objectives.getFirst().getAuc()).isCloseTo(0.75, within(1e-9));
        assertThat(objectives.getLast().hasAuc()).isFalse();
    }

    private static void recordTraining(SimulatedProcess trainer, int eventCount, double auc) {
        trainer.getContext().metrics().counter("tuvalu.worker.events").increment(eventCount);
        Gauge.builder("tuvalu.model.auc", () -> auc)
                .register(trainer.getContext().metrics());
    }

    private static List<String> listMessages(Overview overview) {
        return Lists.transform(overview.getHealth().getReasonsList(), ClusterHealth.Reason::getMessage);
    }

    private Overview collectNextOverview() {
        simulator.runFor(OverviewCollector.MIN_REFRESH_INTERVAL);
        return collectOverview();
    }

    private Overview collectOverview() {
        cluster.updateView(new ClusterView(Placement.newBuilder()
                .addAllMembers(members.values())
                .setRecord(record)
                .build()));
        CompletableFuture<Overview> overview = collector.getOverview();
        simulator.runUntil(overview::isDone, Duration.ofSeconds(5));
        return overview.join();
    }
}
