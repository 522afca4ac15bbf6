package dev.tuvalu.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.ingest.IngestCluster.Node;
import dev.tuvalu.testkit.FaultInjector;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends and resends batches through random nodes under random faults, while the leaders move and the nodes learn of it
 * late. {@code -Dtuvalu.seeds=N} sets the number of runs.
 */
final class IngestSimulationTest {
    private static final int PARTITION_COUNT = 2;
    private static final Duration FAULT_PHASE = Duration.ofSeconds(20);
    private static final String CONFIG = """
            cluster.partitions = %d
            ingest { checkpoint_interval = 700ms, request_timeout = 2s }
            log.ledger_max_age = 1s
            """.formatted(PARTITION_COUNT);

    /** A batch, and the lowest offset of the tokens that acknowledged it. */
    private static final class SentBatch {
        final SendEventsRequest request;
        final int partition;
        long tokenOffset = Long.MAX_VALUE;

        SentBatch(SendEventsRequest request) {
            this.request = request;
            this.partition = RoutingHash.compute(request).selectPartition(PARTITION_COUNT);
        }

        boolean isAcknowledged() {
            return tokenOffset != Long.MAX_VALUE;
        }
    }

    private final List<SentBatch> batches = new ArrayList<>();
    private final List<EventConsumer> liveConsumers = new ArrayList<>();
    private final List<EventConsumer> lateConsumers = new ArrayList<>();
    private final long[] acknowledgedOffsets = new long[PARTITION_COUNT];
    private IngestCluster cluster;
    private Simulator simulator;
    private RandomGenerator random;
    private boolean stopped;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("tuvalu.seeds", 200));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void logsEachAcknowledgedBatchOnceUnderRandomFaults(long seed) {
        cluster = new IngestCluster(seed, 3, CONFIG);
        simulator = cluster.simulator;
        random = simulator.getRandom();
        startConsumers();
        repeatAction(80, this::sendNewBatch);
        repeatAction(80, this::resendBatch);
        repeatAction(200, this::checkBarrier);
        repeatAction(2000, () -> cluster.assignLeader(random.nextInt(PARTITION_COUNT), pickNode()));
        repeatAction(200, () -> cluster.deliverPlacement(pickNode()));
        var faults = FaultInjector.startFaults(
                simulator,
                cluster.nodes.stream().map(node -> node.process).toList(),
                Duration.ofSeconds(1),
                Duration.ofSeconds(3));
        simulator.runFor(FAULT_PHASE);

        stopped = true;
        faults.stopFaults();
        cluster.publishPlacement();
        simulator.runFor(Duration.ofSeconds(8));
        batches.forEach(this::sendBatch);
        simulator.runUntil(() -> batches.stream().allMatch(SentBatch::isAcknowledged), Duration.ofSeconds(1));
        simulator.runFor(Duration.ofMillis(200));
        checkLogs(seed);
    }

    /** A late consumer mostly reads from a later leader than the one that committed an entry, and from the ledgers. */
    private void startConsumers() {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            liveConsumers.add(new EventConsumer(cluster, partition, Duration.ZERO, _ -> 0));
            EventConsumer live = liveConsumers.getLast();
            lateConsumers.add(new EventConsumer(
                    cluster,
                    partition,
                    Duration.ofMillis(700),
                    position -> Math.min(position, live.getEntries().size())));
        }
    }

    private void checkLogs(long seed) {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            var live = List.copyOf(liveConsumers.get(partition).getEntries());
            var late = lateConsumers.get(partition).getEntries();
            simulator.runUntil(() -> late.size() >= live.size(), Duration.ofMinutes(2));
            assertThat(late.subList(0, live.size()))
                    .as("OnlyCommittedEntriesAreServed, seed=%d", seed)
                    .isEqualTo(live);
        }
        for (SentBatch batch : batches) {
            List<Long> offsets = liveConsumers.get(batch.partition).findOffsets(batch.request);
            assertThat(offsets).as("EachBatchIsLoggedOnce, seed=%d", seed).hasSize(1);
            assertThat(offsets.getFirst()).as("TokenCoversBatch, seed=%d", seed).isLessThan(batch.tokenOffset);
        }
    }

    private void sendNewBatch() {
        batches.add(new SentBatch(TestBatches.createBatch(batches.size())));
        sendBatch(batches.getLast());
    }

    private void resendBatch() {
        if (!batches.isEmpty()) {
            int distance = random.nextInt(random.nextBoolean() ? batches.size() : Math.min(batches.size(), 3));
            sendBatch(batches.reversed().get(distance));
        }
    }

    private void sendBatch(SentBatch batch) {
        Node node = pickNode();
        if (node.process.isAlive()) {
            onToken(node.ingest.sendEvents(batch.request), token -> {
                long offset = token.getOffset(batch.partition);
                batch.tokenOffset = Math.min(batch.tokenOffset, offset);
                acknowledgedOffsets[batch.partition] = Math.max(acknowledgedOffsets[batch.partition], offset);
            });
        }
    }

    private void checkBarrier() {
        Node node = pickNode();
        if (node.process.isAlive()) {
            Token acknowledged = Token.ofOffsets(acknowledgedOffsets);
            onToken(
                    node.ingest.createBarrier(),
                    barrier -> assertThat(barrier.merge(acknowledged))
                            .as("BarrierCoversAcknowledgedBatches")
                            .isEqualTo(barrier));
        }
    }

    private void onToken(CompletableFuture<TokenResponse> response, Consumer<Token> action) {
        EventLoop loop = cluster.client.getContext().controlLoop();
        loop.onComplete(
                response,
                value -> action.accept(Token.parse(value.getToken(), "token")),
                error -> assertThat(error).isInstanceOf(TuvaluException.class));
    }

    private Node pickNode() {
        return cluster.nodes.get(random.nextInt(cluster.nodes.size()));
    }

    private void repeatAction(long meanIntervalMillis, Runnable action) {
        simulator.schedule(Duration.ofMillis(random.nextLong(2 * meanIntervalMillis)), () -> {
            if (!stopped) {
                action.run();
                repeatAction(meanIntervalMillis, action);
            }
        });
    }
}
