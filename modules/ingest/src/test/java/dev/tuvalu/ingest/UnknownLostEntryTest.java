package dev.tuvalu.ingest;

import static dev.tuvalu.ingest.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.deduplication.FingerprintEditor;
import dev.tuvalu.ingest.proto.EventPosition;
import dev.tuvalu.ingest.proto.PartitionHeader;
import dev.tuvalu.log.CheckpointStore;
import dev.tuvalu.log.LogEditor;
import dev.tuvalu.log.StoredNames;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Retries after the repair of lost entries that no running ingest node remembers. */
final class UnknownLostEntryTest {
    @Test
    void retryIsNotAppendedAfterTheLossOfEveryCopyOfItsFingerprint() {
        var cluster = new IngestCluster(1, 1, "cluster.partitions = 1");
        IngestCluster.Node node = cluster.nodes.getFirst();
        cluster.sendBatch(node, createBatch(0));
        node.process.crash();
        EventLoop loop = cluster.client.getContext().controlLoop();
        var log = new LogEditor(StoredNames.getEventLogName(0), cluster.client.getStorage(), loop);
        var heartbeats = Collections.nCopies(100, EventEntryCodec.encodeEntry(List.of()));
        cluster.awaitValue(CompletableFuture.completedFuture(log)
                .thenComposeAsync(LogEditor::beginReplacement, loop)
                .thenComposeAsync(
                        replacement -> replacement.appendEntries(heartbeats).thenApply(_ -> replacement), loop)
                .thenComposeAsync(
                        replacement -> replacement.commitLedger(0, List.of()).thenApply(_ -> true), loop));
        PartitionHeader start = PartitionHeader.newBuilder()
                .addPositions(EventPosition.getDefaultInstance())
                .build();
        var editor = new FingerprintEditor(start);
        editor.markFingerprintsLost(heartbeats.size());
        var store = new CheckpointStore(StoredNames.getFingerprintCheckpointName(0), cluster.client.getStorage(), loop);
        cluster.awaitValue(CompletableFuture.completedFuture(store)
                .thenComposeAsync(CheckpointStore::begin, loop)
                .thenComposeAsync(
                        writer -> {
                            for (ByteString chunk : editor.encodeCheckpoint(start)) {
                                var _ = writer.append(chunk);
                            }
                            return writer.commit(0, 0).thenApply(_ -> true);
                        },
                        loop));
        node.process.restart();
        cluster.publishPlacement();
        cluster.awaitLeadership(node);

        var isAppended = node.ingest
                .sendEvents(createBatch(0))
                .handle((response, error) -> error == null && !response.getDuplicate());

        assertThat(cluster.awaitValue(isAppended)).as("the retry is appended").isFalse();
    }

    @Test
    void sourceOffsetDoesNotCoverTheRecordsOfAnUnknownLostEntry() {
        PartitionHeader header = PartitionHeader.newBuilder()
                .addSourceOffsets(PartitionHeader.SourceOffset.newBuilder()
                        .setName("source")
                        .setOffset(1))
                .build();
        var editor = new FingerprintEditor(header);
        editor.addUnknownEntry(/* followsHeader= */ false);

        PartitionHeader repaired =
                FingerprintEditor.decodeHeader(editor.encodeCheckpoint(header).getFirst());

        assertThat(repaired.getSourceOffsetsList()).noneMatch(source -> source.getOffset() > 0);
    }
}
