package dev.tuvalu.ingest.deduplication;

import static dev.tuvalu.ingest.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.RejectedRecord;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.proto.OrderingMarker;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.BatchEncoder;
import dev.tuvalu.ingest.IngestCluster;
import dev.tuvalu.ingest.IngestCluster.Node;
import dev.tuvalu.ingest.LeaderMethods;
import dev.tuvalu.ingest.deduplication.FingerprintEditor.Outcome;
import dev.tuvalu.ingest.partition.PendingDeletions;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import dev.tuvalu.ingest.proto.AppendBatchResponse;
import dev.tuvalu.ingest.proto.PartitionHeader;
import dev.tuvalu.ingest.proto.ReadStateRequest;
import dev.tuvalu.ingest.proto.ReadStateResponse;
import dev.tuvalu.ingest.source.SourceOffsets;
import dev.tuvalu.log.CheckpointStore;
import dev.tuvalu.log.CheckpointWriter;
import dev.tuvalu.log.Log;
import dev.tuvalu.log.LogEditor;
import dev.tuvalu.log.LogSettings;
import dev.tuvalu.log.StoredNames;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only ingest node has lost its leadership to a repair, which reads its state and stores an edited checkpoint. */
final class FingerprintEditorTest {
    private static final DeleteRowsRequest DELETION = DeleteRowsRequest.newBuilder()
            .setBatchId("erasure")
            .setFeature("user")
            .addIds(7)
            .build();

    private final IngestCluster cluster = new IngestCluster(1, 1, "cluster.partitions = 1, ingest.retry_horizon = 1m");
    private final Node node = cluster.nodes.getFirst();
    private final EventLoop loop = cluster.client.getContext().controlLoop();
    private final String logName = StoredNames.getEventLogName(0);
    private final LogEditor log = new LogEditor(logName, cluster.client.getStorage(), loop);
    private PartitionHeader header;
    private List<StoredBatch> summarizedBatches;

    @Test
    void retryIsADuplicateRefusedOrAppendedByTheOutcomeOfItsBatch() {
        FingerprintEditor editor = readCopyAfter(createBatch(0), createBatch(1), createBatch(2));
        editor.addBatch(summarizedBatches.get(0), Outcome.INTACT);
        editor.addBatch(summarizedBatches.get(1), Outcome.UNCERTAIN);
        editor.addBatch(summarizedBatches.get(2), Outcome.UNTRAINED);
        restartFromCheckpoint(editor);

        assertThat(isDuplicate(createBatch(0))).isTrue();
        assertRefused(createBatch(1));
        assertThat(isDuplicate(createBatch(2))).isFalse();
        assertThat(isDuplicate(createBatch(2))).isTrue();
    }

    @Test
    void leaderThatWasPausedDuringARepairReportsNoDuplicate() {
        cluster.sendBatch(node, createBatch(0));
        node.process.pause();
        lockLog();
        cluster.runForMillis(2000);

        var retry = node.ingest.sendEvents(createBatch(0));
        node.process.resume();

        cluster.simulator.runUntil(retry::isDone, Duration.ofSeconds(30));
        assertThat(retry).isCompletedExceptionally();
    }

    @Test
    void batchThatMayBeInAnUnknownEntryIsRefusedAcrossCheckpointsUntilItExpires() {
        FingerprintEditor editor = readCopyAfter(createBatch(0), createBatch(1));
        editor.addUnknownEntry(/* followsHeader= */ false);
        editor.addBatch(summarizedBatches.get(1), Outcome.INTACT);
        restartFromCheckpoint(editor);
        cluster.runForMillis(30_000);
        cluster.failOver(node);

        assertRefused(createBatch(0));
        assertThat(isDuplicate(createBatch(1))).isTrue();
        cluster.runForMillis(120_000);
        assertThat(isDuplicate(createBatch(0))).isFalse();
    }

    @Test
    void sourceContinuesBeforeItsUntrainedBatches() {
        FingerprintEditor editor = readCopyAfter(createSourceBatch(0), createSourceBatch(1), createSourceBatch(2));
        editor.addBatch(summarizedBatches.get(0), Outcome.INTACT);
        editor.addBatch(summarizedBatches.get(1), Outcome.UNTRAINED);
        editor.addBatch(summarizedBatches.get(2), Outcome.UNTRAINED);
        restartFromCheckpoint(editor);

        assertThat(cluster.awaitValue(node.ingest.listSources()).getSourcesList())
                .extracting(Source::getOffset)
                .containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sourceIsRemovedUnlessAnIntactBatchFollowsItsUncertainOne(boolean hasIntactBatch) {
        FingerprintEditor editor = readCopyAfter(createSourceBatch(0), createSourceBatch(1));
        editor.addBatch(summarizedBatches.get(0), Outcome.UNCERTAIN);
        editor.addBatch(summarizedBatches.get(1), hasIntactBatch ? Outcome.INTACT : Outcome.UNTRAINED);
        restartFromCheckpoint(editor);

        assertThat(editor.listRemovedSources(header)).hasSize(hasIntactBatch ? 0 : 1);
        assertThat(cluster.awaitValue(node.ingest.listSources()).getSourcesList())
                .hasSize(hasIntactBatch ? 1 : 0);
    }

    @Test
    void rewoundSourceKeepsTheRejectionsOfItsUntrainedBatches() {
        var rejection = RejectedRecord.newBuilder().setOffset(0).setChecksum(7).build();
        SendEventsRequest.Builder rejecting = createSourceBatch(0).toBuilder();
        rejecting.getSourceBuilder().addRejectedRecords(rejection);
        FingerprintEditor editor = readCopyAfter(rejecting.build(), createSourceBatch(1));
        summarizedBatches.forEach(batch -> editor.addBatch(batch, Outcome.UNTRAINED));
        restartFromCheckpoint(editor);

        assertThat(cluster.awaitValue(node.ingest.listSources()).getSourcesList())
                .containsExactly(Source.newBuilder()
                        .setName("source")
                        .addRejectedRecords(rejection)
                        .build());
    }

    @Test
    void sourceIsRemovedIfAnUntrainedBatchHasReplacedItsState() {
        SendEventsRequest.Builder batch = createSourceBatch(0).toBuilder();
        batch.getSourceBuilder().setState(ByteString.copyFromUtf8("after the batch"));
        FingerprintEditor editor = readCopyAfter(batch.build());

        editor.addBatch(summarizedBatches.getFirst(), Outcome.UNTRAINED);

        assertThat(editor.listRemovedSources(header)).hasSize(1);
    }

    @Test
    void sourceIsRewoundWithAStateThatSurvivesARewind() {
        SendEventsRequest.Builder batch = createSourceBatch(0).toBuilder();
        ByteString state = ByteString.copyFromUtf8("at any offset");
        batch.getSourceBuilder().setState(state).setStateSurvivesRewind(true);
        FingerprintEditor editor = readCopyAfter(batch.build());

        editor.addBatch(summarizedBatches.getFirst(), Outcome.UNTRAINED);
        restartFromCheckpoint(editor);

        assertThat(cluster.awaitValue(node.ingest.listSources()).getSourcesList())
                .containsExactly(
                        Source.newBuilder().setName("source").setState(state).build());
    }

    @Test
    void removedSourceAcceptsEventsOnlyAfterItsOffsetIsSet() {
        FingerprintEditor editor = readCopyAfter(createSourceBatch(0));
        editor.addUnknownEntry(/* followsHeader= */ false);
        editor.markOffsetsLost(Instant.EPOCH);
        restartFromCheckpoint(editor);

        assertRefused(createSourceBatch(0));
        var update = UpdateSourcesRequest.newBuilder().setBatchId("rewind");
        update.addSourcesBuilder().setName("source");
        var _ = cluster.awaitValue(node.ingest.updateSources(update.build()));
        assertThat(isDuplicate(createSourceBatch(0))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostFingerprintsRefuseUnlistedBatchesUntilTheHorizonOrTheRemovalOfTheMarker(boolean removesMarker) {
        FingerprintEditor editor = readCopyAfter(createBatch(0));
        editor.markFingerprintsLost(getHeaderOffset());
        restartFromCheckpoint(editor);
        cluster.runForMillis(50_000);
        cluster.failOver(node);

        assertThat(isDuplicate(createBatch(0))).isTrue();
        assertThat(isDuplicate(createSourceBatch(0))).isFalse();
        assertThat(cluster.awaitFailure(node.ingest.sendEvents(createBatch(1)))).hasMessageContaining("tuvalu recover");
        assertThat(cluster.awaitFailure(node.ingest.deleteRows(DELETION))).hasMessageContaining("tuvalu recover");
        assertThat(node.ingest.createReport().getProblemsList())
                .singleElement()
                .asString()
                .contains("EVENTS_REFUSED");
        if (removesMarker) {
            removeSources("removal", SourceNames.LOST_FINGERPRINTS_MARKER);
            cluster.failOver(node);
        } else {
            cluster.runForMillis(30_000);
        }
        assertThat(isDuplicate(createBatch(1))).isFalse();
    }

    @Test
    void replayedRemovalOfAnEarlierMarkerKeepsTheNewMarker() {
        cluster.sendBatch(node, createSourceBatch(0));
        PartitionHeader headerBeforeRemoval = readCopy().getHeader();
        removeSources("earlier-removal", SourceNames.LOST_FINGERPRINTS_MARKER, "source");
        FingerprintEditor editor = readCopyAfter();
        editor.markFingerprintsLost(getHeaderOffset());
        header = headerBeforeRemoval;

        restartFromCheckpoint(editor);

        assertThat(cluster.awaitFailure(node.ingest.sendEvents(createBatch(1)))).hasMessageContaining("tuvalu recover");
        assertThat(cluster.awaitValue(node.ingest.listSources()).getSourcesList())
                .extracting(Source::getName)
                .containsExactly(SourceNames.LOST_FINGERPRINTS_MARKER);
        removeSources("later-removal", SourceNames.LOST_FINGERPRINTS_MARKER);
        cluster.failOver(node);
        assertThat(isDuplicate(createBatch(1))).isFalse();
    }

    /** An intact marker can cover the offset of an operation that is lost in another partition. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orderingMarkerIsAppendedAgainAfterARepair(boolean isUncertain) {
        StoredBatch marker = StoredBatch.newBuilder()
                .setFingerprintHigh(1)
                .setFingerprintLow(2)
                .setOrderingMarker(OrderingMarker.newBuilder().addAfterOffsets(1))
                .build();
        var _ = appendBatch(marker);
        FingerprintEditor editor = readCopyAfter();
        if (isUncertain) {
            editor.addUnknownEntry(/* followsHeader= */ false);
        }
        restartFromCheckpoint(editor);

        assertThat(appendBatch(marker).getDuplicate()).isFalse();
        assertThat(appendBatch(marker).getDuplicate()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sourceListIsNotExhaustiveAfterARepair(boolean replacesCheckpoint) {
        assertThat(cluster.awaitValue(node.ingest.listSources()).getExhaustive())
                .isTrue();
        FingerprintEditor editor = readCopyAfter();

        if (replacesCheckpoint) {
            restartFromCheckpoint(editor);
        } else {
            runOnLoop(() -> log.setLocked(false));
            cluster.failOver(node);
        }

        assertThat(cluster.awaitValue(node.ingest.listSources()).getExhaustive())
                .isFalse();
    }

    @Test
    void uncertainDeletionIsRefusedAlthoughItsAnnouncementIsIntact() {
        cluster.awaitToken(node.ingest.deleteRows(DELETION));
        FingerprintEditor editor = readCopyAfter();
        editor.addBatch(summarizedBatches.getLast(), Outcome.UNCERTAIN);
        restartFromCheckpoint(editor);

        assertThat(cluster.awaitFailure(node.ingest.deleteRows(DELETION)).getCode())
                .isEqualTo(ErrorCode.DATA_LOSS);
    }

    @Test
    void removalCoversTheSourcesOfTheHeaderAndOfLaterBatches() {
        var _ = readCopyAfter(createSourceBatch(0));
        var sources = new SourceOffsets(header);
        var laterBatches = List.of(StoredBatch.newBuilder()
                .setSource(SourceRange.newBuilder().setName("later").setEndOffset(1))
                .build());

        ByteString removal =
                FingerprintEditor.encodeRemovals(header, laterBatches, 1).orElseThrow();

        List<StoredBatch> batches = EventEntryCodec.decodeEntry(removal);
        assertThat(batches.getFirst().getSourceUpdate().getRemovedNamesList()).containsExactly("source", "later");
        sources.addBatches(batches);
        assertThat(sources.listSources().getSourcesList()).isEmpty();
    }

    @Test
    void removalKeepsAFinishedGapAndMakesAnUnfinishedOneUncertain() {
        var _ = readCopyAfter();
        PartitionHeader position = addSources(Map.of("replay/a/gap/1-10/0", 10L, "replay/a/gap/20-30/0", 25L));
        var sources = new SourceOffsets(position);

        sources.addBatches(EventEntryCodec.decodeEntry(
                FingerprintEditor.encodeRemovals(position, List.of(), 1).orElseThrow()));

        assertThat(sources.listSources().getSourcesList())
                .extracting(Source::getName, Source::getOffset)
                .containsExactly(tuple("replay/a/gap/1-10/0", 10L), tuple("replay/a/uncertain-gap/20-30/0", 0L));
    }

    @Test
    void gapThatFollowsLostRecordsBecomesUncertain() {
        FingerprintEditor editor = readCopyAfter();
        header = addSources(Map.of("replay/a/gap/20-30/0", 30L));
        editor.addUnknownEntry(/* followsHeader= */ false);

        editor.addReplayGaps(List.of(), header, 1);
        restartFromCheckpoint(editor);

        assertThat(cluster.awaitValue(node.ingest.listSources()).getSourcesList())
                .extracting(Source::getName, Source::getOffset)
                .containsExactly(tuple("replay/a/uncertain-gap/20-30/0", 0L));
    }

    @Test
    void updatedStateStaysMarkedAcrossARepairUntilABatchReplacesIt() {
        ByteString state = ByteString.copyFromUtf8("state");
        var _ = cluster.awaitValue(node.ingest.updateSources(UpdateSourcesRequest.newBuilder()
                .setBatchId("rewind")
                .addSources(Source.newBuilder().setName("source").setState(state))
                .build()));
        restartFromCheckpoint(readCopyAfter(createSourceBatch(0)));
        assertThat(cluster.awaitValue(node.ingest.listSources()).getSources(0).getIsStateUpdated())
                .isTrue();

        SendEventsRequest.Builder batch = createSourceBatch(1).toBuilder();
        batch.getSourceBuilder().setState(state);
        cluster.sendBatch(node, batch.build());

        assertThat(cluster.awaitValue(node.ingest.listSources()).getSources(0).getIsStateUpdated())
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removalWithdrawsAnAnnouncementWhoseDeletionIsLost(boolean isInHeader) {
        cluster.awaitToken(node.ingest.deleteRows(DELETION));
        var _ = readCopyAfter();
        List<StoredBatch> announcements =
                summarizedBatches.stream().filter(StoredBatch::hasAnnouncement).toList();
        Fingerprint deletion = PendingDeletions.getDeletionFingerprint(announcements.getFirst());
        var deletions = new PendingDeletions(header);
        deletions.addBatches(announcements);
        PartitionHeader.Builder position = header.toBuilder();
        if (isInHeader) {
            deletions.writeHeader(position);
        }

        List<StoredBatch> removals = FingerprintEditor.encodeRemovals(
                        position.build(), isInHeader ? List.of() : announcements, 1)
                .map(EventEntryCodec::decodeEntry)
                .orElse(List.of());
        deletions.addBatches(removals);

        assertThat(deletions.listAnnouncements()).isEmpty();
        assertThat(removals).map(BatchEncoder::getFingerprint).doesNotContain(deletion);
    }

    private static SendEventsRequest createSourceBatch(long offset) {
        return createBatch(offset).toBuilder()
                .clearBatchId()
                .setSource(SourceRange.newBuilder()
                        .setName("source")
                        .setStartOffset(offset)
                        .setEndOffset(offset + 1))
                .build();
    }

    private PartitionHeader addSources(Map<String, Long> offsets) {
        PartitionHeader.Builder position = header.toBuilder();
        offsets.forEach((name, offset) -> position.addSourceOffsetsBuilder()
                .setName(name)
                .setFingerprintHigh(SourceNames.getFingerprint(name).high())
                .setFingerprintLow(SourceNames.getFingerprint(name).low())
                .setOffset(offset));
        return position.build();
    }

    private FingerprintEditor readCopyAfter(SendEventsRequest... batches) {
        for (SendEventsRequest batch : batches) {
            cluster.sendBatch(node, batch);
        }
        lockLog();
        cluster.runForMillis(5000);
        assertThat(node.ingest.isReady()).isFalse();

        ReadStateResponse response = readCopy();
        header = response.getHeader();
        summarizedBatches = response.getEntriesList().stream()
                .flatMap(summary -> EventEntryCodec.decodeEntry(summary.getEntry()).stream())
                .toList();
        var editor = new FingerprintEditor(header);
        editor.addChunk(response.getChunk());
        assertThat(editor.hasAllSegments()).isTrue();
        return editor;
    }

    private ReadStateResponse readCopy() {
        return cluster.awaitValue(cluster.call(
                node, FingerprintEditor.READ_COPY, ReadStateRequest.getDefaultInstance(), Duration.ofSeconds(5)));
    }

    private long getHeaderOffset() {
        return header.getPositionsList().getLast().getOffset();
    }

    private void removeSources(String batchId, String... names) {
        var _ = cluster.awaitValue(node.ingest.updateSources(UpdateSourcesRequest.newBuilder()
                .setBatchId(batchId)
                .addAllRemovedNames(List.of(names))
                .build()));
    }

    private void lockLog() {
        var settings = LogSettings.fromConfig(cluster.client.getContext().config());
        runOnLoop(() -> new Log(logName, cluster.client.getStorage(), loop, settings).seal(1));
        runOnLoop(() -> log.setLocked(true));
    }

    private void restartFromCheckpoint(FingerprintEditor editor) {
        var store = new CheckpointStore(StoredNames.getFingerprintCheckpointName(0), cluster.client.getStorage(), loop);
        CheckpointWriter writer = runOnLoop(store::begin);
        for (ByteString chunk : editor.encodeCheckpoint(header)) {
            runOnLoop(() -> writer.append(chunk));
        }
        long offset = getHeaderOffset();
        runOnLoop(() -> writer.commit(offset, offset));
        runOnLoop(() -> log.setLocked(false));
        cluster.failOver(node);
    }

    private AppendBatchResponse appendBatch(StoredBatch batch) {
        return cluster.awaitValue(cluster.call(
                node,
                LeaderMethods.APPEND_BATCH,
                AppendBatchRequest.newBuilder().setBatch(batch).build(),
                Duration.ofSeconds(5)));
    }

    private boolean isDuplicate(SendEventsRequest batch) {
        return cluster.awaitValue(node.ingest.sendEvents(batch)).getDuplicate();
    }

    private void assertRefused(SendEventsRequest batch) {
        TuvaluException error = cluster.awaitFailure(node.ingest.sendEvents(batch));
        assertThat(error.getCode()).isEqualTo(ErrorCode.DATA_LOSS);
        assertThat(error).hasMessageContaining("tuvalu recover");
    }

    private <T> T runOnLoop(Supplier<CompletableFuture<T>> operation) {
        return cluster.awaitValue(CompletableFuture.completedFuture(operation).thenComposeAsync(Supplier::get, loop));
    }
}
