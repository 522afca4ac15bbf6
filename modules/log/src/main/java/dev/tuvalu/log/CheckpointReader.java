package dev.tuvalu.log;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.log.proto.CheckpointLedger;
import dev.tuvalu.log.proto.CheckpointMetadata;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a checkpoint's chunks in order, with read-ahead. A read fails when a newer checkpoint has replaced this one;
 * the caller then starts again from {@link CheckpointStore#readLatest}.
 */
public final class CheckpointReader {
    private static final int READ_AHEAD_FRAGMENTS = 8;

    private final CheckpointMetadata checkpoint;
    private final List<CheckpointLedger> chunkLedgers;
    private final LedgerStore ledgers;
    private final LoopFutures futures;
    private final Queue<CompletableFuture<List<ByteString>>> fragmentReads = new ArrayDeque<>();
    private CompletableFuture<ByteString> lastChunk = CompletableFuture.completedFuture(ByteString.EMPTY);
    private int nextLedgerIndex;
    private long nextEntry;
    private long requestedChunkCount;

    CheckpointReader(CheckpointMetadata checkpoint, LedgerStore ledgers, LoopFutures futures) {
        this.checkpoint = checkpoint;
        this.chunkLedgers = checkpoint.getLedgersList().stream()
                .filter(ledger -> ledger.getAttachmentKey() == 0)
                .toList();
        this.ledgers = ledgers;
        this.futures = futures;
    }

    public long getOldestVersion() {
        return checkpoint.getOldestVersion();
    }

    public long getNewestVersion() {
        return checkpoint.getNewestVersion();
    }

    public boolean hasNextChunk() {
        return requestedChunkCount < checkpoint.getChunkCount();
    }

    /** Returns the next chunk. After a failure every later read fails. */
    public CompletableFuture<ByteString> readNextChunk() {
        checkState(hasNextChunk(), "Read past the last chunk: chunkCount=%s", checkpoint.getChunkCount());
        requestedChunkCount++;
        lastChunk = futures.chainStage(lastChunk, _ -> readFragments(ByteString.EMPTY));
        return lastChunk;
    }

    public CompletableFuture<ByteString> readAttachment(long key) {
        return findAttachment(checkpoint, key)
                .map(ledger -> CheckpointMetadata.newBuilder()
                        .setChunkCount(1)
                        .addLedgers(ledger.toBuilder().clearAttachmentKey())
                        .build())
                .map(attachment -> new CheckpointReader(attachment, ledgers, futures).readNextChunk())
                .orElseGet(() -> CompletableFuture.failedFuture(
                        new TuvaluException(ErrorCode.INTERNAL, "Corrupt checkpoint: it lacks the attachment " + key)));
    }

    static Optional<CheckpointLedger> findAttachment(CheckpointMetadata checkpoint, long key) {
        return checkpoint.getLedgersList().stream()
                .filter(ledger -> ledger.getAttachmentKey() == key)
                .findFirst();
    }

    private CompletableFuture<ByteString> readFragments(ByteString prefix) {
        startReads();
        if (fragmentReads.isEmpty()) {
            throw new TuvaluException(
                    ErrorCode.INTERNAL,
                    "Corrupt checkpoint: its ledgers hold fewer than chunkCount=%d chunks"
                            .formatted(checkpoint.getChunkCount()));
        }
        return futures.chainStage(fragmentReads.remove(), entries -> {
            ByteString fragment = entries.getFirst();
            ByteString chunk = prefix.concat(ChunkFragments.getPayload(fragment));
            return ChunkFragments.isLast(fragment) ? CompletableFuture.completedFuture(chunk) : readFragments(chunk);
        });
    }

    private void startReads() {
        while (fragmentReads.size() < READ_AHEAD_FRAGMENTS && nextLedgerIndex < chunkLedgers.size()) {
            CheckpointLedger ledger = chunkLedgers.get(nextLedgerIndex);
            fragmentReads.add(ledgers.read(ledger.getLedgerId(), nextEntry++, 1, ChunkFragments.MAX_PAYLOAD_BYTES));
            if (nextEntry == ledger.getEntryCount()) {
                nextLedgerIndex++;
                nextEntry = 0;
            }
        }
    }
}
