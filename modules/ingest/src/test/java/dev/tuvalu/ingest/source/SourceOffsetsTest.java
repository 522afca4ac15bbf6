package dev.tuvalu.ingest.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.RejectedRecord;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.LegacyEventEntry;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.BatchEncoder;
import dev.tuvalu.ingest.EventConsumer;
import dev.tuvalu.ingest.IngestCluster;
import dev.tuvalu.ingest.IngestCluster.Node;
import dev.tuvalu.ingest.TestBatches;
import dev.tuvalu.ingest.deduplication.FingerprintCheckpointCodec;
import dev.tuvalu.ingest.proto.PartitionHeader;
import dev.tuvalu.request.RequestValidator;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class SourceOffsetsTest {
    private IngestCluster cluster;
    private EventConsumer consumer;
    private int batchCount;

    static IntStream listSeeds() {
        return IntStream.range(0, 20);
    }

    @Test
    void savesOnlyBatchesThatStartAtTheOffset() {
        startCluster(1);
        Node node = cluster.nodes.getLast();

        assertThat(sendRange(node, "a", 0, 10)).isEqualTo(10);
        assertThat(sendRange(node, "a", 0, 10)).isEqualTo(10);
        assertThat(sendRange(node, "a", 0, 5)).isEqualTo(10);
        assertThat(sendRange(node, "a", 9, 20)).isEqualTo(10);
        assertThat(cluster.awaitFailure(node.ingest.sendEvents(createBatch("a", 15, 16))))
                .hasMessageContaining("is 15, which leaves a gap; expected the source's offset 10");
        assertThat(sendRange(node, "a", 10, 11)).isEqualTo(11);
        assertThat(sendRange(node, "b", 0, 1)).isEqualTo(1);

        assertThat(cluster.nodes.getFirst().getCount("tuvalu.ingest.events")).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "#hold/x",
                "#fingerprints-lost",
                "#offsets-lost-before/x",
                "#offsets-unknown-before/1",
                "#0123456789abcdef0123456789abcdef"
            })
    void refusesABatchWithAReservedSourceName(String name) {
        Schema schema = Schema.fromConfig(ConfigFactory.load());
        var validator = new RequestValidator(schema);
        validator.validateEvents(createBatch("a" + name, 0, 1));

        assertThatExceptionOfType(TuvaluException.class)
                .isThrownBy(() -> validator.validateEvents(createBatch(name, 0, 1)))
                .withMessageContainingAll("source.name", "reserved");
    }

    @Test
    void reportsARepeatedRangeAsADuplicate() {
        startCluster(1);
        Node node = cluster.nodes.getLast();

        assertThat(List.of(createBatch("a", 0, 10), createBatch("a", 0, 10)))
                .map(batch -> cluster.awaitValue(node.ingest.sendEvents(batch)).getDuplicate())
                .containsExactly(false, true);
    }

    @ParameterizedTest
    @CsvSource({"0, a, false", "30000, a, false", "0, #hold/1, true", "30000, #hold/1, true"})
    void listIsExhaustiveUntilASourceIsRemoved(int delayMillis, String removedName, boolean isExhaustive) {
        startCluster(1);
        Node node = cluster.nodes.getLast();
        sendRange(node, "a", 0, 10);

        cluster.awaitValue(node.ingest.updateSources(UpdateSourcesRequest.newBuilder()
                .setBatchId("removal")
                .addRemovedNames(removedName)
                .build()));
        cluster.runForMillis(delayMillis);
        cluster.failOver(node);

        assertThat(cluster.awaitValue(node.ingest.listSources()).getExhaustive())
                .isEqualTo(isExhaustive);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30_000})
    void listsUpdatedOffsetsAfterFailoverFromLogOrCheckpoint(int delayMillis) {
        startCluster(1);
        Node node = cluster.nodes.getLast();
        sendRange(node, "rewound", 0, 10);
        sendRange(node, "removed", 0, 10);
        SendEventsRequest.Builder batch = createBatch("kept", 0, 3).toBuilder();
        batch.getSourceBuilder().setEpoch(0);
        cluster.awaitValue(node.ingest.sendEvents(batch.build()));
        Source rewound = createSource("rewound", 4).setEpoch(7).build();

        cluster.awaitValue(node.ingest.updateSources(
                createUpdate(rewound).addRemovedNames("removed").build()));
        cluster.runForMillis(delayMillis);
        cluster.failOver(node);

        assertThat(cluster.awaitValue(node.ingest.listSources()).getSourcesList())
                .containsExactly(createSource("kept", 3).setEpoch(0).build(), rewound);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30_000})
    void keepsRejectedRecordsUntilTheNextBatchAndTheStateBeyondItAfterFailoverFromLogOrCheckpoint(int delayMillis) {
        startCluster(1);
        Node node = cluster.nodes.getLast();
        ByteString state = ByteString.copyFromUtf8("state");
        SendEventsRequest.Builder batch = createBatch("a", 0, 10).toBuilder();
        batch.getSourceBuilder()
                .addRejectedRecords(createRejection(3, 11))
                .setState(state)
                .setEpoch(4);
        cluster.awaitValue(node.ingest.sendEvents(batch.build()));
        batch.getSourceBuilder().addRejectedRecords(createRejection(4, 12)).setState(ByteString.EMPTY);
        assertThat(cluster.awaitValue(node.ingest.sendEvents(batch.build())).getDuplicate())
                .isTrue();
        cluster.runForMillis(delayMillis);
        cluster.failOver(node);

        Source.Builder expected = createSource("a", 10).setState(state).setEpoch(4);
        assertThat(cluster.awaitValue(node.ingest.listSources()).getSourcesList())
                .containsExactly(expected.clone()
                        .addRejectedRecords(createRejection(3, 11))
                        .build());
        cluster.awaitValue(node.ingest.sendEvents(createEmptyBatch(
                SourceRange.newBuilder().setName("a").setStartOffset(10).setEndOffset(10))));
        assertThat(cluster.awaitValue(node.ingest.listSources()).getSourcesList())
                .containsExactly(expected.build());
    }

    @Test
    void exclusionsOfOlderFormatsAreRejectedRecordsUntilABatchPassesThem() {
        Fingerprint source = Fingerprint.computeForSource("a");
        var header = PartitionHeader.newBuilder().setFormatVersion(4);
        header.addSourceOffsetsBuilder()
                .setName("a")
                .setFingerprintHigh(source.high())
                .setFingerprintLow(source.low())
                .addAllLegacyRejectedOffsets(List.of(1L, 5L));
        var entry = LegacyEventEntry.newBuilder().setFormatVersion(7);
        entry.addBatchesBuilder()
                .setSourceName("a")
                .setFingerprintHigh(source.high())
                .setFingerprintLow(source.low())
                .setSourceEndOffset(2)
                .addSourceExcludedOffsets(7)
                .addSourceExcludedChecksums(11);

        var offsets = new SourceOffsets(
                FingerprintCheckpointCodec.decodeHeader(header.build().toByteString()));
        offsets.addBatches(EventEntryCodec.decodeEntry(entry.build().toByteString()));

        assertThat(offsets.listSources().getSources(0).getRejectedRecordsList())
                .containsExactlyInAnyOrder(createRejection(5, 0), createRejection(7, 11));
    }

    @Test
    void pseudoSourcesOfAnOlderHeaderBecomeControlState() {
        var legacy = PartitionHeader.newBuilder().setFormatVersion(5).setLostFingerprintsSecond(3);
        legacy.addSourceOffsetsBuilder().setName("#hold/1");
        legacy.addSourceOffsetsBuilder().setName(SourceNames.LOST_FINGERPRINTS_MARKER);

        assertThat(FingerprintCheckpointCodec.decodeHeader(legacy.build().toByteString()))
                .isEqualTo(legacy.clearSourceOffsets().build());
    }

    @Test
    void refusesOnlyGrowthAtTheSizeLimitUntilASourceReportsItsRejectedRecords() {
        startCluster(1);
        Node leader = cluster.nodes.getFirst();
        var full = SourceRange.newBuilder().setEndOffset(Limits.MAX_EVENTS);
        LongStream.range(0, Limits.MAX_EVENTS).forEach(offset -> full.addRejectedRecords(createRejection(offset, 1)));
        // Each has 533 kB, so the last one reaches the limit of 8 MiB.
        var accepted = LoopFutures.collectValues(IntStream.range(0, 16)
                .mapToObj(index -> leader.ingest.sendEvents(createEmptyBatch(full.setName("source-" + index))))
                .toList());
        SendEventsRequest further = createEmptyBatch(full.setName("new"));

        assertThat(cluster.awaitFailure(leader.ingest.sendEvents(further))).hasMessageContaining("rejected records");
        cluster.awaitValue(accepted);
        assertThat(sendRange(leader, "other", 0, 1)).isEqualTo(1);
        assertThat(cluster.awaitFailure(leader.ingest.sendEvents(further)).getCode())
                .isEqualTo(ErrorCode.OVERLOADED);
        sendRange(leader, "source-0", Limits.MAX_EVENTS, Limits.MAX_EVENTS + 1);
        assertThat(cluster.awaitValue(leader.ingest.sendEvents(further)).getSourceOffset())
                .isEqualTo(Limits.MAX_EVENTS);
    }

    @Test
    void refusesAnUnknownActionWithTheErrorThatConsumersRetryUnlessItsRangeIsSaved() {
        startCluster(1);
        Node node = cluster.nodes.getFirst();
        SendEventsRequest batch =
                createBatch("a", 0, 1).toBuilder().setActionNames(0, "buy").build();
        new RequestValidator(Schema.fromConfig(ConfigFactory.load())).validateEvents(batch);

        assertThat(cluster.awaitFailure(node.ingest.sendEvents(batch)))
                .matches(ErrorMessages::isUnknownActionError)
                .hasMessageContaining("events[0].action: \"buy\" is not one of");
        assertThat(cluster.awaitFailure(node.ingest.sendEvents(batch.toBuilder()
                        .setActionNames(0, "view")
                        .addActionNames("buy")
                        .build())))
                .hasMessageContaining("action_names[1]: \"buy\"");
        sendRange(node, "a", 0, 1);
        assertThat(cluster.awaitValue(node.ingest.sendEvents(batch)).getSourceOffset())
                .isEqualTo(1);
    }

    @Test
    void rewindPrecedesLaterBatchAndIsNotRepeatedByRetry() {
        startCluster(1);
        Node leader = cluster.nodes.getFirst();
        sendRange(leader, "a", 0, 10);
        UpdateSourcesRequest rewind = createUpdate(createSource("a", 4).build()).build();

        var _ = leader.ingest.updateSources(rewind);
        assertThat(cluster.awaitFailure(leader.ingest.sendEvents(createBatch("a", 10, 12))))
                .hasMessageContaining("offset 4");
        sendRange(leader, "a", 4, 10);
        cluster.awaitValue(leader.ingest.updateSources(rewind));

        assertThat(sendRange(leader, "a", 4, 5)).isEqualTo(10);
    }

    @Test
    void offsetsOfOlderFormatsDecideAndGetTheirNamesFromTheNextBatch() {
        // The 0.2.0 preview wrote both: a header of version 2 with a=5 and b=3, and an entry of version 3 with b's
        // offsets 7 and 8.
        ByteString header = ByteString.copyFrom(
                Base64.getDecoder().decode("CAIyFAlGJthhfKAP+BE/q02YRDpqghgFMhQJu120I5EKeIARFAIbzFk57EYYAw=="));
        ByteString entry = ByteString.copyFrom(Base64.getDecoder()
                .decode("CAMSPRogAQAAAAAAAAABAAAAAAAAAAEAAAAAAAAAAQAAAAAAAAAiAQEpu120I5EKeIAxFAIbzFk57EaQAQmYAQc="));
        var offsets = new SourceOffsets(FingerprintCheckpointCodec.decodeHeader(header));
        offsets.addBatches(EventEntryCodec.decodeEntry(entry));
        var currentHeader = PartitionHeader.newBuilder();
        offsets.writeHeader(currentHeader);
        var reloaded = new SourceOffsets(currentHeader.build());
        Map<Fingerprint, Source> listed =
                SourceNames.indexSources(reloaded.listSources().getSourcesList());

        Map.of("a", 5L, "b", 9L).forEach((name, expectedOffset) -> {
            Fingerprint fingerprint = BatchEncoder.getFingerprint(
                    BatchEncoder.encodeBatch(Schema.fromConfig(ConfigFactory.load()), createBatch(name, 0, 1))
                            .getBatch());
            assertThat(reloaded.getOffset(fingerprint)).isEqualTo(expectedOffset);
            assertThat(listed.get(Fingerprint.computeForSource(name)).getOffset())
                    .isEqualTo(expectedOffset);
        });

        Source unnamed = reloaded.listSources().getSources(0);
        cluster = new IngestCluster(1, 2, "cluster.partitions = 4");
        Node node = cluster.nodes.getLast();

        cluster.awaitValue(node.ingest.updateSources(createUpdate(unnamed).build()));

        assertThat(cluster.awaitValue(node.ingest.listSources()).getSourcesList())
                .containsExactly(unnamed);
        assertThat(sendRange(node, "a", 0, 1)).isEqualTo(5);
        assertThat(sendRange(node, "a", 5, 6)).isEqualTo(6);
        assertThat(cluster.awaitValue(node.ingest.listSources()).getSourcesList())
                .containsExactly(createSource("a", 6).build());
    }

    @Test
    void remembersOffsetBeyondRetryHorizonTruncationAndFailover() {
        startCluster(1);
        sendRange(cluster.nodes.getFirst(), "a", 0, 10);
        cluster.runForMillis(30_000);
        Node successor = cluster.nodes.getLast();
        cluster.failOver(successor);

        assertThat(sendRange(successor, "a", 0, 7)).isEqualTo(10);
        assertThat(successor.getCount("tuvalu.ingest.events")).isZero();
    }

    @Test
    void reportsOffsetOnlyAfterItsCommit() {
        startCluster(1);
        Node leader = cluster.nodes.getFirst();
        leader.gate.closePaths("/logs/");
        var original = leader.ingest.sendEvents(createBatch("a", 0, 10));
        var overlapping = leader.ingest.sendEvents(createBatch("a", 0, 20));
        cluster.runForMillis(500);
        assertThat(overlapping).isNotDone();

        leader.gate.openPaths("/logs/");

        var expected = cluster.awaitValue(original).toBuilder().setDuplicate(true);
        assertThat(cluster.awaitValue(overlapping)).isEqualTo(expected.build());
    }

    @Test
    void refusesOnlyNewSourcesAtTheLimit() {
        startCluster(1);
        Node leader = cluster.nodes.getFirst();
        var accepted = LoopFutures.collectValues(IntStream.range(0, SourceOffsets.MAX_SOURCE_COUNT)
                .mapToObj(index -> leader.ingest.sendEvents(createBatch("source-" + index, 0, 1)))
                .toList());

        assertThat(cluster.awaitFailure(leader.ingest.sendEvents(createBatch("new", 0, 1)))
                        .getCode())
                .isEqualTo(ErrorCode.TOO_LARGE);
        assertThat(cluster.awaitValue(accepted)).allMatch(response -> response.getSourceOffset() == 1);

        cluster.runForMillis(5000);
        cluster.failOver(cluster.nodes.getLast());
        assertThat(sendRange(cluster.nodes.getLast(), "source-7", 0, 2)).isEqualTo(1);
        assertThat(sendRange(cluster.nodes.getLast(), "source-7", 1, 2)).isEqualTo(2);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void concurrentSendersLogEachOffsetOnceAcrossFailover(int seed) {
        startCluster(seed);
        var random = new Random(seed);
        long[] senderOffsets = new long[3];
        int failoverRound = random.nextInt(200);
        for (int round = 0; round < 200; round++) {
            int sender = random.nextInt(senderOffsets.length);
            SendEventsRequest batch =
                    createBatch("a", senderOffsets[sender], senderOffsets[sender] + random.nextInt(1, 10));
            CompletableFuture<TokenResponse> call =
                    cluster.nodes.getLast().ingest.sendEvents(batch);
            var _ = call.thenAccept(response -> senderOffsets[sender] = response.getSourceOffset());
            cluster.runForMillis(random.nextInt(8));
            if (round == failoverRound) {
                cluster.failOver(cluster.nodes.getLast());
            }
        }
        cluster.runForMillis(5000);

        long endOffset = sendRange(cluster.nodes.getLast(), "a", 0, 1);
        List<Long> loggedOffsets = consumer.getEntries().stream()
                .flatMap(entry -> EventEntryCodec.decodeEntry(entry).stream())
                .flatMap(batch -> LongStream.range(
                                batch.getSource().getStartOffset(),
                                batch.getSource().getEndOffset())
                        .boxed())
                .toList();
        assertThat(loggedOffsets)
                .hasSizeGreaterThan(50)
                .isEqualTo(LongStream.range(0, endOffset).boxed().toList());
    }

    /** Stored offsets are found by these hashes. */
    @Test
    void hashesOfSourceAreStable() {
        SendEventsRequest batch = createBatch("a", 3, 4);

        assertThat(Fingerprint.compute(batch)).isEqualTo(new Fingerprint(-572062171574819258L, -9049356434960176321L));
        assertThat(RoutingHash.compute(batch).high()).isEqualTo(-1586309919681319596L);
    }

    private void startCluster(int seed) {
        cluster = new IngestCluster(
                seed,
                2,
                "cluster.partitions = 1, ingest { checkpoint_interval = 1s, retry_horizon = 3s }, log.ledger_max_age = 1s");
        consumer = EventConsumer.startTraining(cluster);
    }

    private static Source.Builder createSource(String name, long offset) {
        return Source.newBuilder().setName(name).setOffset(offset);
    }

    private static UpdateSourcesRequest.Builder createUpdate(Source source) {
        return UpdateSourcesRequest.newBuilder().setBatchId("update").addSources(source);
    }

    private long sendRange(Node node, String source, long startOffset, long endOffset) {
        return cluster.awaitValue(node.ingest.sendEvents(createBatch(source, startOffset, endOffset)))
                .getSourceOffset();
    }

    private static SendEventsRequest createEmptyBatch(SourceRange.Builder range) {
        return TestBatches.createBatch(0, 0).toBuilder().setSource(range).build();
    }

    private static RejectedRecord createRejection(long offset, int checksum) {
        return RejectedRecord.newBuilder()
                .setOffset(offset)
                .setChecksum(checksum)
                .build();
    }

    /** Each batch has one event of its own. */
    private SendEventsRequest createBatch(String source, long startOffset, long endOffset) {
        return TestBatches.createBatch(batchCount++, 1).toBuilder()
                .setSource(SourceRange.newBuilder()
                        .setName(source)
                        .setStartOffset(startOffset)
                        .setEndOffset(endOffset))
                .build();
    }
}
