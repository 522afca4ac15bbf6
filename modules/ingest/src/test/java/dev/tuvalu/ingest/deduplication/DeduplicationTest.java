package dev.tuvalu.ingest.deduplication;

import static dev.tuvalu.ingest.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.proto.Problem;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.ingest.EventConsumer;
import dev.tuvalu.ingest.IngestCluster;
import dev.tuvalu.ingest.IngestCluster.Node;
import dev.tuvalu.ingest.TestBatches;
import dev.tuvalu.log.proto.LogMetadata;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@ParameterizedClass
@ValueSource(booleans = {false, true})
final class DeduplicationTest {
    private static final SendEventsRequest BATCH = createBatch(0);

    private final boolean successorHasStandby;
    private IngestCluster cluster;
    private Node first;
    private Node second;
    private EventConsumer consumer;

    DeduplicationTest(boolean successorHasStandby) {
        this.successorHasStandby = successorHasStandby;
    }

    private void failOver(Node successor) {
        if (!successorHasStandby) {
            successor.process.crash();
        }
        cluster.failOver(successor);
    }

    private void startCluster(String overrides) {
        cluster = new IngestCluster(
                1, 2, "cluster.partitions = 1, ingest.checkpoint_interval = 1s, log.ledger_max_age = 1s\n" + overrides);
        first = cluster.nodes.get(0);
        second = cluster.nodes.get(1);
        consumer = EventConsumer.startTraining(cluster);
    }

    private int countCopiesAfterRetry(Node node) {
        cluster.sendBatch(node, BATCH);
        cluster.runForMillis(600);
        return consumer.findOffsets(BATCH).size();
    }

    private long readStartOffset() throws InvalidProtocolBufferException {
        var stored = cluster.awaitValue(cluster.client.getStorage().metadata().readLinearizable("/logs/events-0"));
        return LogMetadata.parseFrom(stored.value()).getStartOffset();
    }

    @Test
    void logsRetryThroughAnotherNodeOnce() {
        startCluster("");
        Token original = cluster.sendBatch(first, BATCH);

        assertThat(cluster.sendBatch(second, BATCH).getOffset(0)).isGreaterThanOrEqualTo(original.getOffset(0));
        assertThat(countCopiesAfterRetry(first)).isEqualTo(1);
        assertThat(first.getCount("tuvalu.ingest.events")).isEqualTo(1);
        assertThat(first.getCount("tuvalu.ingest.duplicates")).isEqualTo(2);
    }

    @Test
    void reportsThatADuplicateMayStemFromTheNodesOwnAttempt() {
        startCluster("");
        cluster.sendBatch(second, createBatch(1));
        cluster.simulator.getNetwork().setBlocked(first.process, second.process, true);
        var response = second.ingest.sendEvents(BATCH);
        cluster.runForMillis(100);

        cluster.failOver(second);

        assertThat(cluster.awaitValue(response).getRetried()).isTrue();
        assertThat(cluster.awaitValue(second.ingest.sendEvents(BATCH)).hasRetried())
                .isFalse();
    }

    @Test
    void logsSameBatchIdWithOtherEventsAsAnotherBatch() {
        startCluster("");
        SendEventsRequest other =
                createBatch(1).toBuilder().setBatchId(BATCH.getBatchId()).build();
        cluster.sendBatch(first, other);

        assertThat(countCopiesAfterRetry(first)).isEqualTo(1);
        assertThat(consumer.findOffsets(other)).hasSize(1);
    }

    @Test
    void logsBothOfTwoBatchesWithEqualRoutingHashes() {
        startCluster("");
        List<SendEventsRequest> batches = TestBatches.createCollidingBatches();
        assertThat(RoutingHash.compute(batches.getFirst())).isEqualTo(RoutingHash.compute(batches.getLast()));

        batches.forEach(batch -> cluster.sendBatch(first, batch));

        assertThat(first.getCount("tuvalu.ingest.events")).isEqualTo(6);
    }

    @Test
    void acknowledgesDuplicateOnlyAfterOriginalIsCommitted() {
        startCluster("");
        first.gate.closePaths("/logs/");
        var original = first.ingest.sendEvents(BATCH);
        var duplicate = second.ingest.sendEvents(BATCH);
        cluster.runForMillis(500);
        assertThat(duplicate).isNotDone();

        first.gate.openPaths("/logs/");

        assertThat(cluster.awaitToken(duplicate)).isEqualTo(cluster.awaitToken(original));
        assertThat(countCopiesAfterRetry(first)).isEqualTo(1);
    }

    @Test
    void refusesNewBatchesAtFingerprintLimitUntilOldOnesExpire() {
        startCluster("ingest { max_fingerprints = 3, retry_horizon = 20s }");
        IntStream.range(0, 3).forEach(number -> cluster.sendBatch(first, createBatch(number)));

        TuvaluException refusal = cluster.awaitFailure(second.ingest.sendEvents(createBatch(3)));
        assertThat(refusal.getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(refusal).hasMessageContaining("ingest.max_fingerprints");
        assertThat(countCopiesAfterRetry(first)).isEqualTo(1);

        cluster.runForMillis(3000);
        failOver(second);
        assertThat(cluster.awaitFailure(second.ingest.sendEvents(createBatch(3))))
                .hasMessageContaining("ingest.max_fingerprints");

        cluster.runForMillis(20_000);
        assertThat(cluster.sendBatch(second, createBatch(3)).isEmpty()).isFalse();
    }

    @Test
    void keepsTheLastTenthOfTheFingerprintsForLargeBatches() {
        startCluster("ingest.max_fingerprints = 20");
        IntStream.range(0, 18).forEach(number -> cluster.sendBatch(first, createBatch(number)));

        assertThat(cluster.awaitFailure(first.ingest.sendEvents(createBatch(18, 99))))
                .hasMessageContaining("ingest.max_fingerprints");
        cluster.sendBatch(first, createBatch(19, 100));
        cluster.sendBatch(first, createBatch(20, 100));
        assertThat(cluster.awaitFailure(first.ingest.sendEvents(createBatch(21, 100))))
                .hasMessageContaining("ingest.max_fingerprints");
    }

    @Test
    void acceptsASmallBatchSoonAfterAFloodOfSmallBatches() {
        startCluster("ingest.max_fingerprints = 20");
        IntStream.range(0, 18).forEach(number -> cluster.sendBatch(first, createBatch(number)));
        cluster.runForMillis(30_000);

        var response = first.ingest.sendEvents(createBatch(18));
        cluster.runForMillis(1000);

        assertThat(response).isCompleted();
    }

    /** The reserve has 100 fingerprints for 44 s of retention. Only the large batches reach the limit of 2,000. */
    @ParameterizedTest
    @CsvSource({"1, 1800", "100, 2000"})
    void acceptsBatchesInEverySecondOfAFloodAndForgetsNone(int eventCount, int limit) {
        startCluster("ingest { max_fingerprints = 2000, retry_horizon = 40s }");
        var floodResponses = IntStream.range(0, limit)
                .mapToObj(number -> first.ingest.sendEvents(createBatch(number, number == 0 ? 1 : eventCount)))
                .toList();
        cluster.runForMillis(2000);
        assertThat(floodResponses).allMatch(response -> response.state() == Future.State.SUCCESS);

        long acceptedCount = 0;
        for (int second = 1; second <= 35; second++) {
            int firstNumber = limit + 20 * second;
            var responses = IntStream.range(firstNumber, firstNumber + 20)
                    .mapToObj(number -> first.ingest.sendEvents(createBatch(number, eventCount)))
                    .toList();
            cluster.runForMillis(1000);
            long count = responses.stream()
                    .filter(response -> response.state() == Future.State.SUCCESS)
                    .count();
            assertThat(count).as("second %d", second).isPositive();
            acceptedCount += count;
        }

        assertThat(acceptedCount).isBetween(70L, 100L);
        assertThat(countCopiesAfterRetry(first)).isEqualTo(1);
    }

    /** The limit of 1,800 sustains 40 batches/s for 44 s of retention. The reserve admits about 2 batches/s. */
    @Test
    @ExpectedToFail(
            value = "Only the reserve admits batches until the flood's fingerprints expire",
            withExceptions = AssertionError.class)
    void acceptsTenBatchesPerSecondAfterAFloodOfSmallBatches() {
        startCluster("ingest { max_fingerprints = 2000, retry_horizon = 40s }");
        cluster.awaitValue(LoopFutures.collectValues(IntStream.range(0, 1800)
                .mapToObj(number -> first.ingest.sendEvents(createBatch(number)))
                .toList()));
        cluster.runForMillis(5000);

        for (int number = 1800; number < 1900; number++) {
            var response = first.ingest.sendEvents(createBatch(number));
            cluster.runForMillis(100);

            assertThat(response).as("batch %d", number).isCompleted();
        }
    }

    @Test
    void reportsAFullFingerprintSetAndStillAcceptsADeletion() {
        startCluster("ingest { max_fingerprints = 200, retry_horizon = 20s }");
        IntStream.range(0, 180).forEach(number -> cluster.sendBatch(first, createBatch(number)));
        assertThat(first.ingest.createReport().getProblemsList())
                .extracting(Problem::getCause)
                .containsExactly(Problem.Cause.EVENTS_REFUSED);
        IntStream.range(180, 200).forEach(number -> cluster.sendBatch(first, createBatch(number, 100)));

        cluster.awaitToken(first.ingest.deleteRows(DeleteRowsRequest.newBuilder()
                .setBatchId("erasure")
                .setFeature("user")
                .addIds(1)
                .build()));

        cluster.runForMillis(25_000);
        assertThat(first.ingest.createReport().getProblemsList()).isEmpty();
    }

    @Test
    void remembersBatchUntilHorizonAcrossLeadersAndThenForgetsIt() {
        // Fingerprints are retained for a tenth longer, which makes 30 s.
        startCluster("ingest.retry_horizon = 27s");
        cluster.sendBatch(first, BATCH);
        for (Node successor : new Node[] {second, first, second}) {
            cluster.runForMillis(7000);
            failOver(successor);
        }
        cluster.runForMillis(8000);
        assertThat(countCopiesAfterRetry(second)).isEqualTo(1);

        cluster.runForMillis(6000);
        assertThat(countCopiesAfterRetry(second)).isEqualTo(2);
    }

    @Test
    void doesNotAgeFingerprintsWhileThereIsNoLeader() {
        startCluster("ingest.retry_horizon = 10s");
        cluster.sendBatch(first, BATCH);
        cluster.runForMillis(3000);
        first.process.crash();
        cluster.runForMillis(60_000);
        failOver(second);

        assertThat(countCopiesAfterRetry(second)).isEqualTo(1);
    }

    @Test
    void checkpointOmitsUncommittedBatch() {
        startCluster("");
        first.gate.closePaths("/checkpoints/");
        cluster.simulator.runUntil(() -> first.gate.getDelayedCount() > 0, Duration.ofSeconds(2));
        first.gate.closePaths("/logs/");
        var lost = first.ingest.sendEvents(BATCH);
        cluster.runForMillis(10);
        first.gate.openPaths("/checkpoints/");
        cluster.runForMillis(200);
        assertThat(cluster.simulator.getMetadataStore().listPaths()).contains("/checkpoints/fingerprints-0");

        failOver(second);

        assertThat(lost).isNotDone();
        assertThat(countCopiesAfterRetry(second)).isEqualTo(1);
    }

    @Test
    void keepsTrainedEventsUntilCheckpointCoversThem() throws InvalidProtocolBufferException {
        startCluster("");
        first.gate.closePaths("/checkpoints/");
        cluster.sendBatch(first, BATCH);
        cluster.runForMillis(10_000);
        assertThat(readStartOffset()).isZero();

        failOver(second);

        assertThat(countCopiesAfterRetry(second)).isEqualTo(1);
    }

    @Test
    void remembersBatchAfterItsEntryIsTruncated() throws InvalidProtocolBufferException {
        startCluster("");
        Token token = cluster.sendBatch(first, BATCH);
        cluster.runForMillis(5000);
        assertThat(readStartOffset()).isGreaterThan(token.getOffset(0));

        failOver(second);

        assertThat(countCopiesAfterRetry(second)).isEqualTo(1);
    }

    @Test
    void startsAgainWhenLogWasTruncatedPastLoadedCheckpoint() throws InvalidProtocolBufferException {
        startCluster("");
        cluster.runForMillis(3000);
        second.process.restart();
        // The successor loads a checkpoint, but cannot fence the log while the previous leader continues.
        second.gate.closePaths("/logs/");
        cluster.assignLeader(0, second);
        cluster.deliverPlacement(second);
        cluster.runForMillis(100);
        cluster.assignLeader(0, first);
        Token token = cluster.sendBatch(first, BATCH);
        cluster.runForMillis(5000);
        assertThat(readStartOffset()).isGreaterThan(token.getOffset(0));

        first.process.crash();
        second.gate.openPaths("/logs/");
        cluster.awaitLeadership(second);
        cluster.sendBatch(second, BATCH);

        assertThat(second.getCount("tuvalu.ingest.duplicates")).isEqualTo(1);
        assertThat(second.getCount("tuvalu.ingest.events")).isZero();
    }

    @Test
    void standbyTakesOverWithoutTheCheckpointWithin50Milliseconds() {
        startCluster("");
        second.process.crash();
        List<SendEventsRequest> batches =
                IntStream.range(0, 30_100).mapToObj(TestBatches::createBatch).toList();
        cluster.awaitValue(LoopFutures.collectValues(batches.subList(0, 30_000).stream()
                .map(first.ingest::sendEvents)
                .toList()));
        second.process.restart();
        second.gate.closePaths("/checkpoints/");
        cluster.publishPlacement();
        // These arrive during the load of the three chunks, after it, and after the last poll.
        batches.subList(30_000, batches.size()).forEach(batch -> cluster.sendBatch(first, batch));
        long failureNanos = cluster.simulator.getNanos();

        cluster.failOver(second);

        assertThat(Duration.ofNanos(cluster.simulator.getNanos() - failureNanos))
                .isLessThan(Duration.ofMillis(50));
        cluster.awaitValue(LoopFutures.collectValues(
                batches.stream().map(second.ingest::sendEvents).toList()));
        assertThat(second.getCount("tuvalu.ingest.duplicates")).isEqualTo(batches.size());
    }

    @Test
    void standbyThatIsBehindTheTruncatedLogLoadsTheCheckpoint() throws InvalidProtocolBufferException {
        startCluster("");
        cluster.runForMillis(1000);
        cluster.simulator.getNetwork().setPartitioned(first.process, second.process, true);
        Token token = cluster.sendBatch(first, BATCH);
        cluster.runForMillis(5000);
        assertThat(readStartOffset()).isGreaterThan(token.getOffset(0));

        failOver(second);

        assertThat(countCopiesAfterRetry(second)).isEqualTo(1);
    }

    @Test
    void restoresCheckpointOfSeveralChunks() {
        startCluster("");
        int batchCount = 30_000;
        for (Node node : new Node[] {first, second}) {
            var responses = IntStream.range(0, batchCount)
                    .mapToObj(number -> node.ingest.sendEvents(createBatch(number)))
                    .toList();
            cluster.awaitValue(LoopFutures.collectValues(responses));
            if (node.equals(first)) {
                cluster.runForMillis(5000);
                failOver(second);
            }
        }

        assertThat(second.getCount("tuvalu.ingest.duplicates")).isEqualTo(batchCount);
    }
}
