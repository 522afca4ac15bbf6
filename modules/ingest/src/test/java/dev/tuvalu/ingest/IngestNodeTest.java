package dev.tuvalu.ingest;

import static dev.tuvalu.ingest.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.core.data.EventBatch;
import dev.tuvalu.core.data.RequestLimits;
import dev.tuvalu.core.proto.EventEntry;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.IngestCluster.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class IngestNodeTest {
    private IngestCluster cluster;
    private Node leader;
    private Node follower;

    private void startCluster(String overrides) {
        cluster = new IngestCluster(1, 2, "cluster.partitions = 1\n" + overrides);
        leader = cluster.nodes.get(0);
        follower = cluster.nodes.get(1);
    }

    private List<List<StoredBatch>> readDataEntries() {
        var consumer = EventConsumer.startTraining(cluster);
        cluster.runForMillis(100);
        return consumer.getEntries().stream()
                .map(EventEntryCodec::decodeEntry)
                .filter(batches -> !batches.isEmpty())
                .toList();
    }

    private static SendEventsRequest createBatchAfter(String previousToken) {
        return createBatch(0).toBuilder().setPreviousToken(previousToken).build();
    }

    @Test
    void storesColumnsInSchemaOrderWithLabels() {
        startCluster("");
        var request = SendEventsRequest.newBuilder()
                .setBatchId("a")
                .addColumns(Column.newBuilder().setFeature("category").addIds(7).addIds(8))
                .addColumns(Column.newBuilder().setFeature("user").addIds(0).addIds(-1))
                .addColumns(Column.newBuilder().setFeature("author").addIds(5).addIds(6))
                .addColumns(Column.newBuilder().setFeature("clip").addIds(3).addIds(4))
                .addAllActionNames(List.of("like", "skip"))
                .setActions(ByteString.copyFrom(new byte[] {1, 0}));
        cluster.sendBatch(follower, request.build());

        var events = new EventBatch(4);
        events.addAll(readDataEntries().getFirst().getFirst());

        assertThat(IntStream.range(0, 4).mapToObj(events::getColumn))
                .containsExactly(new long[] {0, -1}, new long[] {3, 4}, new long[] {5, 6}, new long[] {7, 8});
        assertThat(events.getLabels()).containsExactly(0, 1);
    }

    @Test
    void concurrentBatchesShareOneEntryPerTickInTheirOrder() {
        startCluster("");
        cluster.simulator.getLedgerStore().getConditions().setDelayRange(Duration.ofMillis(1), Duration.ofMillis(1));
        var responses = new ArrayList<CompletableFuture<TokenResponse>>();
        for (int number = 0; number < 400; number++) {
            responses.add(leader.ingest.sendEvents(createBatch(number)));
            cluster.simulator.runFor(BatchCoalescer.TICK_INTERVAL.dividedBy(20));
        }
        cluster.awaitValue(LoopFutures.collectValues(responses));

        List<List<StoredBatch>> entries = readDataEntries();
        assertThat(entries).hasSizeBetween(20, 22);
        var events = new EventBatch(4);
        entries.forEach(batches -> batches.forEach(events::addAll));
        assertThat(Arrays.copyOf(events.getColumn(0), events.getSize()))
                .containsExactly(LongStream.range(0, 400).toArray());
    }

    @Test
    void sequentialBatchesDoNotWaitForTicks() {
        startCluster("");
        cluster.simulator
                .getLedgerStore()
                .getConditions()
                .setDelayRange(Duration.ofNanos(1000), Duration.ofNanos(1000));
        long startNanos = cluster.simulator.getNanos();

        IntStream.range(0, 20).forEach(number -> cluster.sendBatch(leader, createBatch(number)));

        assertThat(Duration.ofNanos(cluster.simulator.getNanos() - startNanos))
                .isLessThan(BatchCoalescer.TICK_INTERVAL.multipliedBy(5));
    }

    @Test
    void slowStorageReceivesUpToEightFullEntriesAtOnce() {
        startCluster("");
        leader.gate.closePaths("/logs/");

        var responses = IntStream.range(0, 20)
                .mapToObj(number -> leader.ingest.sendEvents(createBatch(number, 8000)))
                .toList();
        cluster.runForMillis(50);

        assertThat(leader.gate.getDelayedCount()).isEqualTo(8);
        leader.gate.openPaths("/logs/");
        cluster.awaitValue(LoopFutures.collectValues(responses));
        assertThat(readDataEntries()).hasSize(20);
    }

    @Test
    void groupsBatchesUpTo8000EventsAndNeverSplitsOne() {
        startCluster("");
        leader.gate.closePaths("/logs/");
        cluster.runForMillis(900);
        var responses = IntStream.of(3000, 3000, 2000, 1, 50_000, 5)
                .mapToObj(eventCount ->
                        leader.ingest.sendEvents(createBatch(cluster.simulator.getEventCount(), eventCount)))
                .toList();
        cluster.runForMillis(10);
        leader.gate.openPaths("/logs/");
        cluster.awaitValue(LoopFutures.collectValues(responses));

        assertThat(readDataEntries())
                .extracting(batches -> batches.stream()
                        .mapToInt(batch -> batch.getLabels().size())
                        .sum())
                .containsExactly(8000, 1, 50_000, 5);
    }

    @Test
    void appendsHeartbeatTwicePerSecond() {
        startCluster("");
        // The first heartbeat follows the takeover, and the later ones the common tick.
        cluster.runForMillis(1000);
        long startOffset = leader.ingest.listPartitions().getFirst().getOffset();
        cluster.runForMillis(5000);

        assertThat(leader.ingest.listPartitions().getFirst().getOffset()).isEqualTo(startOffset + 10);
        assertThat(follower.ingest.listPartitions()).isEmpty();
    }

    @Test
    void rejectsInvalidPreviousTokenWithoutSaving() {
        startCluster("");
        for (String token : List.of("nonsense", Token.of(1, 1).encode())) {
            TuvaluException failure = cluster.awaitFailure(leader.ingest.sendEvents(createBatchAfter(token)));
            assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
            assertThat(failure).hasMessageContaining("previous_token");
        }
        assertThat(readDataEntries()).isEmpty();
    }

    @Test
    void forwardsToNewLeaderWithoutWaitingForPausedOne() {
        startCluster("");
        leader.process.pause();
        var response = follower.ingest.sendEvents(createBatch(0));
        cluster.runForMillis(300);

        cluster.assignLeader(0, follower);
        cluster.publishPlacement();

        cluster.simulator.runUntil(response::isDone, Duration.ofMillis(100));
        assertThat(response).isCompleted();
    }

    @Test
    void failsAsUnavailableAfterRequestTimeout() {
        startCluster("ingest.request_timeout = 3s");
        leader.process.crash();
        var response = follower.ingest.sendEvents(createBatch(0));

        cluster.runForMillis(2990);
        assertThat(response).isNotDone();
        assertThat(cluster.awaitFailure(response).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void reportsStorageOutageAndRecoversWithoutNewPlacement() {
        startCluster("");
        var conditions = cluster.simulator.getLedgerStore().getConditions();
        conditions.setDisconnected(leader.process, true);
        var response = follower.ingest.sendEvents(createBatch(0));
        cluster.runForMillis(700);
        assertThat(leader.ingest.createReport().getStorageStallMillis()).isLessThan(1000);
        cluster.runForMillis(4000);
        assertThat(leader.ingest.createReport().getStorageStallMillis()).isGreaterThan(1000);
        assertThat(leader.ingest.isReady()).isFalse();

        conditions.heal();

        cluster.awaitToken(response);
        cluster.awaitLeadership(leader);
        assertThat(leader.ingest.createReport().getStorageStallMillis()).isZero();
        assertThat(readDataEntries()).hasSize(1);
    }

    @Test
    void keepsAcknowledgingWhileMetadataStoreIsUnavailable() {
        startCluster("");
        cluster.simulator.getMetadataStore().getConditions().setUnavailable(true);
        cluster.runForMillis(120_000);

        cluster.sendBatch(follower, createBatch(0));
        cluster.awaitToken(follower.ingest.createBarrier());

        assertThat(leader.ingest.isReady()).isTrue();
    }

    @Test
    void refusesAtBacklogLimitAcrossFailoverUntilEventsAreTrained() {
        startCluster("ingest.max_backlog = 10330");
        IntStream.range(0, 3).forEach(number -> cluster.sendBatch(leader, createBatch(number, 100)));
        cluster.runForMillis(15_000);
        cluster.sendBatch(leader, createBatch(3, 100));
        cluster.failOver(follower);

        TuvaluException refusal = cluster.awaitFailure(follower.ingest.sendEvents(createBatch(4, 100)));
        assertThat(refusal.getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(follower.getCount("tuvalu.ingest.refusals", "reason", "backlog"))
                .isEqualTo(1);
        assertThat(cluster.sendBatch(follower, createBatch(0, 100)).isEmpty()).isFalse();

        assertThat(readDataEntries()).hasSize(4);
        cluster.runForMillis(200);
        assertThat(follower.ingest.listPartitions().getFirst().getBacklogBytes())
                .isZero();
        cluster.sendBatch(follower, createBatch(4, 100));
    }

    @Test
    void refusesAtPendingLimitUntilBatchesAreAcknowledged() {
        startCluster("ingest.max_pending = 1000");
        var admitted = follower.ingest.sendEvents(createBatch(0, 1000));

        assertThat(cluster.awaitFailure(follower.ingest.sendEvents(createBatch(1))))
                .hasMessageContaining("ingest.max_pending");
        cluster.awaitToken(admitted);
        cluster.sendBatch(follower, createBatch(1));
    }

    @Test
    void groupsNoMoreBatchesInAnEntryThanOneStepHolds() {
        startCluster("model { dimension = 256, features = [user, clip, author, category, a, b, c, d] }");
        // The first batches fill the pipeline of appends, so that the later ones are grouped.
        List<CompletableFuture<TokenResponse>> responses = IntStream.range(0, 40)
                .mapToObj(number -> leader.ingest.sendEvents(createBatch(number, 1000)))
                .toList();
        responses.forEach(cluster::awaitToken);

        assertThat(responses.stream()
                        .collect(Collectors.groupingBy(CompletableFuture::join))
                        .values())
                .anyMatch(batches -> batches.size() > 1)
                .allMatch(batches -> RequestLimits.computeMaxStepBytes(
                                cluster.client.getContext().schema(), batches.size() * 1000L)
                        <= RequestLimits.MAX_ENTRY_STEP_BYTES);
    }

    @Test
    void servesEntriesThatLeftMemoryFromLedgers() {
        startCluster("");
        IntStream.range(0, 12).forEach(number -> cluster.sendBatch(leader, createBatch(number, 50_000)));

        assertThat(readDataEntries()).hasSize(12);
    }

    @Test
    void newLeaderServesAcknowledgedEntriesBeforeItHasLoadedTheFingerprints() {
        startCluster("");
        cluster.sendBatch(leader, createBatch(0));
        follower.process.restart();
        follower.gate.closePaths("/checkpoints/");

        cluster.assignLeader(0, follower);
        cluster.publishPlacement();

        assertThat(readDataEntries()).hasSize(1);
        assertThat(follower.ingest.isReady()).isFalse();
    }

    @Test
    void refusesEntryOfNewerFormat() {
        ByteString entry = EventEntry.newBuilder().setFormatVersion(9).build().toByteString();

        assertThatThrownBy(() -> EventEntryCodec.decodeEntry(entry)).hasMessageContaining("format_version=9");
    }

    @Test
    void refusesSettingOutOfRangeByName() {
        assertThatThrownBy(() -> startCluster("ingest.retry_horizon = 0s"))
                .hasMessageContaining("ingest.retry_horizon is 0s");
    }
}
