package dev.tuvalu.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.Int32Value;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.proto.FetchSegmentsRequest;
import dev.tuvalu.simulation.SimulatedDisk.Damage;
import dev.tuvalu.testkit.SimulatedLedgerStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class DormantRowsTest {
    private static final int ID_COUNT = 1200;
    private static final long IDLE_ID = 0x1122334455667788L;

    @ParameterizedTest
    @ValueSource(strings = {"serving.copies=0", "serving.copies=1", "serving.scorers=replica-1"})
    void trafficReadsAndTrainsRowsOfWhichMostAreDormant(String override) {
        Scenario scenario = startScenario(override);

        scenario.traffic.start();
        scenario.simulator.runFor(ofSeconds(3));

        assertThat(sumCounts(scenario, Role.REPLICA, "tuvalu.table.disk.reads"))
                .isGreaterThan(2 * scenario.traffic.getCompletedReadCount());
        assertThat(sumCounts(scenario, Role.TRAINER, "tuvalu.table.disk.reads"))
                .isGreaterThan(2 * (scenario.traffic.getSentEventCount() - ID_COUNT));
        scenario.verifyConvergence();
    }

    @ParameterizedTest
    @EnumSource(names = {"TRAINER", "REPLICA"})
    void restartWithIntactFilesWritesNone(Role role) {
        Scenario scenario = startScenario();

        scenario.restartNodes(role);
        scenario.verifyConvergence();

        assertThat(sumCounts(scenario, role, "tuvalu.table.disk.reads")).isPositive();
        assertThat(sumCounts(scenario, role, "tuvalu.table.disk.written")).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void checkpointRestoresTheRowsAfterEveryDiskIsDamaged(Damage damage) {
        Scenario scenario = startScenario();
        scenario.cluster.listNodes().forEach(node -> node.getDisk().takeBackup());
        scenario.trainRange(0, 300);
        scenario.simulator.runFor(ofSeconds(5));

        scenario.cluster
                .listNodes()
                .forEach(node -> node.getDisk().damageFiles(damage, scenario.simulator.getRandom()));
        List.of(Role.TRAINER, Role.REPLICA).forEach(scenario::restartNodes);
        scenario.traffic.start();
        scenario.trainRange(0, ID_COUNT);

        scenario.verifyConvergence();
    }

    @Test
    void ownerKeepsADamagedCopyWhileItsLogIsUnrecoverable() {
        Scenario scenario = startScenario();
        scenario.trainRange(0, 100);
        String owner = scenario.cluster.getView().getShard(0).getOwner();
        Cluster caller = scenario.cluster.getNode("replica-1").getCluster();
        scenario.simulator.getLedgerStore().setUnrecoverableLog("deltas-0");
        for (SimulatedNode trainer : scenario.cluster.listNodes(Role.TRAINER)) {
            trainer.getDisk().damageFiles(Damage.CORRUPT, scenario.simulator.getRandom());
        }

        scenario.traffic.start();
        scenario.simulator.runFor(ofSeconds(5));

        assertThat(scenario.cluster.getView().getPlacement().getRecord().getShardOutagesList())
                .isNotEmpty();
        var lastStep = caller.call(owner, ShardMethods.GET_LAST_STEP, Int32Value.of(0), ofSeconds(1));
        assertThat(scenario.cluster.awaitResult(lastStep, Scenario.TIMEOUT).getVersion())
                .isPositive();
        scenario.simulator.getLedgerStore().setUnrecoverableLog("");
        scenario.verifyConvergence();
    }

    @Test
    void donorRefusesConcurrentRequestsThatWouldTimeOutInItsQueue() {
        Scenario scenario = startScenario("catch_up.donor_rate=64KiB");
        scenario.cluster.getNode("replica-0").getDisk().setMaxDelay(ofSeconds(1));
        Cluster receiver = scenario.cluster.getNode("replica-1").getCluster();
        var request = FetchSegmentsRequest.newBuilder()
                .setEndSegment(1)
                .setMaxSegments(1)
                .setReceiver("replica-1")
                .build();

        var responses = Stream.generate(
                        () -> receiver.call("replica-0", ShardMethods.FETCH_SEGMENTS, request, ofSeconds(10)))
                .limit(200)
                .toList();
        scenario.simulator.runFor(ofSeconds(11));

        assertThat(responses)
                .anyMatch(response -> response.isDone() && !response.isCompletedExceptionally())
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .extracting(response -> ((TuvaluException) response.exceptionNow()).getCode())
                .containsOnly(ErrorCode.OVERLOADED);
    }

    @Test
    void replicaWithALateDiskReadsOnlyThoseKeysFromItsPeers() {
        Scenario scenario = startScenario();
        SimulatedDisk disk = scenario.cluster.getNode("replica-0").getDisk();
        disk.setMaxDelay(ofSeconds(1));

        scenario.traffic.start();
        scenario.simulator.runFor(ofSeconds(3));

        assertThat(scenario.cluster
                        .getNode("replica-0")
                        .getProcess()
                        .getContext()
                        .metrics()
                        .get("tuvalu.serving.dormant.keys")
                        .counter()
                        .count())
                .isPositive();
        disk.setMaxDelay(SimulatedDisk.NORMAL_DELAY);
        scenario.verifyConvergence();
    }

    @Test
    void checkpointRewritesOnlyTheChangedAttachment() {
        Scenario scenario = startScenario("log.ledger_max_age=1s");
        Set<Long> previousLedgers = listCheckpointLedgers(scenario);
        scenario.simulator.runFor(ofSeconds(10));
        Set<Long> attachments = Sets.intersection(previousLedgers, listCheckpointLedgers(scenario));
        assertThat(attachments).hasSize(2);

        deleteIdleId(scenario, "user");
        scenario.simulator.runFor(ofSeconds(10));

        assertThat(Sets.intersection(attachments, listCheckpointLedgers(scenario)))
                .hasSize(1);
    }

    @Test
    void checkpointKeepsTheAttachmentsAfterADemotionAndRestoresTheRecentRows() {
        Scenario scenario = startScenario("log.ledger_max_age=1s");
        // Makes each base so large that no single demotion causes a merge.
        scenario.trainRange(ID_COUNT, 2 * ID_COUNT);
        // Merges the levels of every segment.
        scenario.cluster.awaitResult(
                scenario.traffic.deleteRows(
                        "user", LongStream.range(0, 40).boxed().toList()),
                Scenario.TIMEOUT);
        scenario.simulator.runFor(ofSeconds(10));
        Set<Long> previousLedgers = listCheckpointLedgers(scenario);
        long previousBytes = sumCounts(scenario, Role.TRAINER, "tuvalu.table.disk.written");

        for (long firstId = 2 * ID_COUNT;
                sumCounts(scenario, Role.TRAINER, "tuvalu.table.disk.written") == previousBytes;
                firstId += 5) {
            scenario.trainRange(firstId, firstId + 5);
        }
        scenario.simulator.runFor(ofSeconds(10));

        assertThat(Sets.intersection(previousLedgers, listCheckpointLedgers(scenario)))
                .hasSize(2);
        scenario.cluster
                .listNodes()
                .forEach(node -> node.getDisk().damageFiles(Damage.ERASE, scenario.simulator.getRandom()));
        List.of(Role.TRAINER, Role.REPLICA).forEach(scenario::restartNodes);
        scenario.verifyConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ownerWithAFullOrStuckDiskLosesItsShards(boolean isFull) {
        Scenario scenario = startScenario();
        String owner = scenario.cluster.getView().getShard(0).getOwner();
        SimulatedDisk disk = scenario.cluster.getNode(owner).getDisk();

        disk.getFiles().setFull(isFull);
        disk.setMaxDelay(isFull ? SimulatedDisk.NORMAL_DELAY : ofSeconds(100_000));
        for (int round = 0; round < 30; round++) {
            scenario.trainRange(round % 12 * 100L, (round % 12 + 1) * 100L);
        }

        assertThat(scenario.cluster.getView().getShard(0).getOwner()).isNotEqualTo(owner);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedIdLeavesTheFilesAndTheCheckpoints(boolean isPromoted) {
        Scenario scenario = startScenario();
        if (isPromoted) {
            scenario.trainRange(IDLE_ID, IDLE_ID + 1);
        }
        assertThat(streamFiles(scenario)).anyMatch(DormantRowsTest::containsIdleId);
        assertThat(streamCheckpointEntries(scenario)).anyMatch(DormantRowsTest::containsIdleId);

        scenario.cluster.getHistory().getSchema().features().forEach(feature -> deleteIdleId(scenario, feature.name()));
        scenario.simulator.runFor(ofSeconds(10));

        assertThat(streamFiles(scenario).filter(DormantRowsTest::containsIdleId).count())
                .isZero();
        assertThat(streamCheckpointEntries(scenario)
                        .filter(DormantRowsTest::containsIdleId)
                        .count())
                .isZero();
    }

    @Test
    void expiryOfEveryRowLeavesNoFile() {
        Scenario scenario = startScenario("feature_defaults.ttl=20s");

        scenario.simulator.runFor(ofSeconds(30));

        assertThat(Scenario.countRows(scenario.cluster.getNode("replica-0"))).isZero();
        assertThat(streamFiles(scenario).count()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeWithoutADiskDoesNotLowerTheRowCapacity(boolean hasDormantRows) {
        Scenario scenario =
                hasDormantRows ? startScenario() : Scenario.startIdle(ClusterSpec.DEFAULT.withDormantRows());
        long rowCapacity = scenario.cluster.getView().getPlacement().getShardRowCapacity();

        scenario.cluster.addNode(Role.REPLICA, "table.max_disk=0");
        scenario.simulator.runFor(ofSeconds(10));

        var placement = scenario.cluster.getView().getPlacement();
        assertThat(placement.getShardMemoryCapacity()).isPositive();
        assertThat(placement.getShardRowCapacity()).isEqualTo(rowCapacity);
    }

    @Test
    void rewrittenFilesLeakNeitherSpaceNorMemory() {
        Scenario scenario = startScenario();
        SimulatedNode replica = scenario.cluster.getNode("replica-0");
        long tableBytes = replica.getAdmin().getStatus().getTableBytes();

        for (int round = 0; round < 36; round++) {
            scenario.trainRange(round % 12 * 100L, (round % 12 + 1) * 100L);
        }
        scenario.simulator.runFor(ofSeconds(5));

        // A name begins with the shard and the slot, of which each of the four segments has two.
        assertThat(replica.getDisk().getFiles().listFiles().keySet())
                .extracting(name -> name.substring(0, 3))
                .doesNotHaveDuplicates()
                .contains("0-0", "0-1", "1-0", "1-1")
                .isSubsetOf("0-0", "0-1", "0-2", "0-3", "1-0", "1-1", "1-2", "1-3");
        assertThat(replica.getAdmin().getStatus().getTableBytes()).isLessThan(tableBytes * 5 / 4);
    }

    private static Scenario startScenario(String... overrides) {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT
                .withDormantRows()
                .withOverrides("checkpoint.interval=2s")
                .withOverrides(overrides));
        scenario.trainRange(IDLE_ID, IDLE_ID + 1);
        for (long firstId = 0; firstId < ID_COUNT; firstId += 100) {
            scenario.trainRange(firstId, firstId + 100);
        }
        scenario.simulator.runFor(ofSeconds(6));
        ShardStatus status = scenario.cluster
                .getNode(scenario.cluster.getView().getShard(0).getOwner())
                .getAdmin()
                .getStatus()
                .getShards(0);
        assertThat(status.getDormantRowCount()).isGreaterThan(status.getRowCount() * 2 / 3);
        return scenario;
    }

    private static void deleteIdleId(Scenario scenario, String feature) {
        scenario.cluster.awaitResult(scenario.traffic.deleteRows(feature, List.of(IDLE_ID)), Scenario.TIMEOUT);
    }

    private static long sumCounts(Scenario scenario, Role role, String meterName) {
        return scenario.cluster.listNodes(role).stream()
                .mapToLong(node -> (long) node.getProcess()
                        .getContext()
                        .metrics()
                        .get(meterName)
                        .functionCounter()
                        .count())
                .sum();
    }

    private static Set<Long> listCheckpointLedgers(Scenario scenario) {
        return scenario.simulator.getLedgerStore().listLedgers().stream()
                .filter(ledger -> ledger.label().path().startsWith("/checkpoints/shard"))
                .map(ledger -> ledger.ledgerId())
                .collect(Collectors.toSet());
    }

    private static Stream<byte[]> streamCheckpointEntries(Scenario scenario) {
        SimulatedLedgerStore store = scenario.simulator.getLedgerStore();
        return listCheckpointLedgers(scenario).stream()
                .flatMap(ledgerId -> store.getCommittedEntries(ledgerId).stream())
                .map(ByteString::toByteArray);
    }

    private static Stream<byte[]> streamFiles(Scenario scenario) {
        return scenario.cluster.listNodes().stream()
                .flatMap(node -> node.getDisk().getFiles().getContents().values().stream());
    }

    private static boolean containsIdleId(byte[] content) {
        return Bytes.indexOf(content, Longs.toByteArray(Long.reverseBytes(IDLE_ID))) >= 0;
    }
}
