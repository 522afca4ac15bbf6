package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.client.CallListener;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.core.proto.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Tests the retry policy of the production client against the production roles. */
class RoutingClientTest implements CallListener {
    private final Scenario scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("ingest.max_backlog=64KiB"));
    private final TuvaluClient client =
            scenario.cluster.awaitResult(SimulatedClientRuntime.connectClient(scenario.cluster), Scenario.TIMEOUT);
    private final List<CompletableFuture<Duration>> latencies = new ArrayList<>();
    private int extraAttemptCount;

    @Override
    public void recordHedge() {
        extraAttemptCount++;
    }

    @Override
    public void recordFailedAttempt(ErrorCode code) {
        extraAttemptCount++;
    }

    @Test
    void avoidsIngestNodeWithoutPartitionsAsAnEntryPoint() {
        var onePartition = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("cluster.partitions=1"));
        List<String> methodNames = new ArrayList<>();
        onePartition.network.setMessageListener((_, _, methodName, _) -> methodNames.add(methodName));
        LongStream.range(0, 40).forEach(onePartition::sendBatch);
        assertThat(methodNames).as("without routing").anyMatch(name -> name.startsWith("AppendBatch"));

        onePartition.traffic.enableBatchRouting();
        // The late duplicates of those batches also go to random nodes.
        onePartition.simulator.runFor(Duration.ofSeconds(11));
        methodNames.clear();
        LongStream.range(0, 40).forEach(onePartition::sendBatch);

        assertThat(methodNames).noneMatch(name -> name.startsWith("AppendBatch"));
    }

    @Test
    void refusedBatchesAreRetriedWithinTheBudgetAndDrainAfterTheOverload() {
        scenario.crashNodes(Role.TRAINER);
        startCalls(3000, this::sendBatch);

        assertThat(latencies.getLast()).isNotDone();
        assertThat(extraAttemptCount).isBetween(1000, 2 * latencies.size());

        scenario.restartNodes(Role.TRAINER);
        scenario.simulator.runFor(ofSeconds(10));

        assertThat(latencies).allSatisfy(latency -> assertThat(latency).isCompleted());
        assertThat(scenario.cluster.getHistory().getDenseEventCount()).isEqualTo(latencies.size());
    }

    @Test
    void batchesForAPausedLeaderAreAcknowledgedWithinThreeSecondsAndTrainedOnce() {
        scenario.cluster.getNode("ingest-0").getProcess().pause();
        startCalls(1000, this::sendBatch);
        scenario.simulator.runFor(ofSeconds(3));

        assertLatenciesBelow(ofSeconds(3));
        assertThat(extraAttemptCount).isPositive();
        assertThat(scenario.cluster.getHistory().getDenseEventCount()).isEqualTo(latencies.size());
    }

    @Test
    void batchesAreNotRepeatedWhileTheirLeaderAcknowledgesOthers() {
        scenario.simulator.getLedgerStore().getConditions().setDelayRange(ofMillis(20), ofMillis(40));
        startCalls(200, this::sendBatch);
        extraAttemptCount = 0;
        latencies.clear();

        startCalls(1000, this::sendBatch);
        scenario.simulator.runFor(ofSeconds(1));

        assertThat(latencies)
                .filteredOn(latency -> latency.resultNow().toMillis() > 100)
                .hasSizeGreaterThan(50);
        assertThat(extraAttemptCount).isLessThan(10);
    }

    @Test
    void nodeReceivesOneAttemptOfABatchDuringAStorageStall() {
        scenario.simulator.getLedgerStore().getConditions().setDelayRange(ofMillis(800), ofMillis(801));

        startCalls(20, this::sendBatch);
        scenario.simulator.runFor(ofSeconds(1));

        int otherNodeCount = scenario.cluster.listNodes(Role.INGEST).size() - 1;
        assertThat(extraAttemptCount).isBetween(1, otherNodeCount * latencies.size());
    }

    @Test
    void scoresAvoidAPausedReplicaWithinTheLatencyBound() {
        Supplier<CompletableFuture<?>> scoreCandidates = () ->
                client.scoreCandidates(scenario.requests.drawScoreRequest().build());
        startCalls(200, scoreCandidates);

        scenario.cluster.getNode("replica-0").getProcess().pause();
        startCalls(1000, scoreCandidates);
        scenario.simulator.runFor(ofMillis(50));

        assertLatenciesBelow(ofMillis(50));
    }

    private CompletableFuture<?> sendBatch() {
        return client.sendEvents(scenario.requests.drawBatch(1).build(), this);
    }

    private void startCalls(int callCount, Supplier<CompletableFuture<?>> call) {
        for (int index = 0; index < callCount; index++) {
            long startNanos = scenario.simulator.getNanos();
            latencies.add(call.get().thenApply(_ -> Duration.ofNanos(scenario.simulator.getNanos() - startNanos)));
            scenario.simulator.runFor(ofMillis(5));
        }
    }

    private void assertLatenciesBelow(Duration limit) {
        assertThat(latencies)
                .allSatisfy(latency -> assertThat(latency.resultNow()).isLessThan(limit));
    }
}
