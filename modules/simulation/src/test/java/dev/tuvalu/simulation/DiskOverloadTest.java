package dev.tuvalu.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.core.proto.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of dormant rows on disks with a limited read rate. No key is read twice, so no cache serves one. */
class DiskOverloadTest {
    private static final List<String> FEATURES = List.of("user", "clip", "author", "category");
    private static final int DORMANT_ID_COUNT = 15_000;
    private static final int ID_COUNT = 17_000;
    private static final int PAGES_PER_SECOND = 1500;
    private static final int KEYS_PER_REQUEST = 60;

    private final List<CompletableFuture<RowsResponse>> responses = new ArrayList<>();
    private int requestCount;

    @Test
    void overloadedReplicasServeMostOfWhatTheirDisksAllowAndRecover() {
        Scenario scenario = startScenario();
        List<SimulatedNode> replicas = scenario.cluster.listNodes(Role.REPLICA);

        verifyGoodputAndRecovery(scenario, replicas, replicas.size());
    }

    @Test
    void overloadedHoldersServeMostOfWhatTheirDisksAllowAndRecover() {
        Scenario scenario = startScenario("serving.scorers=replica-0");

        verifyGoodputAndRecovery(scenario, List.of(scenario.cluster.getNode("replica-0")), 2);
    }

    @Test
    void overloadedServingGroupsServeMostOfWhatTheirDisksAllowAndRecover() {
        Scenario scenario = startScenario(ClusterSpec.DEFAULT.withReplicas(4), "serving.copies=2");
        List<SimulatedNode> replicas = scenario.cluster.listNodes(Role.REPLICA);

        verifyGoodputAndRecovery(scenario, replicas, replicas.size());
    }

    @ParameterizedTest
    @ValueSource(ints = {3000, 6000})
    void admittedRequestsKeepTheLatencyBoundAtTwiceTheRateOfTheDisks(int pagesPerSecond) {
        Scenario scenario = startScenario(ClusterSpec.DEFAULT.withReplicas(2));
        List<SimulatedNode> replicas = scenario.cluster.listNodes(Role.REPLICA);
        replicas.forEach(node -> node.getDisk().limitReadRate(pagesPerSecond));
        int keyCount = 20;
        Duration interval = ofSeconds(keyCount).dividedBy(4L * pagesPerSecond);
        long requestsPerSecond = ofSeconds(1).dividedBy(interval);
        List<Long> latenciesNanos = new ArrayList<>();

        for (int index = 0; index < 2 * requestsPerSecond; index++) {
            long startNanos = scenario.simulator.getNanos();
            CompletableFuture<RowsResponse> response = readNextKeys(scenario, replicas.get(index % 2), keyCount);
            if (index >= requestsPerSecond) {
                var _ = response.thenRun(() -> latenciesNanos.add(scenario.simulator.getNanos() - startNanos));
            }
            scenario.simulator.runFor(interval);
        }
        scenario.simulator.runFor(ofSeconds(1));

        assertThat(latenciesNanos).hasSizeGreaterThan((int) (0.9 * requestsPerSecond / 2));
        assertThat(Quantiles.percentiles().index(99).compute(latenciesNanos))
                .isLessThan((double) ofMillis(50).toNanos());
    }

    @ParameterizedTest
    @CsvSource({
        "serving.copies=0, replica-0",
        "serving.scorers=replica-0, replica-1",
        "serving.scorers=replica-0, replica-2"
    })
    void everyReadOfOneSlowDiskIsHedged(String override, String slowNode) {
        Scenario scenario = startScenario(override);
        scenario.cluster.listNodes(Role.REPLICA).forEach(node -> node.getDisk().limitReadRate(20 * PAGES_PER_SECOND));
        scenario.cluster.getNode(slowNode).getDisk().limitReadRate(0);
        scenario.cluster.getNode(slowNode).getDisk().setMaxDelay(ofMillis(300));

        for (int index = 0; index < 200; index++) {
            CompletableFuture<RowsResponse> response =
                    readNextKeys(scenario, scenario.cluster.getNode("replica-0"), KEYS_PER_REQUEST);
            scenario.simulator.runFor(ofMillis(50));
            assertThat(response).as("request %d", index).isCompleted();
        }
    }

    @Test
    void scorerReadsMoreKeysThanAHolderSuppliesInThePeerTimeout() {
        Scenario scenario = startScenario("serving.scorers=replica-0");
        long previousPageCount = countPageReads(scenario);

        CompletableFuture<RowsResponse> response = readNextKeys(scenario, scenario.cluster.getNode("replica-0"), 6000);
        scenario.simulator.runFor(ofSeconds(10));

        assertThat(response).isCompleted();
        assertThat(response.resultNow().getPresentList()).hasSize(6000).containsOnly(true);
        assertThat(countPageReads(scenario) - previousPageCount).isLessThanOrEqualTo(6000);
    }

    @Test
    void idleHoldersServeABurstOfLargeReads() {
        Scenario scenario = startScenario("serving.scorers=replica-0");
        scenario.cluster.listNodes(Role.REPLICA).forEach(node -> node.getDisk().limitReadRate(20 * PAGES_PER_SECOND));
        var burst = new ArrayList<CompletableFuture<RowsResponse>>();

        for (int index = 0; index < 11; index++) {
            burst.add(readNextKeys(scenario, scenario.cluster.getNode("replica-1"), 300));
        }
        scenario.simulator.runFor(ofSeconds(10));

        assertThat(burst).allSatisfy(response -> assertThat(response).isCompleted());
    }

    @Test
    void largeReadBypassesAPausedHolder() {
        Scenario scenario = startScenario("serving.scorers=replica-0");
        scenario.cluster.getNode("replica-1").getProcess().pause();

        CompletableFuture<RowsResponse> response = readNextKeys(scenario, scenario.cluster.getNode("replica-0"), 6000);
        scenario.simulator.runFor(ofSeconds(6));

        assertThat(response).isCompleted();
    }

    @Test
    void onlyReplicaReportsItsLateDiskAsAnOverload() {
        Scenario scenario = startScenario(ClusterSpec.DEFAULT.withReplicas(1));
        SimulatedNode replica = scenario.cluster.getNode("replica-0");
        replica.getDisk().limitReadRate(10);

        sendRequests(scenario, List.of(replica), 600, ofSeconds(1));
        scenario.simulator.runFor(ofSeconds(10));

        assertThat(responses)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .extracting(response -> ((TuvaluException) response.exceptionNow()).getCode())
                .containsOnly(ErrorCode.OVERLOADED);
    }

    private void verifyGoodputAndRecovery(Scenario scenario, List<SimulatedNode> nodes, int diskCount) {
        int maxKeysPerSecond = diskCount * PAGES_PER_SECOND;
        sendRequests(scenario, nodes, 3 * maxKeysPerSecond / 2, ofSeconds(2));
        long servedBefore = countResponses(Future.State.SUCCESS);
        sendRequests(scenario, nodes, 3 * maxKeysPerSecond / 2, ofSeconds(3));
        long servedKeysPerSecond = (countResponses(Future.State.SUCCESS) - servedBefore) * KEYS_PER_REQUEST / 3;
        sendRequests(scenario, nodes, maxKeysPerSecond * 6 / 10, ofSeconds(2));
        responses.clear();
        sendRequests(scenario, nodes, maxKeysPerSecond * 6 / 10, ofSeconds(2));
        scenario.simulator.runFor(ofSeconds(1));

        assertThat(countResponses(Future.State.SUCCESS)).isEqualTo(responses.size());
        assertThat(servedKeysPerSecond).isGreaterThanOrEqualTo(maxKeysPerSecond * 8L / 10);
    }

    private void sendRequests(Scenario scenario, List<SimulatedNode> nodes, int keysPerSecond, Duration duration) {
        Duration interval = ofSeconds(KEYS_PER_REQUEST).dividedBy(keysPerSecond);
        for (int index = 0; index < duration.dividedBy(interval); index++) {
            responses.add(readNextKeys(scenario, nodes.get(index % nodes.size()), KEYS_PER_REQUEST));
            scenario.simulator.runFor(interval);
        }
    }

    private CompletableFuture<RowsResponse> readNextKeys(Scenario scenario, SimulatedNode node, int keyCount) {
        long firstId = (long) (requestCount / FEATURES.size()) * keyCount;
        checkState(firstId + keyCount <= DORMANT_ID_COUNT, "No unread dormant IDs are left: firstId=%s", firstId);
        var request = RowsRequest.newBuilder()
                .setFeature(FEATURES.get(requestCount++ % FEATURES.size()))
                .addAllIds(LongStream.range(firstId, firstId + keyCount).boxed().toList());
        return scenario.cluster.getClient().getRows(node, request.build());
    }

    private static long countPageReads(Scenario scenario) {
        return scenario.cluster.listNodes(Role.REPLICA).stream()
                .mapToLong(node -> node.getDisk().getFiles().getReadPageCount())
                .sum();
    }

    private long countResponses(Future.State state) {
        return responses.stream().filter(response -> response.state() == state).count();
    }

    private static Scenario startScenario(String... overrides) {
        return startScenario(ClusterSpec.DEFAULT, overrides);
    }

    private static Scenario startScenario(ClusterSpec spec, String... overrides) {
        var scenario = Scenario.startIdle(
                spec.withDormantRows().withOverrides("table.max_memory=600000").withOverrides(overrides));
        for (long firstId = 0; firstId < ID_COUNT; firstId += 1000) {
            scenario.trainRange(firstId, firstId + 1000);
        }
        scenario.simulator.runFor(ofSeconds(3));
        scenario.cluster.listNodes(Role.REPLICA).forEach(node -> node.getDisk().limitReadRate(PAGES_PER_SECOND));
        return scenario;
    }
}
