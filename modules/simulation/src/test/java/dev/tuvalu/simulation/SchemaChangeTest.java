package dev.tuvalu.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.storage.StoredPlacement;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SchemaChangeTest {
    private static final int SEEDS_PER_CORE = 8;
    private static final ClusterSpec SPEC = ClusterSpec.DEFAULT;

    private Scenario scenario;
    private SchemaTraffic changes;

    @Test
    void invariantsHoldAndClusterConvergesUnderRandomFaults() {
        Long onlySeed = Long.getLong("simulation.seed");
        long firstSeed = Long.getLong("simulation.first_seed", 0);
        long seedCount = Long.getLong(
                "simulation.seeds", (long) SEEDS_PER_CORE * Runtime.getRuntime().availableProcessors());
        LongStream seeds =
                onlySeed != null ? LongStream.of(onlySeed) : LongStream.range(firstSeed, firstSeed + seedCount);

        seeds.parallel()
                .forEach(seed -> assertThat(
                                SeededRun.runSeedWithSchemaChanges(seed).trainedEventCount())
                        .isPositive());
    }

    @Test
    void changesNoScoreOfATrainedModel() {
        startCluster();
        for (int batch = 0; batch < 20; batch++) {
            scenario.trainRange(0, 48);
        }
        scenario.simulator.runFor(ofSeconds(1));
        ScoreRequest request = scenario.requests.createFullScoreRequest().build();
        List<Float> before = scoreCandidates(request).getScoresList();

        applyChanges();

        assertThat(scoreCandidates(request).getScoresList()).isEqualTo(before).doesNotContain(0.5f);
        assertThat(scoreCandidates(request).getObjectiveScoresCount()).isEqualTo(3);
    }

    @Test
    void failsNoScoreAndKeepsBatchesFresh() {
        startCluster();
        scenario.traffic.start();
        List<SimulatedNode> replicas = scenario.cluster.listNodes(Role.REPLICA);
        List<Throwable> failures = scenario.collectScoringFailures(() -> replicas);
        changes.start();

        Duration visibility = scenario.measureMaxVisibility(replicas, ofSeconds(20));

        assertThat(changes.isFinished()).isTrue();
        assertThat(failures).isEmpty();
        assertThat(visibility).isLessThan(Duration.ofMillis(250));
        scenario.verifyConvergence();
    }

    @Test
    void nodeThatWasCutOffKnowsThatItsSchemaMayBeOutdated() {
        startCluster();
        List<SimulatedNode> isolated =
                List.of(scenario.cluster.getNode("ingest-0"), scenario.cluster.getNode("replica-0"));
        assertThat(isolated).allMatch(node -> node.getAdmin().hasCurrentSchema());
        scenario.splitNetwork(isolated);

        applyChanges();

        assertThat(isolated).noneMatch(node -> node.getAdmin().hasCurrentSchema());
        for (SimulatedNode other : scenario.cluster.listNodes()) {
            isolated.forEach(node -> scenario.network.setPartitioned(node.getProcess(), other.getProcess(), false));
        }
        scenario.awaitStableCluster();
        assertAllNodesHaveTheFinalSchema();
    }

    /** The responses that the node receives on resuming answer heartbeats from before the pause. */
    @Test
    void nodeThatWasPausedKnowsThatItsSchemaMayBeOutdated() {
        startCluster();
        SimulatedNode replica = scenario.cluster.getNode("replica-0");
        replica.getProcess().pause();
        applyChanges();
        scenario.delayMessages(scenario.cluster.listNodes(Role.COORDINATOR), replica, Duration.ofMillis(100));
        replica.getProcess().resume();

        scenario.cluster.runUntil("a current schema", () -> replica.getAdmin().hasCurrentSchema(), Scenario.TIMEOUT);

        assertThat(replica.getSchema()).isEqualTo(scenario.cluster.getHistory().getSchema());
    }

    @Test
    void oldAndNewFilesStartTheClusterWithoutADifferenceOfSettings() {
        startCluster();
        scenario.traffic.start();
        applyChanges();

        for (SimulatedNode node : scenario.cluster.listNodes()) {
            node.restartWithOverrides(node.getName().endsWith("0") ? "" : changes.renderFinishedSchema());
        }
        scenario.awaitStableCluster();
        scenario.simulator.runFor(ofSeconds(5));

        assertAllNodesHaveTheFinalSchema();
        assertThat(scenario.cluster.getView().getPlacement().getRecord().getSettingDifferencesList())
                .isEmpty();
        scenario.verifyConvergence();
    }

    @Test
    void ttlOfAnAppendedFeatureChangesOnceEveryTrainersFileHasTheNewValue() {
        startCluster();
        applyChanges();

        for (SimulatedNode trainer : scenario.cluster.listNodes(Role.TRAINER)) {
            assertThat(getHourTtl(trainer)).isEqualTo(ofSeconds(2));
            trainer.restartWithOverrides(changes.renderFinishedSchema().replace("2s", "1h"));
            scenario.simulator.runFor(ofSeconds(5));
        }

        assertThat(scenario.cluster.listNodes())
                .allMatch(node -> getHourTtl(node).equals(Duration.ofHours(1)));
    }

    @Test
    void runningNodesRestoreTheSchemaAfterARollbackOfTheMetadata() {
        startCluster();
        var store = scenario.simulator.getMetadataStore();
        var earlier = store.getValue(StoredPlacement.PATH);
        applyChanges();

        scenario.crashNodes(Role.COORDINATOR);
        store.restoreValue(StoredPlacement.PATH, earlier);
        scenario.restartNodes(Role.COORDINATOR);
        scenario.simulator.runFor(ofSeconds(30));

        assertThat(StoredPlacement.decodeAppliedSchema(
                                store.getValue(StoredPlacement.PATH).value())
                        .getVersion())
                .isEqualTo(6);
        assertAllNodesHaveTheFinalSchema();
    }

    private void startCluster() {
        scenario = new Scenario(
                new SimulatedCluster(1, SPEC, ClusterVersions.OWN_RELEASE, SchemaTraffic.listFinalOverrides(SPEC)));
        changes = new SchemaTraffic(scenario.cluster, scenario.traffic, SPEC);
    }

    private void applyChanges() {
        changes.start();
        scenario.cluster.runUntil("the last schema change", changes::isFinished, Scenario.TIMEOUT);
    }

    private void assertAllNodesHaveTheFinalSchema() {
        assertThat(scenario.cluster.listNodes())
                .extracting(SimulatedNode::getSchema)
                .containsOnly(scenario.cluster.getHistory().getSchema());
    }

    private ScoreResponse scoreCandidates(ScoreRequest request) {
        return scenario.cluster.awaitResult(
                scenario.cluster.getClient().scoreCandidates(scenario.cluster.getNode("replica-0"), request),
                Scenario.TIMEOUT);
    }

    private static Duration getHourTtl(SimulatedNode node) {
        Schema schema = node.getSchema();
        return schema.getFeature(schema.findFeature("hour")).ttl();
    }
}
